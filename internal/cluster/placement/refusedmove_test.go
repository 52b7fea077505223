package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// Node 4 is the only target for shard 0, and lacks the space for it.
func TestRefusedMoveDoesNotBlockOtherRebuilds(t *testing.T) {
	m := newModel(t, 1, 4, 4, 1)
	require.NoError(t, m.tryChange(newSettingsChange(&topologypb.Change_SetSettings{MaxMoves: new(uint32(1))})))
	require.NotContains(t, m.current.GetShards(4), 0)
	m.setInService(3, false)
	m.health[1] = Health{IsInService: true, Space: &topologypb.SpaceReport{ReservableBytes: 1000, ShardBytes: map[uint32]int64{0: 200}}}
	m.health[4] = Health{IsInService: true, Space: &topologypb.SpaceReport{ReservableBytes: 100}}
	table := m.current.GetTable()
	for step := range 200 {
		for id, health := range m.health {
			health.Duration += stepDuration
			m.health[id] = health
		}
		convergences := map[int]Convergence{1 + step%3: {Version: table.Version}}
		if plan := ComputePlan(table, Observation{Health: m.health, Convergences: convergences}); plan.Next != nil {
			table = plan.Next
		}
		require.LessOrEqual(t, CountMoves(table), 2, "only the refused move is exempt from the limit")
	}
	require.EqualValues(t, 4, table.Shards[0].Move.GetTarget())
	require.Equal(t, 1, CountMoves(table))
	require.False(t, slices.ContainsFunc(table.Shards, func(shard *topologypb.Shard) bool { return slices.Contains(shard.Replicas, 3) }))
}
