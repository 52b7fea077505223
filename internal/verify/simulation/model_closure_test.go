package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// closureLoad runs closures in a latencyModel whose uncontended commit takes about 4 ms.
type closureLoad struct {
	*latencyModel
	t                                 *testing.T
	timeout                           time.Duration
	commitLatencies, refusalLatencies []time.Duration
	otherErrors                       []error
	runningCount, runCount            int
}

// modelClosure makes each of reads in order, computes for delay, and writes. readDelay separates the reads of its first run.
type modelClosure struct {
	reads     [][]*message.KeyRead
	delay     time.Duration
	getWrites func(states []*message.KeyState) []writer.Write
	readDelay time.Duration
}

func newClosureLoad(t *testing.T, adjustments ...func(*agent.Config)) *closureLoad {
	return newSeededClosureLoad(t, 1, adjustments...)
}

func newSeededClosureLoad(t *testing.T, seed uint64, adjustments ...func(*agent.Config)) *closureLoad {
	load := &closureLoad{latencyModel: newSeededLatencyModel(seed, 15, 4, adjustments...), t: t, timeout: 10 * time.Second}
	load.speedup = 10
	return load
}

// newUpdate returns a closure that reads keys in one round, and increments their counters.
func newUpdate(keys ...string) modelClosure {
	return modelClosure{reads: [][]*message.KeyRead{selectAll(keys...)}, getWrites: func(states []*message.KeyState) (writes []writer.Write) {
		for index, counter := range getCounters(states) {
			writes = append(writes, putCounter(keys[index], counter+1))
		}
		return writes
	}}
}

func (l *closureLoad) startClosure(body modelClosure, done func()) {
	host, startedAt := choose(l.scheduler, l.writers[l.idleWriterCount:]...), l.now
	transaction, err := writer.NewTransaction(len(l.agents), &writer.Session{}, writer.TransactionOptions{})
	require.NoError(l.t, err)
	deadline := l.now + l.timeout
	runOperation := func(operation writer.Operation, delay time.Duration, next func()) {
		host.scheduleStep(delay, func() {
			host.writer.Start(operation, writer.Call{Deadline: deadline, Done: func() { l.schedule(0, next) }})
		})
	}
	var runStep func(index int, states []*message.KeyState)
	runStep = func(index int, states []*message.KeyState) {
		if index < len(body.reads) && transaction.Err() == nil {
			read, err := transaction.NewRead(body.reads[index], true)
			require.NoError(l.t, err)
			runOperation(read, min(time.Duration(index), 1)*body.readDelay, func() { runStep(index+1, append(states, read.Result.States...)) })
			return
		}
		if transaction.Err() == nil {
			l.runCount++
			for _, write := range body.getWrites(states) {
				transaction.AddWrite(write)
			}
		}
		commit := transaction.NewCommit()
		runOperation(commit, body.delay, func() {
			if commit.ShouldRestart() {
				transaction.Restart()
				body.readDelay = 0
				runStep(0, nil)
				return
			}
			l.recordResult(l.now-startedAt, commit.Err)
			done()
		})
	}
	l.runningCount++
	runStep(0, nil)
}

func (l *closureLoad) startCommit(request writer.CommitRequest) {
	host, startedAt := choose(l.scheduler, l.writers[l.idleWriterCount:]...), l.now
	commit, err := writer.NewCommit(len(l.agents), &writer.Session{}, request)
	require.NoError(l.t, err)
	l.runningCount++
	host.scheduleStep(0, func() {
		host.writer.Start(commit, writer.Call{Deadline: startedAt + l.timeout, Done: func() { l.recordResult(l.now-startedAt, commit.Err) }})
	})
}

func (l *closureLoad) recordResult(latency time.Duration, err error) {
	switch l.runningCount--; {
	case err == nil:
		l.commitLatencies = append(l.commitLatencies, latency)
	case errors.Is(err, writer.ErrOverloaded):
		l.refusalLatencies = append(l.refusalLatencies, latency)
	default:
		l.otherErrors = append(l.otherErrors, err)
	}
}

// offerClosures does not wait for the closures that it has started.
func (l *closureLoad) offerClosures(rate int, duration time.Duration, generate func() modelClosure) {
	for end := l.now + duration; l.now < end; l.runUntil(l.now + l.drawExponential(time.Second/time.Duration(rate))) {
		l.startClosure(generate(), func() {})
	}
}

// runWorkers runs a closed loop for duration or until a refusal, and returns its commits per second.
func (l *closureLoad) runWorkers(workerCount int, duration time.Duration, generate func() modelClosure) float64 {
	startedAt, initialCount := l.now, len(l.commitLatencies)
	var startNext func()
	startNext = func() {
		if l.now < startedAt+duration && len(l.refusalLatencies) == 0 {
			l.startClosure(generate(), startNext)
		}
	}
	for range workerCount {
		startNext()
	}
	l.waitForClosures()
	return float64(len(l.commitLatencies)-initialCount) / (l.now - startedAt).Seconds()
}

func (l *closureLoad) waitForClosures() {
	for l.runningCount > 0 {
		l.runNextEvent()
	}
}

func (l *closureLoad) resetResults() {
	l.commitLatencies, l.refusalLatencies, l.runCount = nil, nil, 0
}

func (l *closureLoad) drawTransfer() modelClosure {
	accounts := l.random.Perm(10)
	return newUpdate(fmt.Sprint("account", accounts[0]), fmt.Sprint("account", accounts[1]))
}

func (l *closureLoad) drawSequentialTransfer() modelClosure {
	transfer := l.drawTransfer()
	transfer.reads = [][]*message.KeyRead{transfer.reads[0][:1], transfer.reads[0][1:]}
	return transfer
}
