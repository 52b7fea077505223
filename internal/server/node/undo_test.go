package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/storage"
)

func (c *testCluster) restartInDirectory(directory string, ids ...topology.NodeID) {
	for _, id := range ids {
		c.stopNode(id)
	}
	c.directory = directory
	for _, id := range ids {
		c.startNode(id, false)
	}
}

// No original disk knows the mistaken history, so the shards serve before the undo.
func TestUndoneHistoryDoesNotReplaceCurrentReplicas(t *testing.T) {
	t.Parallel()
	c, ids := startTestCluster(t, false), []topology.NodeID{1, 2, 3}
	c.commitValue("card", "saved")
	require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, ids[:1]))
	originalDirectory, mistakenDirectory := c.directory, t.TempDir()
	c.restartInDirectory(mistakenDirectory, ids...)
	shards, err := c.admin.Bootstrap(c.ctx)
	require.NoError(t, err)
	require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, ids[2:]))

	c.restartInDirectory(originalDirectory, ids...)
	c.replaceAdminClient() // It has the table of the mistaken history.
	require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, ids[:1]))
	_, err = c.admin.UndoHistories(c.ctx, []int{0, len(shards)}, nil, ids)
	require.ErrorIs(t, err, admin.ErrRefused)
	_, err = c.admin.UndoHistories(c.ctx, shards, nil, ids[:2])
	require.ErrorContains(t, err, "node 3 runs with data of shard 0")
	require.Zero(t, c.nodes[1].store.Load().GetHistoryID(0))
	_, err = c.admin.UndoHistories(c.ctx, shards, nil, ids)
	require.ErrorContains(t, err, "may have had a newer placement table")
	_, err = c.admin.UndoHistories(c.ctx, shards, admin.StoppedTables{1: nil, 2: nil, 3: nil}, ids)
	require.NoError(t, err)
	require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, ids[:1]))

	c.restartInDirectory(mistakenDirectory, 1)
	require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, ids[2:]))
	require.Equal(t, "saved", c.readValue("card"))
}

// One node keeps the table of the mistaken history, as an unaffected node does. The client is not restarted.
func TestAcceptLossUndoesABootstrapThatATableStates(t *testing.T) {
	t.Parallel()
	c, ids := startTestCluster(t, false), []topology.NodeID{1, 2, 3}
	c.commitValue("card", "saved")
	originalDirectory := c.directory
	c.restartInDirectory(t.TempDir(), ids...)
	_, err := c.admin.Bootstrap(c.ctx)
	require.NoError(t, err)
	c.commitValue("card", "given up")
	transporttest.WaitUntil(t, "the table has the new histories", func() bool {
		return !slices.ContainsFunc(c.nodes[1].GetPlacement().GetTable().Shards, func(shard *topologypb.Shard) bool { return len(shard.Configuration) == 0 })
	})
	require.NoError(t, placement.WriteCache(filepath.Join(originalDirectory, "1"), c.nodes[1].GetPlacement()))

	c.restartInDirectory(originalDirectory, ids...)
	transporttest.WaitUntil(t, "the status names accept-loss for all shards", func() bool {
		text := c.admin.GetClusterStatus(c.ctx, nil).Format(false)
		return strings.Contains(text, "Shards [0 1 2] wait") && strings.Contains(text, "`jubilee node accept-loss 1 2 3`")
	})
	_, err = c.admin.AcceptLoss(c.ctx, ids)
	require.NoError(t, err)
	require.Equal(t, "saved", c.readValue("card"))
}

// Node 3 survives the mistaken accept-loss, and returns after the undo with its disk of that history.
func TestUndoNeedsNoErasureOfTheSurvivor(t *testing.T) {
	t.Parallel()
	c, ids := startTestCluster(t, false), []topology.NodeID{1, 2}
	c.commitValue("card", "saved")
	require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, []topology.NodeID{3})) // Both originals must have a log of each shard.
	originalDirectory := c.directory
	c.restartInDirectory(t.TempDir(), ids...)
	_, err := c.admin.AcceptLoss(c.ctx, ids)
	require.NoError(t, err)
	c.commitValue("card", "given up")
	c.waitForRecordedHistories()

	current := c.restartOnOriginals(originalDirectory, ids...)
	undoneShards, err := c.admin.UndoHistories(c.ctx, []int{0, 1, 2}, current, ids)
	require.NoError(t, err)
	require.Equal(t, []int{0, 1, 2}, undoneShards)
	c.startNode(3, false)
	require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, ids[:1]))
	c.stopNode(1)
	require.Equal(t, "saved", c.readValue("card"))
}

