package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/internal/verify/workload"
)

func TestQuickSeedsWithSynchronizedReads(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runQuickProfile(t, "synchronized-reads", "agent: V5 write paused for a read", "agent: V5 synchronized round canceled", "writer: V3 later key read at the snapshot")
}

func TestQuickSeedsWithSplitReads(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runQuickProfile(t, "split-reads", "writer: R4 request split", "writer: V5 round synchronized")
}

// distantReaderLatency is several commit latencies.
const distantReaderLatency = 300 * time.Millisecond

// scheduleRead starts a read of keys after delay, which must succeed.
func scheduleRead(t *testing.T, reader *modelProcess, delay time.Duration, keys []string, done func(roundCount int)) {
	read, err := writer.NewRead(len(reader.agents), &writer.Session{}, selectAll(keys...), nil)
	require.NoError(t, err)
	reader.scheduleStep(delay, func() {
		reader.writer.Start(read, writer.Call{Deadline: writer.Never, Done: func() {
			require.NoError(t, read.Err)
			done(read.Result.RoundCount)
		}})
	})
}

// offerPuts is offerLoad for puts of one of keys.
func (m *latencyModel) offerPuts(rate float64, duration time.Duration, keys []string) *modelLoad {
	return m.offerLoad(rate, duration, func() *workload.Transaction {
		return &workload.Transaction{Kind: workload.Commit, Writes: []workload.Write{{Operation: workload.Put, Key: choose(m.scheduler, keys...)}}}
	})
}

// runDistantReads starts 40 overlapping reads of keyCount keys, of which the first writtenKeyCount take 500 writes per second in total. It returns their round counts.
func runDistantReads(t *testing.T, m *latencyModel, keyCount, writtenKeyCount int) (roundCounts []int, load *modelLoad) {
	const readCount = 40
	reader, keys := m.writers[0], make([]string, keyCount)
	for index := range keys {
		keys[index] = findKeyOnShard(index, index%len(m.agents), len(m.agents))
	}
	m.idleWriterCount, reader.extraLatency = 1, distantReaderLatency
	for index := range time.Duration(readCount) {
		scheduleRead(t, reader, 200*time.Millisecond+index*20*time.Millisecond, keys, func(roundCount int) { roundCounts = append(roundCounts, roundCount) })
	}
	load = m.offerPuts(500, 4*time.Second, keys[:writtenKeyCount])
	require.Len(t, roundCounts, readCount)
	require.Zero(t, load.failureCount)
	return roundCounts, load
}

func TestConcurrentDistantReadsEndInFourRounds(t *testing.T) {
	for _, test := range []struct{ keyCount, writtenKeyCount int }{{2, 1}, {2, 2}, {200, 200}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			m := newLatencyModel(9, 3)
			m.agents[1].extraLatency = 20 * time.Millisecond // Whole commits on the other shards then fit between two steps.
			roundCounts, load := runDistantReads(t, m, test.keyCount, test.writtenKeyCount)
			require.Subset(t, []int{1, 2, 3, 4}, roundCounts)
			require.Less(t, getPercentile(load.commitLatencies, 100), distantReaderLatency, "a write waited for the reader")
		})
	}
}

// Overlapping reads synchronize a list with a slow shard. Each update of the list follows the previous one, as under a lock.
func TestSynchronizedReadsKeepMostOfSerialWriteRate(t *testing.T) {
	t.Parallel()
	listKey, hotKeys := findKeyOnShard(0, 0, 2), []string{findKeyOnShard(1, 0, 2), findKeyOnShard(2, 1, 2)}
	countUpdates := func(readKey string) int {
		const duration, readInterval = 6 * time.Second, 50 * time.Millisecond
		m := newLatencyModel(2, 3)
		reader, updates := m.writers[0], &modelLoad{latencyModel: m}
		m.idleWriterCount, reader.extraLatency, m.agents[1].extraLatency = 1, distantReaderLatency, 40*time.Millisecond
		for delay := time.Duration(0); delay < duration; delay += readInterval {
			scheduleRead(t, reader, delay, append([]string{readKey}, hotKeys...), func(roundCount int) { require.LessOrEqual(t, roundCount, 4) })
		}
		var update *workload.Transaction
		for range 1000 {
			update = &workload.Transaction{Kind: workload.Commit, Writes: []workload.Write{{Operation: workload.Put, Key: listKey}}, Next: update}
			update.Conditions = []workload.Condition{{Key: listKey, Field: "absent"}}
		}
		updates.startTransaction(&writer.Session{}, update)
		require.Zero(t, m.offerPuts(100, duration, hotKeys).failureCount)
		return len(updates.commitLatencies)
	}
	require.Greater(t, countUpdates(listKey), countUpdates(findKeyOnShard(3, 0, 2))*2/3)
}

