package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

func isFeedPage(e envelope) bool { return e.message.GetFeed().GetFeedId() != 0 }

func isBarrierOpening(e envelope) bool {
	barrier := e.message.GetFeed().GetBarrier()
	return barrier.GetId() != 0 && barrier.OpenedTs == 0 && barrier.Delegation == nil
}

func isBarrierClosing(e envelope) bool { return e.message.GetFeed().GetBarrier().GetOpenedTs() != 0 }

// commitReversedPair commits a write on shard 0, whose clock must be ahead, and then one with a lower timestamp on shard 1.
func (s *scenario) commitReversedPair() {
	removalTs := s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
	s.Less(s.requireCommit(s.addClient(), putCounter(s.keys[1], 1)), removalTs)
}

// callFeed sends body to shard 0, and returns the reply.
func (s *scenario) callFeed(body *message.FeedRequest) (reply *message.Message) {
	p := s.newFeedProcess("caller")
	p.runStep(func() {
		p.CallShard(&message.Message{Body: &message.Message_Feed{Feed: body}}, func(m *message.Message) { reply = m })
	})
	s.waitUntil("the shard has answered", func() bool { return reply != nil })
	return reply
}

func (s *scenario) getFirstFeedID() uint64 { return s.loadShardRecord(0).FeedState.Catalog.Feeds[0].Id }

// openBarrier opens one on shard 0, and returns the request that closes it.
func (s *scenario) openBarrier(keyPrefix string, pauseTimeout time.Duration) *message.FeedRequest {
	open := &message.FeedBarrierRequest{Id: s.random.Uint64(), PauseTimeoutMs: uint32(pauseTimeout.Milliseconds())}
	reply := s.callFeed(&message.FeedRequest{Barrier: open, KeyPrefix: keyPrefix}).GetFeedReply()
	return &message.FeedRequest{Barrier: &message.FeedBarrierRequest{Id: open.Id, OpenedTs: reply.Barrier.OpenedTs}, ClockTs: reply.ClockTs}
}

// takeCommitTimestamps runs reader to its end.
func (s *scenario) takeCommitTimestamps(reader *feed.Reader) (timestamps []hlc.Timestamp) {
	s.waitUntil("the reader has ended", func() bool {
		batch, _ := reader.TakeBatch()
		for _, delivered := range batch.Transactions {
			timestamps = append(timestamps, delivered.CommitTs)
		}
		return reader.IsDone() || reader.Err() != nil
	})
	s.NoError(reader.Err())
	return timestamps
}

func TestReversedTransactionsAreOneAtomicUnit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		s.advanceClock(0, 10*time.Second)
		s.commitReversedPair()
		s.True(s.readFeed(settings, feed.Request{}).hasTransaction)
	})
}

func TestCommitsWithinABarrierBreakIt(t *testing.T) {
	for name, start := range map[string]feed.Start{"transactions": feed.StartAtOldest, "snapshot": feed.StartAtSnapshot} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				settings := s.requireFeed("")
				s.advanceClock(0, 10*time.Second)
				held := s.holdMessages(func(e envelope) bool { return isFeedPage(e) || isBarrierClosing(e) || isStatus(e) })
				c := s.startConsumer(settings, feed.Request{Start: start})
				s.waitUntil("the barrier is being closed", func() bool { return slices.ContainsFunc(held.envelopes, isBarrierClosing) })
				s.runFor(100 * time.Millisecond)
				s.commitReversedPair()
				held.deliverAll()
				s.waitUntil("the consumer has ended", c.hasEnded)
				s.True(c.hasBatch)
			})
		})
	}
}

func TestSnapshotBelowACommitIsPinnedAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		s.advanceClock(0, 10*time.Second)
		held := s.holdMessages(func(e envelope) bool { return isBarrierOpening(e) || isStatus(e) })
		c := s.startConsumer(settings, feed.Request{Start: feed.StartAtSnapshot})
		s.waitUntil("the snapshot is pinned", func() bool { return slices.ContainsFunc(held.envelopes, isBarrierOpening) })
		s.runFor(25 * time.Millisecond)
		s.commitReversedPair()
		held.deliverAll()
		s.waitUntil("the consumer has ended", c.hasEnded)
	})
}

