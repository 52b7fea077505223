package agent

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRingListMatchesSlice(t *testing.T) {
	const maxLength = 50
	var list ringList[listPosition]
	var expected []*listPosition
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		switch value := new(listPosition); {
		case random.IntN(maxLength) < len(expected) || len(expected) > 0 && random.IntN(3) == 0:
			index := random.IntN(len(expected))
			list.removeValue(*expected[index])
			expected = slices.Delete(expected, index, index+1)
		case random.IntN(4) == 0:
			list.pushFront(value, value)
			expected = slices.Insert(expected, 0, value)
		default:
			list.pushBack(value, value)
			expected = append(expected, value)
		}
		require.True(t, slices.Equal(expected, slices.Collect(list.iterateValues())))
		require.Len(t, expected, list.length)
		require.LessOrEqual(t, len(list.ring), 4*maxLength)
		if len(expected) > 0 {
			require.Same(t, expected[0], list.getFirst())
		}
	}
}
