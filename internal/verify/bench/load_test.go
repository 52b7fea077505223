package bench

import (
	"context"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/diskstat"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

// fakeDriver answers every call with empty items after getLatency, and is its own session.
type fakeDriver struct {
	getLatency func() time.Duration
	// distortItems, if set, changes the result of a read.
	distortItems func([]jubilee.Item) []jubilee.Item
	// distortCommit, if set, changes the reply to the ordinal-th submission of an ID.
	distortCommit func(ordinal int) reply

	mutex                           sync.Mutex
	callCount, peakCount, openCount int
	submissionCounts                map[uuid.UUID]int
}

func (d *fakeDriver) openSession(jubilee.Token) (session, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.openCount++
	return d, nil
}

func (d *fakeDriver) newTransactionID(context.Context, string) (uuid.UUID, error) {
	return uuid.NewV7()
}

func (d *fakeDriver) getToken() jubilee.Token { return "" }

func (d *fakeDriver) read(ctx context.Context, selectors []workload.Selector) reply {
	d.mutex.Lock()
	d.callCount++
	d.peakCount = max(d.peakCount, d.callCount)
	d.mutex.Unlock()
	err := wait.ForDuration(ctx, d.getLatency())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.callCount--
	if err != nil {
		return newRefusal(failureUnavailable, err)
	}
	items := make([]jubilee.Item, len(selectors))
	if d.distortItems != nil {
		items = d.distortItems(items)
	}
	return reply{outcome: history.OutcomeOK, items: items, roundCount: 1}
}

func (d *fakeDriver) commit(ctx context.Context, id uuid.UUID, transaction *workload.Transaction) reply {
	result := d.read(ctx, transaction.Reads)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.submissionCounts[id]++; d.distortCommit != nil && id != uuid.Nil {
		return d.distortCommit(d.submissionCounts[id])
	}
	return result
}

// offerFakeLoad measures 10 s of load at 1,000 transactions/s after 1 s of warm-up, in simulated time.
func offerFakeLoad(t *testing.T, name string, options Options, fake *fakeDriver) (r *runner, summary Summary) {
	synctest.Test(t, func(t *testing.T) {
		options.Workload, options.AbandonRate = workload.Config{Name: name, KeyCount: 1000, ValueBytes: 8, Seed: 1}, new(0.0)
		options.applyDefaults()
		fake.submissionCounts = map[uuid.UUID]int{}
		r = &runner{options: options, drivers: []driver{fake}, recorder: history.NewRecorder(io.Discard, history.RecorderOptions{})}
		require.NoError(t, r.sizeWorkload())
		meter := newMeter(time.Now().Add(time.Second), 10*time.Second)
		require.NoError(t, r.offerLoad(t.Context(), 1000, 1, meter))
		summary = meter.summarize()
	})
	return r, summary
}

func newConstantLatency(latency time.Duration) func() time.Duration {
	return func() time.Duration { return latency }
}

func TestLoadOffersTheRateWithResubmissionsAndHandOffs(t *testing.T) {
	fake := &fakeDriver{getLatency: newConstantLatency(2 * time.Millisecond)}
	r, summary := offerFakeLoad(t, "boards", Options{}, fake)
	assert.InEpsilon(t, 1000, summary.TransactionsPerSecond, 0.04)
	assert.InEpsilon(t, 500, summary.CommitsPerSecond, 0.05)
	assert.InDelta(t, 2, summary.CommitP99Ms, 0.01)
	assert.Equal(t, 1.0, summary.OneRoundReadFraction)
	assert.Zero(t, summary.FailedCount)
	assert.Empty(t, r.violations.explanations)
	assert.Greater(t, fake.openCount, fake.peakCount+20)
	delete(fake.submissionCounts, uuid.Nil)
	require.NotEmpty(t, fake.submissionCounts)
	for _, count := range fake.submissionCounts {
		assert.Equal(t, 2, count)
	}
}

func TestAbortCountsAsAFailureUnlessTheResubmissionFoundAFalseCondition(t *testing.T) {
	aborted := reply{outcome: history.OutcomeAborted, failureClass: failureAborted, err: jubilee.ErrAborted}
	for _, other := range []reply{{outcome: history.OutcomeFailedCondition}, aborted} {
		_, summary := offerFakeLoad(t, "boards", Options{}, &fakeDriver{
			getLatency:    newConstantLatency(time.Millisecond),
			distortCommit: func(ordinal int) reply { return []reply{aborted, other}[ordinal-1] },
		})
		assert.Equal(t, other.outcome == history.OutcomeAborted, summary.Failures[failureAborted] > 0)
	}
}

// A closed loop would send only a few transactions into the stall, and report a p99 of 1 ms.
func TestStallShowsInLatency(t *testing.T) {
	getStallStart := sync.OnceValue(func() time.Time { return time.Now().Add(5 * time.Second) })
	_, summary := offerFakeLoad(t, "reads", Options{}, &fakeDriver{getLatency: func() time.Duration {
		if time.Now().Before(getStallStart()) {
			return time.Millisecond
		}
		return max(time.Millisecond, time.Until(getStallStart().Add(time.Second)))
	}})
	assert.InDelta(t, 1, summary.ReadP50Ms, 0.01)
	assert.InDelta(t, 900, summary.ReadP99Ms, 50)
}

func TestOverloadIsShedAndCountedAsFailure(t *testing.T) {
	fake := &fakeDriver{getLatency: newConstantLatency(100 * time.Millisecond)}
	_, summary := offerFakeLoad(t, "peer-mix", Options{MaxOutstanding: 20}, fake)
	assert.InEpsilon(t, 200, summary.TransactionsPerSecond, 0.03)
	assert.InDelta(t, 0.8, summary.FailedFraction, 0.02)
	assert.Equal(t, summary.FailedCount, summary.Failures[failureShed])
	assert.LessOrEqual(t, fake.peakCount, 21) // A resubmission is not a scheduled transaction.
}

func TestTimeoutsAreFailures(t *testing.T) {
	_, summary := offerFakeLoad(t, "boards", Options{Timeout: time.Second}, &fakeDriver{getLatency: newConstantLatency(time.Hour)})
	assert.Zero(t, summary.TransactionsPerSecond)
	assert.Equal(t, 1.0, summary.FailedFraction)
	assert.InEpsilon(t, 10_000, summary.FailedCount, 0.04)
	assert.Positive(t, summary.Failures[failureSkipped])
	assert.Contains(t, summary.FailureExamples[failureUnavailable], "deadline")
}

func TestLoadAssertsResultsDirectly(t *testing.T) {
	for expected, distortItems := range map[string]func([]jubilee.Item) []jubilee.Item{
		"P5": func(items []jubilee.Item) []jubilee.Item { return items[:len(items)/2] },
		"P2": func(items []jubilee.Item) []jubilee.Item {
			if len(items) > 0 {
				items[0].Fields = map[string][]byte{"contractor": make([]byte, 16)}
			}
			return items
		},
	} {
		r, _ := offerFakeLoad(t, "boards", Options{}, &fakeDriver{getLatency: newConstantLatency(time.Millisecond), distortItems: distortItems})
		require.Len(t, r.violations.explanations, history.MaxExplainedViolations)
		assert.Contains(t, r.violations.explanations[0], expected)
	}
}

func TestSettlementWaitsForTheClusterButNotUntilExpiry(t *testing.T) {
	assert.Equal(t, 3*time.Second, (&settler{idRetention: 10 * time.Minute}).getDelay(5*time.Second))
	shortest := &settler{idRetention: topology.MinIDRetention}
	assert.Equal(t, 3*time.Second, shortest.getDelay(0))
	assert.Equal(t, time.Second, shortest.getDelay(2*time.Second))
	assert.Zero(t, shortest.getDelay(4*time.Second))
}

func TestCPUOfUnknownAndRestartedNodesIsNamed(t *testing.T) {
	actual := subtractSamples(cpuSample{
		benchSeconds: 5, time: time.Time{}.Add(2 * time.Second),
		storageNodes: []processCPU{{"steady", 7, true, 1}, {"restarted", 2, true, 2}, {"silent", 0, false, 0}},
		disks:        map[string]diskstat.Counters{"steady": {ReadCount: 11, ReadBytes: 30, WrittenBytes: 90}, "new": {ReadCount: 5}},
	}, cpuSample{
		benchSeconds: 1,
		storageNodes: []processCPU{{"steady", 4, true, 1}, {"restarted", 9, true, 1}, {"silent", 3, true, 1}},
		disks:        map[string]diskstat.Counters{"steady": {ReadCount: 1, ReadBytes: 10, WrittenBytes: 50}},
	})
	assert.Equal(t, CPUUsage{Bench: 4, StorageNodes: 5, NotCounted: []string{"restarted", "silent"},
		disks: diskstat.Counters{ReadCount: 10, ReadBytes: 20, WrittenBytes: 40},
		Nodes: &NodeLoad{NodeCount: 1, MedianCores: 1.5, BusiestCores: 1.5, BusiestName: "steady"}}, actual)
	assert.Equal(t, StorageCost{500_000, 1, 2, 8}, actual.getStorageCost(10, 5))
}

func TestClosedLoopKeepsItsConcurrency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := &fakeDriver{getLatency: newConstantLatency(10 * time.Millisecond), submissionCounts: map[uuid.UUID]int{}}
		startTime := time.Now()
		options := Options{
			Workload:         workload.Config{Name: "peer-mix", KeyCount: 1000, Seed: 1},
			GetServerCPUTime: func() (time.Duration, error) { return 3 * time.Since(startTime), nil },
		}
		options.applyDefaults()
		r := &runner{options: options, logf: t.Logf, drivers: []driver{fake}, recorder: history.NewRecorder(io.Discard, history.RecorderOptions{})}
		require.NoError(t, r.sizeWorkload())
		result, err := r.runClosedLoop(t.Context(), 20)
		require.NoError(t, err)
		assert.InEpsilon(t, 2000, result.TransactionsPerSecond, 0.01)
		assert.InDelta(t, 10, result.ReadP99Ms, 0.01)
		assert.InDelta(t, 30, result.CPU.StorageNodes, 0.01)
	})
}
