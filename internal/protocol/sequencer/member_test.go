package sequencer

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// testNode is a busy Member and the sequencer, with one clock and a constant latency.
type testNode struct {
	*Member
	root         *Member
	clock        hlc.Clock
	now, latency time.Duration
	firstRound   time.Duration
	isCutOff     bool
	queueingMs   uint32
	demandPerMs  int
	// replyDelays is added to the latency of the replies of a shard. None arrives before stalledUntil.
	replyDelays  map[uint32]time.Duration
	stalledUntil time.Duration
	events       map[time.Duration][]func()
	targetShards []uint32
}

func newTestNode(config Config, gate *version.Gate) *testNode {
	n := &testNode{latency: 10 * time.Millisecond, firstRound: time.Second, demandPerMs: 50, events: map[time.Duration][]func(){}}
	n.root = NewMember(MemberConfig{Link: NewLink(config, 0), Shard: RootShard, Owner: 1, Clock: &n.clock})
	n.Member = NewMember(MemberConfig{
		Link: NewLink(config, 0), VersionGate: gate, Shard: 1, Owner: 2, Clock: &n.clock, SendRequest: n.sendRequest,
	})
	return n
}

func wrapReply(request *message.Message, reply *message.TicketReply, queueingMs uint32) *message.Message {
	return &message.Message{RequestId: request.RequestId, QueueingMs: queueingMs, Body: &message.Message_TicketReply{TicketReply: reply}}
}

func (n *testNode) deliverAt(arrivalTime time.Duration, callback func()) {
	n.events[arrivalTime] = append(n.events[arrivalTime], callback)
}

func (n *testNode) sendRequest(request *message.Message, _ bool) {
	n.targetShards = append(n.targetShards, request.Shard)
	if n.isCutOff {
		return
	}
	n.deliverAt(n.now+n.latency, func() {
		n.root.HandleRequest(request.GetTicket(), func(reply *message.TicketReply) {
			arrivalTime := max(n.now+n.latency+n.replyDelays[request.Shard], n.stalledUntil)
			n.deliverAt(arrivalTime, func() { n.HandleReply(wrapReply(request, reply, n.queueingMs), n.now) })
		})
	})
}

func (n *testNode) runFor(duration time.Duration) {
	for end := n.now + duration; n.now < end; {
		n.now += time.Millisecond
		n.clock.Advance(n.now)
		for _, callback := range n.events[n.now] {
			callback()
		}
		for range n.demandPerMs {
			n.RecordDemand()
		}
		n.RecordFirstRound(n.firstRound)
		n.StartFlush(n.clock.Tick())
		n.FinishFlush(n.clock.Read(), n.now)
	}
}

// measureRequestShare runs n for a second, and returns the share of its requests that go to shard.
func (n *testNode) measureRequestShare(shard uint32) float64 {
	n.targetShards = nil
	n.runFor(time.Second)
	otherShards := slices.DeleteFunc(slices.Clone(n.targetShards), func(target uint32) bool { return target == shard })
	return 1 - float64(len(otherShards))/float64(len(n.targetShards))
}

func TestLeadFollowsLatency(t *testing.T) {
	n := newTestNode(NewConfig(10), nil)
	for _, latency := range []time.Duration{10 * time.Millisecond, 80 * time.Millisecond, 2 * time.Millisecond} {
		n.latency = latency
		n.runFor(3 * time.Second)
		require.InEpsilon(t, latency+NewConfig(10).Period, n.state.lead, 0.05)
	}
}

func TestClockJumpHardlyChangesLead(t *testing.T) {
	n := newTestNode(NewConfig(10), nil)
	n.runFor(3 * time.Second)
	n.clock.Observe(n.clock.Read() + hlc.ConvertDuration(time.Hour))
	n.runFor(200 * time.Millisecond)
	require.True(t, n.IsOrdering())
	require.Less(t, n.state.lead, 100*time.Millisecond)
}

func TestOneStalledRequesterDoesNotRaiseLead(t *testing.T) {
	var quantile leadQuantile
	for index := range 200 {
		if index%20 == 0 {
			quantile.addSample(time.Second)
		} else {
			quantile.addSample(time.Millisecond)
		}
	}
	require.Equal(t, time.Millisecond, quantile.lead)
}

func TestNoRequestPrecedesFinalization(t *testing.T) {
	gate := &version.Gate{}
	n := newTestNode(NewConfig(10), gate)
	n.runFor(time.Second)
	require.Empty(t, n.targetShards)
	gate.RaiseVersion(version.Current)
	n.runFor(time.Second)
	require.Len(t, n.targetShards, 100)
}

func TestRequestRateFollowsLowLoad(t *testing.T) {
	n := newTestNode(NewConfig(10), nil)
	for demandPerMs := range 2 {
		n.demandPerMs = demandPerMs
		n.runFor(time.Second)
		require.Len(t, n.targetShards, 1000*demandPerMs/NewConfig(10).DemandPerTicket)
	}
}

