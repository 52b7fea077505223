package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

// Only a new snapshot corrects a node's report that a shard does not fit.
func TestOnlyTargetGetsAnotherSnapshotAfterARefusal(t *testing.T) {
	startsMove := func(oversizedShards ...uint32) bool {
		m := newModel(t, 1, 3, 1, 1)
		m.setInService(1, false)
		targetID := m.addNode("0", 0)
		for range 200 {
			for id, health := range m.health {
				if health.Duration += stepDuration; id == targetID {
					health.OversizedShards = oversizedShards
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
	require.True(t, startsMove())
	hasMove := startsMove(0)
	knownbug.ExpectFailure(t, "stale-space-shortage-blocks-rebuild", func(t require.TestingT) { require.True(t, hasMove) })
}
