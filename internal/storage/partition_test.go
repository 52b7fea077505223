package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartitionCountFollowsTheCores(t *testing.T) {
	for coreCount, expected := range map[int]int{1: 1, 2: 1, 4: 2, 8: 4, 64: maxPartitionCount} {
		require.Equal(t, expected, getPartitionCount(coreCount), "%d cores", coreCount)
	}
}