func TestBarrierCoversACommitThatOnlyItsStatusShardKnows(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		openings := s.holdMessages(isBarrierOpening)
		c := s.startConsumer(settings, feed.Request{Partition: feed.Partition{Count: 3}})
		openings.waitForMessage()
		s.advanceClock(1, 10*time.Second)
		outcomes := s.holdMessages(func(e envelope) bool {
			return isResolve(e) || isStatus(e) || e.message.GetFeed() != nil && e.message.Shard == 1
		})
		removal := s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(1), Writes: []writer.Write{putCounter(s.keys[0], 1)}})()
		s.Less(s.requireCommit(s.addClient(), putCounter(s.keys[3], 1)), removal.Result.CommitTs)
		openings.deliverAll()
		s.runFor(300 * time.Millisecond)
		outcomes.deliverAll()
		s.waitUntil("the consumer has ended", c.hasEnded)
	})
}

// commitAboveNextOwnersClock commits a write on shard 0 above its ceiling, and replaces its agent. With isSealed, only a segment
// has the commit. Each scan of the new agent takes the result of getScanDelay, except those for keys, which would move its clock.
func (s *scenario) commitAboveNextOwnersClock(isSealed bool, getScanDelay func(kv.ScanRequest) time.Duration) hlc.Timestamp {
	s.requireFeed("")
	s.holdShardRecord(0)
	s.advanceClock(1, 10*time.Second)
	s.holdMessages(func(e envelope) bool { return isStatus(e) || isResolve(e) && !isSealed })
	commit := s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(1), Writes: []writer.Write{putCounter(s.keys[0], 1)}})()
	s.runFor(300 * time.Millisecond)
	s.interceptScan = func(host *agentHost, request kv.ScanRequest, done func(kv.ScanResult, error)) bool {
		delay := time.Second
		if isFeedKey(request.Start) {
			delay = getScanDelay(request)
		}
		s.schedule(delay, func() { host.storeClient.Scan(request, done) })
		return true
	}
	s.restartAgent(0)
	return commit.Result.CommitTs
}

func sealAndTrimQuickly(config *agent.Config) {
	config.Feeds.SealDelay, config.Feeds.TrimInterval = 0, 20*time.Millisecond
}

func TestBarrierCoversTheCommitsOfAnEarlierOwner(t *testing.T) {
	for name, isSealed := range map[string]bool{"segment": true, "prepare record": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				commitTs := s.commitAboveNextOwnersClock(isSealed, func(request kv.ScanRequest) time.Duration {
					if strings.HasPrefix(request.Start, feedlog.PrepareKeyPrefix) {
						return 100 * time.Millisecond
					}
					return 0
				})
				reply := s.callFeed(&message.FeedRequest{Barrier: &message.FeedBarrierRequest{Id: 1}}).GetFeedReply()
				if isSealed {
					s.GreaterOrEqual(reply.ClockTs, commitTs)
				} else {
					s.Equal([]uint32{1}, reply.Barrier.StatusShards)
				}
			}, sealAndTrimQuickly)
		})
	}
}

func TestPageHasASegmentAboveTheFirstClockOfItsAgent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		commitTs := s.commitAboveNextOwnersClock(true, func(request kv.ScanRequest) time.Duration {
			if strings.HasSuffix(request.End, "\xff\xff\xff\xff") { // It looks for the segments of earlier owners.
				return 100 * time.Millisecond
			}
			return 0
		})
		s.runFor(20 * time.Millisecond)
		first := s.callFeed(&message.FeedRequest{FeedId: s.getFirstFeedID(), MaxBytes: 1000}).GetFeedReply()
		s.Less(first.ThroughTs, commitTs)
		second := s.callFeed(&message.FeedRequest{FeedId: s.getFirstFeedID(), MaxBytes: 1000, AfterTs: first.ThroughTs, ClockTs: commitTs})
		s.Len(second.GetFeedReply().Changes, 1)
	}, sealAndTrimQuickly)
}

