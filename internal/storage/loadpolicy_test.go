package storage

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
)

const (
	modelSamplesPerSecond = 4
	modelShardsPerNode    = 5
	modelShardRate        = 1000.0
	// modelFollowerCost is the work of a follower relative to that of its leader.
	modelFollowerCost = 0.2
)

type modelNode struct {
	loadPolicy
	peers []int
	// speed is 1 for a healthy machine. stallDelay, backlog (the queued work) and queueDelay (the true delay) are in seconds.
	speed, stallDelay, backlog, queueDelay float64
}

type modelShard struct {
	replicas []int // The first is preferred.
	leader   int
	rate     float64
	estimate shardRate
}

// loadModel runs the policies of a cluster against a queueing model with noise and garbage collections.
type loadModel struct {
	random *rand.Rand
	nodes  []*modelNode
	shards []*modelShard
	// capacity is the work per second of a healthy node.
	capacity  float64
	moveCount int
}

// newLoadModel returns groups of three nodes that are equally busy.
func newLoadModel(seed uint64, nodeCount int, utilization float64) *loadModel {
	m := &loadModel{random: rand.New(rand.NewPCG(seed, 0)), capacity: modelShardsPerNode * modelShardRate * (1 + 2*modelFollowerCost) / utilization}
	for index := range nodeCount {
		peers := []int{index/3*3 + (index+1)%3, index/3*3 + (index+2)%3}
		m.nodes = append(m.nodes, &modelNode{speed: 1, peers: peers, loadPolicy: loadPolicy{minRate: 4000, jitter: m.random.Uint64(), nodeLoad: nodeLoad{isEligible: true}}})
		for range modelShardsPerNode {
			m.shards = append(m.shards, &modelShard{replicas: append([]int{index}, peers...), leader: index, rate: modelShardRate})
		}
	}
	return m
}

// measureLoads advances the queues by one sample, and returns what each node measures.
func (m *loadModel) measureLoads() []loadSample {
	work, samples := make([]float64, len(m.nodes)), make([]loadSample, len(m.nodes))
	for _, shard := range m.shards {
		for _, node := range shard.replicas {
			work[node] += modelFollowerCost * shard.rate
		}
		work[shard.leader] += (1 - modelFollowerCost) * shard.rate
		// The first sample of a leader is empty.
		shard.estimate.addSample(float64(min(shard.estimate.sampleCount, 1)) * shard.rate * (0.8 + 0.4*m.random.Float64()))
		samples[shard.leader].addShard(shard.estimate)
	}
	for index, node := range m.nodes {
		const serviceSeconds, maxBacklogSeconds, collectionSeconds = 0.0005, 0.5, 0.005
		utilization := work[index] / (m.capacity * node.speed)
		node.backlog = min(max(node.backlog+(utilization-1)/modelSamplesPerSecond, 0), maxBacklogSeconds)
		node.queueDelay = serviceSeconds/max(1-utilization, 0.04) + node.stallDelay + node.backlog
		if node.queueDelay *= math.Exp(0.3 * m.random.NormFloat64()); m.random.IntN(6*modelSamplesPerSecond) == 0 {
			node.queueDelay += collectionSeconds
		}
	}
	for index, node := range m.nodes {
		fastest := slices.MinFunc(node.peers, func(a, b int) int { return int(1e9 * (m.nodes[a].queueDelay - m.nodes[b].queueDelay)) })
		samples[index].delay = time.Duration((node.queueDelay + m.nodes[fastest].queueDelay) * float64(time.Second))
	}
	return samples
}

func (m *loadModel) moveLeader(shard *modelShard, recipient int) {
	shard.leader, shard.estimate = recipient, shardRate{}
	m.moveCount++
}

