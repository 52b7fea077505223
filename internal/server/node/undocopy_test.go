package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
)

// Node 2 runs on copied files without sync records. It may have been started on them before the mistake only if it has restarted since.
func TestUndoCountsAnEarlierCopyOnlyIfItIsTrusted(t *testing.T) {
	t.Parallel()
	c, ids := startTestCluster(t, false), []topology.NodeID{1, 2}
	current := c.restartOnOriginals(c.bootstrapByMistake())
	require.NoError(t, os.WriteFile(filepath.Join(c.getDataDirectory(2), "birth-time"), []byte("1.000000000"), 0o600))
	recordPath, err := os.ReadFile(filepath.Join(c.getDataDirectory(2), "sync-record-path"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(string(recordPath)))
	c.startNode(1, false)
	c.startNode(2, false)
	_, err = c.admin.UndoHistories(c.ctx, []int{1}, current, ids)
	require.NoError(t, err)

	c.restartInDirectory(c.directory, 2)
	_, err = c.admin.UndoHistories(c.ctx, []int{2}, current, ids)
	require.ErrorIs(t, err, admin.ErrTooFewOriginals)
	require.ErrorContains(t, err, "--trust-copies")
	undoneShards, err := c.admin.UndoHistories(c.ctx, []int{2}, current, ids, 2)
	require.NoError(t, err)
	require.Equal(t, []int{2}, undoneShards)
}
