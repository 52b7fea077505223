// Package memlimit configures the Go heap of a server process.
package memlimit

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// gcPercent trades memory for collector time. journal/storage-heap.md has the measurements.
	gcPercent = 200
	// heapSampleBytes is the interval of the heap profile's samples. The default of 512 KiB cost 0.8% of a node's CPU.
	heapSampleBytes = 4 << 20
	// minReserveBytes covers the executable, the C heap and some page cache. journal/memory-limit.md has the measurements.
	minReserveBytes = 128 << 20
	// maxHugePageBytes bounds the address range that is prepared for huge pages.
	maxHugePageBytes = 4 << 30
)

// GetBudgetBytes returns the memory that the Go runtime may use: GOMEMLIMIT if that is set, and
// otherwise three quarters of the memory of the cgroup or of the machine, whichever is less. Below
// 512 MiB it leaves minReserveBytes, or half of the memory.
func GetBudgetBytes() int64 {
	if limit := debug.SetMemoryLimit(-1); limit != math.MaxInt64 {
		return limit
	}
	availableBytes := uint64(math.MaxInt64)
	for _, getLimit := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if limit, err := getLimit(); err == nil {
			availableBytes = min(availableBytes, limit)
		}
	}
	return deriveBudgetBytes(int64(availableBytes))
}

func deriveBudgetBytes(availableBytes int64) int64 {
	return availableBytes - min(max(availableBytes/4, minReserveBytes), availableBytes/2)
}

// Configure sets the collector's target and memory limit, unless GOGC and GOMEMLIMIT do, and asks for
// huge pages. A process calls it once, before it allocates much.
func Configure() {
	budgetBytes := GetBudgetBytes()
	adviseHugePages(min(budgetBytes, maxHugePageBytes))
	debug.SetMemoryLimit(budgetBytes)
	runtime.MemProfileRate = heapSampleBytes
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}

// AllocateBallast makes the collector count byteCount more bytes as live, but at most an eighth of the
// budget, until release is called. A process that allocates quickly and retains little then collects
// far less often. Unlike a higher GOGC, this does not multiply a heap that grows large.
func AllocateBallast(byteCount int64) (release func()) {
	ballast := make([]byte, min(byteCount, GetBudgetBytes()/8))
	return func() { runtime.KeepAlive(ballast) }
}
