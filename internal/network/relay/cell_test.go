package relay

import (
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

type fakeLinks struct{ isConnected bool }

func (fakeLinks) GetFailure(topology.NodeID) error { return nil }

func (l fakeLinks) Connect(topology.NodeID) bool { return l.isConnected }

func TestOriginLeavesABusierOrSlowRelayOnceTheSuccessorIsConnected(t *testing.T) {
	for name, test := range map[string]struct {
		relayLoad             load
		isSticky, isConnected bool
		expected              topology.NodeID
	}{
		"similar":            {10 + minCostGain - 1, false, true, 1},
		"busier":             {10 + minCostGain, false, true, 2},
		"slow":               {slowFlag, false, true, 2},
		"slow, unconnected":  {slowFlag, false, false, 1},
		"busier, for a node": {100, true, true, 1},
		"slow, for a node":   {slowFlag, true, true, 2},
	} {
		c := &cell{isSticky: test.isSticky}
		c.members = []*member{{id: 1, cell: c}, {id: 2, cell: c}}
		c.relay = c.members[0]
		c.members[1].observeEnvelope(time.Hour, 1, &envelope{hop: hopReply, relayLoad: test.relayLoad, destinationLoad: 10})
		actual, shouldBypass := c.members[1].choosePath(time.Hour, true, fakeLinks{test.isConnected})
		require.Equal(t, test.expected, actual, name)
		require.False(t, shouldBypass, name)
	}
}

func TestLoadFollowsThePeriodOfTheLoop(t *testing.T) {
	isSlow, now := false, time.Unix(1, 0)
	meter := loadMeter{isSlow: func() bool { return isSlow }, sampleTime: now}
	measureCost := func(period time.Duration) int {
		for range 1000 {
			now = now.Add(5 * time.Millisecond)
			meter.addPeriod(now, period)
		}
		return meter.getLoad().getCost()
	}
	require.Zero(t, measureCost(0))
	cost := measureCost(2 * time.Millisecond)
	require.Less(t, measureCost(2500*time.Microsecond), cost+minCostGain)
	require.GreaterOrEqual(t, measureCost(4*time.Millisecond), cost+minCostGain)
	isSlow = true
	require.Equal(t, int(slowFlag-1)+slowPenalty, measureCost(time.Hour))
}
