package writer

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestTableMatchesMapAcrossOverflowAndIDWraparound(t *testing.T) {
	for _, stride := range []uint64{1, 3, 64} {
		random, table, expected := rand.New(rand.NewPCG(1, stride)), newRequestTable(stride), map[uint64]*request{}
		firstID := math.MaxUint64 - requestRingSize*stride
		for index := range uint64(4 * requestRingSize) {
			added := &request{}
			added.message.RequestId = firstID + index*stride
			table.addRequest(added)
			expected[added.message.RequestId] = added
			id := firstID + random.Uint64N(index+2)*stride
			require.Same(t, expected[id], table.findRequest(id))
			require.Same(t, expected[id+1], table.findRequest(id+1))
			if removed := expected[id]; removed != nil {
				table.removeRequest(removed)
				delete(expected, id)
			}
		}
		require.NotEmpty(t, table.overflow)
		for id, remaining := range expected {
			require.Same(t, remaining, table.findRequest(id))
			table.removeRequest(remaining)
		}
		require.Equal(t, newRequestTable(stride), table)
	}
}
