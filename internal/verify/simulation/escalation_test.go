package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/internal/verify/testtier"
)

const activityKey, eventPrefix = "activity", "event/"

// dependentReadLoad runs, in a latencyModel, reads whose keys depend on keys that keep changing (R9).
type dependentReadLoad struct {
	*latencyModel
	t      *testing.T
	reader *modelProcess
	// session is that of the reads.
	session *writer.Session
	// longestCommit is the highest latency of the commits of startCommits.
	longestCommit time.Duration
	// lockedReadCount counts the requests of reader with a reserver, and roundCount the rounds of runClosure.
	lockedReadCount, roundCount int
	timeout                     time.Duration
	// expectedErr is that of each closure.
	expectedErr error
}

func newDependentReadLoad(t *testing.T, m *latencyModel) *dependentReadLoad {
	l := &dependentReadLoad{latencyModel: m, t: t, reader: m.writers[0], session: &writer.Session{}, timeout: 10 * time.Second}
	m.countRequest = func(sender *modelProcess, request *message.Message) {
		if sender == l.reader && request.GetRead().GetReserver() != nil {
			l.lockedReadCount++
		}
	}
	return l
}

// sharePeers replaces the writers by ones that know of nodeCount nodes. Only those can detect losses, and hedge their requests (Q9).
func (m *latencyModel) sharePeers(nodeCount int) {
	for _, host := range m.writers {
		config, peers := writer.NewConfig(len(m.agents), m.random.Uint64(), writer.NewIDClock(startTimeMs, 0)), make([]writer.Peer, nodeCount)
		config.FindPeer = func(shard int) (*writer.Peer, time.Duration) { return &peers[shard%nodeCount], 0 }
		host.writer = writer.New(config, host)
	}
}

// startCommits commits each element of transactions after the previous one.
func (l *dependentReadLoad) startCommits(host *modelProcess, session *writer.Session, transactions ...[]writer.Write) {
	if len(transactions) == 0 {
		return
	}
	commit, err := writer.NewCommit(len(l.agents), session, writer.CommitRequest{Writes: transactions[0]})
	require.NoError(l.t, err)
	startedAt := l.now
	host.scheduleStep(0, func() {
		host.writer.Start(commit, writer.Call{Deadline: writer.Never, Done: func() {
			require.NoError(l.t, commit.Err)
			l.longestCommit = max(l.longestCommit, l.now-startedAt)
			l.startCommits(host, session, transactions[1:]...)
		}})
	})
}

// repeatStep calls step with increasing numbers, rate times per second, for the rest of the test.
func (l *dependentReadLoad) repeatStep(rate int, step func(number int)) {
	var runStep func(number int)
	runStep = func(number int) {
		step(number)
		l.schedule(l.drawExponential(time.Second/time.Duration(rate)), func() { runStep(number + 1) })
	}
	runStep(0)
}

// startActivity adds rate events per second to the list at activityKey, and edits each of them five times.
func (l *dependentReadLoad) startActivity(rate int) {
	l.repeatStep(rate, func(number int) {
		name := fmt.Sprintf("%09d", number)
		creation := []writer.Write{putCounter(eventPrefix+name, 0), setField(activityKey, name)}
		edits := slices.Repeat([][]writer.Write{{addCounter(eventPrefix+name, 1)}}, 5)
		l.startCommits(choose(l.scheduler, l.writers[1:]...), &writer.Session{}, append([][]writer.Write{creation}, edits...)...)
	})
	l.runUntil(l.now + 500*time.Millisecond)
}

// requireReleasedLocks first waits for the longest lease.
func (l *dependentReadLoad) requireReleasedLocks() {
	l.runUntil(l.now + 6*time.Second)
	require.Zero(l.t, l.countAgentPath("Q4 lease expired"), "a release was lost, or a run outlasted its locks")
}

func (p *modelProcess) countLockedRuns() uint64 {
	return p.writer.GetPathCounts()["R9 run with shared locks"]
}

func selectLatestEvents() []*message.KeyRead {
	return []*message.KeyRead{{Key: activityKey, Selection: message.KeyRead_RANGE, Limit: 50, IsDescending: true}}
}

func (l *dependentReadLoad) newReferencedRead() *writer.Read {
	read, err := writer.NewRead(len(l.agents), l.session, selectLatestEvents(), nil)
	require.NoError(l.t, err)
	require.NoError(l.t, read.FollowReferences(0, writer.Reference{Prefix: eventPrefix}))
	return read
}

// readReferences returns the rounds of one read of the latest events.
func (l *dependentReadLoad) readReferences() int {
	read := l.newReferencedRead()
	l.reader.waitForOperation(read, l.now+l.timeout)
	require.NoError(l.t, read.Err)
	require.Len(l.t, read.Result.References[0].Keys, len(read.Result.States[0].Entries))
	return read.Result.RoundCount
}

