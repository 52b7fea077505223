package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/verify/testtier"
)

const stepDuration = 10 * time.Second

// model runs the planner against nodes that only have a health, and moves that end at random.
type model struct {
	t       testing.TB
	random  *rand.Rand
	current *topology.Placement
	initial *topology.Placement
	health  map[topology.NodeID]Health
	// moveCount counts the moves that have started, and pendingWork is that of the last plan.
	moveCount   int
	pendingWork string
}

func newModel(t testing.TB, seed uint64, nodeCount, shardCount, zoneCount int) *model {
	config := &topology.Config{ShardCount: shardCount}
	m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), health: map[topology.NodeID]Health{}}
	for index := range nodeCount {
		id := topology.NodeID(index + 1)
		config.StorageNodes = append(config.StorageNodes, topology.Node{ID: id, Address: fmt.Sprintf("db%d:1", id), Zone: fmt.Sprint(index % zoneCount)})
		m.setInService(id, true)
	}
	m.initial = topology.NewPlacement(config)
	m.current = m.initial
	return m
}

func (m *model) setInService(id topology.NodeID, isInService bool) {
	m.health[id] = Health{IsInService: isInService}
}

func (m *model) tryChange(change *topologypb.Change) error {
	next, err := ApplyChange(m.current, change)
	if err == nil {
		m.current = next
	}
	return err
}

func newAddition(id topology.NodeID, zone string, replacedID topology.NodeID) *topologypb.Change {
	node := &topologypb.Node{Id: id, Address: fmt.Sprintf("db%d:1", id), Zone: zone}
	return &topologypb.Change{Body: &topologypb.Change_AddNode_{AddNode: &topologypb.Change_AddNode{Node: node, ReplacedId: replacedID}}}
}

func newStateChange(id topology.NodeID, state topologypb.Node_State) *topologypb.Change {
	return &topologypb.Change{Body: &topologypb.Change_SetState_{SetState: &topologypb.Change_SetState{Id: id, State: state}}}
}

func newSettingsChange(settings *topologypb.Change_SetSettings) *topologypb.Change {
	return &topologypb.Change{Body: &topologypb.Change_SetSettings_{SetSettings: settings}}
}

func (m *model) addNode(zone string, replacedID topology.NodeID) topology.NodeID {
	id := topology.NodeID(len(m.current.GetTable().Nodes) + 1)
	require.NoError(m.t, m.tryChange(newAddition(id, zone, replacedID)))
	m.setInService(id, true)
	return id
}

// runStep lets stepDuration pass, ends about half of the moves whose target is in service, and plans once.
func (m *model) runStep() (isChanged bool) {
	for id, health := range m.health {
		health.Duration += stepDuration
		m.health[id] = health
	}
	previous, convergences := m.current.GetTable(), map[int]Convergence{}
	for index, shard := range previous.Shards {
		isDown := func(id topology.NodeID) bool { return !m.health[id].IsInService }
		if shard.Move != nil && !slices.ContainsFunc(topology.ListMoveTargets(shard), isDown) && m.random.IntN(2) == 0 {
			convergences[index] = Convergence{Version: previous.Version}
		}
	}
	plan := ComputePlan(previous, Observation{Health: m.health, Convergences: convergences})
	if m.pendingWork = plan.PendingWork; plan.Next == nil {
		return false
	}
	var err error
	m.current, err = topology.NewPlacementFromTable(plan.Next)
	require.NoError(m.t, err)
	m.checkTransition(previous, plan.Next, convergences)
	return true
}