func TestClosedBarrierHasMovedTheClockAndTheCeiling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireFeed("")
		closing := s.openBarrier("", 0)
		closing.ClockTs += hlc.ConvertDuration(time.Minute)
		s.schedule(100*time.Millisecond, s.holdShardRecord(0).submit)
		reply := s.callFeed(closing).GetFeedReply()
		s.True(reply.Barrier.IsIntact)
		s.GreaterOrEqual(reply.ClockTs, closing.ClockTs)
		s.GreaterOrEqual(s.loadShardRecord(0).CeilingTs, closing.ClockTs)
	})
}

func TestDeposedAgentReportsNoClockToAConsumer(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireFeed("")
		for _, request := range []func() *message.FeedRequest{
			func() *message.FeedRequest { return s.openBarrier("", 0) },
			func() *message.FeedRequest { return &message.FeedRequest{Barrier: &message.FeedBarrierRequest{}} },
			func() *message.FeedRequest { return &message.FeedRequest{} },
			func() *message.FeedRequest { return &message.FeedRequest{FeedId: s.getFirstFeedID()} },
		} {
			body := request()
			deposedOwner := s.loadShardRecord(0).Owner
			s.routeNextRequest(s.deposeSilently(0), func(e envelope) bool { return e.message.GetFeed() != nil })
			s.NotEqual(deposedOwner, s.callFeed(body).Owner)
		}
	})
}

// measureCommit returns the duration of a commit of key.
func (s *scenario) measureCommit(key string) time.Duration {
	startedAt := s.now
	s.requireCommit(s.addWaitingClient(), putCounter(key, 1))
	return s.now - startedAt
}

func TestBarrierDelaysOnlyItsKeysAndOnlyUntilItsTimeout(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireFeed("")
		closing := s.openBarrier(s.keys[0], 200*time.Millisecond)
		s.Less(s.measureCommit(s.keys[3]), 50*time.Millisecond)
		s.InDelta(200*time.Millisecond, s.measureCommit(s.keys[0]), float64(50*time.Millisecond))
		s.False(s.callFeed(closing).GetFeedReply().Barrier.IsIntact)

		closing = s.openBarrier(s.keys[0], time.Second)
		waitForCommit := s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{putCounter(s.keys[0], 1)}})
		s.runFor(100 * time.Millisecond)
		closing.ClockTs += hlc.ConvertDuration(time.Minute)
		s.True(s.callFeed(closing).GetFeedReply().Barrier.IsIntact)
		s.Greater(waitForCommit().Result.CommitTs, closing.ClockTs)
	})
}

func TestShardBoundsThePausedTimeOfAllBarriers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireFeed("")
		var pausedTime time.Duration
		startedAt := s.now
		for s.now < startedAt+10*time.Second {
			s.openBarrier("", 400*time.Millisecond)
			pausedTime += s.measureCommit(s.keys[0])
			s.runFor(500 * time.Millisecond)
		}
		s.Less(pausedTime, feed.MaxPauseTimeout+(s.now-startedAt)/8)
	})
}

func TestConsumerReachesAPointUnderContinuousWrites(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runScenario(t, func(s *scenario) {
		settings, isWriting := s.requireFeed(""), true
		for _, key := range s.keys {
			c := s.addClient()
			var commitNext func(*writer.Commit)
			commitNext = func(*writer.Commit) {
				if isWriting {
					c.commitRequest(writer.CommitRequest{Writes: []writer.Write{putCounter(key, 1)}}, commitNext)
				}
			}
			c.host.runStep(func() { commitNext(nil) })
		}
		// Each barrier lasts longer than a commit.
		s.interceptMessage = func(e envelope) bool {
			if isBarrierClosing(e) {
				s.schedule(10*time.Millisecond, func() { s.deliverMessage(e) })
			}
			return isBarrierClosing(e)
		}
		c := s.startConsumer(settings, feed.Request{})
		for deadline := s.now + 2*time.Second; !c.hasEnded() && s.now < deadline; {
			s.runFor(time.Millisecond)
		}
		isWriting = false
		s.True(c.hasEnded())
	}, func(config *agent.Config) { config.Feeds.SealDelay = time.Millisecond })
}

