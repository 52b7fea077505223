package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// planWithConvergence is step with the store's rule: a move ends only if all of its desired replicas are in service.
func (m *model) planWithConvergence(allowsConvergence bool) {
	for id, health := range m.health {
		health.Duration += stepDuration
		m.health[id] = health
	}
	previous, convergences := m.current.GetTable(), map[int]Convergence{}
	for index, shard := range previous.Shards {
		if allowsConvergence && shard.Move != nil && !slices.ContainsFunc(shard.Replicas, func(id topology.NodeID) bool { return !m.health[id].IsInService }) {
			convergences[index] = Convergence{Version: previous.Version}
		}
	}
	plan := ComputePlan(previous, Observation{Health: m.health, Convergences: convergences})
	if m.pendingWork = plan.PendingWork; plan.Next != nil {
		var err error
		m.current, err = topology.NewPlacementFromTable(plan.Next)
		require.NoError(m.t, err)
		m.checkTransition(previous, plan.Next, convergences)
	}
}

func TestMoveFinishesAfterAnyOfItsNodesHaveDied(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := newModel(t, seed, 9, 18, 1+int(seed%3))
			require.NoError(t, m.tryChange(newStateChange(1, topologypb.Node_DRAINING)))
			m.planWithConvergence(false)
			index := slices.IndexFunc(m.current.GetTable().Shards, func(shard *topologypb.Shard) bool { return shard.Move != nil })
			require.GreaterOrEqual(t, index, 0)
			if seed%2 == 1 { // The move is being undone.
				require.NoError(t, m.tryChange(newStateChange(m.current.GetTable().Shards[index].Move.Target, topologypb.Node_DRAINING)))
				m.planWithConvergence(false)
			}
			// One or two nodes die before the move has ended. Every shard keeps a quorum of its initial replicas.
			holders := m.current.GetHolders(index)
			first := holders[m.random.IntN(len(holders))]
			for _, id := range []topology.NodeID{first, m.current.GetTable().Shards[index].Move.Target}[:1+m.random.IntN(2)] {
				if id != first && slices.ContainsFunc(m.current.GetShards(id), func(shard int) bool {
					initial := m.initial.GetHolders(shard)
					return slices.Contains(initial, id) && slices.Contains(initial, first)
				}) {
					continue
				}
				m.setInService(id, false)
				for range topology.DefaultDeadNodeTimeout/stepDuration + 2 {
					m.planWithConvergence(false)
				}
			}
			for range 100 {
				m.planWithConvergence(true)
			}
			require.Empty(t, m.pendingWork)
			m.checkFinal()
		})
	}
}

func TestRebuildLeavesATargetThatCannotReachASurvivor(t *testing.T) {
	m := newModel(t, 0, 6, 1, 1)
	holders := m.current.GetHolders(0)
	m.setInService(holders[0], false)
	for m.current.GetTable().Shards[0].Move == nil {
		m.planWithConvergence(false)
	}
	target := m.current.GetTable().Shards[0].Move.Target
	for _, duration := range []time.Duration{maxStabilityPeriod - 1, maxStabilityPeriod} {
		m.health[target] = Health{IsInService: true, WaitDurations: map[topology.NodeID]time.Duration{holders[0]: time.Hour, holders[1]: duration}}
		m.planWithConvergence(false)
		require.Equal(t, duration < maxStabilityPeriod, m.current.GetTable().Shards[0].Move.Target == target)
	}
}
