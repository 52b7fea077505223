package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/workload"
)

func TestQuickSeedsWithSynchronizedReads(t *testing.T) {
	runQuickProfile(t, "synchronized-reads", "agent: V5 write paused for a read", "agent: V5 synchronized round canceled", "writer: V3 later key read at the snapshot")
}

// distantReaderLatency is several commit latencies.
const distantReaderLatency = 300 * time.Millisecond

// runDistantReads starts 40 overlapping reads of keyCount keys, of which the first writtenKeyCount take 500 writes per second in total. It returns their round counts.
func runDistantReads(t *testing.T, m *latencyModel, keyCount, writtenKeyCount int) (roundCounts []int, load *modelLoad) {
	const readCount = 40
	reader, keys := m.writers[0], make([]string, keyCount)
	for index := range keys {
		keys[index] = findKeyOnShard(index, index%len(m.agents), len(m.agents))
	}
	m.idleWriterCount, reader.extraLatency = 1, distantReaderLatency
	for index := range time.Duration(readCount) {
		read, err := writer.NewRead(len(m.agents), &writer.Session{}, selectAll(keys...), nil)
		require.NoError(t, err)
		reader.scheduleStep(200*time.Millisecond+index*20*time.Millisecond, func() {
			reader.writer.Start(read, writer.Call{Deadline: writer.Never, Done: func() {
				require.NoError(t, read.Err)
				roundCounts = append(roundCounts, read.Result.RoundCount)
			}})
		})
	}
	load = m.offerLoad(500, 4*time.Second, func() *workload.Transaction {
		return &workload.Transaction{Kind: workload.Commit, Writes: []workload.Write{{Operation: workload.Put, Key: choose(m.scheduler, keys[:writtenKeyCount]...)}}}
	})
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

// The reader suspects shard 2, whose clock is ahead, when its second run synchronizes the other shards.
func TestClosureDoesNotReadAtSnapshotThatOmitsShard(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.maxOrdinaryRounds = 1
		reader := s.addInformedClient()
		s.advanceClock(2, time.Minute)
		s.requireCommit(s.addClient(), putCounter(s.keys[2], 2))
		lostRequests := s.holdMessages(func(e envelope) bool { return isSentBy(reader)(e) && e.message.Shard == 2 })
		reader.timeout = 2 * time.Second
		s.Error(s.startRead(reader, s.keys[2])().Err)
		var counters []int64
		cardReads := s.holdCardRequests(reader)
		waitForClosure := s.startClosure(reader, closure{options: writer.TransactionOptions{IsReadOnly: true}, steps: []closureStep{
			{keys: selectAll(s.keys[0])},
			{keys: selectAll(s.keys[1])},
			{keys: selectAll(s.keys[2]), getWrites: func(states []*message.KeyState) []writer.Write {
				counters = getCounters(states)
				return nil
			}},
		}})
		cardReads.waitForMessage()
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 2), putCounter(s.keys[1], 2))
		cardReads.deliverAll()
		s.runFor(200 * time.Millisecond)
		lostRequests.isStopped = true
		waitForClosure()
		s.Equal([]int64{2}, counters)
	}, func(config *agent.Config) { config.HistoryRetention = 5 * time.Second })
}

// Each run of the closure reads another target, so that no restart can fetch both keys in one round.
func TestDistantClosureFollowsHotPointer(t *testing.T) {
	for _, rewritesTargets := range []bool{false, true} {
		t.Run(fmt.Sprint("rewritesTargets=", rewritesTargets), func(t *testing.T) {
			t.Parallel()
			m, hotKeys := newLatencyModel(3, 3), []string{findKeyOnShard(0, 0, 3), findKeyOnShard(1, 1, 3)}
			reader, endAt := m.writers[0], never
			m.idleWriterCount, reader.extraLatency = 1, 100*time.Millisecond
			reader.scheduleStep(200*time.Millisecond, func() { followPointer(t, reader, hotKeys[0], func() { endAt = m.now }) })
			var targets []workload.Write
			load := m.offerLoad(1000, 5*time.Second, func() *workload.Transaction {
				target := workload.Write{Operation: workload.Put, Key: findKeyOnShard(int(m.now), 2, 3)}
				writes := []workload.Write{{Operation: workload.Put, Key: choose(m.scheduler, hotKeys...), Value: []byte(target.Key)}, target}
				if targets = append(targets, target); rewritesTargets && len(targets) > 80 {
					writes = append(writes, targets[len(targets)-80])
				}
				return &workload.Transaction{Kind: workload.Commit, Writes: writes}
			})
			require.Less(t, endAt, 4*time.Second)
			require.Zero(t, load.failureCount)
		})
	}
}

// followPointer runs a read-only closure that reads pointerKey, and then the key in its value.
func followPointer(t *testing.T, reader *modelProcess, pointerKey string, done func()) {
	transaction, err := writer.NewTransaction(len(reader.agents), &writer.Session{}, writer.TransactionOptions{IsReadOnly: true})
	require.NoError(t, err)
	var readKey func(key string)
	readKey = func(key string) {
		if key == "" {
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
