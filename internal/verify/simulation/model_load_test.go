package simulation

import (
	"errors"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/modelload"
	"jubilee.example/jubilee/internal/verify/workload"
)

const modelCallTimeout = 5 * time.Second

// modelLoad holds the results of the transactions that one call of offerLoad started.
type modelLoad struct {
	*latencyModel
	commitLatencies, readLatencies                []time.Duration
	runningCount, oneRoundReadCount, failureCount int
	// roundCounts counts the reads with 1, 2, ... rounds. The last element includes those with more.
	roundCounts [10]int
}

// offerLoad runs the transactions of generate at rate for duration, and waits for their results. It skips nil.
func (m *latencyModel) offerLoad(rate float64, duration time.Duration, generate func() *workload.Transaction) *modelLoad {
	load, end := &modelLoad{latencyModel: m}, m.now+duration
	for m.now < end {
		m.runUntil(m.now + m.drawExponential(time.Duration(float64(time.Second)/rate)))
		load.startTransaction(&writer.Session{}, generate())
	}
	for load.runningCount > 0 {
		m.runUntil(m.now + 100*time.Millisecond)
	}
	return load
}

func (l *modelLoad) startTransaction(session *writer.Session, transaction *workload.Transaction) {
	if transaction == nil {
		return
	}
	if transaction.Kind == workload.Read {
		l.startRead(session, transaction)
		return
	}
	commit := modelload.NewCommit(len(l.agents), session, transaction)
	l.runOperation(commit, nil, &l.commitLatencies, func() {
		if commit.Err == nil {
			l.startTransaction(session, transaction.Next)
		} else if !errors.Is(commit.Err, writer.ErrConditionFailed) {
			l.failureCount += transaction.CountSteps()
		}
	})
}

func (l *modelLoad) startRead(session *writer.Session, transaction *workload.Transaction) {
	read := modelload.NewRead(len(l.agents), session, transaction)
	l.runOperation(read, nil, &l.readLatencies, func() {
		if read.Err != nil {
			l.failureCount++
		} else if l.roundCounts[min(read.Result.RoundCount, len(l.roundCounts))-1]++; read.Result.RoundCount == 1 {
			l.oneRoundReadCount++
		}
	})
}

func (l *modelLoad) runOperation(operation writer.Operation, constructionErr error, latencies *[]time.Duration, done func()) {
	if constructionErr != nil {
		panic(constructionErr)
	}
	host, startTime := choose(l.scheduler, l.writers[l.idleWriterCount:]...), l.now
	l.runningCount++
	host.writer.Start(operation, writer.Call{Deadline: l.now + modelCallTimeout, Done: func() {
		*latencies = append(*latencies, l.now-startTime)
		l.schedule(0, func() {
			l.runningCount--
			done()
		})
	}})
	host.flushMachine()
}

func getPercentile(latencies []time.Duration, percent int) time.Duration {
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)*percent/100]
}

func (m *latencyModel) countAgentPath(name string) (count uint64) {
	for _, host := range m.agents {
		count += host.agent.GetStatistics().PathCounts[name]
	}
	return count
}
