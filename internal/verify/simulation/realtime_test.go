package simulation

import (
	"fmt"
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// In these scenarios keys[0] is the access list and keys[1] the card. The oracle detects a leak.

// addInformedClient creates the first keys, and returns a client that has a watermark of every shard.
func (s *scenario) addInformedClient() *client {
	c := s.addClient()
	c.timeout = time.Hour
	s.requireCommit(c, putCounter(s.keys[0], 1), putCounter(s.keys[1], 1), putCounter(s.keys[2], 1))
	s.NoError(s.startRead(c, s.keys[:3]...)().Err)
	return c
}

// commitInversion changes the access list, and then commits cardWrite with a lower timestamp.
func (s *scenario) commitInversion(cardWrite writer.Write) {
	s.advanceClock(0, time.Minute)
	removalTs := s.requireCommit(s.addClient(), putCounter(s.keys[0], 2))
	s.Less(s.requireCommit(s.addClient(), cardWrite), removalTs)
}

// holdCardRequests takes the requests of c to the shard of the card out of transit.
func (s *scenario) holdCardRequests(c *client) *messageFilter {
	return s.holdMessages(func(e envelope) bool { return isSentBy(c)(e) && e.message.Shard == 1 })
}

// readAround reads the access list before step and the card after it.
func (s *scenario) readAround(reader *client, step func()) []int64 {
	s.advanceClock(0, time.Minute) // The reply then needs no ReadAt.
	cardReads := s.holdCardRequests(reader)
	waitForRead := s.startRead(reader, s.keys[0], s.keys[1])
	s.runFor(10 * time.Millisecond)
	step()
	cardReads.deliverAll()
	read := waitForRead()
	s.NoError(read.Err)
	return getCounters(read.Result.States)
}

func disableCache(config *agent.Config) { config.CacheBytes = 0 }

func TestRealTimeOrderOfEvictedVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Equal([]int64{2, 2}, s.readAround(s.addInformedClient(), func() {
			s.commitInversion(putCounter(s.keys[1], 2))
			s.runFor(200 * time.Millisecond)
			s.Zero(s.getNewestHost(1).agent.GetStatistics().CachedKeys)
		}))
	}, disableCache)
}

func TestRealTimeOrderOfCollectedDeletion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Equal([]int64{2, 0}, s.readAround(s.addInformedClient(), func() {
			s.commitInversion(deleteKey(s.keys[1]))
			s.runFor(500 * time.Millisecond)
			s.Positive(s.getNewestHost(1).agent.GetStatistics().PathCounts["G6 tombstone deleted"])
		}))
	})
}

// The reader hears from an agent whose clock is far above its ceiling, and thus above the clock of its successor.
func TestRealTimeOrderAfterClockOfDeposedAgent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reader, request := s.addInformedClient(), writer.CommitRequest{ID: s.newID(1), Writes: []writer.Write{putCounter(s.keys[4], 1)}}
		s.NoError(s.startCommit(s.addClient(), request)().Err)
		s.holdShardRecord(1)
		s.advanceClock(1, 30*time.Second)
		s.NoError(startCall(s, reader, func(done func(*writer.OutcomeQuery)) { reader.queryOutcome(request.ID, false, done) })().Err)
		s.getNewestHost(1).isCrashed = true
		s.takeOver(1)
		s.Equal([]int64{2, 2}, s.readAround(reader, func() { s.commitInversion(putCounter(s.keys[1], 2)) }))
	})
}

// addClientOfEarlierHistory returns a client whose watermark of the card's shard is far above that shard's clock, as
// after a bootstrap, an accepted loss or a return to old copies of all disks.
func (s *scenario) addClientOfEarlierHistory() *client {
	c, earlierAgent := s.addInformedClient(), s.getNewestHost(1)
	s.holdMessages(func(e envelope) bool {
		if e.sender == earlierAgent.process && e.message.GetReadReply() != nil {
			e.message.WatermarkTs = hlc.ConvertDuration(time.Hour)
		}
		return false
	})
	s.NoError(s.startRead(c, s.keys[1])().Err)
	s.restartAgent(1)
	s.NoError(s.startRead(s.addClient(), s.keys[1])().Err) // Settling the loaded version exchanges clocks with shard 0.
	return c
}

