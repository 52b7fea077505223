package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWritePeriodFollowsTheCostOfSending(t *testing.T) {
	for name, test := range map[string]struct {
		stage           Stage
		isSmallMachine  bool
		descriptorCount int
		isPaced         bool
	}{
		"many connections": {Send, true, minPacedDescriptorCount, true},
		"few connections":  {Send, true, minPacedDescriptorCount - 1, false},
		"large machine":    {Send, false, minPacedDescriptorCount, false},
		"other work":       {Execute, true, minPacedDescriptorCount, false},
	} {
		t.Run(name, func(t *testing.T) {
			runInSimulatedTime(t, func(t *testing.T, loop *Loop) {
				loop.mutex.Lock()
				loop.pacing.packets.isSmallMachine, loop.pacing.packets.descriptorCount = test.isSmallMachine, test.descriptorCount
				loop.spareCoreCount, loop.tuning.MaxCycleInterval = 0, time.Microsecond
				loop.mutex.Unlock()
				task := loop.NewTask(test.stage, func() { time.Sleep(360 * time.Microsecond) })
				measureUtilization := func(gap time.Duration) float64 {
					busyTime := loop.GetStatistics().BusyTime
					for range 2 * time.Second / gap {
						task.Schedule()
						time.Sleep(gap)
					}
					return (loop.GetStatistics().BusyTime - busyTime).Seconds() / 2
				}
				expectedUtilization := 0.9
				if test.isPaced {
					expectedUtilization = 0.75
				}
				require.InDelta(t, expectedUtilization, measureUtilization(400*time.Microsecond), 0.001)
				require.Equal(t, test.isPaced, loop.GetWritePeriod() > 0)
				require.InDelta(t, 0.36, measureUtilization(time.Millisecond), 0.001)
				require.Zero(t, loop.GetWritePeriod(), "a loop with slack delays no packet")
			})
		})
	}
}

func TestWritePeriodGrowsWithSaturation(t *testing.T) {
	for busyTime, expected := range map[time.Duration]time.Duration{
		7 * time.Millisecond: maxWritePeriod / 2, 8500 * time.Microsecond: 17500 * time.Microsecond, 12 * time.Millisecond: 25 * time.Millisecond,
	} {
		pacing := packetPacing{isSmallMachine: true, descriptorCount: minPacedDescriptorCount}
		var interval time.Duration
		for range 1000 {
			pacing.sendTime = time.Millisecond
			interval = pacing.endCycle(10*time.Millisecond, busyTime)
		}
		require.InEpsilon(t, expected, time.Duration(pacing.period.Load()), 0.01, "busyTime %s", busyTime)
		require.InEpsilon(t, min(expected, maxWritePeriod)/cyclesPerWritePeriod, interval, 0.001, "replication keeps its interval")
	}
}
