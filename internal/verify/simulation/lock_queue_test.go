package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// The durations in this file are simulated, so they do not depend on the machine.

func formatKeys(indexes []int) (keys []string) {
	for _, index := range indexes {
		keys = append(keys, fmt.Sprint("key", index))
	}
	return keys
}

// TestConflictsNeedNoTimeout mixes every kind of lock, with timeouts that are longer than the calls' deadline.
// The seeds after 1 have shown deadlocks (journal/bug-unreported-lock-wait.md).
func TestConflictsNeedNoTimeout(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1, 5, 8, 14, 15, 18, 19, 22, 47, 87} {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			requireConflictsNeedNoTimeout(t, seed)
		})
	}
}

func requireConflictsNeedNoTimeout(t *testing.T, seed uint64) {
	l := newSeededClosureLoad(t, seed, func(config *agent.Config) {
		config.MinBlockerTimeout, config.OrphanTimeout, config.RequestTimeout = time.Minute, time.Minute, time.Minute
		config.GuardWindow, config.CeilingLookahead, config.CommitWindow = time.Minute, time.Hour, time.Hour
	})
	for range 500 {
		for range 12 {
			keys := formatKeys(l.random.Perm(8)[:2+l.random.IntN(3)])
			request := writer.CommitRequest{Writes: addToCounters(keys[1:])}
			switch l.random.IntN(4) {
			case 0:
				l.startClosure(newUpdate(keys...), func() {})
			case 1:
				reads := [][]*message.KeyRead{selectAll(keys[0]), selectAll(keys[1])}
				l.startClosure(modelClosure{reads: reads, getWrites: func([]*message.KeyState) []writer.Write { return request.Writes }}, func() {})
			case 2:
				request.Conditions = []writer.Condition{{Key: keys[0], Kind: record.Condition_FIELD_ABSENT, Name: "a"}}
				l.startCommit(request)
			default:
				request.Writes[0].Bounds = &writer.CounterBounds{Max: 1 << 40}
				l.startCommit(request)
			}
		}
		l.waitForClosures()
	}
	require.Empty(t, l.otherErrors)
	require.Empty(t, l.refusalLatencies)
	require.Less(t, getPercentile(l.commitLatencies, 100), 100*time.Millisecond)
}

// measureSimultaneousCalls returns the latencies of copyCount calls at once, for copyCount 1 and 2.
func measureSimultaneousCalls(t *testing.T, newCall func(l *closureLoad) func()) (single, paired []time.Duration) {
	measureCalls := func(copyCount int) []time.Duration {
		l := newClosureLoad(t)
		for range 300 {
			startCall := newCall(l)
			for range copyCount {
				startCall()
			}
			l.waitForClosures()
			l.runUntil(l.now + 10*time.Millisecond)
		}
		require.Len(t, l.commitLatencies, 300*copyCount)
		t.Logf("%d at once: p50 %v, p99 %v", copyCount, getPercentile(l.commitLatencies, 50), getPercentile(l.commitLatencies, 99))
		return l.commitLatencies
	}
	return measureCalls(1), measureCalls(2)
}

func TestSimultaneousUpdatesTakeAtMostTwiceAsLong(t *testing.T) {
	t.Parallel()
	single, paired := measureSimultaneousCalls(t, func(l *closureLoad) func() {
		return func() { l.startClosure(newUpdate(formatKeys(l.random.Perm(6))...), func() {}) }
	})
	require.Less(t, getPercentile(paired, 99), 2*getPercentile(single, 99))
}

func TestSubmissionsOfOneIDDoNotBlockEachOther(t *testing.T) {
	t.Parallel()
	single, paired := measureSimultaneousCalls(t, func(l *closureLoad) func() {
		keys := formatKeys(l.random.Perm(18))
		request := writer.CommitRequest{ID: l.writers[0].writer.NewID(), Writes: addToCounters(keys)}
		for _, key := range keys {
			request.Conditions = append(request.Conditions, writer.Condition{Key: key, Kind: record.Condition_FIELD_ABSENT, Name: "a"})
		}
		return func() { l.startCommit(request) }
	})
	require.Less(t, getPercentile(paired, 99), getPercentile(single, 99)*3/2)
}

