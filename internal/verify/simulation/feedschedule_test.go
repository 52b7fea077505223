package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/feed"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func isDelegation(e envelope) bool { return e.message.GetFeed().GetBarrier().GetDelegation() != nil }

func isFromFeedProcess(e envelope) bool {
	_, isFeedProcess := e.sender.machine.(*feedProcess)
	return isFeedProcess
}

// busyFeed has a commit within each barrier, as continuous writes cause.
type busyFeed struct {
	*scenario
	name string
	// roundTrip is added to the requests of consumers. slowShardDelay is added to the barriers' requests to shard 1.
	roundTrip, slowShardDelay time.Duration
	// pauseTimeouts has an entry for each barrier, by ID.
	pauseTimeouts map[uint64]uint32
	// These are the highest values in any reply.
	maxPausedUs, maxSpentBudgetMs uint32
}

func (s *scenario) startBusyFeed(roundTrip time.Duration) *busyFeed {
	f := &busyFeed{scenario: s, name: s.requireFeed("").Name, roundTrip: roundTrip, pauseTimeouts: map[uint64]uint32{}}
	c := s.addWaitingClient()
	s.interceptMessage = func(e envelope) bool {
		reply, barrier := e.message.GetFeedReply(), e.message.GetFeed().GetBarrier()
		f.maxPausedUs, f.maxSpentBudgetMs = max(f.maxPausedUs, reply.GetBarrier().GetPausedUs()), max(f.maxSpentBudgetMs, reply.GetSpentBudgetMs())
		if e.message.GetFeed() == nil && e.message.GetSnapshot() == nil {
			return false
		}
		var delay time.Duration
		if isFromFeedProcess(e) {
			delay = f.roundTrip
		}
		if barrier != nil && !isDelegation(e) {
			if delay += 10 * time.Millisecond; e.message.Shard == 1 {
				delay += f.slowShardDelay
			}
		}
		if _, isKnown := f.pauseTimeouts[barrier.GetId()]; !isKnown && isBarrierOpening(e) && e.message.Shard == 0 {
			f.pauseTimeouts[barrier.Id] = barrier.PauseTimeoutMs
			s.schedule(delay+time.Millisecond, func() {
				c.host.runStep(func() {
					c.commitRequest(writer.CommitRequest{Writes: []writer.Write{putCounter(s.keys[0], 1)}}, func(*writer.Commit) {})
				})
			})
		}
		s.schedule(delay, func() { s.deliverMessage(e) })
		return true
	}
	return f
}

// busyReader takes every batch at once.
type busyReader struct {
	*feed.Reader
	unitCount, partialBatchCount int
}

func (f *busyFeed) startBusyReader(request feed.Request) *busyReader {
	p, r := f.newFeedProcess("reader"), &busyReader{}
	request.Name = f.name
	p.runStep(func() { r.Reader = feed.StartReader(feed.NewReaderConfig(f.shardCount, request.Partition), request, p) })
	p.afterStep = func() {
		for batch, isTaken := r.TakeBatch(); isTaken; batch, isTaken = r.TakeBatch() {
			if batch.IsPartial {
				r.partialBatchCount++
			} else if len(batch.Transactions) > 0 {
				r.unitCount++
			}
		}
	}
	return r
}

// runWithin reports whether isTrue has become true within timeout.
func (f *busyFeed) runWithin(timeout time.Duration, isTrue func() bool) bool {
	for deadline := f.now + timeout; !isTrue() && f.now < deadline; {
		f.runFor(5 * time.Millisecond)
	}
	return isTrue()
}

func (f *busyFeed) requireUnits(r *busyReader, unitCount int, timeout time.Duration) {
	expectedCount := r.unitCount + unitCount
	f.True(f.runWithin(timeout, func() bool { return r.unitCount >= expectedCount }), "fewer than %d units within %s", unitCount, timeout)
}

func collectRarely(config *agent.Config) {
	config.CollectInterval, config.ScanInterval, config.Feeds.SealDelay = 500*time.Millisecond, 2*time.Second, 10*time.Millisecond
}

func TestSlowBarriersDoNotStallTheConsumerAfterwards(t *testing.T) {
	for _, slowCount := range []int{1, 3} {
		t.Run(fmt.Sprint(slowCount), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				f := s.startBusyFeed(10 * time.Millisecond)
				reader := f.startBusyReader(feed.Request{Follows: true})
				f.requireUnits(reader, 2, 3*time.Second)
				barrierCount := len(f.pauseTimeouts)
				f.slowShardDelay = 800 * time.Millisecond
				s.True(f.runWithin(20*time.Second, func() bool { return len(f.pauseTimeouts) >= barrierCount+slowCount }))
				f.slowShardDelay = 0
				f.requireUnits(reader, 3, time.Duration(3+slowCount)*time.Second)
				reader.Close()
			}, collectRarely)
		})
	}
}

