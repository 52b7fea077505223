package memlimit

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
)

func TestDefaultBudgetIsBelowTheMachineMemory(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	machineBytes, err := memlimit.FromSystem()
	require.NoError(t, err)
	require.Positive(t, GetBudgetBytes())
	require.Less(t, GetBudgetBytes(), int64(machineBytes))
}

func TestBudgetLeavesAReserve(t *testing.T) {
	for availableMiB, expectedMiB := range map[int64]int64{128: 64, 320: 192, 512: 384, 8192: 6144} {
		require.Equal(t, expectedMiB<<20, deriveBudgetBytes(availableMiB<<20))
	}
}

func TestConfigureKeepsExplicitSettings(t *testing.T) {
	const limitBytes, percent = 64 << 20, 50
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	defer debug.SetGCPercent(debug.SetGCPercent(percent))
	t.Setenv("GOGC", "50")
	Configure()
	require.EqualValues(t, limitBytes, debug.SetMemoryLimit(-1))
	require.Equal(t, percent, debug.SetGCPercent(percent))
	t.Setenv("GOGC", "")
	Configure()
	require.Equal(t, gcPercent, debug.SetGCPercent(percent))
}

func TestBallastRaisesTheHeapGoalWithinTheBudget(t *testing.T) {
	const ballastBytes = 64 << 20
	getHeapGoal := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.NextGC)
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(8 * ballastBytes))
	release := AllocateBallast(ballastBytes)
	require.Greater(t, getHeapGoal(), ballastBytes)
	release()
	require.Less(t, getHeapGoal(), ballastBytes)

	debug.SetMemoryLimit(2 * ballastBytes)
	defer AllocateBallast(ballastBytes)()
	require.Less(t, getHeapGoal(), ballastBytes)
}
