package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// A snapshot can be smaller than the reported size of its shard.
func TestOnlyTargetGetsAnotherSnapshotAfterARefusal(t *testing.T) {
	startsMove := func(space *topologypb.SpaceReport) bool {
		m := newModel(t, 1, 3, 1, 1)
		m.setInService(1, false)
		targetID := m.addNode("0", 0)
		for range 200 {
			for id, health := range m.health {
				if health.Duration += stepDuration; id == targetID {
					health.Space = space
				}
				m.health[id] = health
			}
			if plan := ComputePlan(m.current.GetTable(), Observation{Health: m.health}); plan.Next != nil {
				var err error
				m.current, err = topology.NewPlacementFromTable(plan.Next)
				require.NoError(t, err)
			}
			if m.current.GetTable().Shards[0].Move.GetTarget() == targetID {
				return true
			}
		}
		return false
	}
	require.True(t, startsMove(nil))
	require.True(t, startsMove(&topologypb.SpaceReport{}))
}

func TestMoveDoesNotAlternateBetweenTargetsWithoutDiskSpace(t *testing.T) {
	m := newModel(t, 1, 3, 1, 1)
	m.setInService(1, false)
	candidateIDs := []topology.NodeID{m.addNode("0", 0), m.addNode("0", 0)}
	runSteps := func() (targetIDs []topology.NodeID) {
		for range 200 {
			for id, health := range m.health {
				if health.Duration += stepDuration; slices.Contains(candidateIDs, id) {
					health.Space = &topologypb.SpaceReport{}
				}
				m.health[id] = health
			}
			if plan := ComputePlan(m.current.GetTable(), Observation{Health: m.health}); plan.Next != nil {
				var err error
				m.current, err = topology.NewPlacementFromTable(plan.Next)
				require.NoError(t, err)
			}
			if move := m.current.GetTable().Shards[0].Move; move != nil {
				targetIDs = append(targetIDs, move.Target)
			}
		}
		return slices.Compact(targetIDs)
	}
	firstIDs := runSteps()
	require.Len(t, firstIDs, 1)
	m.setInService(firstIDs[0], false)
	secondIDs := runSteps()
	require.ElementsMatch(t, candidateIDs, secondIDs, "the other node must take over from a failed target")
}
