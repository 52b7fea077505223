package bench

import (
	"maps"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

const maxRecordedLatency = 10 * time.Minute

// tally counts transactions. The histograms hold the latencies of successful ones, in microseconds.
type tally struct {
	commitLatencies, readLatencies *hdrhistogram.Histogram
	refusalLatencies               *hdrhistogram.Histogram
	oneRoundReadCount              int64
	falseConditionCount            int64
	abandonedCount                 int64
	failureCounts                  map[string]int64
}

func newTally() *tally {
	newHistogram := func() *hdrhistogram.Histogram { return hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 3) }
	return &tally{commitLatencies: newHistogram(), readLatencies: newHistogram(), refusalLatencies: newHistogram(), failureCounts: map[string]int64{}}
}

func (t *tally) addReply(transaction *workload.Transaction, result *reply, latency time.Duration) {
	microseconds := min(latency, maxRecordedLatency).Microseconds()
	switch {
	case transaction.IsAbandoned:
		t.abandonedCount++
	case result.outcome == history.OutcomeFailedCondition:
		t.falseConditionCount++
	case result.outcome != history.OutcomeOK:
		if t.failureCounts[result.failureClass]++; result.failureClass == failureOverloaded {
			_ = t.refusalLatencies.RecordValue(microseconds)
		}
	case transaction.Kind != workload.Read:
		_ = t.commitLatencies.RecordValue(microseconds) // The value is in range.
	default:
		_ = t.readLatencies.RecordValue(microseconds)
		if result.roundCount == 1 {
			t.oneRoundReadCount++
		}
	}
}

// summarize returns the figures of the transactions in t, with rates over duration.
func (t *tally) summarize(duration time.Duration) Summary {
	commitCount, readCount := t.commitLatencies.TotalCount(), t.readLatencies.TotalCount()
	getMilliseconds := func(histogram *hdrhistogram.Histogram, percentile float64) float64 {
		return float64(histogram.ValueAtPercentile(percentile)) / 1000
	}
	summary := Summary{
		TransactionsPerSecond: float64(commitCount+readCount) / duration.Seconds(),
		CommitsPerSecond:      float64(commitCount) / duration.Seconds(),
		CommitP50Ms:           getMilliseconds(t.commitLatencies, 50),
		CommitP99Ms:           getMilliseconds(t.commitLatencies, 99),
		CommitMaxMs:           getMilliseconds(t.commitLatencies, 100),
		ReadP50Ms:             getMilliseconds(t.readLatencies, 50),
		ReadP99Ms:             getMilliseconds(t.readLatencies, 99),
		ReadMaxMs:             getMilliseconds(t.readLatencies, 100),
		RefusalP50Ms:          getMilliseconds(t.refusalLatencies, 50),
		RefusalP99Ms:          getMilliseconds(t.refusalLatencies, 99),
		OneRoundReadFraction:  float64(t.oneRoundReadCount) / float64(max(1, readCount)),
		SucceededCount:        commitCount + readCount,
		FalseConditionCount:   t.falseConditionCount,
		AbandonedCount:        t.abandonedCount,
		Failures:              t.failureCounts,
	}
	for _, count := range t.failureCounts {
		summary.FailedCount += count
	}
	summary.FailedFraction = float64(summary.FailedCount) / float64(max(1, summary.FailedCount+summary.SucceededCount+t.falseConditionCount))
	return summary
}

// meter measures the window [start, end) of one load. It is safe for concurrent use.
//
// Latencies and failures belong to the transactions that were scheduled in the window, however late
// they end. Throughput counts the successes that ended in the window, as its CPU time does.
type meter struct {
	start, end time.Time
	// scenario, if set, shapes the load and also receives every result.
	scenario *scenario
	// affected, if set, receives instead the transactions that touch affectedShards.
	affected       *meter
	affectedShards atomic.Pointer[shardSet]
	// sampler, if set, measures the load for the time accounting.
	sampler *callSampler
	// windows belongs to reportProgress until that returns.
	windows windowTracker

	mutex                    deferringMutex
	scheduled                *tally
	endedCount, endedCommits int64
	interval                 *tally // What ended since takeInterval; nil before its first call.
	failureExamples          map[string]string
}

func newMeter(start time.Time, duration time.Duration) *meter {
	return &meter{start: start, end: start.Add(duration), scheduled: newTally(), failureExamples: map[string]string{}}
}

func (m *meter) isInWindow(instant time.Time) bool {
	return !instant.Before(m.start) && instant.Before(m.end)
}

func (m *meter) addReply(transaction *workload.Transaction, result *reply, scheduledTime, endTime time.Time) {
	if m.scenario != nil {
		m.scenario.addReply(transaction, result, scheduledTime, endTime)
	}
	if shards := m.affectedShards.Load(); m.affected != nil && shards != nil && len(shards.listTouchedShards(transaction, result.id)) > 0 {
		m.affected.addReply(transaction, result, scheduledTime, endTime)
		return
	}
	if !m.mutex.TryLock() {
		copied := *result
		m.mutex.deferUpdate(func() { m.countReply(transaction, &copied, scheduledTime, endTime) })
		return
	}
	defer m.mutex.Unlock()
	m.countReply(transaction, result, scheduledTime, endTime)
}

// countReply requires the mutex.
func (m *meter) countReply(transaction *workload.Transaction, result *reply, scheduledTime, endTime time.Time) {
	latency := endTime.Sub(scheduledTime)
	if m.interval != nil {
		m.interval.addReply(transaction, result, latency)
	}
	if m.isInWindow(scheduledTime) {
		m.scheduled.addReply(transaction, result, latency)
		if result.err != nil && !transaction.IsAbandoned && m.failureExamples[result.failureClass] == "" {
			m.failureExamples[result.failureClass] = result.err.Error()
		}
	}
	if m.isInWindow(endTime) && result.outcome == history.OutcomeOK && !transaction.IsAbandoned {
		m.endedCount++
		if transaction.Kind != workload.Read {
			m.endedCommits++
		}
	}
}

// addUnstarted counts as failed count transactions that never started.
func (m *meter) addUnstarted(failureClass string, count int64, scheduledTime time.Time) {
	if m.scenario != nil && failureClass == failureShed {
		m.scenario.addShed(scheduledTime)
	}
	m.mutex.deferUpdate(func() {
		if m.interval != nil {
			m.interval.failureCounts[failureClass] += count
		}
		if m.isInWindow(scheduledTime) {
			m.scheduled.failureCounts[failureClass] += count
		}
	})
}

func (m *meter) startIntervals() {
	if m.takeInterval(); m.affected != nil {
		m.affected.takeInterval()
	}
}

// takeInterval returns what ended since the previous call, or nil on the first call.
func (m *meter) takeInterval() *tally {
	next := newTally()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.interval
	m.interval = next
	return previous
}

// summarize returns the figures of the window. Every transaction must have ended.
func (m *meter) summarize() Summary {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	duration := m.end.Sub(m.start)
	summary := m.scheduled.summarize(duration)
	summary.TransactionsPerSecond = float64(m.endedCount) / duration.Seconds()
	summary.CommitsPerSecond = float64(m.endedCommits) / duration.Seconds()
	summary.FailureExamples = maps.Clone(m.failureExamples)
	return summary
}
