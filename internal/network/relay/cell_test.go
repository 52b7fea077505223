package relay

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
)

func TestCellsCoverEveryNodeOnceAndStayWithinZones(t *testing.T) {
	var nodes []topology.Node
	for id := range topology.NodeID(400) {
		nodes = append(nodes, topology.Node{ID: id + 1, Zone: string(rune('a' + id%4))})
	}
	seen := map[topology.NodeID]bool{}
	for _, members := range divideNodes(nodes, 0) {
		require.Len(t, members, 10)
		for _, id := range members {
			require.Equal(t, nodes[members[0]-1].Zone, nodes[id-1].Zone)
			seen[id] = true
		}
	}
	require.Len(t, seen, len(nodes))
}

// fakeLinks connects to a node at the second call of Connect.
type fakeLinks struct {
	dialled    map[topology.NodeID]bool
	failedNode topology.NodeID
	// isStalled keeps every dial in progress.
	isStalled bool
}

func (l *fakeLinks) GetFailure(node topology.NodeID) error {
	if node == l.failedNode {
		return net.ErrClosed
	}
	return nil
}

func (l *fakeLinks) Connect(node topology.NodeID) (isConnected bool) {
	isConnected, l.dialled[node] = l.dialled[node], true
	return isConnected && node != l.failedNode && !l.isStalled
}

func (l *fakeLinks) IsConnected(node topology.NodeID) bool {
	return l.dialled[node] && node != l.failedNode && !l.isStalled
}

// testCell is a cell of the nodes 1 to memberCount, whose relay is node 1. Its requests are for node 2.
type testCell struct {
	*cell
	links fakeLinks
	now   time.Duration
}

func newTestCell(memberCount int) *testCell {
	var nodes []topology.NodeID
	for index := range topology.NodeID(memberCount) {
		nodes = append(nodes, index+1)
	}
	c := &testCell{cell: newCell(nodes, -1), links: fakeLinks{dialled: map[topology.NodeID]bool{}}, now: time.Hour}
	c.relay = c.members[0]
	return c
}

func (c *testCell) sendRequest(delay time.Duration) path {
	c.now += delay
	return c.members[1].choosePath(c.now, false, true, &c.links)
}

// exchangeMessages sends one request per 2 ms for duration. Each is answered after 1 ms. Node 1 reports firstLoad, and the others 10.
func (c *testCell) exchangeMessages(duration time.Duration, firstLoad load) {
	for end := c.now + duration; c.now < end; {
		reply := &envelope{hop: hopReply, relayLoad: 10, destinationLoad: 10, encoded: []byte{0}}
		relay := c.sendRequest(time.Millisecond).relay
		if c.now += time.Millisecond; relay == 1 {
			reply.relayLoad = firstLoad
		}
		c.members[1].observeEnvelope(c.now, relay, reply)
	}
}

func TestOriginLeavesABusierOrSlowRelay(t *testing.T) {
	for name, test := range map[string]struct {
		relayLoad load
		isSticky  bool
		duration  time.Duration
		expected  topology.NodeID
	}{
		"similar":            {10 + minCostGain - 1, false, time.Minute, 1},
		"busier":             {10 + minCostGain, false, 3 * meanReviewInterval, 2},
		"slow":               {slowFlag, false, 10 * time.Millisecond, 2},
		"busier, for a node": {100, true, time.Minute, 1},
		"slow, for a node":   {slowFlag, true, 10 * time.Millisecond, 2},
	} {
		c := newTestCell(2)
		c.isSticky = test.isSticky
		c.exchangeMessages(test.duration, test.relayLoad)
		require.Equal(t, test.expected, c.getRelay(), name)
	}
}

func TestStandbyReplacesASilentRelayWithoutADial(t *testing.T) {
	c := newTestCell(10)
	c.exchangeMessages(2*meanReviewInterval, 10)
	standby, silentSince, dialCount := c.standby.id, c.now, len(c.links.dialled)
	chosen := c.sendRequest(0)
	for chosen.relay == 1 {
		c.reviewAt = c.now + time.Second
		chosen = c.sendRequest(time.Millisecond)
	}
	require.Equal(t, path{relay: standby, relayLoad: chosen.relayLoad, failedRelay: 1}, chosen)
	require.InDelta(t, minRelayTimeout+relayWaitCount*time.Millisecond, c.now-silentSince, float64(2*time.Millisecond)) // The ping and the change each wait for a request.
	require.Len(t, c.links.dialled, dialCount)
}

