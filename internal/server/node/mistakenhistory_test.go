package node

import (
	"context"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/tools/backup"
	"jubilee.example/jubilee/internal/verify/testtier"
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

// bootstrapByMistake moves all nodes to empty directories, and returns once their table has the new histories.
func (c *testCluster) bootstrapByMistake() (originalDirectory string) {
	ids, originalDirectory := slices.Sorted(maps.Keys(c.nodes)), c.directory
	for _, id := range ids {
		require.NoError(c.t, c.admin.WaitUntilStoppable(c.ctx, []topology.NodeID{id}))
	}
	c.restartInDirectory(c.t.TempDir(), ids...)
	_, err := c.admin.Bootstrap(c.ctx, admin.DiscardWrites)
	require.NoError(c.t, err)
	c.expireIDs()
	c.waitForRecordedHistories()
	c.resetTimeout()
	return originalDirectory
}

// expireIDs is the last step of a command that discards writes, which opens the shards.
func (c *testCluster) expireIDs() {
	traffic := backup.Traffic{IsRestore: true}
	cluster, err := backup.Connect(c.ClusterID, c.ShardCount, traffic.MarkRequests(func(receiver router.Receiver) (router.Router, error) {
		return router.NewAdminClient(c.Config, receiver, nil)
	}))
	require.NoError(c.t, err)
	defer cluster.Close()
	require.NoError(c.t, cluster.ExpireOutcomes(c.ctx, transporttest.Timeout, false, slog.New(slog.DiscardHandler)))
}

// resetTimeout excludes the preceding setup from the test's timeout.
func (c *testCluster) resetTimeout() {
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*transporttest.Timeout)
	c.t.Cleanup(cancel)
	c.ctx = ctx
}

func (c *testCluster) waitForRecordedHistories() {
	transporttest.WaitUntil(c.t, "the table has the new histories", func() bool {
		c.admin.GetClusterStatus(c.ctx, nil)
		return !slices.ContainsFunc(c.admin.GetPlacement().GetTable().Shards, func(shard *topologypb.Shard) bool { return len(shard.Configuration) == 0 })
	})
}

// One node keeps the table of the mistaken history, as an unaffected node does. The client is not restarted.
func TestAcceptLossUndoesABootstrapThatATableStates(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c, ids := startTestCluster(t, false), []topology.NodeID{1, 2, 3}
	c.commitValue("card", "saved")
	originalDirectory := c.directory
	c.restartInDirectory(t.TempDir(), ids...)
	_, err := c.admin.Bootstrap(c.ctx, admin.DiscardWrites)
	require.NoError(t, err)
	c.expireIDs()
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
	_, err = c.admin.AcceptLoss(c.ctx, ids, admin.DiscardWrites)
	require.NoError(t, err)
	c.expireIDs()
	require.Equal(t, "saved", c.readValue("card"))
}
