package cores

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyASmallMachineWithoutASettingGetsMoreThreads(t *testing.T) {
	require.Equal(t, []int{3, 4, 0, 0}, []int{selectThreadCount(1, ""), selectThreadCount(2, ""), selectThreadCount(3, ""), selectThreadCount(2, "2")})
}

func TestAddedThreadsAreNotCountedAsCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU() + blockedThreadCount))
	require.Equal(t, runtime.NumCPU(), GetCount())
	runtime.GOMAXPROCS(1)
	require.Equal(t, 1, GetCount())
}