// Both have established connections, as after the power loss of their zone.
func TestSilentRelayAndStandbyAreBothReplaced(t *testing.T) {
	c := newTestCell(10)
	c.exchangeMessages(2*meanReviewInterval, 10)
	silentNodes := []topology.NodeID{c.relay.id, c.standby.id}
	c.reviewAt = c.now + time.Hour
	for end := c.now + time.Second; slices.Contains(silentNodes, c.sendRequest(time.Millisecond).relay); {
		require.Less(t, c.now, end)
	}
}

func TestRelayThatAnswersPingsIsKeptWhileItsDestinationsAreSilent(t *testing.T) {
	c := newTestCell(10)
	c.exchangeMessages(2*meanReviewInterval, 10)
	c.reviewAt = c.now + time.Hour
	dialCount, pingCount := len(c.links.dialled), 0
	for range 1000 {
		chosen := c.sendRequest(10 * time.Millisecond)
		require.EqualValues(t, 1, chosen.relay)
		if chosen.needsRelayPing {
			pingCount++
			c.members[0].observeEnvelope(c.now, 1, &envelope{hop: hopReply})
		}
	}
	require.Len(t, c.links.dialled, dialCount)
	require.Less(t, pingCount, 100)
	require.EqualValues(t, 10, c.relay.load, "the answer to a ping has no load")
}

// Each member serves its requests and pings once per cycle, as in a general overload.
func TestRelaysThatAreAllSlowAreSeldomReplaced(t *testing.T) {
	const cycle, requestInterval = 600 * time.Millisecond, 10 * time.Millisecond
	c := newTestCell(10)
	c.exchangeMessages(2*meanReviewInterval, 10)
	replacementCount, waitingRelays := 0, []topology.NodeID{}
	for range time.Minute / requestInterval {
		chosen := c.sendRequest(requestInterval)
		if waitingRelays = append(waitingRelays, chosen.relay); chosen.failedRelay != 0 {
			replacementCount++
		}
		if len(waitingRelays) == int(cycle/requestInterval) {
			for _, relay := range waitingRelays {
				c.members[1].observeEnvelope(c.now, relay, &envelope{hop: hopReply, relayLoad: 60, destinationLoad: 60, encoded: []byte{0}})
			}
			waitingRelays = nil
		}
	}
	require.LessOrEqual(t, replacementCount, 10)
	c.exchangeMessages((maxBackoffCount+1)*backoffInterval, 10)
	require.Less(t, c.getRelayTimeout(), 2*minRelayTimeout)
}

func TestSilentCellCausesFewDials(t *testing.T) {
	c := newTestCell(40)
	for range 1000 {
		c.sendRequest(standbyDialInterval / 400)
	}
	require.LessOrEqual(t, len(c.links.dialled), standbyDialBurst+2)
}

func TestClientOfCrowdedRelaysChangesToItsStandbyButSeldomDials(t *testing.T) {
	const crowdedLoad = load(50)
	c := newTestCell(10)
	c.links.Connect(c.relay.id)
	c.links.Connect(c.ensureStandby())
	for end := c.now + crowdedDrawInterval/2; c.now < end; {
		relay, reply := c.sendRequest(10*time.Millisecond).relay, &envelope{hop: hopReply, relayLoad: crowdedLoad, destinationLoad: crowdedLoad, encoded: []byte{0}}
		if relay == 1 {
			reply.relayLoad += minCostGain
		}
		c.standby.load, c.standby.loadExpiresAt = crowdedLoad, c.now+loadLifetime
		c.members[1].observeEnvelope(c.now, relay, reply)
	}
	require.NotEqualValues(t, 1, c.getRelay())
	require.Len(t, c.links.dialled, 2)
}

func TestCellsOfLargeZonesHaveNoOtherNode(t *testing.T) {
	var nodes []topology.Node
	for zone, count := range map[string]int{"a": 134, "b": 133, "c": 133, "d": 2, "e": 3} {
		for range count {
			nodes = append(nodes, topology.Node{ID: topology.NodeID(len(nodes) + 1), Zone: zone})
		}
	}
	cells := divideNodes(nodes, 0)
	require.Len(t, cells, 3*13+1)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(cells...)))), len(nodes))
	for _, members := range cells[:len(cells)-1] {
		require.Contains(t, []int{10, 11}, len(members))
		require.False(t, slices.ContainsFunc(members, func(id topology.NodeID) bool { return nodes[id-1].Zone != nodes[members[0]-1].Zone }))
	}
}

func TestStallOfTheOriginKeepsTheRelay(t *testing.T) {
	c := newTestCell(10)
	c.exchangeMessages(2*meanReviewInterval, 10)
	for _, delay := range []time.Duration{0, 500 * time.Millisecond, time.Millisecond} {
		require.EqualValues(t, 1, c.sendRequest(delay).relay)
	}
}

