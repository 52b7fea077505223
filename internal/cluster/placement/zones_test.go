package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
)

func TestInitialTableWithUnevenZonesIsRepaired(t *testing.T) {
	for _, nodeCount := range []int{4, 5, 7, 8, 10, 11, 31, 100, 400, 401} {
		m := newModel(t, 1, nodeCount, 5*nodeCount, 3)
		dependentCount := len(topology.ListZoneDependentShards(m.current.GetTable()))
		require.Positive(t, dependentCount, "%d nodes", nodeCount)
		moveCount := m.runUntilFinal()
		maxPeerCount := slices.Max(m.measureNodes(m.countPeers))
		t.Logf("%d nodes: %d shards, %d moves, at most %d peers", nodeCount, dependentCount, moveCount, maxPeerCount)
		require.Empty(t, topology.ListZoneDependentShards(m.current.GetTable()), "%d nodes", nodeCount)
		require.LessOrEqual(t, moveCount, 3*dependentCount)
		require.Equal(t, m.initial.GetFingerprint(), m.current.GetFingerprint())
	}
}

func TestNewClusterNeedsNoMove(t *testing.T) {
	for seed := range uint64(200) {
		m := newModel(t, seed, 3+int(seed%30), 1, 1)
		config := &topology.Config{ShardCount: 1 + m.random.IntN(200), StorageNodes: slices.Clone(m.current.GetNodes())}
		for index := range config.StorageNodes {
			config.StorageNodes[index].Zone = string('a' + m.random.Int32N(1+int32(seed%4)))
		}
		config.SelectPlacementVersion()
		m.initial = topology.NewPlacement(config)
		m.current = m.initial
		require.Zero(t, m.runUntilFinal(), "seed %d", seed)
	}
}
