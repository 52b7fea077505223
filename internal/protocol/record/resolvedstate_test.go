package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResolvedStateTableFollowsAShardWhoseEpochMovedBack(t *testing.T) {
	lost := &ResolvedStateCopy{Version: ResolvedStateVersion{Epoch: 9, Sequence: 1}, ResolvedState: &ResolvedState{ResolvedTs: 10}}
	expected := &ResolvedStateCopy{Version: ResolvedStateVersion{Epoch: 7, Sequence: 1}, ResolvedState: &ResolvedState{ResolvedTs: 11}}
	table := NewResolvedStateTable(1)
	for _, candidate := range []*ResolvedStateCopy{lost, expected, lost} {
		table.Update(0, candidate)
	}
	require.Same(t, expected, table.Get(0))
}
