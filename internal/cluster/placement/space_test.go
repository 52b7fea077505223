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
								health.Space = &topologypb.SpaceReport{} // The disk fills after the move has started.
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

// Shards have 1 to 100 bytes. Every second node has at most 150 bytes free, and reports a copy only once it has ended.
func TestNoMoveStartsWithoutDiskSpace(t *testing.T) {
	for seed := range uint64(50) {
		m := newModel(t, seed, 12, 60, 3)
		shardBytes, capacities := make([]int64, 60), map[topology.NodeID]int64{}
		for shard := range shardBytes {
			shardBytes[shard] = 1 + m.random.Int64N(100)
		}
		m.setInService(1, false)
		require.NoError(t, m.tryChange(newStateChange(2, topologypb.Node_DRAINING)))
		m.addNode("0", 0)
		m.addNode("", 3)
		for _, node := range m.current.GetNodes() {
			capacities[node.ID] = []int64{m.random.Int64N(150), 1 << 20}[node.ID%2]
			for _, shard := range m.current.GetShards(node.ID) {
				capacities[node.ID] += shardBytes[shard]
			}
		}
		for stepCount, isChanged := 0, true; isChanged || m.pendingWork != ""; stepCount++ {
			require.Less(t, stepCount, 1000, "seed %d: %s", seed, m.pendingWork)
			for id, health := range m.health {
				health.Space = &topologypb.SpaceReport{ReservableBytes: capacities[id], ShardBytes: map[uint32]int64{}}
				incomingBytes := int64(0)
				for _, shard := range m.current.GetShards(id) {
					move := m.current.GetTable().Shards[shard].Move
					require.True(t, move == nil || len(move.AbandonedTargets) == 0, "seed %d: move %v was redirected", seed, move)
					if move.GetTarget() == id {
						incomingBytes += shardBytes[shard]
						continue
					}
					health.Space.ShardBytes[uint32(shard)] = shardBytes[shard]
					health.Space.ReservableBytes -= shardBytes[shard]
				}
				require.LessOrEqual(t, incomingBytes, health.Space.ReservableBytes, "seed %d, node %d", seed, id)
				m.health[id] = health
			}
			isChanged = m.runStep()
		}
		require.Zero(t, m.countReplicas(1)+m.countReplicas(2)+m.countReplicas(3))
	}
}