func TestOverloadedTransfersKeepTheirGoodput(t *testing.T) {
	t.Parallel()
	l := newClosureLoad(t)
	bestRate := l.runWorkers(8, time.Second, l.drawTransfer)
	for _, generate := range []func() modelClosure{l.drawTransfer, l.drawSequentialTransfer} {
		l.offerClosures(3000, time.Second, generate)
		require.Less(t, getPercentile(append(l.refusalLatencies, l.commitLatencies...), 99), 250*time.Millisecond, "the onset is included")
		l.resetResults()
		l.offerClosures(3000, time.Second, generate)
		require.Greater(t, float64(len(l.commitLatencies)), 0.8*bestRate)
		require.Less(t, getPercentile(append(l.refusalLatencies, l.commitLatencies...), 100), 250*time.Millisecond)

		l.offerClosures(100, time.Second, generate)
		l.resetResults()
		l.offerClosures(100, time.Second, generate)
		require.Less(t, getPercentile(l.commitLatencies, 90), 15*time.Millisecond)
		require.Empty(t, l.refusalLatencies)
		require.Empty(t, l.otherErrors)
	}
}

func TestFixedNumberOfCallersIsNotRefused(t *testing.T) {
	t.Parallel()
	l := newClosureLoad(t)
	require.Greater(t, l.runWorkers(800, time.Second, func() modelClosure { return newUpdate("hot") }), 300.0)
	require.Empty(t, l.refusalLatencies)
	require.Empty(t, l.otherErrors)
}

func TestManyCallersOfSeveralKeysAreNotRefused(t *testing.T) {
	t.Parallel()
	l := newClosureLoad(t)
	l.runWorkers(400, 6*time.Second, l.drawTransfer)
	require.Empty(t, l.refusalLatencies)
	require.Empty(t, l.otherErrors)
}

// The queue grows steadily by 5 times minOverloadGrowth, which is only a quarter of its length.
func TestSmallRelativeGrowthOfALongQueueIsNotOverload(t *testing.T) {
	t.Parallel()
	const initialCount, addedCount, growthStart, duration = 480, 120, 2 * time.Second, 3 * time.Second
	var growthDuration time.Duration
	l := newClosureLoad(t, func(config *agent.Config) { growthDuration = 16 * config.QueueSampleInterval })
	endTime := l.now + duration
	var startNext func()
	startNext = func() {
		if l.now < endTime && len(l.refusalLatencies) == 0 {
			l.startClosure(newUpdate("hot"), startNext)
		}
	}
	for index := range time.Duration(addedCount) {
		l.schedule(growthStart+growthDuration*index/addedCount, startNext)
	}
	l.runWorkers(initialCount, duration, func() modelClosure { return newUpdate("hot") })
	require.Empty(t, l.refusalLatencies)
	require.Empty(t, l.otherErrors)
}

func TestDelayedBurstIsNotOverload(t *testing.T) {
	t.Parallel()
	l := newClosureLoad(t)
	for index := range 600 {
		closure := newUpdate("hot")
		closure.reads, closure.readDelay = append([][]*message.KeyRead{selectAll(fmt.Sprint("key", index))}, closure.reads...), time.Duration(index)*time.Millisecond/2
		closure.getWrites = func([]*message.KeyState) []writer.Write { return addToCounters([]string{"hot"}) }
		l.startClosure(closure, func() {})
	}
	l.waitForClosures()
	require.Empty(t, l.refusalLatencies)
	require.Empty(t, l.otherErrors)
}

func TestBurstOverTenthOfSecondIsNotOverload(t *testing.T) {
	t.Parallel()
	l := newClosureLoad(t)
	l.offerClosures(5000, 100*time.Millisecond, func() modelClosure { return newUpdate("hot") })
	l.waitForClosures()
	require.Empty(t, l.refusalLatencies)
	require.Empty(t, l.otherErrors)
}