func TestRealTimeOrderAfterClockOfShardGoesBack(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.Equal([]int64{2, 2}, s.readAround(s.addClientOfEarlierHistory(), func() { s.commitInversion(putCounter(s.keys[1], 2)) }))
	})
}

func TestRealTimeOrderOfConditionsAfterClockOfShardGoesBack(t *testing.T) {
	runScenario(t, func(s *scenario) { s.checkOrderOfConditions(s.addClientOfEarlierHistory()) })
}

func TestRealTimeOrderWhileClockOfReaderStops(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reader := s.addInformedClient()
		s.Equal([]int64{2, 2}, s.readAround(reader, func() {
			reader.host.adjustClock(0, 0)
			s.commitInversion(putCounter(s.keys[1], 2))
			s.runFor(100 * time.Millisecond)
			reader.host.adjustClock(0, 1)
		}))
	})
}

func TestRealTimeOrderAfterClockOfReaderJumps(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reader := s.addInformedClient()
		reader.host.adjustClock(80*time.Millisecond, 1)
		s.Equal([]int64{2, 2}, s.readAround(reader, func() {
			s.commitInversion(putCounter(s.keys[1], 2))
			s.runFor(100 * time.Millisecond)
		}))
	})
}

// The clock of the card's agent stops before the read, and that of the reader during it.
func TestRealTimeOrderWhileTwoClocksStopInTurn(t *testing.T) {
	s := newScenario(t, 0, nil)
	reader, cardHost := s.addInformedClient(), s.getNewestHost(1)
	cardHost.adjustClock(0, 0)
	s.runFor(50 * time.Millisecond)
	cardHost.adjustClock(0, 1)
	s.advanceClock(0, time.Minute)
	cardReads := s.holdCardRequests(reader)
	var read *writer.Read
	reader.host.runStep(func() { reader.readKeys(selectAll(s.keys[:2]...), nil, func(result *writer.Read) { read = result }) })
	s.runFor(10 * time.Millisecond)
	reader.host.adjustClock(0, 0)
	s.commitInversion(putCounter(s.keys[1], 2))
	s.runFor(100 * time.Millisecond)
	reader.host.adjustClock(0, 1)
	cardReads.deliverAll()
	s.runFor(time.Second)
	s.NotNil(read)
	s.NoError(read.Err)
	s.Equal([]int64{2, 2}, getCounters(read.Result.States))
	s.requireNoViolation()
}

func TestQuietClientValidatesOldWritesOnlyOnce(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reader := s.addInformedClient()
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 2), putCounter(s.keys[1], 2))
		s.runFor(100 * time.Millisecond)
		s.Equal(2, s.startRead(reader, s.keys[0], s.keys[1])().Result.RoundCount)
		s.Equal(1, s.startRead(reader, s.keys[0], s.keys[1])().Result.RoundCount)
	})
}

func TestRealTimeOrderOfConditions(t *testing.T) {
	runScenario(t, func(s *scenario) { s.checkOrderOfConditions(s.addInformedClient()) })
}

// The guard on the access list expires, and the status shard is slow enough to commit below its maxCommitTs.
func (s *scenario) checkOrderOfConditions(c *client) {
	cardPrepares := s.holdCardRequests(c)
	waitForCommit := s.startCommit(c, writer.CommitRequest{
		ID:         s.newID(2),
		Conditions: []writer.Condition{requireCounter(s.keys[0], 1), requireCounter(s.keys[1], 2)},
		Writes:     []writer.Write{putCounter(s.keys[2], 2)},
	})
	s.runFor(10 * time.Millisecond)
	s.commitInversion(putCounter(s.keys[1], 2))
	cardPrepares.deliverAll()
	s.ErrorIs(waitForCommit().Err, writer.ErrConditionFailed)
}

func requireCounter(key string, value int64) writer.Condition {
	return writer.Condition{Key: key, Kind: record.Condition_COUNTER_EQUALS, Name: "a", Counter: value}
}