func TestUndoOmitsShardsWithOneRunningNode(t *testing.T) {
	t.Parallel()
	c, ids := startClusterOfSize(t, 4, false), []topology.NodeID{1, 2}
	shardsByNodeCount := map[int][]int{}
	for shard := range testShardCount {
		holders := slices.Clone(c.admin.GetPlacement().GetHolders(shard))
		nodeCount := len(slices.DeleteFunc(holders, func(id topology.NodeID) bool { return !slices.Contains(ids, id) }))
		shardsByNodeCount[nodeCount] = append(shardsByNodeCount[nodeCount], shard)
	}
	current := c.restartOnOriginals(c.bootstrapByMistake(), ids...)
	undoneShards, err := c.admin.UndoHistories(c.ctx, []int{0, 1, 2}, current, ids)
	require.NoError(t, err)
	require.Equal(t, shardsByNodeCount[2], undoneShards)
	_, err = c.admin.UndoHistories(c.ctx, shardsByNodeCount[1], current, ids)
	require.ErrorIs(t, err, admin.ErrRefused)
	require.ErrorContains(t, err, "fewer than two running nodes have its original data")
}

func TestUndoDoesNotCountEmptyNodeAsOriginal(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, false)
	require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, []topology.NodeID{3}))
	c.stopNode(3)
	c.stopNode(1)
	originalDirectory := c.directory
	c.restartInDirectory(t.TempDir(), 2)
	_, err := c.admin.UndoHistories(c.ctx, []int{0, 1, 2}, nil, []topology.NodeID{2})
	require.ErrorContains(t, err, "fewer than two running nodes have its original data")

	c.directory = originalDirectory
	c.startNode(1, false)
	undoneShards, err := c.admin.UndoHistories(c.ctx, []int{0, 1, 2}, nil, []topology.NodeID{1, 2})
	require.ErrorIs(t, err, admin.ErrRefused)
	require.ErrorIs(t, err, admin.ErrTooFewOriginals) // Without a table, the stopped node 3 causes a refusal too.
	require.Empty(t, undoneShards)
}

// Node 2 detects its old disk before the mistake, and restarts once more before the undo.
func TestUndoDoesNotCountPartialLogAsOriginal(t *testing.T) {
	t.Parallel()
	c, ids := startTestCluster(t, false), []topology.NodeID{1, 2, 3}
	require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, ids[2:]))
	c.stopNode(2)
	copyDirectory, originalDirectory := filepath.Join(t.TempDir(), "copy"), filepath.Join(t.TempDir(), "original")
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(c.getDataDirectory(2))))
	c.startNode(2, false)
	require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, ids[:1]))
	c.stopNode(1)
	c.commitValue("card", "saved")
	c.stopNode(2)
	c.stopNode(3)
	replaceDirectory := func(source, target string) {
		require.NoError(t, os.RemoveAll(target))
		require.NoError(t, os.Rename(source, target))
	}
	replaceDirectory(copyDirectory, c.getDataDirectory(2))
	c.startNode(2, false)
	shard := record.GetKeyShard("card", testShardCount)
	transporttest.WaitUntil(t, "node 2 reports its old disk", func() bool {
		store := c.nodes[2].store.Load()
		return store != nil && slices.ContainsFunc(store.GetStatus().Shards, func(status storage.ShardStatus) bool {
			return status.Shard == shard && status.IsIncomplete && status.LastIndex > 0
		})
	})
	c.stopNode(2)

	replaceDirectory(c.directory, originalDirectory)
	for _, id := range ids {
		c.startNode(id, false)
	}
	_, err := c.admin.Bootstrap(c.ctx)
	require.NoError(t, err)
	require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, ids[2:]))
	for _, id := range ids {
		c.stopNode(id)
	}
	replaceDirectory(originalDirectory, c.directory)
	c.startNode(1, false)
	c.startNode(2, false)
	for range 2 {
		undoneShards, err := c.admin.UndoHistories(c.ctx, []int{shard}, nil, ids[:2])
		require.ErrorIs(t, err, admin.ErrTooFewOriginals)
		require.Empty(t, undoneShards)
		c.restartInDirectory(c.directory, 2)
	}
}
