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

// recordingLinks connects at once, unless isStalled. It is safe for concurrent use.
type recordingLinks struct {
	dialled   sync.Map
	dialCount atomic.Int64
	isStalled atomic.Bool
}

func (*recordingLinks) GetFailure(topology.NodeID) error { return nil }

func (l *recordingLinks) Connect(node topology.NodeID) bool {
	if _, wasDialled := l.dialled.Swap(node, true); !wasDialled {
		l.dialCount.Add(1)
	}
	return l.IsConnected(node)
}

func (l *recordingLinks) IsConnected(node topology.NodeID) bool {
	_, isDialled := l.dialled.Load(node)
	return isDialled && !l.isStalled.Load()
}

func newClientGrid(nodeCount int, network links) *grid {
	nodes := topology.NewPlacement(topology.NewConfig(2000, time.Minute, make([]string, nodeCount), nil)).GetNodes()
	g := &grid{nodes: nodes, division: divideNodes(nodes, 0)}
	g.createCells(0, network)
	return g
}

func TestEarlyDialsAreSpreadAndReachOtherNodesOnlyOnDemand(t *testing.T) {
	const nodeCount, cellCount = 400, 40
	for _, needsAllNodes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network := &recordingLinks{}
			g := newClientGrid(nodeCount, network)
			countDialsAfter := func(duration time.Duration) int {
				time.Sleep(duration)
				synctest.Wait()
				return int(network.dialCount.Load())
			}
			network.isStalled.Store(true)
			(&earlyDialer{
				network: network, getGrid: func() *grid { return g }, needsAllNodes: func() bool { return needsAllNodes },
				isClosed: func() bool { return t.Context().Err() != nil },
			}).dialNext()
			t.Cleanup(func() { time.Sleep(sweepDuration) })
			require.Equal(t, cellCount, countDialsAfter((cellCount-1)*earlyDialInterval))
			require.Equal(t, 2*cellCount, countDialsAfter(time.Minute), "no handshake has ended")
			network.isStalled.Store(false)
			if !needsAllNodes {
				require.Equal(t, 2*cellCount, countDialsAfter(time.Minute))
				return
			}
			require.LessOrEqual(t, countDialsAfter(sweepDuration/10), 2*cellCount+nodeCount/10)
			require.Equal(t, nodeCount, countDialsAfter(sweepDuration))
		})
	}
}

func TestNewCellsKeepTheConnectionsOfTheOldOnes(t *testing.T) {
	network := &recordingLinks{}
	for _, c := range newClientGrid(400, network).cells {
		network.Connect(c.getRelay())
		network.Connect(c.ensureStandby())
	}
	for _, c := range newClientGrid(401, network).cells {
		require.True(t, network.IsConnected(c.getRelay()) && network.IsConnected(c.getStandby()))
	}
}

func TestClientNeedsIdleConnectionsOnlyToItsRelaysAndStandbys(t *testing.T) {
	g := newClientGrid(400, &recordingLinks{})
	var expected, actual []topology.NodeID
	for _, c := range g.cells {
		expected = append(expected, c.getRelay(), c.ensureStandby())
	}
	for _, node := range g.nodes {
		if g.needsConnection(node.ID) {
			actual = append(actual, node.ID)
		}
	}
	require.ElementsMatch(t, expected, actual)
}