// runSample lets each node decide with the reports of the previous sample.
func (m *loadModel) runSample() {
	var reports []nodeLoad
	for _, node := range m.nodes {
		reports = append(reports, node.nodeLoad)
	}
	for index, sample := range m.measureLoads() {
		node, received := m.nodes[index], slices.Clone(reports)
		var peers []*nodeLoad
		for _, peer := range node.peers {
			peers = append(peers, &received[peer])
		}
		node.addSample(sample, peers)
		for selected := 0; selected >= 0; {
			var moves []leaderMove
			var actions []func()
			for _, shard := range m.shards {
				for _, peer := range shard.replicas {
					if shard.leader == index && peer != index && shard.estimate.sampleCount >= minRateSamples && received[peer].isEligible {
						moves, actions = append(moves, leaderMove{shard.estimate.average, &received[peer], shard.replicas[0] != index}), append(actions, func() { m.moveLeader(shard, peer) })
					}
				}
			}
			if selected = node.takeMove(moves); selected >= 0 {
				actions[selected]()
			}
		}
		for _, shard := range m.shards {
			preferred := shard.replicas[0]
			if shard.leader == index && preferred != index && shard.estimate.sampleCount >= modelSamplesPerSecond && node.takeReturn(leaderMove{shard.estimate.average, &received[preferred], true}) {
				m.moveLeader(shard, preferred)
			}
		}
	}
}

// runSeconds returns the number of moves.
func (m *loadModel) runSeconds(seconds float64) int {
	m.moveCount = 0
	for range int(seconds * modelSamplesPerSecond) {
		m.runSample()
	}
	return m.moveCount
}

func (m *loadModel) countLeaders(node int) int {
	return len(slices.DeleteFunc(slices.Clone(m.shards), func(shard *modelShard) bool { return shard.leader != node }))
}

func TestEquallyBusyNodesMoveNoLeader(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for seed := range uint64(10) {
		for _, utilization := range []float64{0.3, 0.9, 0.99, 1.2} {
			require.Zero(t, newLoadModel(seed, 6, utilization).runSeconds(300), "seed %d, utilization %v", seed, utilization)
		}
	}
}

func TestLeadersLeaveASlowNodeOnceAndReturnOnce(t *testing.T) {
	for seed := range uint64(50) {
		m := newLoadModel(seed, 3, 0.5)
		m.runSeconds(10)
		m.nodes[0].speed, m.nodes[0].stallDelay = 0.4, 0.012
		earlyMoveCount := m.runSeconds(1)
		require.Positive(t, earlyMoveCount, "seed %d", seed)
		require.Equal(t, modelShardsPerNode, earlyMoveCount+m.runSeconds(10), "seed %d", seed)
		require.Zero(t, m.runSeconds(120), "seed %d", seed)
		m.nodes[0].speed, m.nodes[0].stallDelay = 1, 0
		require.Equal(t, modelShardsPerNode, m.runSeconds(30), "seed %d", seed)
		require.Equal(t, modelShardsPerNode, m.countLeaders(0), "seed %d", seed)
	}
}

func TestNodeThatIsSlowOnlyUnderLoadIsProbedRarely(t *testing.T) {
	for seed := range uint64(10) {
		m := newLoadModel(seed, 3, 0.6)
		m.nodes[0].speed = 0.45
		m.runSeconds(600)
		// At most two expiries, each of which returns and removes the node's shards.
		require.LessOrEqual(t, m.runSeconds(600), 4*modelShardsPerNode, "seed %d", seed)
	}
}

func TestSlowNodeRaisesTheRateOfAPeerInSteps(t *testing.T) {
	m := newLoadModel(1, 3, 0.5)
	m.nodes[2].isEligible = false
	m.runSeconds(10)
	m.nodes[0].speed = 0.1
	require.Equal(t, 2, m.runSeconds(1.75))
	require.Equal(t, modelShardsPerNode, m.countLeaders(2))
}

func TestHotShardGetsItsOwnNodeAndLeavesItOnlyIfThatIsVerySlow(t *testing.T) {
	m := newLoadModel(1, 3, 0.2)
	m.shards[0].rate = 12000
	require.Equal(t, modelShardsPerNode-1, m.runSeconds(300))
	m.nodes[0].stallDelay = 0.008
	require.Zero(t, m.runSeconds(300))
	m.nodes[0].stallDelay = 0.05
	m.runSeconds(2)
	require.Zero(t, m.countLeaders(0))
}