// runClosure returns the runs of a closure. getKeys returns the keys of each step from the states of the previous one, or nil after the last.
func (l *dependentReadLoad) runClosure(options writer.TransactionOptions, prepareRead func(*writer.Read), getKeys func(step int, states []*message.KeyState) []*message.KeyRead) (runCount int) {
	transaction, err := writer.NewTransaction(len(l.agents), l.session, options)
	require.NoError(l.t, err)
	deadline := l.now + l.timeout
	for runCount = 1; ; runCount++ {
		for step, keys := 1, getKeys(0, nil); keys != nil; step++ {
			read, err := transaction.NewRead(keys, true)
			require.NoError(l.t, err)
			prepareRead(read)
			l.reader.waitForOperation(read, deadline)
			if l.roundCount += read.Result.RoundCount; read.Err != nil {
				break
			}
			keys = getKeys(step, read.Result.States)
		}
		if !errors.Is(transaction.Err(), writer.ErrRestart) {
			break
		}
		transaction.Restart()
	}
	require.ErrorIs(l.t, transaction.Err(), l.expectedErr, "run %d", runCount)
	require.NotErrorIs(l.t, transaction.Err(), writer.ErrShardUnavailable)
	if release := transaction.NewLockRelease(); release != nil {
		l.reader.waitForOperation(release, deadline)
	}
	return runCount
}

// runEventClosure returns the runs of a read-only closure that reads the latest names, works for workTime, and reads their events.
func (l *dependentReadLoad) runEventClosure(workTime time.Duration) int {
	return l.runClosure(writer.TransactionOptions{IsReadOnly: true}, func(*writer.Read) {}, func(step int, states []*message.KeyState) (keys []*message.KeyRead) {
		if step == 0 {
			return selectLatestEvents()
		}
		if step == 1 {
			l.runUntil(l.now + workTime)
			for _, entry := range states[0].Entries {
				keys = append(keys, &message.KeyRead{Key: eventPrefix + entry.Name})
			}
		}
		return keys
	})
}

// newActivityLoad has a distant reader. With hasSlowShard, whole edits fit between the steps of a synchronized round of all shards.
func newActivityLoad(t *testing.T, shardCount int, hasSlowShard bool) *dependentReadLoad {
	l := newDependentReadLoad(t, newLatencyModel(shardCount, 3))
	if hasSlowShard {
		l.agents[(record.GetKeyShard(activityKey, shardCount)+1)%shardCount].extraLatency = 40 * time.Millisecond
	}
	l.reader.extraLatency = 30 * time.Millisecond
	l.startActivity(200)
	return l
}

// maxLockDelay exceeds the wait of a write for a locked run of newActivityLoad, and is below its lease.
const maxLockDelay = 900 * time.Millisecond

func TestDependentReadsEndWithinTheirBounds(t *testing.T) {
	for _, test := range []struct {
		shardCount int
		needsLocks bool
	}{{12, false}, {12, true}, {2000, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			if test.shardCount > 100 {
				testtier.SkipUnlessIntegration(t)
			}
			t.Parallel()
			l := newActivityLoad(t, test.shardCount, test.needsLocks)
			for range 3 {
				require.LessOrEqual(t, l.readReferences(), maxReferenceRoundCount)
				require.LessOrEqual(t, l.runEventClosure(30*time.Millisecond), maxReadOnlyRunCount)
			}
			l.requireReleasedLocks()
			require.Equal(t, test.needsLocks, l.lockedReadCount > 0)
			require.Less(t, l.longestCommit, maxLockDelay)
		})
	}
}

func TestClosuresThatFollowReferencesEndWithinTheirBounds(t *testing.T) {
	for _, isReadOnly := range []bool{false, true} {
		t.Run(fmt.Sprint("isReadOnly=", isReadOnly), func(t *testing.T) {
			t.Parallel()
			l := newActivityLoad(t, 12, true)
			followReferences := func(read *writer.Read) {
				require.NoError(t, read.FollowReferences(0, writer.Reference{Prefix: eventPrefix}))
			}
			runCount := l.runClosure(writer.TransactionOptions{IsReadOnly: isReadOnly}, followReferences, func(step int, _ []*message.KeyState) []*message.KeyRead {
				if step > 0 {
					return nil
				}
				return selectLatestEvents()
			})
			require.LessOrEqual(t, runCount, 4)
			require.LessOrEqual(t, l.roundCount, maxReferenceRoundCount)
		})
	}
}

