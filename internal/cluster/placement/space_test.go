package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func TestChangeFinishesBesideANodeWithoutDiskSpace(t *testing.T) {
	for name, startChange := range map[string]func(*model) topology.NodeID{
		"add":     func(m *model) topology.NodeID { return m.addNode("0", 0) },
		"replace": func(m *model) topology.NodeID { return m.addNode("0", 1) },
		"drain": func(m *model) topology.NodeID {
			require.NoError(m.t, m.tryChange(newStateChange(1, topologypb.Node_DRAINING)))
			return m.addNode("new zone", 0)
		},
		"dead node": func(m *model) topology.NodeID {
			m.setInService(1, false)
			return m.addNode("0", 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1, 6, 24, 2)
			fullID := startChange(m)
			runSteps := func(isFull bool) {
				for range 200 {
					table, convergences := m.current.GetTable(), map[int]Convergence{}
					for id, health := range m.health {
						health.Duration += stepDuration
						for index, shard := range table.Shards {
							if shard.Move.GetTarget() == id && isFull && id == fullID {
								health.OversizedShards = append(health.OversizedShards, uint32(index))
							} else if shard.Move.GetTarget() == id {
								convergences[index] = Convergence{Version: table.Version}
							}
						}
						m.health[id] = health
					}
					plan := ComputePlan(table, Observation{Health: m.health, Convergences: convergences})
					if m.pendingWork = plan.PendingWork; plan.Next != nil {
						var err error
						m.current, err = topology.NewPlacementFromTable(plan.Next)
						require.NoError(t, err)
					}
				}
				require.Empty(t, m.pendingWork)
				require.Equal(t, isFull, len(m.current.GetShards(fullID)) == 0)
				require.Equal(t, name != "add", len(m.current.GetShards(1)) == 0)
			}
			runSteps(true)
			m.setInService(fullID, true)
			runSteps(false)
		})
	}
}
