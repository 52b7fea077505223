package bench

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSampleSequenceYieldsTheFraction(t *testing.T) {
	elements := slices.Values(make([]int, 10_000))
	require.Len(t, slices.Collect(sampleSequence(elements, 1, 1)), 10_000)
	require.InDelta(t, 500, len(slices.Collect(sampleSequence(elements, 0.05, 1))), 75)
}
