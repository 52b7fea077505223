package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func TestZeroMaxMovesPausesAMoveUnlessItIsBeingUndone(t *testing.T) {
	current := topology.NewPlacement(&topology.Config{ShardCount: 1, StorageNodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}}})
	table := current.GetTable()
	table.Shards[0].Move = &topologypb.Move{Source: 4, Target: 3}
	require.Zero(t, convertPlacement(current, 3).Shards[0].PausedTarget)
	table.Settings.MaxMoves = 0
	require.EqualValues(t, 3, convertPlacement(current, 3).Shards[0].PausedTarget)
	table.Shards[0].Move.Source = 3
	require.Zero(t, convertPlacement(current, 3).Shards[0].PausedTarget)
}
