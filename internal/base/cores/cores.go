// Package cores tells the processor cores of a process from the threads that its Go scheduler may run.
package cores

import (
	"os"
	"runtime"
)

// A storage node usually has two threads in system calls: one syncs the log, and one reads from the disk.
const (
	blockedThreadCount = 2
	maxSmallCoreCount  = 2
)

// GetCount returns the number of cores that the process can use at once.
func GetCount() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }

// AddBlockedThreads raises GOMAXPROCS on a small machine, unless the environment sets it. A thread in a system call
// keeps its scheduler permit, so the event loop would otherwise wait for one while a core is idle.
// journal/large-data.md has the measurements.
func AddBlockedThreads() {
	runtime.GOMAXPROCS(selectThreadCount(runtime.NumCPU(), os.Getenv("GOMAXPROCS")))
}

// selectThreadCount returns 0 to keep the runtime's choice.
func selectThreadCount(coreCount int, environmentValue string) int {
	if environmentValue != "" || coreCount > maxSmallCoreCount {
		return 0
	}
	return coreCount + blockedThreadCount
}