// checkTransition checks what must hold for every new version.
func (m *model) checkTransition(previous, next *topologypb.Table, convergences map[int]Convergence) {
	require.Equal(m.t, previous.Version+1, next.Version)
	incomingCounts, startedCount := map[topology.NodeID]int{}, 0
	for index, shard := range next.Shards {
		before := previous.Shards[index]
		added := slices.DeleteFunc(slices.Clone(shard.Replicas), func(id topology.NodeID) bool { return slices.Contains(before.Replicas, id) })
		_, hasConverged := convergences[index]
		switch {
		case !slices.Equal(m.current.GetInitialReplicas(index), m.initial.GetHolders(index)):
			m.t.Fatalf("shard %d has lost its initial replicas: %v", index, shard)
		case len(shard.Replicas) != len(before.Replicas):
			require.True(m.t, topology.IsResizing(shard))
			require.Subset(m.t, topology.ListHolders(shard), before.Replicas)
			if before.Move == nil || hasConverged {
				startedCount++
			}
		case len(added) > 1 || len(added) == 1 && (added[0] != shard.Move.GetTarget() || !m.health[added[0]].IsInService):
			m.t.Fatalf("shard %d changed from %v to %v", index, before, shard)
		case before.Move != nil && !hasConverged && shard.Move.GetSource() != before.Move.Source:
			m.t.Fatalf("shard %d has forgotten the source of its unfinished move: %v, then %v", index, before, shard)
		case len(added) == 1 && (before.Move == nil || hasConverged):
			startedCount++
			if m.health[shard.Move.Source].IsInService {
				incomingCounts[added[0]]++
				require.LessOrEqual(m.t, incomingCounts[added[0]], maxIncomingMoves)
			}
		}
	}
	m.moveCount += startedCount
	require.LessOrEqual(m.t, startedCount, int(next.Settings.MaxMoves))
	if startedCount > 0 && !slices.ContainsFunc(m.current.GetNodes(), func(node topology.Node) bool { return !m.health[node.ID].IsInService }) {
		require.LessOrEqual(m.t, CountMoves(next), max(int(next.Settings.MaxMoves), CountMoves(previous)))
	}
}

// runUntilFinal plans until the placement is final, and returns the number of moves.
func (m *model) runUntilFinal() int {
	m.t.Helper()
	firstMoveCount := m.moveCount
	for stepCount := 0; m.runStep() || m.pendingWork != ""; stepCount++ {
		require.Less(m.t, stepCount, 20_000, m.pendingWork)
	}
	return m.moveCount - firstMoveCount
}

func (m *model) runSteps(count int) {
	for range count {
		m.runStep()
	}
}

func (m *model) getRetainedNodes() (nodes []*topologypb.Node) {
	return slices.DeleteFunc(slices.Clone(m.current.GetTable().Nodes), func(node *topologypb.Node) bool { return node.State != topologypb.Node_ACTIVE || node.IsDead })
}

// measureNodes returns one value per retained node, in ascending order.
func (m *model) measureNodes(getValue func(topology.NodeID) int) (values []int) {
	for _, node := range m.getRetainedNodes() {
		values = append(values, getValue(node.Id))
	}
	slices.Sort(values)
	return values
}

func (m *model) countReplicas(id topology.NodeID) int { return len(m.current.GetShards(id)) }

func (m *model) countPeers(id topology.NodeID) int { return len(m.current.GetPeers(id)) }

func (m *model) countLeaders(id topology.NodeID) int {
	return len(slices.DeleteFunc(m.current.GetShards(id), func(shard int) bool { return m.current.GetReplicas(shard)[0] != id }))
}

func getSpread(sorted []int) int { return sorted[len(sorted)-1] - sorted[0] }

// checkFinal checks a placement for which the planner has no work.
func (m *model) checkFinal() {
	table, retained := m.current.GetTable(), m.getRetainedNodes()
	capacity := 2 * (topology.GetReplicaCount(table)*len(table.Shards)/len(retained) + 1)
	for _, node := range table.Nodes {
		require.NotEqual(m.t, topologypb.Node_LEAVING, node.State)
		require.True(m.t, slices.Contains(retained, node) || m.countReplicas(node.Id) == 0, "node %v has replicas", node)
	}
	for _, node := range retained {
		require.LessOrEqual(m.t, m.countReplicas(node.Id), capacity)
		for _, other := range retained {
			require.False(m.t, node.Zone == other.Zone && m.countReplicas(node.Id) > m.countReplicas(other.Id)+1, "nodes %d and %d", node.Id, other.Id)
		}
	}
	for index, shard := range table.Shards {
		require.Len(m.t, shard.Replicas, topology.GetReplicaCount(table))
		zoneCounts := map[string]int{}
		for _, id := range shard.Replicas {
			zoneCounts[topology.FindNode(table, id).Zone]++
			require.LessOrEqual(m.t, m.countLeaders(shard.Replicas[0]), m.countLeaders(id)+1, "shard %d", index)
		}
		for _, node := range retained {
			isEven := zoneCounts[node.Zone]+1 >= slices.Max(slices.Collect(maps.Values(zoneCounts)))
			require.True(m.t, isEven || slices.Contains(shard.Replicas, node.Id) || m.countReplicas(node.Id) >= capacity, "shard %d could use node %d", index, node.Id)
		}
	}
}

