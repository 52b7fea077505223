package memlimit

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// adviseHugePages lets the kernel back the next sizeBytes of the heap with transparent huge pages,
// which most distributions give only on request. The runtime has no setting for that, but the advice
// stays with the address range of a block, and the runtime reuses the range once the block is free.
// The block is never touched, so it takes no physical memory.
func adviseHugePages(sizeBytes int64) {
	// make would zero the whole block if its first page had been used before. A Builder never zeroes.
	var block strings.Builder
	block.Grow(int(sizeBytes))
	block.WriteByte(0)
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(block.String()), sizeBytes), unix.MADV_HUGEPAGE) // Fails if the kernel has no huge pages.
	debug.FreeOSMemory()
}
