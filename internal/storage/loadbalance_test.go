package storage

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
)

// simulateBalancing applies the rules to three nodes whose samples have up to 8% of noise. It returns the
// nodes' rates at the end, and the number of moves in the second half of the run.
func simulateBalancing(random *rand.Rand, shardRates []float64) (nodeRates [3]float64, lateMoveCount int) {
	const stepCount, minRate = 3000, 4000
	leaders := make([]int, len(shardRates))
	for shard, rate := range shardRates {
		leaders[shard] = shard % 3
		nodeRates[shard%3] += rate
	}
	sampleRate := func(rate float64) float64 { return rate * (0.96 + 0.08*random.Float64()) }
	for step := range stepCount {
		shard := random.IntN(len(shardRates))
		from := leaders[shard]
		to := (from + 1 + random.IntN(2)) % 3
		fromRate, toRate, shardRate := sampleRate(nodeRates[from]), sampleRate(nodeRates[to]), sampleRate(shardRates[shard])
		_, isWorthwhile := getMovePeak(fromRate, toRate, shardRate, minRate)
		if isWorthwhile || to == shard%3 && shouldReturnShard(fromRate, toRate, shardRate, minRate) {
			leaders[shard], nodeRates[from], nodeRates[to] = to, nodeRates[from]-shardRates[shard], nodeRates[to]+shardRates[shard]
			lateMoveCount += step / (stepCount / 2)
		}
	}
	return nodeRates, lateMoveCount
}

func TestLoadBalancingIsolatesAHotShardAndSparesEvenNodes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	shardRates := slices.Repeat([]float64{1000}, 15)
	nodeRates, _ := simulateBalancing(random, shardRates)
	require.Equal(t, [3]float64{5000, 5000, 5000}, nodeRates)
	shardRates[0] = 12000
	nodeRates, lateMoveCount := simulateBalancing(random, shardRates)
	require.Equal(t, 12000.0, nodeRates[0])
	require.Zero(t, lateMoveCount)
}

func TestLoadBalancingDoesNotOscillate(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 2))
		shardRates := make([]float64, 15)
		for shard := range shardRates {
			if shardRates[shard] = 500 + 1000*random.Float64(); random.IntN(8) == 0 {
				shardRates[shard] += 12000 * random.Float64()
			}
		}
		_, lateMoveCount := simulateBalancing(random, shardRates)
		// A state at a threshold can still change late. An oscillation would make dozens of moves.
		require.LessOrEqual(t, lateMoveCount, 3, "seed %d", seed)
	}
}

func TestLeadersLeaveAHotNodeAndReturnWhenItIsIdle(t *testing.T) {
	const shardCount = 9
	var isLoaded atomic.Bool
	var sampleTimes [shardCount]atomic.Int64
	c := startCluster(t, shardCount, func(config *Config) {
		config.MinBalancedRate = 4000
		config.TakeRequestCount = func(shard int) uint64 {
			now, rate := time.Now().UnixNano(), 1000.0
			elapsed := time.Duration(now - sampleTimes[shard].Swap(now))
			if !isLoaded.Load() {
				return 0
			} else if shard == 0 {
				rate = 30000
			}
			return uint64(rate * elapsed.Seconds())
		}
	})
	c.createKeys(3, "key", 3)
	c.waitUntil("every shard has been sampled", func() bool {
		for shard := range sampleTimes {
			if sampleTimes[shard].Load() == 0 {
				return false
			}
		}
		return true
	})
	isHotShardAlone := func() bool {
		return slices.ContainsFunc(testNodeIDs, func(id NodeID) bool {
			shards := c.getStatus(id).Shards
			return shards[0].IsReadyLeader && !slices.ContainsFunc(shards[1:], func(s ShardStatus) bool { return s.Role == RoleLeader })
		})
	}
	require.False(t, isHotShardAlone())
	isLoaded.Store(true)
	c.waitUntil("the leader of shard 0 leads nothing else", isHotShardAlone)
	// The preferred replica asks for its shards throughout. Only a spurious election may interrupt the state.
	aloneSince := time.Now()
	c.waitUntil("that lasts", func() bool {
		if !isHotShardAlone() {
			aloneSince = time.Now()
		}
		return time.Since(aloneSince) > 2*quietPeriod
	})
	c.requireKeys(3, "key", 3)
	isLoaded.Store(false)
	c.waitUntilBalanced()
}

// The clock is simulated, because on a busy machine all three nodes stall.
func TestLeadersLeaveANodeThatStalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, checkLeadersLeaveANodeThatStalls)
}

