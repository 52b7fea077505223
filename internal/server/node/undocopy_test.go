package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
)

// startOriginalsWithCopy makes a mistaken bootstrap, and starts nodes 1 and 2 on their originals. Node 2 runs on copied files without sync records.
func startOriginalsWithCopy(t *testing.T) (c *testCluster, current admin.StoppedTables) {
	t.Helper()
	c = startTestCluster(t, false)
	current = c.restartOnOriginals(c.bootstrapByMistake())
	require.NoError(t, os.WriteFile(filepath.Join(c.getDataDirectory(2), "birth-time"), []byte("1.000000000"), 0o600))
	recordPath, err := os.ReadFile(filepath.Join(c.getDataDirectory(2), "sync-record-path"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(string(recordPath)))
	c.startNode(1, false)
	c.startNode(2, false)
	return c, current
}

func TestUndoCountsANewCopy(t *testing.T) {
	t.Parallel()
	c, current := startOriginalsWithCopy(t)
	undoneShards, err := c.admin.UndoHistories(c.ctx, []int{0, 1, 2}, current, []topology.NodeID{1, 2})
	require.NoError(t, err)
	require.Equal(t, []int{0, 1, 2}, undoneShards)
}

// Node 2 may have been started on the copy before the mistake only if it has restarted since.
func TestUndoCountsAnEarlierCopyOnlyIfItIsTrusted(t *testing.T) {
	t.Parallel()
	c, current := startOriginalsWithCopy(t)
	ids, shards := []topology.NodeID{1, 2}, []int{0, 1, 2}
	_, err := c.admin.UndoHistories(c.ctx, []int{1}, current, ids)
	require.ErrorContains(t, err, "shards [0 2] would stop") // This check follows that of the originals, so the copy counts.

	c.restartInDirectory(c.directory, 2)
	_, err = c.admin.UndoHistories(c.ctx, shards, current, ids)
	require.ErrorIs(t, err, admin.ErrTooFewOriginals)
	require.ErrorContains(t, err, "--trust-copies")
	undoneShards, err := c.admin.UndoHistories(c.ctx, shards, current, ids, 2)
	require.NoError(t, err)
	require.Equal(t, shards, undoneShards)
}
