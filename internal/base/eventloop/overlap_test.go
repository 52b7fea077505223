package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	burstPeriod   = 4 * time.Millisecond
	agentDuration = 250 * time.Microsecond
)

// measureBursts schedules agentCount tasks once per burstPeriod. It returns the time until all had run, for the last burst.
func measureBursts(loop *Loop, agentCount int, finalStage Stage) time.Duration {
	endTimes := make(chan time.Time, agentCount)
	var agents []*Task
	for range agentCount {
		final := loop.NewTask(finalStage, func() { endTimes <- time.Now() })
		agents = append(agents, loop.NewTask(Execute, func() { time.Sleep(agentDuration); final.Schedule() }))
	}
	receive := loop.NewTask(Receive, func() {
		for _, agent := range agents {
			agent.Schedule()
		}
	})
	var duration time.Duration
	for range 4 * utilizationSmoothing / burstPeriod {
		startTime := time.Now().Truncate(burstPeriod).Add(burstPeriod)
		receive.ScheduleWithin(time.Until(startTime))
		for range agentCount {
			duration = (<-endTimes).Sub(startTime)
		}
	}
	return duration
}

func TestOnlyLongCyclesOfABusyLoopOverlap(t *testing.T) {
	for agentCount, isOverlapping := range map[int]bool{4: false, 12: true} {
		runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
			loop.spareCoreCount = 8
			serialDuration := time.Duration(agentCount) * agentDuration
			if duration := measureBursts(loop, agentCount, Send); isOverlapping {
				require.Less(t, duration, serialDuration*3/4)
			} else {
				require.Equal(t, serialDuration, duration)
			}
		})
	}
}

func TestOverlappingCyclesProposeWithinOneAdmissionInterval(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
		loop.spareCoreCount = 8
		loop.SetAdmissionInterval(burstPeriod)
		require.Less(t, measureBursts(loop, 15, Propose), burstPeriod/2)
	})
}
