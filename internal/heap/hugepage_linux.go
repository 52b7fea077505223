package heap

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages lets the kernel back the next sizeBytes of the heap with transparent huge pages,
// which most distributions give only on request. The runtime has no setting for that, but the advice
// stays with the address range of a block, and the runtime reuses the range once the block is free.
// The block is never touched, so it takes no physical memory.
func adviseHugePages(sizeBytes int64) {
	_ = unix.Madvise(make([]byte, sizeBytes), unix.MADV_HUGEPAGE) // Fails if the kernel has no huge pages.
	debug.FreeOSMemory()
}