func TestUnreachableRelayIsReplacedOnceAnotherMemberIsConnected(t *testing.T) {
	c := newTestCell(2)
	c.links.failedNode = 1
	require.Equal(t, path{relay: 1}, c.sendRequest(0))
	require.Equal(t, path{relay: 2, failedRelay: 1}, c.sendRequest(0))
	require.Equal(t, path{relay: 2}, c.sendRequest(0))
}

func TestSlowHandshakesCauseNoFurtherDials(t *testing.T) {
	c := newTestCell(10)
	c.links.isStalled = true
	for range 20 {
		require.EqualValues(t, 1, c.sendRequest(100*time.Millisecond).relay)
	}
	require.LessOrEqual(t, len(c.links.dialled), 3)
}

func TestOriginFindsTheOnlyMemberThatAnswers(t *testing.T) {
	c := newTestCell(4)
	for end := c.now + time.Hour; c.sendRequest(10*time.Millisecond).relay != 4; {
		require.Less(t, c.now, end)
	}
}

func TestDirectConnectionsAreDialledOneAtATime(t *testing.T) {
	c := newTestCell(10)
	c.reviewAt = 2 * time.Hour
	for step := range len(c.members) {
		directCount := 0
		for _, m := range c.members {
			if m.choosePath(c.now, true, false, &c.links).relay == 0 {
				directCount++
			}
		}
		require.Equal(t, step, directCount)
		require.Len(t, c.links.dialled, step+1)
		c.now += directDialInterval
	}
}

// measureLoad returns the load of a node whose loop has had period, while clientCount clients have relayed through it.
func measureLoad(period time.Duration, clientCount int, isSlow bool) load {
	now := time.Unix(1, 0)
	meter := loadMeter{isSlow: func() bool { return isSlow }, sampleTime: now, clients: map[uint64]struct{}{}}
	for index := range 5000 {
		now = now.Add(time.Millisecond)
		meter.addRequests(now, requestBatch{period: period, clientID: uint64(index % (clientCount + 1))})
	}
	return meter.getLoad()
}

func TestLoadFollowsThePeriodOfTheLoop(t *testing.T) {
	require.Zero(t, measureLoad(0, 1, false))
	cost := measureLoad(2*time.Millisecond, 1, false).getCost()
	require.Less(t, measureLoad(2500*time.Microsecond, 1, false).getCost(), cost+minCostGain)
	require.GreaterOrEqual(t, measureLoad(4*time.Millisecond, 1, false).getCost(), cost+minCostGain)
	require.Equal(t, int(slowFlag-1)+slowPenalty, measureLoad(time.Hour, 1, true).getCost())
}

func TestBatchDelayNeedsABusyRelayWithManyClients(t *testing.T) {
	require.Zero(t, measureLoad(0, 200, false).getBatchDelay())
	require.Zero(t, measureLoad(undelayedPeriod, clientsPerCycle, false).getBatchDelay())
	require.InEpsilon(t, 3*undelayedPeriod, measureLoad(undelayedPeriod, 4*clientsPerCycle, false).getBatchDelay(), 0.15)
	require.Equal(t, maxBatchDelay, measureLoad(undelayedPeriod, 200, true).getBatchDelay())
}

func TestRepliesWaitLessInAClusterWithCells(t *testing.T) {
	require.Equal(t, maxBatchDelay, worstLoad.getReplyDelay(false))
	require.Equal(t, 7*time.Millisecond, worstLoad.getReplyDelay(true))
}

func TestFramesOfAllRelaysWaitForCommonTicks(t *testing.T) {
	const resolveDelay = 4 * time.Millisecond
	for relayLoad := range slowFlag {
		batchDelay := relayLoad.getBatchDelay()
		if batchDelay == 0 {
			require.Zero(t, relayLoad.getTickDelay(time.Second, 0))
			require.Equal(t, resolveDelay, relayLoad.getTickDelay(time.Second, resolveDelay))
			continue
		}
		period := relayLoad.getTickDelay(0, 0)
		require.Greater(t, period, batchDelay)
		require.LessOrEqual(t, period, 2*batchDelay)
		require.Zero(t, maxTickPeriod%period, "load %d", relayLoad)
		for now := time.Hour; now < time.Hour+maxTickPeriod; now += 700 * time.Microsecond {
			delay := relayLoad.getTickDelay(now, 0)
			require.Zero(t, (now+delay)%period)
			require.True(t, delay > 0 && delay <= period, "delay %s, period %s", delay, period)
		}
	}
}