func TestRandomHistoriesEndInABalancedPlacement(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			zoneCount := 1 + random.IntN(4)
			m := newModel(t, seed, 3+random.IntN(12), 1+random.IntN(60), zoneCount)
			require.NoError(t, m.tryChange(newSettingsChange(&topologypb.Change_SetSettings{MaxMoves: new(1 + random.Uint32N(8))})))
			for range 25 {
				nodes := m.current.GetNodes()
				id, zone := nodes[random.IntN(len(nodes))].ID, fmt.Sprint(random.IntN(zoneCount+1))
				switch event := random.IntN(8); event {
				case 0:
					m.addNode(zone, 0)
				case 1:
					m.addNode("", id)
				case 2, 3, 4: // ApplyChange refuses those that leave too few nodes.
					_ = m.tryChange(newStateChange(id, topologypb.Node_State(event-2)))
				default:
					m.setInService(id, event > 5)
				}
				m.runSteps(random.IntN(1 << random.IntN(7)))
			}
			for id := range m.health {
				m.setInService(id, true)
			}
			m.runUntilFinal()
			m.checkFinal()
		})
	}
}

func TestInitialTableStaysUntilANodeDies(t *testing.T) {
	m := newModel(t, 1, 7, 8, 2)
	m.setInService(7, false)
	m.runSteps(int(topology.DefaultDeadNodeTimeout/stepDuration) - 1)
	require.EqualValues(t, topology.InitialVersion, m.current.GetVersion())
	require.Equal(t, "node 7 is not in service", m.pendingWork)
	m.runUntilFinal()
	require.Empty(t, m.current.GetShards(7))
	m.checkFinal()

	m.setInService(7, true)
	m.runUntilFinal()
	require.NotEmpty(t, m.current.GetShards(7))
	m.checkFinal()
}

func TestWideOutageMovesNothing(t *testing.T) {
	m := newModel(t, 1, 60, 300, 3)
	for id := range topology.NodeID(7) {
		m.setInService(3*id+1, false)
	}
	m.runSteps(100)
	require.EqualValues(t, topology.InitialVersion, m.current.GetVersion())
	require.Equal(t, "the automatic rebuild is suspended: 7 nodes are out of service, limit 6", m.pendingWork)
	m.setInService(1, true)
	require.Equal(t, 6*15, m.runUntilFinal())
	m.checkFinal()
}

func TestLastNodesOfAReturningZoneGetATimeoutOfTheirOwn(t *testing.T) {
	const timeoutStepCount = int(topology.DefaultDeadNodeTimeout / stepDuration)
	m := newModel(t, 1, 60, 300, 3)
	for id := range topology.NodeID(20) {
		m.setInService(3*id+1, false)
	}
	m.runSteps(2 * timeoutStepCount)
	for id := range topology.NodeID(18) {
		m.health[3*id+1] = Health{IsInService: true, PreviousOutage: 2 * topology.DefaultDeadNodeTimeout}
	}
	m.runSteps(timeoutStepCount - 2)
	require.EqualValues(t, topology.InitialVersion, m.current.GetVersion())
	require.Equal(t, "the automatic rebuild is suspended for up to 5m0s: 18 nodes have returned from a wide outage", m.pendingWork)
	require.Equal(t, 2*15, m.runUntilFinal())
	m.checkFinal()
}

func TestShardsWithoutAQuorumDelayNoOtherMove(t *testing.T) {
	m := newModel(t, 1, 9, 45, 1)
	require.NoError(t, m.tryChange(newSettingsChange(&topologypb.Change_SetSettings{MaxMoves: new(uint32(1))})))
	m.setInService(1, false)
	m.setInService(2, false)
	restarted := Health{IsInService: true}
	for _, shard := range m.current.GetShards(1) {
		restarted.RecoveringShards = append(restarted.RecoveringShards, uint32(shard))
	}
	m.health[m.current.GetPeers(1)[0]] = restarted
	m.runSteps(200)
	require.Empty(t, m.current.GetShards(2))
	require.Len(t, m.current.GetShards(1), 15)
	require.Equal(t, "shard 0 cannot move, because fewer than 2 of its replicas vote", m.pendingWork)
}

