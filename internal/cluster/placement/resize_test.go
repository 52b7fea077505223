package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func (m *model) setReplicaCount(replicaCount uint32) error {
	return m.tryChange(newSettingsChange(&topologypb.Change_SetSettings{ReplicaCount: &replicaCount}))
}

func TestReplicaCountChangesWithOneMovePerShard(t *testing.T) {
	for _, nodeCount := range []int{5, 6, 10, 30} {
		m := newModel(t, 1, nodeCount, 5*nodeCount, 3)
		require.NoError(t, m.tryChange(newSettingsChange(&topologypb.Change_SetSettings{MaxMoves: new(uint32(8))})))
		m.runUntilFinal()
		for _, replicaCount := range []uint32{5, 3} {
			require.NoError(t, m.setReplicaCount(replicaCount))
			moveCount := m.runUntilFinal()
			t.Logf("%d nodes, %d replicas: %d moves; at most %d peers", nodeCount, replicaCount, moveCount, slices.Max(m.measureNodes(m.countPeers)))
			require.LessOrEqual(t, moveCount, 5*nodeCount*11/10, "%d nodes, %d replicas", nodeCount, replicaCount)
			require.Empty(t, topology.ListZoneDependentShards(m.current.GetTable()))
			m.checkFinal()
		}
		require.Zero(t, m.current.GetTable().Settings.ReplicaCount, "release 0.4.0 has no such field")
	}
}

func TestReplicaCountNeedsEnoughActiveNodes(t *testing.T) {
	m := newModel(t, 1, 4, 4, 3)
	require.ErrorContains(t, m.setReplicaCount(5), "4 active nodes, below the replica count 5")
	require.ErrorContains(t, m.setReplicaCount(4), "replica count 4 is neither 3 nor 5")
	require.ErrorContains(t, m.setReplicaCount(0), "replica count 0 is neither 3 nor 5")
	m.addNode("1", 0)
	require.NoError(t, m.setReplicaCount(5))
	require.ErrorContains(t, m.tryChange(newStateChange(1, topologypb.Node_DRAINING)), "below the minimum 5")
}

func TestShrinkingRemovesTheNodesThatAreDown(t *testing.T) {
	m := newModel(t, 1, 5, 10, 3)
	require.NoError(t, m.setReplicaCount(5))
	m.runUntilFinal()
	m.setInService(1, false)
	m.setInService(2, false)
	require.NoError(t, m.setReplicaCount(3))
	m.runStep()
	for shard := range m.current.GetShardCount() {
		require.ElementsMatch(t, []topology.NodeID{3, 4, 5}, m.current.GetReplicas(shard))
		require.Len(t, m.current.GetHolders(shard), 5, "the removed replicas vote until the move ends")
	}
}

func TestUnfinishedGrowthIsUndone(t *testing.T) {
	m := newModel(t, 1, 6, 12, 3)
	require.NoError(t, m.setReplicaCount(5))
	m.planWithConvergence(false)
	require.Positive(t, CountMoves(m.current.GetTable()))
	require.NoError(t, m.setReplicaCount(3))
	m.planWithConvergence(false)
	for shard := range m.current.GetShardCount() {
		require.ElementsMatch(t, m.initial.GetReplicas(shard), m.current.GetReplicas(shard))
	}
}

// A node fails for good only while every shard would keep a quorum with either count.
func TestRandomHistoriesWithBothReplicaCountsFinish(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 3))
			zoneCount, failureCount := 1+random.IntN(4), 0
			m := newModel(t, seed, 5+random.IntN(6), 1+random.IntN(20), zoneCount)
			require.NoError(t, m.tryChange(newSettingsChange(&topologypb.Change_SetSettings{MaxMoves: new(1 + random.Uint32N(8))})))
			for range 2 + random.IntN(14) {
				nodes := m.current.GetNodes()
				switch id, event := nodes[random.IntN(len(nodes))].ID, random.IntN(10); event {
				case 0, 1, 2: // ApplyChange refuses the changes that leave too few nodes.
					_ = m.tryChange(newStateChange(id, topologypb.Node_State(event)))
				case 3:
					m.addNode(fmt.Sprint(random.IntN(zoneCount)), []topology.NodeID{0, id}[random.IntN(2)])
				case 4:
					if failureCount++; failureCount == 1 {
						m.setInService(id, false)
					}
				default:
					_ = m.setReplicaCount([]uint32{3, 5, 5}[random.IntN(3)])
				}
				for range random.IntN(1 << random.IntN(6)) {
					m.planWithConvergence(random.IntN(3) == 0)
				}
			}
			m.addNode("0", 0)
			m.requireCompletion()
		})
	}
}

func TestFiveReplicasNeedAFinalizedUpgrade(t *testing.T) {
	gate := &version.Gate{}
	for replicaCount, isRefused := range map[uint32]bool{3: false, 5: true} {
		err := checkFeatures(gate, newSettingsChange(&topologypb.Change_SetSettings{ReplicaCount: &replicaCount}))
		require.Equal(t, isRefused, err != nil, "replica count %d: %v", replicaCount, err)
	}
}

// With -v this test prints the figures of journal/five-replicas.md.
func TestLargeClusterKeepsFewPeersWithFiveReplicas(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	m := newModel(t, 1, 399, 1995, 3)
	for _, replicaCount := range []uint32{5, 3} {
		require.NoError(t, m.setReplicaCount(replicaCount))
		moveCount, peerCounts := m.runUntilFinal(), m.measureNodes(m.countPeers)
		t.Logf("%d replicas: %d moves; peers median %d, max %d", replicaCount, moveCount, peerCounts[len(peerCounts)/2], slices.Max(peerCounts))
		require.LessOrEqual(t, moveCount, 1995*11/10)
		require.LessOrEqual(t, peerCounts[len(peerCounts)/2], 3*int(replicaCount))
		require.LessOrEqual(t, getSpread(m.measureNodes(m.countReplicas)), 1)
	}
}