// A third transaction prepares its write before the read begins, and its condition sees the card afterwards.
func TestRealTimeOrderThroughThirdTransaction(t *testing.T) {
	for _, isReloaded := range []bool{false, true} {
		t.Run(fmt.Sprint("isReloaded=", isReloaded), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				third, reader := s.addInformedClient(), s.addInformedClient()
				cardPrepares := s.holdCardRequests(third)
				s.holdMessages(isResolve)
				waitForCommit := s.startCommit(third, writer.CommitRequest{
					ID: s.newID(1), Conditions: []writer.Condition{requireCounter(s.keys[1], 2)}, Writes: []writer.Write{putCounter(s.keys[2], 2)},
				})
				s.runFor(10 * time.Millisecond)
				s.NoError(s.startRead(reader, s.keys[5])().Err)
				lateReads := s.holdMessages(func(e envelope) bool { return isSentBy(reader)(e) && e.message.Shard == 2 })
				waitForRead := s.startRead(reader, s.keys[0], s.keys[2])
				s.runFor(10 * time.Millisecond)
				s.commitInversion(putCounter(s.keys[1], 2))
				cardPrepares.deliverAll()
				s.NoError(waitForCommit().Err)
				if isReloaded {
					s.getNewestHost(2).isCrashed = true
					s.takeOver(2)
				}
				lateReads.deliverAll()
				s.Equal([]int64{2, 2}, getCounters(waitForRead().Result.States))
			})
		})
	}
}

// Both keys are on one shard. The read waits for an outcome, and then raises its timestamp above the card only.
func TestRealTimeOrderWithinOneRead(t *testing.T) {
	runScenario(t, func(s *scenario) {
		reader, listKey, cardKey, thirdKey := s.addInformedClient(), s.keys[0], s.keys[3], findKeyOnShard(6, 0, 3)
		s.keys = append(s.keys, thirdKey)
		commit := func(statusShard int, key string) {
			s.NoError(s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(statusShard), Writes: []writer.Write{putCounter(key, 2)}})().Err)
		}
		s.holdMessages(isResolve)
		s.advanceClock(1, 500*time.Millisecond)
		s.advanceClock(2, time.Minute)
		commit(1, thirdKey)
		queries := s.holdMessages(isStatus)
		waitForRead := s.startRead(reader, listKey, cardKey, thirdKey)
		queries.waitForMessage()
		commit(2, listKey)
		commit(0, cardKey)
		queries.deliverAll()
		s.Equal([]int64{2, 2, 2}, getCounters(waitForRead().Result.States))
	})
}

// The card is posted on a slow shard, before or after that receives the ADVANCE.
func TestRealTimeOrderOfPinnedSnapshot(t *testing.T) {
	for _, action := range []message.SnapshotRequest_Action{message.SnapshotRequest_ADVANCE, message.SnapshotRequest_END_BARRIER} {
		t.Run(action.String(), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.advanceClock(0, time.Minute)
				requests := s.holdMessages(func(e envelope) bool { return e.message.GetSnapshot().GetAction() == action && e.message.Shard == 1 })
				reader := s.startSnapshotReader()
				reader.mustComplete = true
				requests.waitForMessage()
				s.runFor(5 * time.Millisecond)
				s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
				s.requireCommit(s.addClient(), putCounter(s.keys[1], 1))
				requests.deliverAll()
				s.waitUntil("the snapshot is read", func() bool { return reader.hasCompleted })
			})
		})
	}
}

// pinBehindBarrier pins a snapshot on shard 0 and moves its clock there.
func (s *scenario) pinBehindBarrier() {
	snapshotTs := hlc.ConvertDuration(500 * time.Millisecond)
	s.sendSnapshotRequest(&message.SnapshotRequest{Action: message.SnapshotRequest_PIN, SnapshotTs: snapshotTs, LeaseMs: 3_600_000, BarrierTimeoutMs: 50})
	s.waitUntil("the pin is stored", s.isPinned)
	s.sendSnapshotRequest(&message.SnapshotRequest{Action: message.SnapshotRequest_ADVANCE, SnapshotTs: snapshotTs})
}

func TestBarrierOfStalledReaderEndsOnlyWithItsPin(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.pinBehindBarrier()
		s.takeOver(0)
		shardCAS, c := s.holdShardRecord(0), s.addClient()
		c.timeout = time.Hour
		waitForCommit := s.startCommit(c, writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{putCounter(s.keys[0], 1)}})
		s.runFor(100 * time.Millisecond)
		s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{putCounter(s.keys[3], 1)}})
		s.runFor(20 * time.Millisecond)
		s.Empty(s.oracle.commits)
		shardCAS.submit()
		s.NoError(waitForCommit().Err)
		s.False(s.isPinned())
	})
}
