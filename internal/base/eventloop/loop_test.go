package eventloop

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/tuning"
)

// runInSimulatedTime lets a task that sleeps stand for one that computes.
func runInSimulatedTime(t *testing.T, test func(*testing.T, *Loop)) {
	synctest.Test(t, func(t *testing.T) {
		loop := New(tuning.Values{})
		defer loop.Close()
		synctest.Wait()
		test(t, loop)
	})
}

func TestRequestPassesAllStagesInOneCycle(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
		var tasks [StageCount]*Task
		var actual []Stage
		for stage := range StageCount {
			tasks[stage] = loop.NewTask(stage, func() {
				actual = append(actual, stage)
				for _, later := range tasks[stage+1:] {
					later.Schedule()
				}
			})
		}
		cycleCount := loop.GetStatistics().CycleCount
		tasks[Receive].Schedule()
		synctest.Wait()
		require.Equal(t, []Stage{Receive, Apply, Execute, Propose, Acknowledge, Send, Sync, Acknowledge, Send}, actual)
		require.Equal(t, cycleCount+1, loop.GetStatistics().CycleCount)
	})
}

func TestTaskRunsOnceAtItsEarliestDeadline(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
		var actual []time.Duration
		task := loop.NewTask(Send, func() { actual = append(actual, loop.getElapsed()) })
		for _, delay := range []time.Duration{3 * time.Second, time.Second, 2 * time.Second} {
			task.ScheduleWithin(delay)
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		task.ScheduleWithin(time.Second)
		task.Schedule()
		time.Sleep(time.Minute)
		task.Close()
		require.Equal(t, []time.Duration{time.Second, time.Minute}, actual)
	})
}

func TestBlockedTaskStopsOnlyItsSiblings(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
		release := make(chan struct{})
		var siblingRunCount, otherRunCount atomic.Int32
		blocked := loop.NewTask(Apply, func() { <-release })
		blocked.Schedule()
		synctest.Wait()
		blocked.NewSibling(Propose, func() { siblingRunCount.Add(1) }).Schedule()
		loop.NewTask(Apply, func() { otherRunCount.Add(1) }).Schedule()
		time.Sleep(2*stallTimeout + loop.tuning.MaxCycleInterval)
		require.Equal(t, []int32{0, 1}, []int32{siblingRunCount.Load(), otherRunCount.Load()})
		close(release)
		time.Sleep(loop.tuning.MaxCycleInterval)
		require.Equal(t, int32(1), siblingRunCount.Load())
		require.Equal(t, uint64(1), loop.GetStatistics().StallCount)
	})
}

func TestLongTaskDelaysNoLaterStage(t *testing.T) {
	for _, isMarked := range []bool{false, true} {
		runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
			delays := make(chan time.Duration, 1)
			var startTime time.Time
			long := loop.NewTask(Sync, func() { time.Sleep(stallTimeout / 2) })
			send := loop.NewTask(Send, func() { delays <- time.Since(startTime) })
			trigger := loop.NewTask(Sync, send.Schedule)
			measureDelay := func() time.Duration {
				startTime = time.Now()
				loop.NewTask(Receive, func() { long.Schedule(); trigger.Schedule() }).Schedule()
				defer time.Sleep(longMarkDuration / 10)
				return <-delays
			}
			if isMarked {
				long.MarkLong()
			} else {
				require.Equal(t, stallTimeout/2, measureDelay())
				for range durationSmoothing {
					measureDelay()
				}
			}
			require.Zero(t, measureDelay())
		})
	}
}

func TestCyclesOverlapOnlyWithSpareCores(t *testing.T) {
	for _, spareCoreCount := range []int{0, 8} {
		runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
			loop.spareCoreCount = spareCoreCount
			var agents []*Task
			for range 6 {
				agents = append(agents, loop.NewTask(Execute, func() { time.Sleep(loop.tuning.MaxCycleInterval / 2) }))
			}
			for range 10_000 {
				for _, agent := range agents {
					agent.Schedule()
				}
				time.Sleep(100 * time.Microsecond)
			}
			if coreCount := loop.GetStatistics().BusyTime.Seconds(); spareCoreCount == 0 {
				require.InDelta(t, 1, coreCount, 0.01)
			} else {
				require.Greater(t, coreCount, 2.0)
			}
		})
	}
}

func TestIntervalFollowsUtilization(t *testing.T) {
	for _, spareCoreCount := range []int{0, 8} {
		runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
			loop.spareCoreCount = spareCoreCount
			const cycleCost = 100 * time.Microsecond
			task := loop.NewTask(Execute, func() { time.Sleep(cycleCost) })
			measureUtilization := func(gap time.Duration) float64 {
				busyTime := loop.GetStatistics().BusyTime
				for range time.Second / gap {
					task.Schedule()
					time.Sleep(gap)
				}
				return (loop.GetStatistics().BusyTime - busyTime).Seconds()
			}
			require.Less(t, measureUtilization(cycleCost/4), 0.7)
			require.Positive(t, loop.GetInterval())
			require.InDelta(t, 0.1, measureUtilization(10*cycleCost), 0.01)
			require.Zero(t, loop.GetInterval())
		})
	}
}

func TestCloseWaitsForTheRunAndPreventsTheNext(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
		runCount := 0
		task := loop.NewTask(Send, func() { time.Sleep(time.Second); runCount++ })
		task.Schedule()
		synctest.Wait()
		task.Schedule()
		task.Close()
		require.Equal(t, 1, runCount)
		time.Sleep(time.Minute)
		require.Equal(t, 1, runCount)
	})
}

// The race detector checks that siblings exclude each other. A lost call of Schedule is a deadlock.
func TestEveryScheduleIsFollowedByARun(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
		const groupCount, roundCount = 3, 300
		var callers sync.WaitGroup
		var runCounts [groupCount]int
		for group := range runCounts {
			first, random := loop.NewTask(Receive, nil), rand.New(rand.NewPCG(uint64(group), 1))
			for stage := range StageCount {
				done := make(chan struct{}, 1)
				task := first.NewSibling(stage, func() {
					runCounts[group]++
					duration := time.Microsecond << random.IntN(16)
					done <- struct{}{}
					time.Sleep(duration)
				})
				callers.Go(func() {
					for round := range roundCount {
						task.ScheduleWithin(time.Duration(round%3) * time.Millisecond)
						<-done
					}
				})
			}
		}
		callers.Wait()
		for _, actual := range runCounts {
			require.Equal(t, int(StageCount)*roundCount, actual)
		}
	})
}

func TestChildrenOverlapEachOtherButNotTheirParent(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
		var runningCount, maxRunningCount, parentRunCount atomic.Int32
		parent := loop.NewTask(Apply, func() {
			if runningCount.Load() == 0 {
				if time.Sleep(time.Second); runningCount.Load() == 0 {
					parentRunCount.Add(1)
				}
			}
		})
		for range 2 {
			var child *Task
			child = parent.NewChild(Apply, func() {
				maxRunningCount.Store(max(maxRunningCount.Load(), runningCount.Add(1)))
				time.Sleep(time.Second)
				runningCount.Add(-1)
				child.Schedule()
			})
			child.Schedule()
			time.Sleep(time.Second / 3)
		}
		for range 3 { // Some child is always running, unless the parent keeps them from starting.
			parent.Schedule()
			time.Sleep(5 * time.Second)
		}
		parent.Close()
		require.Equal(t, []int32{0, 2, 3}, []int32{runningCount.Load(), maxRunningCount.Load(), parentRunCount.Load()})
	})
}