func TestOverloadedSequencerGetsFewerRequestsOnlyFromIdleNodesThatOrderNothing(t *testing.T) {
	for name, test := range map[string]struct {
		shardCount, demandPerMs, expectedRequestCount int
		firstRound                                    time.Duration
	}{
		"no ordered commits": {10, 2, 1000 / 64, time.Millisecond},
		"ordered commits":    {10, 2, 1000 / 16, time.Second},
		"busy node":          {10, 50, 100, time.Millisecond},
		"aggregators":        {2000, 2, 1000 / 16, time.Millisecond},
	} {
		n := newTestNode(NewConfig(test.shardCount), nil)
		n.queueingMs, n.demandPerMs, n.firstRound = 100, test.demandPerMs, test.firstRound
		n.runFor(time.Second)
		n.targetShards = nil
		n.runFor(time.Second)
		require.InDelta(t, test.expectedRequestCount, len(n.targetShards), 1, name)
	}
}

func TestLongRoundTripIsNoSilence(t *testing.T) {
	n := newTestNode(NewConfig(2000), nil)
	n.latency = 300 * time.Millisecond
	n.runFor(3 * time.Second)
	for range 200 {
		n.runFor(10 * time.Millisecond)
		require.NotZero(t, n.GetSequencer())
	}
}

func TestSilentAggregatorIsReplacedWithoutLosingTheSequencer(t *testing.T) {
	for _, demandPerMs := range []int{1, 50} {
		for _, latency := range []time.Duration{10 * time.Millisecond, 50 * time.Millisecond} {
			n := newTestNode(NewConfig(2000), nil)
			n.demandPerMs, n.latency, n.queueingMs = demandPerMs, latency, 165
			n.runFor(3 * time.Second)
			primary := n.targetShards[0]
			n.replyDelays = map[uint32]time.Duration{primary: time.Hour}
			for range 50 {
				n.runFor(10 * time.Millisecond)
				require.NotZero(t, n.GetSequencer())
			}
			require.Less(t, n.measureRequestShare(primary), 0.1, "demandPerMs %d, latency %s", demandPerMs, latency)
		}
	}
}

func TestOnlyALongOutageReachesFurtherAggregators(t *testing.T) {
	n := newTestNode(NewConfig(2000), nil)
	n.runFor(time.Second)
	countTargets := func() int { return len(slices.Compact(slices.Sorted(slices.Values(n.targetShards)))) }
	n.isCutOff = true
	n.runFor(900 * time.Millisecond)
	require.Equal(t, 2, countTargets())
	n.runFor(30 * time.Second)
	require.Equal(t, len(NewConfig(2000).AggregatorShards), countTargets())
}

func TestOutageEndsOrdering(t *testing.T) {
	n := newTestNode(NewConfig(2000), nil)
	n.runFor(3 * time.Second)
	require.True(t, n.IsOrdering())
	n.isCutOff = true
	n.runFor(60 * time.Millisecond)
	require.False(t, n.IsOrdering())
	require.Zero(t, n.GetCommitDelay(n.clock.Read(), 0, 0))
	n.runFor(time.Second)
	require.Zero(t, n.GetSequencer())
	n.isCutOff = false
	n.runFor(200 * time.Millisecond)
	require.True(t, n.IsOrdering())
}

func TestRequiredOrderResumesRightAfterAGap(t *testing.T) {
	n := newTestNode(NewConfig(10), nil)
	n.runFor(3 * time.Second)
	n.isCutOff = true
	n.runFor(200 * time.Millisecond)
	require.False(t, n.CanRequireOrder())
	n.isCutOff = false
	n.runFor(30 * time.Millisecond)
	require.True(t, n.CanRequireOrder())
}

func TestTicketsBelowTheClockSuspendRequiredOrder(t *testing.T) {
	n := newTestNode(NewConfig(10), nil)
	n.runFor(3 * time.Second)
	const lead = 20 * time.Millisecond
	n.isCutOff = true
	for ticketAge, isExpected := range map[time.Duration]bool{0: true, lead + time.Millisecond: false} {
		for range timelyAnswerWeight {
			n.runFor(NewConfig(10).Period)
			reply := newReply(1, n.clock.Read()+hlc.ConvertDuration(lead)-hlc.ConvertDuration(ticketAge), lead)
			n.HandleReply(wrapReply(&message.Message{RequestId: uint64(len(n.targetShards))}, reply, 0), n.now)
		}
		n.runFor(time.Millisecond)
		require.True(t, n.IsOrdering())
		require.Equal(t, isExpected, n.CanRequireOrder(), "ticketAge %s", ticketAge)
	}
}

func TestStallHardlyRaisesLead(t *testing.T) {
	n := newTestNode(NewConfig(10), nil)
	n.runFor(3 * time.Second)
	normalLead := n.state.lead
	n.stalledUntil = n.now + 60*time.Millisecond
	for range 100 {
		n.runFor(10 * time.Millisecond)
		require.Less(t, n.state.lead, 2*normalLead)
	}
}

