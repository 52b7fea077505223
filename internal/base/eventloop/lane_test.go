package eventloop

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shardLoad is a set of shards whose agents each need a fifth of a core, and then propose.
type shardLoad struct {
	loop          *Loop
	agents        []*Task
	proposalCount atomic.Int64
}

const shardLoadGap = time.Millisecond

func newShardLoad(loop *Loop, shardCount, spareCoreCount int) *shardLoad {
	loop.spareCoreCount = spareCoreCount
	load := &shardLoad{loop: loop}
	for range shardCount {
		var pendingCount atomic.Int64
		propose := loop.NewTask(Propose, func() { load.proposalCount.Add(pendingCount.Swap(0)) })
		lastRunAt := time.Now()
		load.agents = append(load.agents, loop.NewTask(Execute, func() {
			duration := min(time.Since(lastRunAt), 5*shardLoadGap) / 5
			lastRunAt = time.Now()
			time.Sleep(duration)
			pendingCount.Add(1)
			propose.Schedule()
		}))
	}
	return load
}

// offerLoad schedules the first agentCount agents for one second, and returns the number of lanes at its end.
func (s *shardLoad) offerLoad(agentCount int) int {
	for range time.Second / shardLoadGap {
		for _, agent := range s.agents[:agentCount] {
			agent.Schedule()
		}
		time.Sleep(shardLoadGap)
	}
	s.loop.mutex.Lock()
	defer s.loop.mutex.Unlock()
	return s.loop.balancer.activeCount
}

func TestLaneCountFollowsTheLoad(t *testing.T) {
	for spareCoreCount, expected := range map[int][]int{0: {0, 0, 0, 0}, 2: {0, 2, 2, 0}, 8: {0, 4, 2, 0}} {
		for _, admissionInterval := range []time.Duration{0, 2 * time.Millisecond} {
			runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
				load := newShardLoad(loop, 14, spareCoreCount)
				loop.SetAdmissionInterval(admissionInterval)
				require.Equal(t, expected, []int{load.offerLoad(3), load.offerLoad(14), load.offerLoad(6), load.offerLoad(3)})
				time.Sleep(time.Second)
				require.Equal(t, int64(loop.GetStatistics().Stages[Execute].countRuns()), load.proposalCount.Load())
			})
		}
	}
}

func (s StageStatistics) countRuns() (runCount uint64) {
	for _, count := range s.WaitCounts {
		runCount += count
	}
	return runCount
}

func TestLanesProposeOncePerAdmission(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
		const shardCount, admissionInterval = 6, 20 * time.Millisecond
		load := newShardLoad(loop, shardCount, 8)
		loop.SetAdmissionInterval(admissionInterval)
		require.Positive(t, load.offerLoad(shardCount))
		runCount := loop.GetStatistics().Stages[Propose].countRuns()
		load.offerLoad(shardCount)
		expected := shardCount * int(time.Second/(admissionInterval/2))
		require.InEpsilon(t, expected, loop.GetStatistics().Stages[Propose].countRuns()-runCount, 0.1)
	})
}

func TestBlockedTaskDoesNotStopItsLane(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
		require.Positive(t, newShardLoad(loop, 6, 8).offerLoad(6))
		release := make(chan struct{})
		defer close(release)
		var hasRun atomic.Bool
		// New groups share the first lane. Nothing else wakes the driver afterwards.
		loop.NewTask(Apply, func() { <-release }).Schedule()
		loop.NewTask(Apply, func() { hasRun.Store(true) }).Schedule()
		time.Sleep(3 * stallTimeout)
		require.True(t, hasRun.Load())
		require.Equal(t, uint64(1), loop.GetStatistics().StallCount)
	})
}

func TestBalancerMovesOnlyTheGroupsOfAnOverloadedLane(t *testing.T) {
	var balancer laneBalancer
	groups := []*taskGroup{{}, {}, {}, {}, {}}
	var now time.Duration
	measureLanes := func(percentages ...time.Duration) (laneIndexes []int) {
		for index, g := range groups {
			balancer.addRun(g, percentages[index]*balancePeriod/100)
		}
		now += balancePeriod
		balancer.balanceGroups(now, 1, 8)
		for _, g := range groups {
			laneIndexes = append(laneIndexes, g.laneIndex)
		}
		return laneIndexes
	}
	require.Equal(t, []int{0, 1, 0, 1, 1}, measureLanes(50, 40, 20, 19, 10))
	require.Equal(t, []int{0, 1, 0, 1, 1}, measureLanes(41, 45, 22, 15, 11))
	require.Equal(t, []int{0, 1, 0, 1, 0}, measureLanes(30, 50, 25, 20, 15))
}

// A worker can be replaced before the scheduler has run it. It must not take a task that its successor has counted.
func TestReplacedWorkerTakesNoTask(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
		served := &lane{workerNumber: 2}
		served.queues[Apply].pushTask(loop.NewTask(Apply, nil))
		loop.mutex.Lock()
		defer loop.mutex.Unlock()
		loop.runLane(served, 1)
		require.Equal(t, []int{1, 2}, []int{served.queues[Apply].getLength(), int(served.workerNumber)})
	})
}
