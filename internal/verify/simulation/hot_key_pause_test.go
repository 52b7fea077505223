package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

const hotListKey = "list"

// hotListLoad has 5,000 blind field writes per second of hotListKey, which take about 65 ms.
type hotListLoad struct {
	*closureLoad
	// updates has the results of the other calls.
	updates *closureLoad
	// crashedWriter sends only the first round of each call.
	crashedWriter *modelProcess
}

func newHotListLoad(t *testing.T) *hotListLoad {
	l := &hotListLoad{closureLoad: newClosureLoad(t)}
	l.speedup, l.crashedWriter = 1, l.takeDistantWriter(0)
	l.updates = &closureLoad{latencyModel: l.latencyModel, t: t, timeout: l.timeout}
	l.isDropped = func(from, _ agent.Address, m *message.Message) bool {
		return from == l.crashedWriter.address && (m.GetCommit() != nil || m.GetResolve() != nil)
	}
	return l
}

func (l *hotListLoad) generateWrite() writer.CommitRequest {
	write := setField(hotListKey, getMemberName(l.random.IntN(1500)))
	return writer.CommitRequest{ID: l.generateIDOnShard(l.random.IntN(len(l.agents))), Writes: []writer.Write{write}}
}

func (l *hotListLoad) startInCrashedWriter(operation writer.Operation, err error) {
	require.NoError(l.t, err)
	l.crashedWriter.scheduleStep(0, func() {
		l.crashedWriter.writer.Start(operation, writer.Call{Deadline: l.now + time.Second, Done: func() {}})
	})
}

func (l *hotListLoad) startOrphan() {
	l.startInCrashedWriter(writer.NewCommit(len(l.agents), &writer.Session{}, l.generateWrite()))
}

// measurePause calls startUpdate once per period after the first second. It returns the longest time in which fewer than 10 writes ended.
func (l *hotListLoad) measurePause(period time.Duration, startUpdate func()) (longestPause time.Duration) {
	const interval, warmUp, duration, minCommitCount = 200 * time.Microsecond, time.Second, 3 * time.Second, 10
	lastCount, lastCountAt := 0, l.now
	for elapsed := time.Duration(0); elapsed < duration; elapsed += interval {
		if l.startCommit(l.generateWrite()); elapsed >= warmUp && elapsed%period == 0 {
			startUpdate()
		}
		if l.runUntil(l.now + interval); elapsed >= warmUp {
			longestPause = max(longestPause, l.now-lastCountAt)
		}
		if len(l.commitLatencies) >= lastCount+minCommitCount {
			lastCount, lastCountAt = len(l.commitLatencies), l.now
		}
	}
	l.waitForClosures()
	l.updates.waitForClosures()
	require.Empty(l.t, l.otherErrors)
	require.Empty(l.t, l.refusalLatencies)
	l.t.Logf("longest pause %v, p99 %v", longestPause, getPercentile(l.commitLatencies, 99))
	return longestPause
}

func (l *hotListLoad) startWholeUpdate() {
	l.updates.startClosure(modelClosure{reads: [][]*message.KeyRead{selectAll(hotListKey)}, getWrites: func([]*message.KeyState) []writer.Write {
		return []writer.Write{setField(hotListKey, "owner"), putCounter("member-count", 1)}
	}}, func() {})
}

func TestUpdatesPauseHotListBriefly(t *testing.T) {
	t.Parallel()
	const period, updateCount, maxPause = time.Second / 2, 4, 200 * time.Millisecond
	t.Run("orphan", func(t *testing.T) {
		l := newHotListLoad(t)
		require.Less(t, l.measurePause(period, func() {
			l.startOrphan()
			l.schedule(10*time.Millisecond, l.startWholeUpdate)
		}), maxPause)
		require.Len(t, l.updates.commitLatencies, updateCount)
	})
	t.Run("message loss", func(t *testing.T) {
		l := newHotListLoad(t)
		l.dropProbability = 0.01
		pause := l.measurePause(period, l.startWholeUpdate)
		require.Len(t, l.updates.commitLatencies, updateCount)
		require.Less(t, pause, 2*maxPause)
		knownbug.ExpectFailure(t, "read-modify-write-stalls-hot-key", func(t require.TestingT) { require.Less(t, pause, maxPause) })
	})
	t.Run("crashed closure", func(t *testing.T) {
		l := newHotListLoad(t)
		require.Less(t, l.measurePause(period, func() {
			transaction, err := writer.NewTransaction(len(l.agents), &writer.Session{}, writer.TransactionOptions{})
			require.NoError(t, err)
			l.startInCrashedWriter(transaction.NewRead(selectAll(hotListKey), true))
		}), maxPause)
	})
}