func TestOnlyContendedCommitsOfALargeClusterWaitLongForTickets(t *testing.T) {
	for _, test := range []struct {
		shardCount               int
		latency, firstRound      time.Duration
		ordersAll, requiresOrder bool
	}{
		{2000, 20 * time.Millisecond, 100 * time.Millisecond, true, true},
		{2000, 100 * time.Millisecond, 100 * time.Millisecond, false, true},
		{2000, 100 * time.Millisecond, 30 * time.Millisecond, false, false},
		{2000, 300 * time.Millisecond, 200 * time.Millisecond, false, false},
		{10, 100 * time.Millisecond, 100 * time.Millisecond, false, false},
	} {
		n := newTestNode(NewConfig(test.shardCount), nil)
		n.latency, n.firstRound = test.latency, test.firstRound
		n.runFor(5 * time.Second)
		require.Equal(t, []bool{test.ordersAll, test.requiresOrder}, []bool{n.OrdersAllCommits(), n.CanRequireOrder()}, "%+v", test)
	}
}

func TestSlowAggregatorIsAvoidedUntilItRecovers(t *testing.T) {
	n := newTestNode(NewConfig(2000), nil)
	n.runFor(time.Second)
	primary := n.targetShards[0]
	require.Len(t, slices.Compact(n.targetShards), 1, "short round trips need no probes")
	measurePrimaryShare := func(replyDelay time.Duration) float64 {
		n.replyDelays = map[uint32]time.Duration{primary: replyDelay}
		n.runFor(time.Second)
		return n.measureRequestShare(primary)
	}
	require.Less(t, measurePrimaryShare(100*time.Millisecond), 0.1)
	require.True(t, n.CanRequireOrder())
	require.Less(t, n.state.lead, 40*time.Millisecond)
	require.Equal(t, 1.0, measurePrimaryShare(0))
	n.latency = 100 * time.Millisecond
	require.Greater(t, measurePrimaryShare(20*time.Millisecond), 0.9)
}

func TestFastCommitsAreNotOrdered(t *testing.T) {
	n := newTestNode(NewConfig(10), nil)
	n.latency, n.firstRound = time.Millisecond, 5*time.Millisecond
	n.runFor(time.Second)
	require.NotZero(t, n.GetSequencer())
	require.False(t, n.IsOrdering())
}

func TestCommitDelayIsBounded(t *testing.T) {
	n := newTestNode(NewConfig(10), nil)
	n.runFor(time.Second)
	beginTs, startTime := n.clock.Tick(), n.now
	require.Zero(t, n.GetCommitDelay(beginTs, 0, time.Second))
	require.Zero(t, n.GetCommitDelay(beginTs, beginTs+hlc.ConvertDuration(time.Millisecond), 0))
	for n.GetCommitDelay(beginTs, 0, n.now-startTime) > 0 {
		n.runFor(time.Millisecond)
	}
	require.True(t, n.GetCommitBounds(beginTs).IsOrdered(1, n.clock.TickForShard(1)))
}

func TestBoundsOfAnotherSequencerProveNothing(t *testing.T) {
	bounds := Bounds{Sequencer: 1, OriginTicket: 10, KnownTicket: 20}
	require.Equal(t, []Ticket{hlc.Infinity, 0}, []Ticket{bounds.GetOriginTicket(2), bounds.GetKnownTicket(2)})
}

func TestOrderedCommitIsBetweenItsTickets(t *testing.T) {
	bounds := Bounds{Sequencer: 1, OriginTicket: 10, KnownTicket: 20}
	for commitTs, isOrdered := range map[hlc.Timestamp]bool{10: false, 11: true, 20: true, 21: false} {
		require.Equal(t, isOrdered, bounds.IsOrdered(1, commitTs), "commitTs %d", commitTs)
	}
}

func TestConcurrentMembersShareLink(t *testing.T) {
	link := NewLink(Config{Period: time.Microsecond}, 0)
	var lastTicket, elapsedUs atomic.Uint64
	var agents sync.WaitGroup
	for range 4 {
		agents.Go(func() {
			var clock hlc.Clock
			var member *Member
			member = NewMember(MemberConfig{Link: link, Clock: &clock, SendRequest: func(request *message.Message, _ bool) {
				member.HandleReply(wrapReply(request, &message.TicketReply{Sequencer: 1, Ticket: lastTicket.Add(1)}, 0), 0)
			}})
			for range 5000 {
				earlierTicket, eventTs := lastTicket.Load(), clock.Tick()
				laterTicket := lastTicket.Load()
				for member.FindTicketAfter(eventTs) == 0 {
					member.RecordDemand()
					member.FinishFlush(clock.Read(), time.Duration(elapsedUs.Add(1))*time.Microsecond)
					member.StartFlush(clock.Tick())
				}
				assert.Greater(t, member.FindTicketAfter(eventTs), earlierTicket)
				assert.LessOrEqual(t, member.FindTicketBefore(eventTs), laterTicket)
			}
		})
	}
	agents.Wait()
}
