package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

// acceptLossByMistake moves ids to empty directories. It returns the changed shards once the table has their histories.
func (c *testCluster) acceptLossByMistake(ids ...topology.NodeID) (originalDirectory string, shards []int) {
	for id := range c.nodes {
		require.NoError(c.t, c.admin.WaitUntilStoppable(c.ctx, []topology.NodeID{id}))
	}
	originalDirectory = c.directory
	c.restartInDirectory(c.t.TempDir(), ids...)
	c.resetTimeout()
	shards, err := c.admin.AcceptLoss(c.ctx, ids)
	require.NoError(c.t, err)
	for _, shard := range shards {
		transporttest.WaitUntil(c.t, "the table has the new history", func() bool {
			c.admin.GetClusterStatus(c.ctx, nil)
			return len(c.admin.GetPlacement().GetTable().Shards[shard].Configuration) > 0
		})
	}
	c.resetTimeout()
	return originalDirectory, shards
}

func TestEveryNodeLearnsTheRetainedRangeOfANewHistory(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, false)
	c.acceptLossByMistake(1, 2)
	for _, node := range c.nodes {
		transporttest.WaitUntil(t, "gossip has delivered the retained range", func() bool {
			return len(node.agents.GetResolvedStateTable().GetResolvedState(0).GetRetainedRanges()) > 0
		})
	}
}

// The nodes stop without the wait for tentative versions. The write is to shard 2, and its status record is on shard 0.
func TestUndoKeepsUnresolvedWriteOfAnUnchangedShard(t *testing.T) {
	t.Parallel()
	c, ids, key := startClusterOfSize(t, 4, false), []topology.NodeID{1, 2}, "card"
	for record.GetKeyShard(key, testShardCount) != 2 {
		key += "+"
	}
	originalDirectory, shards := c.acceptLossByMistake(ids...)
	require.Equal(t, []int{0}, shards)
	for id := range c.nodes {
		require.NoError(t, c.admin.WaitUntilStoppable(c.ctx, []topology.NodeID{id}))
	}
	c.commitValue(key, "saved")
	current := c.restartOnOriginals(originalDirectory, ids...)
	c.resetTimeout()
	_, err := c.admin.UndoHistories(c.ctx, shards, current, ids)
	require.NoError(t, err)
	c.startNode(3, false)
	c.startNode(4, false)
	value := c.readValue(key)
	knownbug.AllowFailure(t, "undo-drops-unresolved-writes", func(t require.TestingT) { require.Equal(t, "saved", value) })
}