func TestLoadBalancingDoesNotOscillate(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for seed := range uint64(300) {
		m := newLoadModel(seed, 3, 0.1)
		for _, shard := range m.shards {
			if shard.rate = 500 + 1000*m.random.Float64(); m.random.IntN(8) == 0 {
				shard.rate += 12000 * m.random.Float64()
			}
		}
		m.runSeconds(120)
		// A state at a threshold can still change late. An oscillation would make dozens of moves.
		require.LessOrEqual(t, m.runSeconds(120), 3, "seed %d", seed)
	}
}

func TestManySmallShardsReturnTogether(t *testing.T) {
	policy, preferred := loadPolicy{minRate: 4000}, &nodeLoad{isEligible: true}
	policy.addSample(loadSample{loadPoint: loadPoint{requestRate: 11_000}}, nil)
	returnCount := 0
	for policy.takeReturn(leaderMove{shardRate: 10, recipient: preferred}) {
		returnCount++
	}
	require.Equal(t, 100, returnCount)
}

func TestStepsOfANodeThatStaysSlowAreRateLimited(t *testing.T) {
	policy, stepCount := loadPolicy{minRate: 4000}, 0
	for range 10 * stepRefillSamples {
		peer := &nodeLoad{loadPoint: loadPoint{5000, time.Millisecond}}
		policy.addSample(loadSample{loadPoint: loadPoint{5000, time.Second}}, []*nodeLoad{peer})
		stepCount += 1 + policy.takeMove([]leaderMove{{shardRate: 1000, recipient: peer}})
	}
	require.Equal(t, maxStepBurst+9, stepCount)
}

func (m *loadModel) scaleRates(factor float64, isSelected func(*modelShard) bool) {
	for _, shard := range m.shards {
		if isSelected(shard) {
			shard.rate *= factor
		}
	}
}

func TestNodeOfANewHotShardMovesItsOtherShardsWithinASecond(t *testing.T) {
	for seed := range uint64(50) {
		for _, utilization := range []float64{0.2, 0.6} {
			m := newLoadModel(seed, 3, utilization)
			m.runSeconds(10)
			m.shards[0].rate = 12 * modelShardRate
			require.Equal(t, modelShardsPerNode-1, m.runSeconds(1), "seed %d, utilization %v", seed, utilization)
			require.Equal(t, []int{0, 1, 7, 7}, []int{m.shards[0].leader, m.countLeaders(0), m.countLeaders(1), m.countLeaders(2)}, "seed %d", seed)
			require.False(t, m.nodes[0].acceptsLeaders)
		}
	}
}

func TestTwoHotShardsOfOneNodeSeparate(t *testing.T) {
	for seed := range uint64(50) {
		m := newLoadModel(seed, 3, 0.2)
		m.runSeconds(10)
		m.shards[0].rate, m.shards[1].rate = 12*modelShardRate, 12*modelShardRate
		m.runSeconds(1)
		require.NotEqual(t, m.shards[0].leader, m.shards[1].leader, "seed %d", seed)
		m.runSeconds(30)
		require.LessOrEqual(t, m.runSeconds(120), 1, "seed %d", seed)
	}
}

func TestTwoHotNodesOfAGroupBothKeepTheirHottestShardAndMoveOthers(t *testing.T) {
	for seed := range uint64(50) {
		m := newLoadModel(seed, 3, 0.1)
		m.runSeconds(10)
		m.shards[0].rate, m.shards[1].rate, m.shards[modelShardsPerNode].rate = 24*modelShardRate, 6*modelShardRate, 24*modelShardRate
		m.runSeconds(6)
		require.Equal(t, []int{0, 2, 1}, []int{m.shards[0].leader, m.shards[1].leader, m.shards[modelShardsPerNode].leader}, "seed %d", seed)
		require.LessOrEqual(t, max(m.countLeaders(0), m.countLeaders(1)), 2, "seed %d", seed)
	}
}