func TestSettingsPauseMovesAndDisableTheRebuild(t *testing.T) {
	m := newModel(t, 1, 6, 30, 1)
	require.NoError(t, m.tryChange(newSettingsChange(&topologypb.Change_SetSettings{MaxMoves: new(uint32(0)), DeadNodeTimeoutMs: new(uint64(0))})))
	m.setInService(1, false)
	m.addNode("0", 0)
	m.runSteps(100)
	require.Zero(t, m.moveCount)
	require.Equal(t, "moves are paused: max moves is 0", m.pendingWork)
	require.False(t, topology.FindNode(m.current.GetTable(), 1).IsDead)
}

func TestMoveToAFailedTargetIsUndone(t *testing.T) {
	m := newModel(t, 1, 3, 6, 1)
	added := m.addNode("0", 0)
	m.runStep()
	require.Len(t, m.current.GetShards(added), maxIncomingMoves)
	m.setInService(added, false)
	m.runSteps(15)
	require.Empty(t, m.current.GetShards(added))
	require.Zero(t, CountMoves(m.current.GetTable()))
}

func TestReplacementInheritsExactlyTheShardsOfItsPredecessor(t *testing.T) {
	for _, isInService := range []bool{true, false} {
		m := newModel(t, 1, 12, 60, 3)
		m.setInService(5, isInService)
		successor := m.addNode("", 5)
		require.Equal(t, 15, m.runUntilFinal())
		for shard := range m.current.GetShardCount() {
			expected := slices.Clone(m.initial.GetReplicas(shard))
			if position := slices.Index(expected, 5); position >= 0 {
				expected[position] = successor
			}
			require.Equal(t, expected, m.current.GetReplicas(shard))
		}
		_, err := m.current.GetNode(5)
		require.ErrorContains(t, err, "was removed")
	}
}

// With -v this test prints the figures of journal/membership.md.
func TestLargeClusterMovesLittleAndKeepsFewPeers(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	m := newModel(t, 1, 399, 1995, 3)
	check := func(description string, maxMoveCount, maxMeanPeerCount int) {
		moveCount, peerCounts, peerSum := m.runUntilFinal(), m.measureNodes(m.countPeers), 0
		for _, count := range peerCounts {
			peerSum += count
		}
		t.Logf("%s: %d moves; peers mean %.2f, max %d; spread of replicas %d, of leaders %d", description, moveCount,
			float64(peerSum)/float64(len(peerCounts)), slices.Max(peerCounts), getSpread(m.measureNodes(m.countReplicas)), getSpread(m.measureNodes(m.countLeaders)))
		require.LessOrEqual(t, moveCount, maxMoveCount, description)
		require.LessOrEqual(t, peerSum, maxMeanPeerCount*len(peerCounts), description)
		require.LessOrEqual(t, getSpread(m.measureNodes(m.countReplicas)), 1, description)
	}
	m.setInService(10, false)
	check("one node dies", 15, 3)
	m.addNode("0", 0)
	check("a new node joins its zone", 15, 3)
	for index := range 30 {
		m.addNode(fmt.Sprint(index%3), 0)
	}
	check("30 nodes join", 30*14, 3)
	for round := range 40 {
		nodes := m.getRetainedNodes()
		victim := nodes[m.random.IntN(len(nodes))]
		m.setInService(victim.Id, false)
		require.NoError(t, m.tryChange(newStateChange(victim.Id, topologypb.Node_LEAVING)))
		m.runUntilFinal()
		if m.addNode(victim.Zone, 0); round < 39 {
			m.runUntilFinal()
		}
	}
	check("40 nodes die and join in turn", 15, 4)
}

func BenchmarkIdlePlan(b *testing.B) {
	m := newModel(b, 1, 400, 2000, 3)
	m.addNode("0", 0)
	m.runUntilFinal()
	for b.Loop() {
		ComputePlan(m.current.GetTable(), Observation{Health: m.health})
	}
}
