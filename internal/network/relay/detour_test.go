package relay

import (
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
}

func newPingNetwork(t *testing.T) *pingNetwork {
	n := &pingNetwork{contactedNodes: map[topology.NodeID]bool{}}
	n.placement.Store(topology.NewPlacement(topology.NewConfig(2000, time.Minute, make([]string, 400), nil)))
	n.isClosed = func() bool { return t.Context().Err() != nil }
	n.isTransferring = func(node topology.NodeID) bool { return node == n.transferringNode.Load() }
	n.sendPing = func(relay, destination topology.NodeID) {
		n.stateMutex.Lock()
		defer n.stateMutex.Unlock()
		if n.contactedNodes[relay] = true; n.isDelivered(relay, destination) {
			go n.handleAnswer(relay, destination)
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
		n.checkPath(1)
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

func TestLargeClusterSearchesOnlyForANodeThatIsStillNeededAfterAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newPingNetwork(t)
		n.isLargeCluster.Store(true)
		isRelayed := func(relay, _ topology.NodeID) bool { return relay != 1 }
		n.requestNode(1500*time.Millisecond, isRelayed)
		time.Sleep(maxSearchRounds * pingInterval)
		synctest.Wait()
		require.Len(t, n.contactedNodes, 1)
		require.NotZero(t, n.requestNode(time.Second, isRelayed))
	})
}
