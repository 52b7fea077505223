package overloadmodel

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/modelload"
	"jubilee.example/jubilee/internal/verify/workload"
)

// load is an open loop of the workload boards.
type load struct {
	t            *testing.T
	cluster      *cluster
	generator    *workload.Generator
	random       *rand.Rand
	runningCount atomic.Int64
}

// phase has the results of the calls that started in one period, and the work of the cluster in that period.
type phase struct {
	duration                       time.Duration
	messageCount                   int
	orderedCount, pausedWriteCount int
	mutex                          sync.Mutex
	latencies                      []time.Duration
	refusalCount, failureCount     int
}

func newLoad(t *testing.T, seed uint64) *load {
	generator, err := workload.NewGenerator(workload.Config{
		Name: "boards", Seed: seed, KeyCount: 100_000, ValueBytes: workload.MinValueBytes, HotKeyFactor: 9.5,
	})
	require.NoError(t, err)
	return &load{t: t, cluster: newCluster(t, seed), generator: generator, random: rand.New(rand.NewPCG(seed, 2))}
}

// runPhase starts rate calls per second. The result is complete after waitForCalls.
func (l *load) runPhase(rate float64, duration time.Duration) *phase {
	c, result := l.cluster, &phase{duration: duration}
	pathCounts, messageCount := c.countPaths(l.t), c.messageCount.Load()
	for nextCallAt, endTime := c.getElapsed(), c.getElapsed()+duration; c.getElapsed() < endTime; c.runTick() {
		for ; nextCallAt <= c.getElapsed(); nextCallAt += time.Duration(l.random.ExpFloat64() / rate * float64(time.Second)) {
			client, transaction := c.processes[nodeCount+l.random.IntN(clientCount)].client, l.generator.GenerateTransaction()
			l.runningCount.Add(1)
			go func() {
				defer l.runningCount.Add(-1)
				startTime := time.Now()
				err := runTransaction(client, transaction)
				result.addResult(time.Since(startTime), err)
			}()
		}
	}
	laterCounts := c.countPaths(l.t)
	result.orderedCount = laterCounts["N7 order required"] - pathCounts["N7 order required"]
	result.pausedWriteCount = laterCounts["V5 write paused for a read"] - pathCounts["V5 write paused for a read"]
	result.messageCount = int(c.messageCount.Load() - messageCount)
	return result
}

func (l *load) waitForCalls() {
	for l.runningCount.Load() > 0 {
		l.cluster.runTick()
	}
}

func runTransaction(client *writerhost.Host, transaction *workload.Transaction) error {
	ctx := context.Background()
	call, err := client.BeginCall(ctx)
	if err != nil {
		return err
	}
	defer call.End()
	if transaction.Kind == workload.Read {
		read := modelload.NewRead(shardCount, &writer.Session{}, transaction)
		call.Run(ctx, read)
		return read.Err
	}
	commit := modelload.NewCommit(shardCount, &writer.Session{}, transaction)
	call.Run(ctx, commit)
	return commit.Err
}

func (p *phase) addResult(latency time.Duration, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case err == nil || errors.Is(err, writer.ErrConditionFailed):
		p.latencies = append(p.latencies, latency)
	case errors.Is(err, writer.ErrOverloaded):
		p.refusalCount++
	default:
		p.failureCount++
	}
}

func (p *phase) getGoodput() float64 { return float64(len(p.latencies)) / p.duration.Seconds() }

// divideByDoneCount returns count per completed call.
func (p *phase) divideByDoneCount(count int) float64 {
	return float64(count) / float64(len(p.latencies))
}

func (p *phase) getPercentile(percent int) time.Duration {
	if len(p.latencies) == 0 {
		return callTimeout
	}
	return slices.Sorted(slices.Values(p.latencies))[len(p.latencies)*percent/100].Round(time.Millisecond)
}

func (p *phase) String() string {
	return fmt.Sprintf("%.0f done/s (p50 %s, p99 %s), %d refused, %d failed; per call %.1f messages, %.2f required orders, %.2f paused writes",
		p.getGoodput(), p.getPercentile(50), p.getPercentile(99), p.refusalCount, p.failureCount,
		p.divideByDoneCount(p.messageCount), p.divideByDoneCount(p.orderedCount), p.divideByDoneCount(p.pausedWriteCount))
}