func TestRepeatedScansLeaveTheBudgetToAFollower(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runScenario(t, func(s *scenario) {
		f := s.startBusyFeed(30 * time.Millisecond)
		follower, scans := f.startBusyReader(feed.Request{Follows: true}), make([]*busyReader, 8)
		f.runWithin(10*time.Second, func() bool {
			for index, scan := range scans {
				if (scan == nil || scan.IsDone()) && s.drawChance(0.02) {
					scans[index] = f.startBusyReader(feed.Request{Start: feed.StartAtPresent})
				}
			}
			return false
		})
		s.GreaterOrEqual(follower.unitCount, 7)
		s.Less(f.maxSpentBudgetMs, uint32(feed.MaxPauseTimeout.Milliseconds()/2))
		follower.Close()
	}, collectRarely)
}

func TestSnapshotWaitsUntilTheShardsHaveRegainedTheirBudget(t *testing.T) {
	runScenario(t, func(s *scenario) {
		f := s.startBusyFeed(0)
		s.openBarrier("", 750*time.Millisecond)
		s.runFor(750 * time.Millisecond)
		reader := f.startBusyReader(feed.Request{Start: feed.StartAtSnapshot})
		s.False(f.runWithin(time.Second, reader.IsDone))
		s.True(f.runWithin(2*time.Second, reader.IsDone))
	}, collectRarely)
}

func TestDistantConsumerEndsUnitsWithShortPauses(t *testing.T) {
	for name, start := range map[string]feed.Start{"transactions": feed.StartAtOldest, "snapshot": feed.StartAtSnapshot} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				f := s.startBusyFeed(1200 * time.Millisecond)
				s.True(f.runWithin(20*time.Second, f.startBusyReader(feed.Request{Start: start}).IsDone))
				s.InDelta(25_000, f.maxPausedUs, 24_999)
				s.LessOrEqual(len(f.pauseTimeouts), 5, "a retransmitted delegation must start no barrier")
			}, collectRarely)
		})
	}
}

func TestConsumerRunsTheBarrierIfItsDelegateCannot(t *testing.T) {
	for name, isReleased := range map[string]bool{"release 0.5.0": true, "no path between agents": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				f := &busyFeed{scenario: s, name: s.requireFeed("").Name}
				delegationCount := 0
				s.interceptMessage = func(e envelope) bool {
					if isDelegation(e) {
						if delegationCount++; isReleased {
							e.message.GetFeed().Barrier = nil
						}
					}
					if e.message.GetFeed() != nil && isFromFeedProcess(e) {
						s.schedule(100*time.Millisecond, func() { s.deliverMessage(e) })
					}
					return e.message.GetFeed() != nil
				}
				s.True(f.runWithin(5*time.Second, f.startBusyReader(feed.Request{}).IsDone))
				s.Positive(delegationCount)
			}, collectRarely)
		})
	}
}

func TestDelegationRepeatedByANewOwnerIsANewBarrier(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireFeed("")
		delegation := &message.FeedBarrierDelegation{PartitionCount: 1, StatusTimeoutMs: 1000}
		request := &message.FeedRequest{Barrier: &message.FeedBarrierRequest{Id: 1, Delegation: delegation}}
		s.True(s.callFeed(request).GetFeedReply().Barrier.Result.IsIntact)
		s.restartAgent(0)
		closings := s.holdMessages(isBarrierClosing)
		var reply *message.Message
		p := s.newFeedProcess("caller")
		p.runStep(func() {
			p.CallShard(&message.Message{Body: &message.Message_Feed{Feed: request}}, func(m *message.Message) { reply = m })
		})
		closings.waitForMessage()
		s.requireCommit(s.addClient(), putCounter(s.keys[1], 1))
		closings.deliverAll()
		s.waitUntil("the delegate has answered", func() bool { return reply != nil })
		s.False(reply.GetFeedReply().Barrier.Result.IsIntact)

		for _, delegation.PartitionCount = range []uint32{0, 4} {
			s.Equal(message.Failure_INVALID, s.callFeed(request).GetFailure().GetReason())
		}
	})
}

func TestUnitEndsAlthoughOneShardIsSlow(t *testing.T) {
	runScenario(t, func(s *scenario) {
		f := s.startBusyFeed(0)
		f.slowShardDelay = 1100 * time.Millisecond
		reader := f.startBusyReader(feed.Request{Follows: true})
		s.runFor(20 * time.Second)
		s.GreaterOrEqual(reader.partialBatchCount, 4)
		s.Zero(f.maxSpentBudgetMs, "a futile pause")
		duration, isWaiting := reader.GetBrokenBarrierDuration()
		s.True(isWaiting && duration > feed.MaxPauseTimeout)
		knownbug.ExpectFailure(s.t, "slow-shard-prevents-feed-units", func(t require.TestingT) { require.Positive(t, reader.unitCount) })
		reader.Close()
	}, collectRarely)
}
