package gctuning

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeadroomRaisesTheHeapGoalUnlessTheEnvironmentSetsIt(t *testing.T) {
	const headroomBytes = 64 << 20
	getHeapGoal := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.NextGC)
	}
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	release := ReserveHeadroom(headroomBytes)
	require.Greater(t, getHeapGoal(), headroomBytes)
	release()
	require.Less(t, getHeapGoal(), headroomBytes)

	t.Setenv("GOMEMLIMIT", "1GiB")
	defer ReserveHeadroom(headroomBytes)()
	require.Less(t, getHeapGoal(), headroomBytes)
}
