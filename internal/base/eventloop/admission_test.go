package eventloop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyProposalsWaitForAMultipleOfTheAdmissionInterval(t *testing.T) {
	const interval = 2 * time.Millisecond
	runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
		time.Sleep(interval / 4)
		loop.SetAdmissionInterval(interval)
		synctest.Wait()
		runTimes := make(chan time.Time, 1)
		for stage := range StageCount {
			time.Sleep(interval / 16)
			expected := time.Now()
			if stage == Propose {
				expected = expected.Truncate(interval).Add(interval)
			}
			loop.NewTask(stage, func() { runTimes <- time.Now() }).Schedule()
			require.WithinDuration(t, expected, <-runTimes, 0, "stage %v", stage)
		}
		time.Sleep(interval / 16)
		loop.NewTask(Propose, func() { runTimes <- time.Now() }).Schedule()
		synctest.Wait()
		require.Empty(t, runTimes)
		loop.SetAdmissionInterval(0)
		require.WithinDuration(t, time.Now(), <-runTimes, 0)
	})
}

func TestLatencyPreferenceSuspendsTheAdmissionIntervalUnlessTheLoopIsSaturated(t *testing.T) {
	const interval = 2 * time.Millisecond
	runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
		loop.spareCoreCount, loop.pacing.packets.isSmallMachine = 0, true
		loop.SetAdmissionInterval(interval)
		runTimes := make(chan time.Time, 1)
		proposal := loop.NewTask(Propose, func() { runTimes <- time.Now() })
		measureWait := func() time.Duration {
			proposal.Schedule()
			<-runTimes
			time.Sleep(interval / 4)
			startTime := time.Now()
			proposal.Schedule()
			return (<-runTimes).Sub(startTime)
		}
		require.Positive(t, measureWait())
		loop.PreferLatency()
		require.Zero(t, measureWait())
		time.Sleep(latencyPreferenceDuration)
		require.Positive(t, measureWait())

		work := loop.NewTask(Execute, func() { time.Sleep(interval / 4) })
		for range 8000 {
			loop.PreferLatency()
			work.Schedule()
			time.Sleep(interval / 16)
		}
		require.Positive(t, measureWait())
	})
}
