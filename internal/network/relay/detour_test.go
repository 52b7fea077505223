package relay

import (
	"cmp"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
)

// pingNetwork answers the pings of a client to 400 nodes, in simulated time.
type pingNetwork struct {
	detourTable
	stateMutex       sync.Mutex
	isDelivered      func(relay, destination topology.NodeID) bool
	contactedNodes   map[topology.NodeID]bool
	transferringNode atomic.Uint32
	pingCount        int
	// getRoundTrip is nil if the answers take no time.
	getRoundTrip func(relay topology.NodeID) time.Duration
	detourCount  atomic.Int32
	// cellRelay and cellStandby are zero if the usual paths are direct.
	cellRelay, cellStandby topology.NodeID
}

func newPingNetwork(t *testing.T) *pingNetwork {
	n := &pingNetwork{contactedNodes: map[topology.NodeID]bool{}}
	n.placement.Store(topology.NewPlacement(topology.NewConfig(2000, time.Minute, make([]string, 400), nil)))
	n.isClosed = func() bool { return t.Context().Err() != nil }
	n.isTransferring = func(node topology.NodeID) bool { return node == n.transferringNode.Load() }
	origin := time.Now().Add(-time.Hour)
	n.getElapsed, n.drawRelay = func() time.Duration { return time.Since(origin) }, func() topology.NodeID { return 400 }
	n.hasManyOrigins = func(topology.NodeID) bool { return n.cellRelay != 0 }
	n.isConnected = func(node topology.NodeID) bool {
		n.stateMutex.Lock()
		defer n.stateMutex.Unlock()
		return node == 400 || n.contactedNodes[node]
	}
	n.getCellRelays = func(node topology.NodeID) (_, _ topology.NodeID) { return cmp.Or(n.cellRelay, node), n.cellStandby }
	n.sendPing = func(relay, destination topology.NodeID) {
		n.stateMutex.Lock()
		defer n.stateMutex.Unlock()
		relay, n.pingCount = cmp.Or(relay, n.cellRelay, destination), n.pingCount+1
		if n.contactedNodes[relay] = true; n.isDelivered(relay, destination) {
			var roundTrip time.Duration
			if n.getRoundTrip != nil {
				roundTrip = n.getRoundTrip(relay)
			}
			// Go 1.26 can crash under the race detector if a timer of a synctest bubble is due at once.
			time.AfterFunc(max(roundTrip, time.Nanosecond), func() {
				if _, isNewDetour := n.handleAnswer(relay, destination); isNewDetour {
					n.detourCount.Add(1)
				}
			})
		}
	}
	t.Cleanup(func() { time.Sleep(2 * pingInterval) })
	return n
}

// requestNode asks for node 1 throughout duration, and returns its relay.
func (n *pingNetwork) requestNode(duration time.Duration, isDelivered func(relay, destination topology.NodeID) bool) topology.NodeID {
	n.stateMutex.Lock()
	n.isDelivered = isDelivered
	n.stateMutex.Unlock()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(500 * time.Millisecond) {
		n.markNeeded(1)
	}
	synctest.Wait()
	return n.getRelay(1)
}

func TestDetourFollowsTheWorkingPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newPingNetwork(t)
		for _, peer := range n.placement.Load().GetPeers(1) {
			require.Equal(t, peer, n.requestNode(time.Second, func(relay, _ topology.NodeID) bool { return relay == peer }))
		}
		require.Zero(t, n.requestNode(time.Second, func(_, _ topology.NodeID) bool { return true }))
		require.Zero(t, n.pathCount.Load())
	})
}

func TestSlowPathIsNoReasonForADetour(t *testing.T) {
	for _, roundTrip := range []time.Duration{400 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			n := newPingNetwork(t)
			n.getRoundTrip = func(relay topology.NodeID) time.Duration {
				if relay == 1 {
					return 3 * roundTrip
				}
				return roundTrip
			}
			n.requestNode(20*time.Second, func(_, _ topology.NodeID) bool { return true })
			require.Zero(t, n.detourCount.Load(), "roundTrip %v", roundTrip)
			n.requestNode(maxDetourDelay+5*roundTrip, func(relay, _ topology.NodeID) bool { return relay != 1 })
			require.NotZero(t, n.detourCount.Load(), "a broken path still gets one")
		})
	}
}

func TestDetourOutlastsALargeTransferButNotAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newPingNetwork(t)
		first := n.requestNode(time.Second, func(relay, _ topology.NodeID) bool { return relay != 1 })
		n.transferringNode.Store(first)
		isOther := func(relay, _ topology.NodeID) bool { return relay != 1 && relay != first }
		require.Equal(t, first, n.requestNode(4*time.Second, isOther))
		require.NotContains(t, []topology.NodeID{0, first}, n.requestNode(2*time.Second, isOther))
	})
}

func TestPingsToADeadNodeInvolveOnlyItsPeersAndEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newPingNetwork(t)
		require.Zero(t, n.requestNode(time.Minute, func(_, destination topology.NodeID) bool { return destination != 1 }))
		time.Sleep((maxIdleRounds + 1) * pingInterval)
		synctest.Wait()
		require.Len(t, n.contactedNodes, 1+len(n.placement.Load().GetPeers(1)))
		require.Zero(t, n.pathCount.Load())
	})
}

func newLargePingNetwork(t *testing.T) *pingNetwork {
	n := newPingNetwork(t)
	n.cellRelay, n.cellStandby = 200, 201
	return n
}

func TestLargeClusterSearchesOnlyForANodeThatIsStillNeededAfterAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newLargePingNetwork(t)
		isOutsideCell := func(relay, _ topology.NodeID) bool { return relay != n.cellRelay && relay != n.cellStandby }
		n.requestNode(1500*time.Millisecond, isOutsideCell)
		for range 20 { // The shards of a small client find their new leaders one by one.
			n.checkPath(1)
			time.Sleep(500 * time.Millisecond)
		}
		synctest.Wait()
		require.Equal(t, map[topology.NodeID]bool{n.cellRelay: true, n.cellStandby: true}, n.contactedNodes)
		require.NotZero(t, n.requestNode(time.Second, isOutsideCell))
	})
}

func TestLargeClusterFindsTheOnlyWorkingPath(t *testing.T) {
	peers := topology.NewPlacement(topology.NewConfig(2000, time.Minute, make([]string, 400), nil)).GetPeers(1)
	for _, expected := range []topology.NodeID{1, peers[0], 201, 400} {
		synctest.Test(t, func(t *testing.T) {
			n := newLargePingNetwork(t)
			require.Equal(t, expected, n.requestNode(4*time.Second, func(relay, _ topology.NodeID) bool { return relay == expected }))
		})
	}
}

func TestOneSearchServesAWholeZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const zoneNodeCount = 133
		n := newLargePingNetwork(t)
		n.isDelivered = func(relay, _ topology.NodeID) bool { return relay > n.cellStandby }
		for range 3 * time.Second / pingInterval {
			for node := range topology.NodeID(zoneNodeCount) {
				n.markNeeded(node + 1)
			}
			time.Sleep(pingInterval)
		}
		synctest.Wait()
		for node := range topology.NodeID(zoneNodeCount) {
			require.NotZero(t, n.getRelay(node+1), "node %d", node+1)
		}
	})
}

// A process that lacks CPU time finds every node silent.
func TestPingsInALargeClusterFollowTheRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, requestCount = 100, 10
		n := newLargePingNetwork(t)
		n.isDelivered = func(_, _ topology.NodeID) bool { return false }
		for range requestCount {
			for node := range topology.NodeID(nodeCount) {
				n.checkPath(node + 1)
			}
			time.Sleep(2 * time.Second)
		}
		time.Sleep((maxSearchRounds + 1) * pingInterval)
		synctest.Wait()
		require.LessOrEqual(t, n.pingCount, nodeCount*(1+2*requestCount))
		require.Zero(t, n.pathCount.Load())
	})
}

func TestSearchesOfALargeClusterAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundCount = 20
		n := newLargePingNetwork(t)
		n.isDelivered = func(_, _ topology.NodeID) bool { return false }
		for range roundCount {
			for node := range topology.NodeID(400) {
				n.markNeeded(node + 1)
			}
			time.Sleep(searchInterval)
		}
		synctest.Wait()
		require.LessOrEqual(t, len(n.contactedNodes), 3+searchDialBurst)
	})
}