func TestStartOfTheLoadMovesNoLeader(t *testing.T) {
	for seed := range uint64(50) {
		m, isAnyShard := newLoadModel(seed, 3, 0.6), func(*modelShard) bool { return true }
		m.scaleRates(0.001, isAnyShard)
		m.runSeconds(10)
		m.scaleRates(1000, isAnyShard)
		require.Zero(t, m.runSeconds(10), "seed %d", seed)
	}
}

func TestBurstOfOneNodeMovesNoLeader(t *testing.T) {
	for seed := range uint64(50) {
		m, isOnFirstNode := newLoadModel(seed, 3, 0.1), func(shard *modelShard) bool { return shard.leader == 0 }
		m.runSeconds(10)
		m.scaleRates(4, isOnFirstNode)
		burstMoveCount := m.runSeconds(0.5)
		m.scaleRates(0.25, isOnFirstNode)
		require.Zero(t, burstMoveCount+m.runSeconds(10), "seed %d", seed)
	}
}

func TestBacklogOfAFailoverMovesNoLeader(t *testing.T) {
	for seed := range uint64(50) {
		m, isDisplaced := newLoadModel(seed, 3, 0.2), func(shard *modelShard) bool { return shard.replicas[0] == 0 }
		m.runSeconds(10)
		m.nodes[0].isEligible = false
		for index, shard := range m.shards[:modelShardsPerNode] {
			m.moveLeader(shard, 1+index%2)
		}
		m.scaleRates(3, isDisplaced)
		backlogMoveCount := m.runSeconds(3)
		m.scaleRates(1.0/3, isDisplaced)
		require.Zero(t, backlogMoveCount+m.runSeconds(10), "seed %d", seed)
	}
}

func TestUnevenFailoverIsBalancedOnlyAfterItsBacklog(t *testing.T) {
	for seed := range uint64(50) {
		m, isDisplaced := newLoadModel(seed, 3, 0.2), func(shard *modelShard) bool { return shard.replicas[0] == 0 }
		m.runSeconds(10)
		m.nodes[0].isEligible = false
		for index, shard := range m.shards[:modelShardsPerNode] {
			m.moveLeader(shard, 1+index/4)
		}
		m.scaleRates(3, isDisplaced)
		require.Zero(t, m.runSeconds(4), "seed %d", seed)
		m.scaleRates(1.0/3, isDisplaced)
		require.LessOrEqual(t, m.runSeconds(30), 2, "seed %d", seed)
	}
}

func TestSlowNodeMovesShardsToAHotPeerOnlyIfItIsVerySlow(t *testing.T) {
	m := newLoadModel(1, 3, 0.2)
	m.shards[0].rate = 12 * modelShardRate
	m.runSeconds(10)
	m.nodes[2].isEligible, m.nodes[1].stallDelay = false, 0.03
	require.Zero(t, m.runSeconds(30))
	m.nodes[1].stallDelay = 0.3
	require.Positive(t, m.runSeconds(2))
}

func TestQueueingNodeMovesShardsAtOnceOnlyToALessBusyPeer(t *testing.T) {
	countMoves := func(queueing time.Duration, peerRate float64) (moveCount int) {
		policy := loadPolicy{minRate: 4000, hasReturnedPeer: true}
		for range 2 * minBusySamples {
			peer := &nodeLoad{loadPoint: loadPoint{requestRate: peerRate}, isEligible: true, acceptsLeaders: true, hasJustReturned: true}
			policy.addSample(loadSample{loadPoint: loadPoint{requestRate: 20_000}, latestRate: 20_000, hasNewShard: true, queueing: queueing}, []*nodeLoad{peer})
			moveCount += 1 + policy.takeMove([]leaderMove{{shardRate: 2000, recipient: peer}})
		}
		return moveCount
	}
	require.Equal(t, []int{1, 0, 0}, []int{countMoves(minUrgentQueueing, 0), countMoves(minUrgentQueueing/2, 0), countMoves(time.Second, 20_000)})
}