// requireNoDelay starts 100 conditional commits per second.
func (l *hotListLoad) requireNoDelay(condition writer.Condition) {
	control := newHotListLoad(l.t)
	control.measurePause(time.Second, func() {})
	l.measurePause(10*time.Millisecond, func() {
		l.updates.startCommit(writer.CommitRequest{Conditions: []writer.Condition{condition}, Writes: []writer.Write{putCounter("card", 1)}})
	})
	require.Less(l.t, getPercentile(l.commitLatencies, 99), getPercentile(control.commitLatencies, 99)*6/5)
}

func TestExistenceConditionDoesNotDelayWritesOfOtherFields(t *testing.T) {
	t.Parallel()
	l := newHotListLoad(t)
	l.requireNoDelay(writer.Condition{Key: hotListKey, Kind: record.Condition_KEY_EXISTS})
	require.Len(t, l.updates.commitLatencies, 200)
}

func TestOutdatedVersionFailsWithoutWaitingForWrites(t *testing.T) {
	t.Parallel()
	l := newHotListLoad(t)
	l.requireNoDelay(writer.Condition{Key: hotListKey, Kind: record.Condition_VERSION_EQUALS, Version: 1})
	require.Len(t, l.updates.otherErrors, 200)
	for _, err := range l.updates.otherErrors {
		require.ErrorIs(t, err, writer.ErrConditionFailed)
	}
}

// measureDistantCall returns the latency of the call of startCall, from a writer with roundTrip. The load lasts until that call has ended.
func (l *hotListLoad) measureDistantCall(roundTrip time.Duration, startCall func()) time.Duration {
	const interval, warmUp = 200 * time.Microsecond, time.Second
	l.isDropped = nil
	l.takeDistantWriter(roundTrip)
	for elapsed := time.Duration(0); elapsed <= warmUp || l.updates.runningCount > 0; elapsed += interval {
		if l.startCommit(l.generateWrite()); elapsed == warmUp {
			writers := l.writers
			l.writers, l.idleWriterCount = writers[:1], 0
			startCall()
			l.writers, l.idleWriterCount = writers, 1
		}
		l.runUntil(l.now + interval)
	}
	require.Empty(l.t, l.updates.otherErrors)
	require.Len(l.t, l.updates.commitLatencies, 1)
	l.t.Logf("%v in %d runs", l.updates.commitLatencies[0], l.updates.runCount)
	return l.updates.commitLatencies[0]
}

func TestDistantWritersOfHotListCommit(t *testing.T) {
	t.Parallel()
	const roundTrip = 700 * time.Millisecond
	t.Run("closure", func(t *testing.T) {
		l := newHotListLoad(t)
		l.measureDistantCall(roundTrip, l.startWholeUpdate)
		require.LessOrEqual(t, l.updates.runCount, 3)
	})
	t.Run("blind write among closures", func(t *testing.T) {
		l := newHotListLoad(t)
		for delay := time.Second; delay < l.timeout; delay += roundTrip / 2 {
			l.schedule(delay, func() {
				l.startClosure(modelClosure{reads: [][]*message.KeyRead{selectAll(hotListKey)}, getWrites: func([]*message.KeyState) []writer.Write {
					return []writer.Write{setField(hotListKey, "owner")}
				}}, func() {})
			})
		}
		latency := l.measureDistantCall(roundTrip, func() { l.updates.startCommit(l.generateWrite()) })
		require.Less(t, latency, 5*roundTrip)
	})
}