func TestJumpOfAClockReachesAllShardsOfAFeed(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		requireOrder := func() {
			removalTs := s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
			s.Greater(s.requireCommit(s.addClient(), putCounter(s.keys[1], 1)), removalTs)
		}
		s.restartAgent(0)
		requireOrder()
		s.takeCommitTimestamps(s.startReader(feed.Request{Name: settings.Name, Start: feed.StartAtSnapshot, Partition: feed.Partition{Count: 3}}))
		requireOrder()
	})
}

func TestPresentSkipsNothingThatBeganWhileShardsWereSilent(t *testing.T) {
	for name, silentShards := range map[string][]uint32{"another shard": {2}, "the status shard": {0}, "all shards": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				settings := s.requireFeed("")
				probes := s.holdMessages(func(e envelope) bool {
					return e.message.GetFeed() != nil && slices.Contains(silentShards, e.message.Shard)
				})
				reader := s.startReader(feed.Request{Name: settings.Name, Start: feed.StartAtPresent})
				s.runFor(10 * time.Millisecond)
				commitTs := s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
				s.restartAgent(0)
				s.runFor(200 * time.Millisecond)
				probes.deliverAll()
				s.Equal([]hlc.Timestamp{commitTs}, s.takeCommitTimestamps(reader))
			})
		})
	}
}

func TestPresentRefersToTheFirstAttemptOfACall(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
		s.runFor(5 * time.Second)
		commitTs := s.requireCommit(s.addClient(), putCounter(s.keys[0], 2))
		s.runFor(time.Second)
		request := feed.Request{Name: settings.Name, Start: feed.StartAtPresent}
		s.Empty(s.takeCommitTimestamps(s.startReader(request)))
		request.CallAge = 1500 * time.Millisecond
		s.Equal([]hlc.Timestamp{commitTs}, s.takeCommitTimestamps(s.startReader(request)))
	})
}

func TestPresentHasACommitBetweenTheCallAndTheFirstProbe(t *testing.T) {
	for _, delay := range []time.Duration{0, 200 * time.Millisecond} {
		for _, hasSnapshot := range []bool{false, true} {
			t.Run(fmt.Sprint(delay, " ", hasSnapshot), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					settings, c := s.requireFeed(""), s.addClient()
					s.runFor(100 * time.Millisecond)
					expected := []hlc.Timestamp{s.requireCommit(c, putCounter(s.keys[0], 1))}
					s.runFor(5 * time.Millisecond)
					calledAt := s.now
					expected = append(expected, s.requireCommit(c, putCounter(s.keys[0], 2)))
					if hasSnapshot { // The margin for its jump includes the earlier commit.
						s.takeCommitTimestamps(s.startReader(feed.Request{Name: settings.Name, Start: feed.StartAtSnapshot}))
					} else {
						expected = expected[1:]
					}
					s.runFor(delay)
					s.Equal(expected, s.takeCommitTimestamps(s.startReader(feed.Request{Name: settings.Name, Start: feed.StartAtPresent, CallAge: s.now - calledAt})))
				})
			})
		}
	}
}

func TestPresentDoesNotMoveWithASlowOwnershipCheck(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings, calledAt := s.requireFeed(""), s.now
		commitTs := s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
		isSlow := true
		s.interceptBatch = func(host *agentHost, batch kv.Batch, done func([]kv.Result, error)) bool {
			if isSlow {
				s.schedule(20*time.Millisecond, func() { host.storeClient.Submit(batch, done) })
			}
			return isSlow
		}
		reader := s.startReader(feed.Request{Name: settings.Name, Start: feed.StartAtPresent, CallAge: s.now - calledAt})
		s.runFor(10 * time.Millisecond)
		isSlow = false
		s.Equal([]hlc.Timestamp{commitTs}, s.takeCommitTimestamps(reader))
	})
}

