package memlimit

import (
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var usedPages []byte

// This file sorts first, because the other tests leave a heap in which the block begins on unused pages.
func TestAdviceTouchesNoMemoryAfterACollection(t *testing.T) {
	const blockBytes = 512 << 20
	getPeakResidentBytes := func() int64 {
		var usage syscall.Rusage
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Maxrss << 10
	}
	runtime.GC() // Starts the workers, whose allocations would otherwise separate the used pages from the block.
	usedPages = make([]byte, 16<<20)
	usedPages = nil
	runtime.GC()
	before := getPeakResidentBytes()
	adviseHugePages(blockBytes)
	require.Less(t, getPeakResidentBytes()-before, int64(blockBytes/2))
}