func TestHotShardReturnsToItsPreferredReplicaOnlyAtALowerRate(t *testing.T) {
	m := newLoadModel(1, 3, 0.1)
	m.shards[0].rate, m.nodes[0].isEligible = 40*modelShardRate, false
	for _, shard := range m.shards[:modelShardsPerNode] {
		m.moveLeader(shard, 1)
	}
	m.runSeconds(30)
	m.nodes[0].isEligible = true
	m.runSeconds(60)
	require.Equal(t, 1, m.shards[0].leader)
	m.shards[0].rate = modelShardRate
	m.runSeconds(60)
	require.Equal(t, 0, m.shards[0].leader)
}

func TestUnequalQueuesOfAGeneralOverloadMoveNoLeader(t *testing.T) {
	for seed := range uint64(10) {
		m := newLoadModel(seed, 6, 0.9)
		for range 20 {
			for _, node := range m.nodes {
				node.stallDelay = 0.03 + 0.22*m.random.Float64()
			}
			require.Zero(t, m.runSeconds(3), "seed %d", seed)
			require.False(t, slices.ContainsFunc(m.nodes, func(node *modelNode) bool { return !node.acceptsLeaders }), "seed %d", seed)
		}
	}
}

// addSamples gives policy sampleCount samples with a rate of 5,000/s.
func addSamples(policy *loadPolicy, sampleCount int, delay time.Duration, peers ...*nodeLoad) {
	for range sampleCount {
		policy.addSample(loadSample{loadPoint: loadPoint{5000, delay}}, peers)
	}
}

func TestNodeIsSlowOnlyBesideTheMedianOfThePeersThatLead(t *testing.T) {
	const delay = 20 * time.Millisecond
	empty, fast, equal := &nodeLoad{loadPoint: loadPoint{0, time.Millisecond}}, &nodeLoad{loadPoint: loadPoint{5000, time.Millisecond}}, &nodeLoad{loadPoint: loadPoint{5000, delay}}
	for index, test := range []struct {
		peers  []*nodeLoad
		isSlow bool
	}{
		{[]*nodeLoad{empty, equal}, false},
		{[]*nodeLoad{empty, empty, equal}, false},
		{[]*nodeLoad{fast, equal, equal, equal}, false},
		{[]*nodeLoad{fast, fast, fast, equal}, true},
		{[]*nodeLoad{empty, empty}, true},
	} {
		policy := loadPolicy{minRate: 4000}
		addSamples(&policy, delayWindowSamples, delay, test.peers...)
		require.Equal(t, test.isSlow, policy.slowPoint.delay != 0, "case %d", index)
		require.Equal(t, test.isSlow, policy.takeMove([]leaderMove{{shardRate: 1000, recipient: new(*test.peers[0])}}) == 0, "case %d", index)
	}
}

func TestSlownessThatEndsWithoutAMoveIsForgotten(t *testing.T) {
	policy, peer := loadPolicy{minRate: 4000, nodeLoad: nodeLoad{isEligible: true}}, &nodeLoad{loadPoint: loadPoint{5000, time.Millisecond}}
	for range 5 {
		addSamples(&policy, delayWindowSamples, time.Second, peer)
		require.False(t, policy.acceptsLeaders)
		addSamples(&policy, avoidedSamples, time.Millisecond, peer)
		require.Equal(t, nodeLoad{loadPoint: peer.loadPoint, isEligible: true, acceptsLeaders: true}, policy.nodeLoad)
	}
}

func TestNodeThatHasShedLeadersRelaysAndGetsThemBackWhenTheLoadFalls(t *testing.T) {
	for seed := range uint64(10) {
		m := newLoadModel(seed, 3, 0.6)
		m.nodes[0].speed = 0.45
		for m.nodes[0].backoffSamples < maxBackoffSamples || m.nodes[0].isRecentlySlow() {
			m.runSample()
			require.Less(t, m.nodes[0].sampleCount, uint64(10*maxBackoffSamples), "seed %d", seed)
		}
		require.Less(t, m.countLeaders(0), modelShardsPerNode, "seed %d", seed)
		require.True(t, m.nodes[0].acceptsLeaders, "seed %d", seed)
		m.scaleRates(0.4, func(*modelShard) bool { return true })
		m.runSeconds(20)
		require.Equal(t, modelShardsPerNode, m.countLeaders(0), "seed %d", seed)
	}
}
