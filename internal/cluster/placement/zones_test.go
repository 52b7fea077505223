package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/kv/memory"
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

func newLeaderPolicyChange(policy *topologypb.LeaderPolicy) *topologypb.Change {
	return &topologypb.Change{Body: &topologypb.Change_SetLeaderPolicy_{SetLeaderPolicy: &topologypb.Change_SetLeaderPolicy{Policy: policy}}}
}

func TestLeaderPolicyBalancesThePermittedNodes(t *testing.T) {
	m := newModel(t, 1, 12, 120, 3)
	for _, test := range []struct {
		policy         *topologypb.LeaderPolicy
		expectedCounts map[string]int
	}{
		{&topologypb.LeaderPolicy{Zone: "0"}, map[string]int{"1": 15, "2": 15}},
		{&topologypb.LeaderPolicy{Zone: "0", IsPreferred: true}, map[string]int{"0": 30}},
		{nil, map[string]int{"0": 10, "1": 10, "2": 10}},
	} {
		requireCounts := func() {
			for _, node := range m.current.GetNodes() {
				require.Equal(t, test.expectedCounts[node.Zone], m.countLeaders(node.ID), "policy %v, node %v", test.policy, node)
			}
		}
		require.NoError(t, m.tryChange(newLeaderPolicyChange(test.policy)))
		requireCounts()
		changed := m.current
		require.NoError(t, m.tryChange(newLeaderPolicyChange(test.policy)))
		m.runUntilFinal()
		require.Same(t, changed, m.current, "neither a repetition nor the planner changes the table")

		require.NoError(t, m.tryChange(newSettingsChange(&topologypb.Change_SetSettings{MaxMoves: new(uint32(8))})))
		m.addNode("", m.current.GetNodes()[0].ID)
		m.runUntilFinal()
		requireCounts()
	}
}

func TestLeaderPolicyNeedsAKnownZoneAndAPermittedNode(t *testing.T) {
	m := newModel(t, 1, 3, 3, 1)
	require.EqualError(t, m.tryChange(newLeaderPolicyChange(&topologypb.LeaderPolicy{Zone: "x"})), `no active node is in zone "x"; the zones are ["0"]`)
	require.EqualError(t, m.tryChange(newLeaderPolicyChange(&topologypb.LeaderPolicy{Zone: "0"})), `every active node is in zone "0"`)
}

func TestLeaderPolicyRequiresAFinalizedUpgrade(t *testing.T) {
	controller := newTestController(t, transporttest.NewCluster(t, 3, 3), memory.NewStore(1))
	_, err := controller.Change(t.Context(), newAddition(4, "a", 0))
	require.NoError(t, err)
	change := newLeaderPolicyChange(&topologypb.LeaderPolicy{Zone: "a"})
	_, err = controller.Change(t.Context(), change)
	require.ErrorIs(t, err, version.ErrNotFinalized)
	controller.config.Follower.config.Transport.GetVersionGate().RaiseVersion(version.Current)
	_, err = controller.Change(t.Context(), change)
	require.NoError(t, err)
}
