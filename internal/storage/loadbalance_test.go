package storage

import (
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

func TestLeadersLeaveAHotNodeAndReturnWhenItIsIdle(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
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
	})
}

// The clock is simulated, because on a busy machine all three nodes stall.
func TestLeadersLeaveANodeThatStalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, checkLeadersLeaveANodeThatStalls)
}

func checkLeadersLeaveANodeThatStalls(t *testing.T) {
	const shardCount, slowNode = 6, 2
	var isLoaded atomic.Bool
	c := startCluster(t, shardCount, func(config *Config) {
		config.MinBalancedRate = 100
		config.TakeRequestCount = func(int) uint64 {
			if isLoaded.Load() {
				return 100
			}
			return 0
		}
	})
	var messageCount atomic.Int64
	c.network.setFilter(func(sent sentMessage) bool { // Without jitter, a node reports no delay at all.
		time.AfterFunc(time.Duration(1+messageCount.Add(1)%7)*20*time.Microsecond, func() {
			c.deliverMessage(sent)
		})
		return false
	})
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isLoaded.Store(false)
	isLoaded.Store(true)
	for _, id := range testNodeIDs {
		for shard := range shardCount {
			workers.Go(func() { // Read rounds supply the frames whose round trips are measured.
				for ; isLoaded.Load(); time.Sleep(time.Millisecond) {
					c.getNode(id).Submit(shard, kv.Batch{Operations: []kv.Operation{{Kind: kv.Get, Key: "key"}}}, func([]kv.Result, error) {})
				}
			})
		}
	}
	isSlowNodeLeader := func() bool {
		return slices.ContainsFunc(c.getStatus(slowNode).Shards, func(s ShardStatus) bool { return s.Role == RoleLeader })
	}
	workers.Go(func() { // Each stall is well below the election timeout.
		for ; isLoaded.Load(); time.Sleep(6 * testTick) {
			c.getNode(slowNode).current.Load().events.pushItem(func() { time.Sleep(3 * testTick) })
		}
	})
	c.waitUntil("the slow node has given up its shards and accepts none", func() bool {
		hasMoved := make(chan bool, 1)
		inc := c.getNode(slowNode).current.Load()
		inc.events.pushItem(func() { hasMoved <- inc.balancer.moveSample != 0 && !inc.balancer.acceptsLeaders })
		return <-hasMoved && !isSlowNodeLeader()
	})
	isLoaded.Store(false)
	c.waitUntilBalanced()
}

func TestReturningPeerReceivesNoMovedLeaderUntilItHasMeasuredItsOwn(t *testing.T) {
	inc := &incarnation{tickCount: 1000}
	s := &peerSession{incarnation: inc}
	inc.links.AddLink(&s.link)
	s.observeLoad(&storagepb.Frame{})
	for elapsedTicks := 1; elapsedTicks <= returnMeasurementTicks; elapsedTicks++ {
		inc.tickCount++
		s.observeLoad(&storagepb.Frame{IsEligible: true})
		require.Equal(t, elapsedTicks == returnMeasurementTicks, s.acceptsMovedLeaders())
	}
}

func TestLeadersReturnInSpacedStepsToAPeerThatHasJustCaughtUp(t *testing.T) {
	inc, policy := &incarnation{tickCount: 1000}, loadPolicy{minRate: 4000, jitter: 7}
	s := &peerSession{incarnation: inc}
	inc.links.AddLink(&s.link)
	s.observeLoad(&storagepb.Frame{})
	busyPolicy := policy
	otherSurvivor := &nodeLoad{loadPoint: loadPoint{requestRate: 10_000}, isEligible: true}
	countSteps := func() (returnCount, moveCount int) {
		for range 5 * returnIntervalSamples {
			inc.tickCount += loadSampleTicks
			s.observeLoad(&storagepb.Frame{IsEligible: true})
			for _, sampled := range []*loadPolicy{&policy, &busyPolicy} {
				sampled.addSample(loadSample{loadPoint: loadPoint{requestRate: 10_000}, latestRate: 10_000}, []*nodeLoad{&s.peerLoad, otherSurvivor})
			}
			move := leaderMove{shardRate: 1000, recipient: &s.peerLoad}
			if busyPolicy.reducesPeakLoad(move) {
				moveCount++
			}
			if policy.takeReturn(move) {
				returnCount++
				policy.requestRate += move.shardRate
			}
		}
		return returnCount, moveCount
	}
	returnCount, moveCount := countSteps()
	require.Equal(t, []int{5, 5}, []int{returnCount, moveCount})
	returnCount, moveCount = countSteps()
	require.Greater(t, min(returnCount, moveCount), returnIntervalSamples/2)
	policy.hasReturnedPeer, busyPolicy.hasReturnedPeer = true, true
	returnCount, moveCount = countSteps()
	require.Zero(t, returnCount+moveCount, "another peer has just returned")
}