func TestRootKeepsFirstReportOfEachStep(t *testing.T) {
	s := newScenario(t, 0, nil)
	sender, replies := s.startWriter().process, s.holdMessages(func(e envelope) bool { return e.message.GetSyncReply() != nil })
	// sendReport returns the last reply that a report to shard 0 causes, or nil.
	sendReport := func(index uint32, step message.SyncStep, incarnation, timestamp uint64) *message.SyncReply {
		report := &message.SyncReport{Member: &message.SyncMember{MemberCount: 2, Index: index}, Step: step, Incarnation: incarnation, Timestamp: timestamp}
		replies.envelopes = []envelope{{}}
		s.sendMessage(envelope{sender: sender, message: &message.Message{Body: &message.Message_SyncReport{SyncReport: report}}})
		s.runFor(10 * time.Millisecond)
		return replies.envelopes[len(replies.envelopes)-1].message.GetSyncReply()
	}
	s.Nil(sendReport(0, message.SyncStep_SYNC_LOAD, 0, 0))
	incarnation := sendReport(1, message.SyncStep_SYNC_LOAD, 0, 0).GetIncarnation()
	s.Nil(sendReport(0, message.SyncStep_SYNC_PAUSE, incarnation, 10))
	s.Nil(sendReport(0, message.SyncStep_SYNC_PAUSE, incarnation, 11))
	s.Equal(message.SyncStep_SYNC_READ, sendReport(1, message.SyncStep_SYNC_PAUSE, incarnation, 20).GetStep())
	s.Equal(message.SyncStep_SYNC_CANCEL, sendReport(2, message.SyncStep_SYNC_READ, incarnation, 50).GetStep())
	s.Equal(message.SyncStep_SYNC_CANCEL, sendReport(0, message.SyncStep_SYNC_READ, incarnation-1, 5).GetStep())
	s.Nil(sendReport(0, message.SyncStep_SYNC_READ, incarnation, 40))
	s.Equal(message.SyncStep_SYNC_READ_AT, sendReport(1, message.SyncStep_SYNC_READ, incarnation, 30).GetStep())
	repeated := sendReport(0, message.SyncStep_SYNC_LOAD, 0, 0)
	s.Equal([]uint64{10, 40}, []uint64{repeated.GetWatermarkTs(), repeated.GetSnapshotTs()})
}

// The agents lose each other's reports, from each step on in turn.
func TestReadsAndWritesEndIfSynchronizedRoundStalls(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.maxOrdinaryRounds = 1
		s.addInformedClient()
		for step := range message.SyncStep_SYNC_READ_AT {
			reports := s.holdMessages(func(e envelope) bool {
				return e.message.GetSyncReport() != nil && e.message.GetSyncReport().Step >= step
			})
			reader, committer := s.addClient(), s.addClient()
			reader.timeout, committer.timeout = time.Hour, time.Hour
			waitForRead := s.startRead(reader, s.keys[:2]...)
			reports.waitForMessage()
			s.runFor(10 * time.Millisecond)
			s.requireCommit(committer, putCounter(s.keys[0], 2))
			s.NoError(waitForRead().Err)
			reports.isStopped = true
		}
	})
}

// addReaderThatSuspectsShard returns a client whose requests to shard 2 are lost, and which synchronizes the second run of a closure.
func (s *scenario) addReaderThatSuspectsShard() (reader *client, lostRequests *messageFilter) {
	s.maxOrdinaryRounds = 1
	reader = s.addInformedClient()
	lostRequests = s.holdMessages(func(e envelope) bool { return isSentBy(reader)(e) && e.message.Shard == 2 })
	reader.timeout = 2 * time.Second
	s.Error(s.startRead(reader, s.keys[2])().Err)
	return reader, lostRequests
}