func TestPresentHasACommitFromBeforeSeveralTakeovers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings, calledAt := s.requireFeed(""), s.now
		commitTs := s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
		for index := range 6 {
			s.restartAgent(index % 3)
			s.runFor(300 * time.Millisecond)
		}
		s.Equal([]hlc.Timestamp{commitTs}, s.takeCommitTimestamps(s.startReader(feed.Request{Name: settings.Name, Start: feed.StartAtPresent, CallAge: s.now - calledAt})))
	})
}

func TestPresentHasACommitThatOvertakesItsProbe(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		probes := s.holdMessages(func(e envelope) bool { return e.message.GetFeed() != nil })
		reader := s.startReader(feed.Request{Name: settings.Name, Start: feed.StartAtPresent})
		commitTs := s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
		probes.deliverAll()
		delivered := s.takeCommitTimestamps(reader)
		knownbug.ExpectFailure(s.t, "commit-overtakes-present-start", func(t require.TestingT) { require.Contains(t, delivered, commitTs) })
	})
}

func TestRunningConsumerDetectsARollback(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		reader := s.startReader(feed.Request{Name: settings.Name, Follows: true})
		s.runFor(300 * time.Millisecond)
		s.restartAgent(0)
		s.runFor(300 * time.Millisecond)
		s.NoError(reader.Err())
		s.interceptMessage = func(e envelope) bool {
			if reply := e.message.GetFeedReply(); reply.GetState() != nil { // The next owner has started from an early copy.
				reply.PastOwners = []*record.PastOwner{{Owner: 1, CeilingTs: 1}}
			}
			return false
		}
		s.restartAgent(0)
		s.ErrorContains(s.waitForError(reader), "returned to a state")
	})
}

func TestPausedTransactionDoesNotDelayAConditionOutsideTheFeed(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireFeed(s.keys[0])
		deleteField := writer.Write{Key: s.keys[1], Kind: record.Operation_DELETE_FIELD, Name: entryNames[0]}
		s.openBarrier(s.keys[0], 200*time.Millisecond)
		waitForCommit := s.startCommit(s.addClient(), writer.CommitRequest{ID: s.newID(0), Writes: []writer.Write{putCounter(s.keys[0], 1), deleteField}})
		s.runFor(20 * time.Millisecond)
		startedAt, condition := s.now, writer.Condition{Key: s.keys[1], Kind: record.Condition_FIELD_ABSENT, Name: entryNames[0]}
		s.startCommit(s.addWaitingClient(), writer.CommitRequest{ID: s.newID(2), Conditions: []writer.Condition{condition}, Writes: []writer.Write{putCounter(s.keys[2], 1)}})()
		duration := s.now - startedAt
		s.NoError(waitForCommit().Err)
		s.Less(duration, 250*time.Millisecond)
		knownbug.ExpectFailure(s.t, "feed-pause-delays-other-keys", func(t require.TestingT) {
			require.Less(t, duration, 10*time.Millisecond) // It takes about 3 ms alone, and otherwise waits for the blocker timeout (Q7).
		})
	})
}

func TestCursorIsRefusedAfterARollbackAndManyTakeovers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		s.restartAgent(0)
		s.runFor(time.Second)
		abandoned := s.readFeed(settings, feed.Request{}).position
		abandoned.Witness.Owner = 1 // That agent has served only in the history that a rollback has removed.
		s.ErrorIs(s.waitForError(s.startReader(feed.Request{Name: settings.Name, Cursor: &abandoned, Follows: true})), feed.ErrCursorExpired)
		for range 33 {
			s.restartAgent(0)
		}
		reader := s.startReader(feed.Request{Name: settings.Name, Cursor: &abandoned})
		s.waitUntil("the reader has ended", func() bool {
			reader.TakeBatch()
			return reader.IsDone() || reader.Err() != nil
		})
		knownbug.ExpectFailure(s.t, "feed-cursor-outlasts-its-witness", func(t require.TestingT) { require.ErrorIs(t, reader.Err(), feed.ErrCursorExpired) })
	})
}