// The reader is so far away that a lease without its run time would end before its last round.
func TestDistantReaderKeepsTheLockOfItsIndex(t *testing.T) {
	t.Parallel()
	l := newActivityLoad(t, 12, true)
	l.reader.extraLatency, l.timeout = 300*time.Millisecond, 20*time.Second
	for range 3 {
		require.LessOrEqual(t, l.readReferences(), maxReferenceRoundCount)
	}
	require.Positive(t, l.lockedReadCount)
	l.requireReleasedLocks()
}

// Concurrent readers exhaust the rate limit of the rounds of all shards.
func TestReadsBeyondTheRateLimitTakeLocks(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	const shardCount, readCount = 2000, 30
	l := newActivityLoad(t, shardCount, false)
	groupIDs, endedCount := map[uint64]bool{}, 0
	l.countRequest = func(_ *modelProcess, request *message.Message) {
		if member := request.GetRead().GetSyncMember(); member.GetMemberCount() >= shardCount {
			groupIDs[member.GroupId] = true
		}
	}
	for range readCount {
		read := l.newReferencedRead()
		l.reader.scheduleStep(0, func() {
			l.reader.writer.Start(read, writer.Call{Deadline: l.now + l.timeout, Done: func() {
				require.NoError(t, read.Err)
				require.LessOrEqual(t, read.Result.RoundCount, maxReferenceRoundCount)
				endedCount++
			}})
		})
	}
	for endedCount < readCount {
		l.runNextEvent()
	}
	require.Less(t, len(groupIDs), readCount/2)
	require.GreaterOrEqual(t, int(l.reader.countLockedRuns()), readCount/4)
}

func TestUnrelatedCommitsOfItsSessionDoNotRestartAClosure(t *testing.T) {
	t.Parallel()
	l := newActivityLoad(t, 12, false)
	l.repeatStep(100, func(int) { l.startCommits(l.reader, l.session, []writer.Write{addCounter("unrelated", 1)}) })
	for range 3 {
		require.LessOrEqual(t, l.runEventClosure(100*time.Millisecond), maxReadOnlyRunCount)
	}
	require.Zero(t, l.lockedReadCount)
}

// The session writes a key between the two reads of each run. The run has not fetched that key, and may be synchronized.
func TestEachRunSeesTheEarlierWritesOfItsSession(t *testing.T) {
	t.Parallel()
	l := newActivityLoad(t, 12, false)
	writeCount := int64(0)
	runCount := l.runClosure(writer.TransactionOptions{IsReadOnly: true}, func(*writer.Read) {}, func(step int, states []*message.KeyState) []*message.KeyRead {
		switch step {
		case 0:
			return selectLatestEvents()
		case 1:
			writeCount++
			key := fmt.Sprint("own/", writeCount)
			commit, err := writer.NewCommit(len(l.agents), l.session, writer.CommitRequest{Writes: []writer.Write{putCounter(key, writeCount)}})
			require.NoError(t, err)
			l.reader.waitForOperation(commit, writer.Never)
			require.NoError(t, commit.Err)
			return selectAll(key)
		}
		require.Equal(t, []int64{writeCount}, getCounters(states))
		return nil
	})
	require.Equal(t, maxReadOnlyRunCount, runCount)
}

func TestSlowClosureTakesLocksBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	require.Equal(t, 3, newActivityLoad(t, 12, false).runEventClosure(2200*time.Millisecond))
}

// No lease covers a run of this closure.
func TestClosureLongerThanAnyLeaseTakesNoLocks(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	l := newActivityLoad(t, 12, false)
	l.timeout, l.expectedErr = 40*time.Second, writer.ErrConflict
	require.Greater(t, l.runEventClosure(5*time.Second), maxReadOnlyRunCount)
	require.Zero(t, l.lockedReadCount)
}

func TestRefusedLockDoesNotFailARead(t *testing.T) {
	t.Parallel()
	l := newActivityLoad(t, 12, true)
	refusalCount := 0
	l.countRequest = func(sender *modelProcess, request *message.Message) {
		if request.GetRead().GetReserver() != nil && refusalCount == 0 {
			refusalCount++
			refusal := &message.Message_Failure{Failure: &message.Failure{Reason: message.Failure_LOCK_QUEUE_FULL, Key: activityKey}}
			sender.scheduleStep(0, func() {
				sender.writer.Receive(&message.Message{Shard: request.Shard, RequestId: request.RequestId, Body: refusal})
			})
		}
	}
	for range 3 {
		l.readReferences()
	}
	require.Equal(t, 1, refusalCount)
}

