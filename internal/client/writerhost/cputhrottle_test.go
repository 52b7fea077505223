package writerhost

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/throttle"
)

func TestOnlyManyOperationsThatWaitForTheCPUsAreThrottled(t *testing.T) {
	const coreCount = 2
	for name, test := range map[string]struct {
		hostCount, operationCount int64
		schedulingWait            time.Duration
		isExpectedRefused         bool
	}{
		"saturated by the calls":       {100, 1000, 50 * time.Millisecond, true},
		"saturated by the application": {100, 100, time.Second, false},
		"slow cluster":                 {100, 100_000, 5 * time.Millisecond, false},
		"one client":                   {1, 1000, time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			cpus := newCPUThrottle(coreCount, func() time.Duration {
				time.Sleep(probeInterval + test.schedulingWait)
				return test.schedulingWait
			})
			cpus.addHosts(test.hostCount)
			cpus.addOperations(test.operationCount)
			time.Sleep(700 * time.Millisecond)
			limit := cpus.getLimit()
			require.Zero(t, limit.RefusedShare, name)
			require.Equal(t, test.isExpectedRefused, limit.Delay > 0, name)
			time.Sleep(time.Second)
			require.Equal(t, test.isExpectedRefused, cpus.getLimit().RefusedShare > 0, name)
			cpus.addOperations(-test.operationCount)
			time.Sleep(2 * time.Second)
			require.Equal(t, throttle.Limit{}, cpus.getLimit(), name)
			time.Sleep(2 * time.Second)
			require.False(t, cpus.isMonitoring.Load(), name)
		})
	}
}

func TestSchedulingWaitExcludesTheProbeInterval(t *testing.T) {
	startTime := time.Now()
	schedulingWait := measureSchedulingWait()
	require.GreaterOrEqual(t, schedulingWait, time.Duration(0))
	require.LessOrEqual(t, schedulingWait, time.Since(startTime)-probeInterval)
}