func TestNewPartitionStartsWhileAnotherShardIsSilent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		held := s.holdMessages(func(e envelope) bool { return e.message.GetFeed() != nil && e.message.Shard == 2 })
		reader := s.startReader(feed.Request{Name: settings.Name, Partition: feed.Partition{Index: 1, Count: 3}})
		s.runFor(3 * time.Second)
		_, isTaken := reader.TakeBatch()
		knownbug.ExpectFailure(s.t, "new-partition-needs-all-shards", func(t require.TestingT) { require.True(t, isTaken) })
		held.deliverAll()
		s.takeCommitTimestamps(reader)
	})
}

func TestCursorOfAnAbandonedHistoryExpires(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		earlier := s.readFeed(settings, feed.Request{}).position
		s.restartAgent(0)
		s.runFor(time.Second)
		later := s.readFeed(settings, feed.Request{}).position
		s.restartAgent(0)
		// In the history that a rollback has removed, the first agent had continued, or another had followed it.
		for _, owner := range []uint32{earlier.Witness.Owner, 1} {
			abandoned := later
			abandoned.Witness.Owner = owner
			err := s.waitForError(s.startReader(feed.Request{Name: settings.Name, Cursor: &abandoned, Follows: true}))
			s.ErrorIs(err, feed.ErrCursorExpired)
			s.ErrorContains(err, "returned to a state")
		}
		released := later
		released.Witness = feed.Witness{}
		for takeoverCount := range 35 { // The shard forgets the witnesses after 32.
			for _, cursor := range []feed.Cursor{earlier, later, released} {
				s.True(takeoverCount%30 > 3 || s.readFeed(settings, feed.Request{Cursor: &cursor}).hasBatch)
			}
			s.restartAgent(0)
		}
	})
}

func TestPartitionContinuesWhileAnotherShardIsSilent(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings, partition := s.requireFeed(""), feed.Partition{Index: 1, Count: 3}
		cursor := s.readFeed(settings, feed.Request{Partition: partition}).position
		commitTs := s.requireCommit(s.addClient(), putCounter(s.keys[1], 1))
		historyIDs := map[uint32]uint64{}
		s.interceptMessage = func(e envelope) bool {
			if e.message.GetFeedReply() != nil {
				e.message.HistoryId = historyIDs[e.message.Shard]
			}
			return false
		}
		held := s.holdMessages(func(e envelope) bool { return e.message.GetFeed() != nil && e.message.Shard == 0 })
		request := feed.Request{Name: settings.Name, Cursor: &cursor, Partition: partition}
		s.Equal([]hlc.Timestamp{commitTs}, s.takeCommitTimestamps(s.startReader(request)))

		request.Follows, historyIDs[1] = true, 1
		s.ErrorContains(s.waitForError(s.startReader(request)), "accepted a loss")
		historyIDs[0], historyIDs[1] = 1, 0
		reader := s.startReader(request)
		s.runFor(2 * time.Second)
		s.NoError(reader.Err())
		held.deliverAll()
		s.ErrorContains(s.waitForError(reader), "accepted a loss")
	})
}

// The guard of an outside store verifies only the scans that are not relaxed.
func TestPagesDependOnNoRelaxedScan(t *testing.T) {
	runScenario(t, func(s *scenario) {
		settings := s.requireFeed("")
		s.requireCommit(s.addClient(), putCounter(s.keys[0], 1))
		s.interceptScan = func(host *agentHost, request kv.ScanRequest, done func(kv.ScanResult, error)) bool {
			if request.IsRelaxed {
				s.schedule(0, func() { host.runStep(func() { done(kv.ScanResult{}, nil) }) })
			}
			return request.IsRelaxed
		}
		s.True(s.readFeed(settings, feed.Request{}).hasTransaction)
	})
}
