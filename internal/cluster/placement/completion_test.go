package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// requireCompletion plans until the placement is final. It removes the nodes that are down if the rebuild is suspended.
func (m *model) requireCompletion() {
	m.t.Helper()
	for range 1000 {
		if m.planWithConvergence(true); m.pendingWork == "" {
			m.checkFinal()
			return
		}
		for _, node := range m.current.GetNodes() {
			if strings.Contains(m.pendingWork, "suspended") && !m.health[node.ID].IsInService {
				require.NoError(m.t, m.tryChange(newStateChange(node.ID, topologypb.Node_LEAVING)))
			}
		}
	}
	m.t.Fatalf("the planner still reports %q for table %v", m.pendingWork, m.current.GetTable())
}

func TestTwoReplacementsAndARemovalFinish(t *testing.T) {
	m := newModel(t, 1, 4, 20, 1)
	m.addNode("", 1)
	m.addNode("", 3)
	require.NoError(t, m.tryChange(newStateChange(4, topologypb.Node_LEAVING)))
	m.requireCompletion()
}

func TestReplacementOfADeadReplacementInheritsAllShards(t *testing.T) {
	for _, nodeCount := range []int{3, 9} {
		m := newModel(t, 1, nodeCount, 90, 3)
		m.setInService(3, false)
		first := m.addNode("", 3)
		m.planWithConvergence(false)
		m.setInService(first, false)
		second := m.addNode("", first)
		m.requireCompletion()
		require.Equal(t, m.initial.GetShards(3), m.current.GetShards(second))
	}
}

// A node fails only if each of its shards keeps a quorum of voters, and never returns.
func TestRandomHistoriesFinishDespitePermanentFailures(t *testing.T) {
	t.Parallel()
	for seed := range uint64(600) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			m := newModel(t, seed, 3+random.IntN(4), 1+random.IntN(20), 1+random.IntN(3))
			require.NoError(t, m.tryChange(newSettingsChange(&topologypb.Change_SetSettings{MaxMoves: new(1 + random.Uint32N(8))})))
			voters := make([][]topology.NodeID, m.current.GetShardCount())
			for shard := range voters {
				voters[shard] = m.current.GetReplicas(shard)
			}
			isDown := func(id topology.NodeID) bool { return !m.health[id].IsInService }
			for range 2 + random.IntN(14) {
				nodes := m.current.GetNodes()
				switch id, event := nodes[random.IntN(len(nodes))].ID, random.IntN(9); event {
				case 0, 1, 2: // ApplyChange refuses those that leave too few nodes.
					_ = m.tryChange(newStateChange(id, topologypb.Node_State(event)))
				case 3:
					m.addNode("0", 0)
				case 4, 5, 6:
					m.addNode("", id)
				default:
					if !slices.ContainsFunc(voters, func(ids []topology.NodeID) bool {
						return slices.Contains(ids, id) && slices.ContainsFunc(ids, isDown)
					}) {
						m.setInService(id, false)
					}
				}
				for range random.IntN(1 << random.IntN(6)) {
					allowsConvergence := random.IntN(3) == 0
					for shard := range voters {
						if replicas := m.current.GetReplicas(shard); allowsConvergence && !slices.ContainsFunc(replicas, isDown) {
							voters[shard] = replicas
						}
					}
					m.planWithConvergence(allowsConvergence)
				}
			}
			for len(slices.DeleteFunc(m.getRetainedNodes(), func(node *topologypb.Node) bool { return isDown(node.Id) })) < topology.DefaultReplicaCount {
				m.addNode("0", 0)
			}
			m.requireCompletion()
		})
	}
}
