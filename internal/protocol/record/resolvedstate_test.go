package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSettledTableFollowsAShardWhoseEpochMovedBack(t *testing.T) {
	lost := &SettledCopy{Version: SettledVersion{Epoch: 9, Sequence: 1}, Settled: &Settled{SettledTs: 10}}
	expected := &SettledCopy{Version: SettledVersion{Epoch: 7, Sequence: 1}, Settled: &Settled{SettledTs: 11}}
	table := NewSettledTable(1)
	for _, candidate := range []*SettledCopy{lost, expected, lost} {
		table.Update(0, candidate)
	}
	require.Same(t, expected, table.Get(0))
}