// startRestartedClosure starts a read-only closure that a validation restarts before it reads laterKey. The result waits for the counters of that key.
func (s *scenario) startRestartedClosure(reader *client, laterKey string) (waitForCounters func() []int64) {
	var counters []int64
	cardReads := s.holdCardRequests(reader)
	waitForClosure := s.startClosure(reader, closure{options: writer.TransactionOptions{IsReadOnly: true}, steps: []closureStep{
		{keys: selectAll(s.keys[0])},
		{keys: selectAll(s.keys[1])},
		{keys: selectAll(laterKey), getWrites: func(states []*message.KeyState) []writer.Write {
			counters = getCounters(states)
			return nil
		}},
	}})
	cardReads.waitForMessage()
	s.requireCommit(s.addClient(), putCounter(s.keys[0], 2), putCounter(s.keys[1], 2))
	cardReads.deliverAll()
	return func() []int64 {
		waitForClosure()
		return counters
	}
}

// The reader suspects shard 2, whose clock is ahead, when its second run synchronizes the other shards.
func TestClosureDoesNotReadAtSnapshotThatOmitsShard(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reader, lostRequests := s.addReaderThatSuspectsShard()
		s.advanceClock(2, time.Minute)
		s.requireCommit(s.addClient(), putCounter(s.keys[2], 2))
		waitForCounters := s.startRestartedClosure(reader, s.keys[2])
		s.runFor(200 * time.Millisecond)
		lostRequests.isStopped = true
		reads := s.copyMessages(func(e envelope) bool { return e.message.Shard == 2 && e.message.GetRead() != nil })
		s.Equal([]int64{2}, waitForCounters())
		s.Zero(reads.envelopes[0].message.GetRead().SnapshotTs, "a former owner of shard 2 could answer a ReadAt")
	}, func(config *agent.Config) { config.HistoryRetention = 5 * time.Second })
}

// Shard 2, whose clock is ahead, commits a write of a key on shard 0, and is then cut off. Shard 0 completes the synchronized round before it learns the outcome.
func TestClosureSeesCommitOfUnsynchronizedStatusShard(t *testing.T) {
	for _, versionState := range []string{"undecided", "unfolded", "folded"} {
		t.Run(versionState, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				reader, lostRequests := s.addReaderThatSuspectsShard()
				laterKey, committer := s.keys[3], s.addClient()
				increment := []writer.Write{addCounter(laterKey, 2)}
				var earlierCommits *messageFilter
				if versionState == "unfolded" {
					_, earlierCommits = s.startUntilPrepared(writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{putCounter(laterKey, 0)}})
				}
				waitForCommit, commits := s.startCommit(committer, writer.CommitRequest{ID: s.newID(2), Writes: increment}), s.holdRequests(committer, isCommit)
				commits.waitForMessage()
				resolves := s.holdMessages(func(e envelope) bool { return isSentBy(committer)(e) && e.message.GetResolve() != nil })
				queries := s.holdMessages(func(e envelope) bool { return e.message.Shard == 2 && e.message.GetStatus() != nil })
				s.advanceClock(2, time.Minute)
				commits.deliverAll()
				s.NoError(waitForCommit().Err)
				laterReads := s.holdMessages(func(e envelope) bool {
					return len(e.message.GetRead().GetKeys()) > 0 && e.message.GetRead().Keys[0].Key == laterKey
				})
				waitForCounters := s.startRestartedClosure(reader, laterKey)
				laterReads.waitForMessage()
				s.Equal([]uint32{2}, laterReads.envelopes[0].message.GetRead().UnsynchronizedShards)
				if versionState != "undecided" {
					resolves.deliverAll()
				}
				laterReads.deliverAll()
				s.runFor(10 * time.Millisecond)
				lostRequests.isStopped, queries.isStopped = true, true
				s.Equal([]int64{2}, waitForCounters())
				if earlierCommits != nil {
					earlierCommits.deliverAll()
				}
			}, func(config *agent.Config) {
				config.HistoryRetention, config.OrphanTimeout = 5*time.Second, 5*time.Second
			})
		})
	}
}