func checkLeadersLeaveANodeThatStalls(t *testing.T) {
	const shardCount, slowNode = 6, 2
	var isLoaded atomic.Bool
	c := startSerialCluster(t, shardCount, func(config *Config) {
		config.MinBalancedRate = 100
		config.TakeRequestCount = func(int) uint64 {
			if isLoaded.Load() {
				return 100
			}
			return 0
		}
	})
	var messageCount atomic.Int64
	c.filter.Store(new(func(from, to NodeID, message []byte) bool { // Without jitter, a node reports no delay at all.
		time.AfterFunc(time.Duration(1+messageCount.Add(1)%7)*20*time.Microsecond, func() {
			if node := c.nodes[to].Load(); node != nil {
				node.Receive(from, message)
			}
		})
		return false
	}))
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isLoaded.Store(false)
	isLoaded.Store(true)
	for _, id := range testNodeIDs {
		for shard := range shardCount {
			workers.Go(func() { // Read rounds supply the frames whose round trips are measured.
				for ; isLoaded.Load(); time.Sleep(time.Millisecond) {
					c.nodes[id].Load().Submit(shard, kv.Batch{Operations: []kv.Operation{{Kind: kv.Get, Key: "key"}}}, func([]kv.Result, error) {})
				}
			})
		}
	}
	isSlowNodeLeader := func() bool {
		return slices.ContainsFunc(c.getStatus(slowNode).Shards, func(s ShardStatus) bool { return s.Role == RoleLeader })
	}
	workers.Go(func() { // Each stall is well below the election timeout.
		for ; isLoaded.Load(); time.Sleep(6 * testTick) {
			c.nodes[slowNode].Load().current.Load().events.pushItem(func() { time.Sleep(3 * testTick) })
		}
	})
	c.waitUntil("the slow node has given up its shards and accepts none", func() bool {
		hasMoved := make(chan bool, 1)
		inc := c.nodes[slowNode].Load().current.Load()
		inc.events.pushItem(func() { hasMoved <- inc.balancer.moveTick != 0 && !inc.balancer.acceptsLeaders })
		return <-hasMoved && !isSlowNodeLeader()
	})
	isLoaded.Store(false)
	c.waitUntilBalanced()
}

func TestEvacuationIsBoundedByTheRatesOfLivePeers(t *testing.T) {
	healthy := nodeLoad{requestRate: 5000, delay: time.Millisecond}
	inc := &incarnation{
		config:   &Config{MinBalancedRate: 4000},
		balancer: loadBalancer{nodeLoad: nodeLoad{requestRate: 5000, delay: 20 * time.Millisecond}, slowSamples: 0xff},
		sessions: map[NodeID]*session{2: {peerLoad: healthy}, 3: {peerLoad: healthy}, 4: {peerLoad: nodeLoad{requestRate: 90_000}}},
	}
	require.True(t, inc.shouldEvacuateTo(healthy, 3000))
	require.False(t, inc.shouldEvacuateTo(healthy, 4000))
}

func TestSlowNodeGivesUpAHotShardOnlyToOneOfTwoHealthyPeers(t *testing.T) {
	healthy := nodeLoad{requestRate: 10_000, delay: time.Millisecond, acceptsLeaders: true}
	inc := &incarnation{
		config:   &Config{MinBalancedRate: 4000},
		balancer: loadBalancer{nodeLoad: nodeLoad{requestRate: 11_000, delay: 20 * time.Millisecond}, slowSamples: 0xff},
		sessions: map[NodeID]*session{2: {peerLoad: healthy}, 3: {peerLoad: healthy}},
	}
	require.True(t, inc.shouldEvacuateTo(healthy, 11_000))
	require.False(t, inc.shouldEvacuateTo(healthy, 13_000))
	inc.sessions[3].peerLoad.acceptsLeaders = false
	require.False(t, inc.shouldEvacuateTo(healthy, 11_000))
}

func TestReturningPeerReceivesNoMovedLeaderUntilItHasMeasuredItsOwn(t *testing.T) {
	inc := &incarnation{tickCount: 1000}
	s := &session{incarnation: inc}
	s.observeLoad(&storagepb.Frame{})
	for elapsedTicks := 1; elapsedTicks <= moveCooldownTicks; elapsedTicks++ {
		inc.tickCount++
		s.observeLoad(&storagepb.Frame{AcceptsLeaders: true})
		require.Equal(t, elapsedTicks == moveCooldownTicks, s.acceptsMovedLeaders())
	}
}