// startWideClosureLoad loses 5% of the messages, while the writer with committerIndex commits groups of five keys.
// The result runs a closure that reads 40 such groups, four keys at a time, and returns its runs.
func startWideClosureLoad(t *testing.T, shardCount, committerIndex int) (l *dependentReadLoad, runWideClosure func() int) {
	const groupCount, groupSize, keysPerRead = 40, 5, 4
	l = newDependentReadLoad(t, newLatencyModel(shardCount, committerIndex+1))
	l.sharePeers(6)
	l.speedup, l.dropProbability, l.storeRetryDelay = 4, 0.05, 10*time.Millisecond
	keys := make([]string, groupCount*groupSize)
	for index := range keys {
		keys[index] = fmt.Sprint("key/", index)
	}
	l.repeatStep(100, func(number int) {
		var writes []writer.Write
		for _, key := range keys[l.random.IntN(groupCount)*groupSize:][:groupSize] {
			writes = append(writes, putCounter(key, int64(number)))
		}
		l.startCommits(l.writers[committerIndex], &writer.Session{}, writes)
	})
	l.runUntil(l.now + 3*time.Second)
	return l, func() int {
		return l.runClosure(writer.TransactionOptions{IsReadOnly: true}, func(*writer.Read) {}, func(step int, _ []*message.KeyState) []*message.KeyRead {
			if step*keysPerRead == len(keys) {
				return nil
			}
			return selectAll(keys[step*keysPerRead:][:keysPerRead]...)
		})
	}
}

func TestWideClosureEndsUnderLoss(t *testing.T) {
	for _, test := range []struct{ shardCount, closureCount int }{{20, 25}, {2000, 6}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			if test.shardCount > 100 {
				testtier.SkipUnlessIntegration(t)
			}
			t.Parallel()
			l, runWideClosure := startWideClosureLoad(t, test.shardCount, 0)
			for range test.closureCount {
				require.LessOrEqual(t, runWideClosure(), maxReadOnlyRunCount)
			}
			l.requireReleasedLocks()
		})
	}
}

// The reader makes no other calls, so it detects no loss and hedges no request. Each closure must still end.
func TestWideClosureOfAQuietClientEndsInTimeUnderLoss(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	const defaultTimeout = 10 * time.Second
	l, runWideClosure := startWideClosureLoad(t, 20, 1)
	l.timeout = 10 * time.Minute
	var duration time.Duration
	for count := 0; count < 100 && duration < defaultTimeout; count++ {
		startedAt := l.now
		runWideClosure()
		duration = l.now - startedAt
	}
	knownbug.ExpectFailure(t, "wide-closure-is-slow-under-loss", func(t require.TestingT) { require.Less(t, duration, defaultTimeout) })
}

// Each early run ends after a further read, and the locked one takes far longer than any of them.
func TestLeaseCoversARunThatAdvancesFurtherThanEarlierOnes(t *testing.T) {
	t.Parallel()
	l := newActivityLoad(t, 12, false)
	runNumber := 0
	runCount := l.runClosure(writer.TransactionOptions{IsReadOnly: true}, func(*writer.Read) {}, func(step int, _ []*message.KeyState) []*message.KeyRead {
		switch {
		case step == 0:
			runNumber++
			return selectLatestEvents()
		case step > maxReadOnlyRunCount:
			return nil
		case step < runNumber:
			return selectLatestEvents()
		case runNumber >= maxReadOnlyRunCount:
			l.runUntil(l.now + 3*time.Second)
		}
		key := fmt.Sprint("own/", runNumber)
		l.startCommits(l.reader, l.session, []writer.Write{putCounter(key, 1)})
		l.runUntil(l.now + 150*time.Millisecond)
		return selectAll(key)
	})
	require.Equal(t, maxReadOnlyRunCount, runCount)
}

// A shard without a key of the closure is cut off, and the reader has not found it down.
func TestLocksReplaceARoundThatWouldWaitForALateShard(t *testing.T) {
	t.Parallel()
	l := newDependentReadLoad(t, newLatencyModel(4, 3))
	l.agents[3].extraLatency = time.Hour
	require.Less(t, runPointerClosure(t, l.latencyModel, true), 3*time.Second)
	require.Zero(t, l.countAgentPath("V5 synchronized round canceled"))
}

// The deadline passes in one of the early rounds, each of which every shard answers in time.
func TestDeadlineAfterManyRoundsNamesNoShard(t *testing.T) {
	t.Parallel()
	l := newActivityLoad(t, 12, false)
	l.readReferences() // The reader learns its latency.
	read := l.newReferencedRead()
	l.reader.waitForOperation(read, l.now+250*time.Millisecond)
	require.ErrorIs(t, read.Err, context.DeadlineExceeded)
	require.NotErrorIs(t, read.Err, writer.ErrShardUnavailable)
}
