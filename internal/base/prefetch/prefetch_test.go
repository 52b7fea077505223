package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefetchNeitherFaultsNorAllocates(t *testing.T) {
	allocationCount := testing.AllocsPerRun(10, func() {
		var data [4 * maxBytes]byte
		LoadObject(&data)
		LoadObject[int](nil)
		LoadBytes(data[1:])
		LoadBytes(nil)
		loadRange(1, maxBytes) // This address is not mapped.
	})
	require.Zero(t, allocationCount)
}
