package node

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

// bootstrapByMistake moves all nodes to empty directories, and returns once their table has the new histories.
func (c *testCluster) bootstrapByMistake() (originalDirectory string) {
	ids, originalDirectory := slices.Sorted(maps.Keys(c.nodes)), c.directory
	for _, id := range ids {
		require.NoError(c.t, c.admin.WaitUntilStoppable(c.ctx, []topology.NodeID{id}))
	}
	c.restartInDirectory(c.t.TempDir(), ids...)
	_, err := c.admin.Bootstrap(c.ctx)
	require.NoError(c.t, err)
	c.waitForRecordedHistories()
	c.resetTimeout()
	return originalDirectory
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

// restartOnOriginals stops all nodes, and starts only ids. It replaces the admin client, and returns the tables of the stopped nodes.
func (c *testCluster) restartOnOriginals(originalDirectory string, ids ...topology.NodeID) (current admin.StoppedTables) {
	transporttest.WaitUntil(c.t, "each member has the table of the admin client", func() bool {
		table := c.admin.GetPlacement()
		return !slices.ContainsFunc(table.GetNodes(), func(member topology.Node) bool {
			return c.nodes[member.ID] != nil && c.nodes[member.ID].GetPlacement().GetVersion() < table.GetVersion()
		})
	})
	current = admin.StoppedTables{}
	for id, node := range c.nodes {
		c.stopNode(id)
		current[id] = node.GetPlacement()
	}
	c.directory = originalDirectory
	for _, id := range ids {
		c.startNode(id, false)
	}
	c.replaceAdminClient()
	return current
}

func (c *testCluster) replaceAdminClient() {
	require.NoError(c.t, c.admin.Close())
	var err error
	c.admin, err = admin.NewClient(c.Config)
	require.NoError(c.t, err)
}

func (c *testCluster) requireUndoRefused(tables admin.StoppedTables, ids []topology.NodeID, expectedCause string) {
	c.t.Helper()
	c.replaceAdminClient()
	undoneShards, err := c.admin.UndoHistories(c.ctx, []int{0, 1, 2}, tables, ids)
	require.ErrorIs(c.t, err, admin.ErrRefused)
	require.ErrorContains(c.t, err, expectedCause)
	require.Empty(c.t, undoneShards)
	for _, id := range ids {
		require.EqualValues(c.t, topology.InitialVersion, c.nodes[id].GetPlacement().GetVersion())
	}
}

func TestUndoKeepsNodeAddedAfterTheMistake(t *testing.T) {
	t.Parallel()
	c, ids := startTestCluster(t, false), []topology.NodeID{1, 2, 3}
	c.commitValue("card", "saved")
	originalDirectory := c.bootstrapByMistake()
	listener, err := transport.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() { // A silent node would delay each status query.
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
	added, err := c.admin.AddNode(c.ctx, topology.Node{Address: listener.Addr().String()}, 0)
	require.NoError(t, err)

	current := c.restartOnOriginals(originalDirectory, ids...)
	c.requireUndoRefused(nil, ids, "nodes [4] have certificates")
	_, err = c.admin.UndoHistories(c.ctx, []int{0, 1, 2}, current, ids)
	require.NoError(t, err)
	require.Greater(t, c.admin.GetPlacement().GetVersion(), current[1].GetVersion())
	_, err = c.admin.GetPlacement().GetNode(added.ID)
	require.NoError(t, err)
	require.Equal(t, "saved", c.readValue("card"))
}

// No certificate shows a removal.
func TestUndoKeepsRemovalAfterTheMistake(t *testing.T) {
	t.Parallel()
	c, ids := startClusterOfSize(t, 4, false), []topology.NodeID{1, 2, 3}
	c.commitValue("card", "saved")
	originalDirectory := c.bootstrapByMistake()
	require.NoError(t, c.admin.SetNodeState(c.ctx, topologypb.Node_LEAVING, 4))
	require.NoError(t, c.admin.WaitUntilEmpty(c.ctx, []topology.NodeID{4}))

	current := c.restartOnOriginals(originalDirectory, ids...)
	outdated, err := placement.ReadCache(c.getDataDirectory(1))
	require.NoError(t, err)
	c.requireUndoRefused(nil, ids, "node 4 is stopped, and may have a newer placement table")
	c.requireUndoRefused(admin.StoppedTables{1: outdated}, ids, "has no mistaken history of shards [0 1 2]")
	for range 2 { // The command can be repeated.
		undoneShards, err := c.admin.UndoHistories(c.ctx, []int{0, 1, 2}, current, ids)
		require.NoError(t, err)
		require.Equal(t, []int{0, 1, 2}, undoneShards)
		require.NoError(t, c.admin.WaitUntilBalanced(c.ctx))
	}
	require.Equal(t, topologypb.Node_REMOVED, topology.FindNode(c.admin.GetPlacement().GetTable(), 4).State)
	require.Equal(t, "saved", c.readValue("card"))
}

func TestUndoRefusesOriginalsOfLeavingAndRemovedNodes(t *testing.T) {
	t.Parallel()
	c, ids := startClusterOfSize(t, 4, false), []topology.NodeID{1, 2}
	originalDirectory := c.bootstrapByMistake()
	require.NoError(t, c.admin.SetNodeState(c.ctx, topologypb.Node_LEAVING, 1))
	leaving := c.admin.GetPlacement()
	require.NoError(t, c.admin.WaitUntilEmpty(c.ctx, ids[:1]))

	removed := c.restartOnOriginals(originalDirectory, ids...)
	c.requireUndoRefused(admin.StoppedTables{3: leaving}, ids, "node 1 is being removed or replaced")
	c.requireUndoRefused(removed, ids, "node 1 was removed or replaced")
}

func TestUndoRefusesToStopAShardThatHasMovedToTheGivenUpNodes(t *testing.T) {
	t.Parallel()
	c, ids := startClusterOfSize(t, 4, false), []topology.NodeID{1, 2}
	originalDirectory := c.bootstrapByMistake()
	require.NoError(t, c.admin.SetNodeState(c.ctx, topologypb.Node_DRAINING, 4))
	require.NoError(t, c.admin.WaitUntilEmpty(c.ctx, []topology.NodeID{4}))
	c.requireUndoRefused(c.restartOnOriginals(originalDirectory, ids...), ids, "would stop, because two of their replicas are on nodes [1 2]")
}

// The table is that of a node that has failed between the mistake and the removal of node 4.
func TestUndoWithTheTableOfAFailedNodeKeepsALaterRemoval(t *testing.T) {
	t.Parallel()
	c, ids := startClusterOfSize(t, 4, false), []topology.NodeID{1, 2, 3}
	originalDirectory := c.bootstrapByMistake()
	outdated := c.admin.GetPlacement()
	require.NoError(t, c.admin.SetNodeState(c.ctx, topologypb.Node_LEAVING, 4))
	require.NoError(t, c.admin.WaitUntilEmpty(c.ctx, []topology.NodeID{4}))

	current := c.restartOnOriginals(originalDirectory, ids...)
	c.requireUndoRefused(admin.StoppedTables{3: outdated}, ids, "may have had a newer placement table")
	current[3] = outdated
	_, err := c.admin.UndoHistories(c.ctx, []int{0, 1, 2}, current, ids)
	require.NoError(t, err)
	require.Equal(t, topologypb.Node_REMOVED, topology.FindNode(c.admin.GetPlacement().GetTable(), 4).State)
}

func TestUndoRequiresTheTableOfEachHolderOfShardZeroUnlessItIsLost(t *testing.T) {
	t.Parallel()
	c, ids := startTestCluster(t, false), []topology.NodeID{1, 2}
	original := c.nodes[1].GetPlacement()
	current := c.restartOnOriginals(c.bootstrapByMistake(), ids...)
	c.requireUndoRefused(admin.StoppedTables{1: current[1], 2: current[2]}, ids, "nodes [3] hold shard 0")
	c.requireUndoRefused(admin.StoppedTables{1: original, 3: current[3]}, ids, "nodes [1 2] hold shard 0")
	c.requireUndoRefused(admin.StoppedTables{1: nil, 2: nil, 3: nil}, ids, "node 3 is stopped")
	undoneShards, err := c.admin.UndoHistories(c.ctx, []int{0, 1, 2}, admin.StoppedTables{1: nil, 2: nil, 3: current[3]}, ids)
	require.NoError(t, err)
	require.Equal(t, []int{0, 1, 2}, undoneShards)
}

func TestUndoRefusesToStopAChangedShardThatIsNotListed(t *testing.T) {
	t.Parallel()
	c, ids := startTestCluster(t, false), []topology.NodeID{1, 2}
	c.commitValue("card", "saved")
	current := c.restartOnOriginals(c.bootstrapByMistake(), ids...)
	undoneShards, err := c.admin.UndoHistories(c.ctx, []int{1}, current, ids)
	require.ErrorIs(t, err, admin.ErrRefused)
	require.ErrorContains(t, err, "shards [0 2] would stop")
	require.Empty(t, undoneShards)
	for _, id := range ids {
		require.EqualValues(t, topology.InitialVersion, c.nodes[id].GetPlacement().GetVersion())
	}
	for _, shards := range [][]int{{0, 1, 2}, {1}} { // A shard that is already undone need not be listed.
		undoneShards, err = c.admin.UndoHistories(c.ctx, shards, current, ids)
		require.NoError(t, err)
		require.Equal(t, shards, undoneShards)
	}
	require.Equal(t, "saved", c.readValue("card"))
}

// The originals have the current table, as they do beside a running node.
func TestUndoRefusesToStopASupersededShardThatIsNotListed(t *testing.T) {
	t.Parallel()
	c, ids := startTestCluster(t, false), []topology.NodeID{1, 2}
	current := c.restartOnOriginals(c.bootstrapByMistake())
	for _, id := range ids {
		require.NoError(t, placement.WriteCache(c.getDataDirectory(id), current[id]))
		c.startNode(id, false)
	}
	undoneShards, err := c.admin.UndoHistories(c.ctx, []int{1}, current, ids)
	require.ErrorIs(t, err, admin.ErrRefused)
	require.ErrorContains(t, err, "shards [0 2] would stop")
	require.Empty(t, undoneShards)
}