// TestWideClosuresWasteFewWrites offers wide blind writes, and closures of that width that conflict with all of them.
func TestWideClosuresWasteFewWrites(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for _, c := range []struct{ width, closureCount, maxRunsPerClosure, maxAbortedPercent int }{{500, 6, 1, 1}, {60, 40, 2, 8}} {
		const writesPerClosure = 14
		l, closureCount := newClosureLoad(t), c.closureCount
		drawKeys := func() []string { return formatKeys(l.random.Perm(8 * c.width)[:c.width]) }
		for index := range closureCount * writesPerClosure {
			if index%writesPerClosure == 1 {
				l.startClosure(newUpdate(drawKeys()...), func() {})
			}
			l.startCommit(writer.CommitRequest{Writes: addToCounters(drawKeys())})
			l.runUntil(l.now + time.Millisecond)
		}
		l.waitForClosures()
		abortedCount := int(l.countAgentPath("C7 aborted version removed"))
		t.Logf("width %d: %d runs, %d aborted versions", c.width, l.runCount, abortedCount)
		require.Empty(t, l.otherErrors)
		require.LessOrEqual(t, l.runCount, closureCount*c.maxRunsPerClosure)
		require.Less(t, 100*abortedCount, c.maxAbortedPercent*closureCount*writesPerClosure*c.width)
	}
}

func TestSlowClosureCommitsInItsSecondRun(t *testing.T) {
	t.Parallel()
	l := newClosureLoad(t)
	slow, runCount, isDone := newUpdate("hot", "warm"), 0, false
	getWrites := slow.getWrites
	slow.delay, slow.getWrites = 200*time.Millisecond, func(states []*message.KeyState) []writer.Write {
		runCount++
		return getWrites(states)[:1]
	}
	l.startClosure(slow, func() { isDone = true })
	l.offerClosures(100, 600*time.Millisecond, func() modelClosure { return newUpdate(choose(l.scheduler, "hot", "warm")) })
	require.True(t, isDone)
	require.Equal(t, 2, runCount)
	require.Empty(t, l.otherErrors)
}

func TestPageDoesNotConflictWithLaterNames(t *testing.T) {
	t.Parallel()
	l := newClosureLoad(t)
	setField := func(name string) []writer.Write {
		return []writer.Write{{Key: "list", Kind: record.Operation_SET_FIELD, Name: name, Value: fmt.Append(nil, l.now)}}
	}
	for _, c := range []struct {
		writtenName      string
		expectedRunCount int
	}{{"b", 2}, {"y", 2}, {"z", 1}, {"y", 1}, {"c", 1}, {"b", 2}, {"a", 2}} {
		l.resetResults()
		page := []*message.KeyRead{{Key: "list", Selection: message.KeyRead_RANGE, Limit: 1}}
		getWrites := func([]*message.KeyState) []writer.Write { return addToCounters([]string{"other"}) }
		l.startClosure(modelClosure{reads: [][]*message.KeyRead{page}, delay: 30 * time.Millisecond, getWrites: getWrites}, func() {})
		l.runUntil(l.now + 10*time.Millisecond)
		l.startCommit(writer.CommitRequest{Writes: setField(c.writtenName)})
		l.waitForClosures()
		require.Equal(t, c.expectedRunCount, l.runCount, "write of %s", c.writtenName)
	}
	require.Empty(t, l.otherErrors)
}

func TestStallIsNotOverload(t *testing.T) {
	t.Parallel()
	l := newClosureLoad(t)
	slow := newUpdate("hot")
	slow.delay = 1500 * time.Millisecond
	l.startClosure(slow, func() {})
	l.offerClosures(120, 4*time.Second, func() modelClosure { return newUpdate("hot") })
	l.waitForClosures()
	require.Greater(t, getPercentile(l.commitLatencies, 90), time.Second)
	require.Empty(t, l.refusalLatencies)
	require.Empty(t, l.otherErrors)
}

func TestReadersOfAnUpdatedKeyAreNotRefused(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	requireNoRefusalOfReaders(t, 0.015)
	requireNoRefusalOfReaders(t, 0.025)
}

func requireNoRefusalOfReaders(t *testing.T, updateShare float64) {
	l := newClosureLoad(t)
	l.speedup, l.timeout = 2, 2*time.Second
	l.offerClosures(1000, 3*time.Second, func() modelClosure {
		closure, ownKey := newUpdate("shared"), fmt.Sprint("key", l.now)
		if !l.drawChance(updateShare) {
			closure.getWrites = func([]*message.KeyState) []writer.Write { return addToCounters([]string{ownKey}) }
		}
		return closure
	})
	l.waitForClosures()
	require.Zero(t, len(l.refusalLatencies))
	require.Empty(t, l.otherErrors)
}