// Each run of the closure reads another target, so that no restart can fetch both keys in one round.
func TestDistantClosureFollowsHotPointer(t *testing.T) {
	for _, rewritesTargets := range []bool{false, true} {
		t.Run(fmt.Sprint("rewritesTargets=", rewritesTargets), func(t *testing.T) {
			t.Parallel()
			m := newLatencyModel(3, 3)
			require.Less(t, runPointerClosure(t, m, rewritesTargets), 4*time.Second)
			require.Zero(t, m.writers[0].countLockedRuns())
		})
	}
}

// The pointer is on shard 0, and its targets are on shard 2. No call uses shard 3.
func TestDistantClosureFollowsHotPointerDuringAndAfterPartition(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for _, test := range []struct{ isSuspected, isHealed bool }{{false, false}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			m := newLatencyModel(4, 3)
			reader, partitioned := m.writers[0], m.agents[3]
			partitioned.extraLatency = time.Hour
			if test.isSuspected {
				read, err := writer.NewRead(len(m.agents), &writer.Session{}, selectAll(findKeyOnShard(0, 3, len(m.agents))), nil)
				require.NoError(t, err)
				reader.scheduleStep(0, func() { reader.writer.Start(read, writer.Call{Deadline: m.now + time.Second}) })
				m.runUntil(m.now + 10*time.Second)
			}
			if test.isHealed {
				partitioned.extraLatency = 0
				clear(partitioned.lastArrivals)
			}
			deadline := m.now + 4*time.Second
			hasJoinedRound := false
			m.countRequest = func(sender *modelProcess, request *message.Message) {
				hasJoinedRound = hasJoinedRound || sender == partitioned && request.GetSyncReport() != nil
			}
			require.Less(t, runPointerClosure(t, m, true), deadline)
			require.Equal(t, test.isHealed, hasJoinedRound)
			require.Equal(t, test.isSuspected, reader.countLockedRuns() == 0)
		})
	}
}

// runPointerClosure runs followPointer on a distant reader during 5 s of writes, and returns the time at which it ends.
func runPointerClosure(t *testing.T, m *latencyModel, rewritesTargets bool) time.Duration {
	hotKeys := []string{findKeyOnShard(0, 0, len(m.agents)), findKeyOnShard(1, 1, len(m.agents))}
	reader, endAt := m.writers[0], never
	m.idleWriterCount, reader.extraLatency = 1, 100*time.Millisecond
	reader.scheduleStep(200*time.Millisecond, func() { followPointer(t, reader, hotKeys[0], func() { endAt = m.now }) })
	var targets []workload.Write
	load := m.offerLoad(1000, 5*time.Second, func() *workload.Transaction {
		target := workload.Write{Operation: workload.Put, Key: findKeyOnShard(int(m.now), 2, len(m.agents))}
		writes := []workload.Write{{Operation: workload.Put, Key: choose(m.scheduler, hotKeys...), Value: []byte(target.Key)}, target}
		if targets = append(targets, target); rewritesTargets && len(targets) > 80 {
			writes = append(writes, targets[len(targets)-80])
		}
		return &workload.Transaction{Kind: workload.Commit, Writes: writes}
	})
	require.Zero(t, load.failureCount)
	return endAt
}

// followPointer runs a read-only closure that reads pointerKey, and then the key in its value.
func followPointer(t *testing.T, reader *modelProcess, pointerKey string, done func()) {
	transaction, err := writer.NewTransaction(len(reader.agents), &writer.Session{}, writer.TransactionOptions{IsReadOnly: true})
	require.NoError(t, err)
	var readKey func(key string)
	readKey = func(key string) {
		if key == "" {
			if release := transaction.NewLockRelease(); release != nil {
				reader.writer.Start(release, writer.Call{Deadline: writer.Never})
			}
			done()
			return
		}
		read, err := transaction.NewRead(selectAll(key), true)
		require.NoError(t, err)
		reader.writer.Start(read, writer.Call{Deadline: writer.Never, Done: func() {
			nextKey := pointerKey
			if read.Err != nil {
				require.ErrorIs(t, read.Err, writer.ErrRestart)
				transaction.Restart()
			} else {
				nextKey = string(read.Result.States[0].Value)
			}
			reader.scheduleStep(0, func() { readKey(nextKey) })
		}})
	}
	readKey(pointerKey)
}
