package node

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestCommandsOfEarlierReleasesCannotDiscardWrites(t *testing.T) {
	c := startTestCluster(t, false)
	node := c.nodes[1]
	require.ErrorIs(t, node.Bootstrap(c.ctx, &adminpb.BootstrapOptions{}), errUncheckedLoss)
	require.ErrorIs(t, node.ForceConfiguration(c.ctx, &adminpb.ForcedConfiguration{SecondVoter: 2}), errUncheckedLoss)
	require.NoError(t, node.Bootstrap(c.ctx, &adminpb.BootstrapOptions{IsNewCluster: true}))
}

func TestOnlyTheFirstBootstrapWorksWithoutDiscardingWrites(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := &testCluster{Cluster: transporttest.NewCluster(t, 3, testShardCount), t: t, directory: t.TempDir(), nodes: map[uint32]*Node{}}
	bootstrapEmptyNodes := func() ([]int, error) {
		for _, node := range c.StorageNodes {
			require.NoError(t, os.RemoveAll(c.getDataDirectory(node.ID)))
			c.startNode(node.ID, false)
		}
		defer func() {
			for id := range c.nodes {
				c.stopNode(id)
			}
		}()
		client, err := admin.NewClient(c.Config)
		require.NoError(t, err)
		defer client.Close()
		return client.Bootstrap(t.Context(), admin.KeepWrites)
	}
	shards, err := bootstrapEmptyNodes()
	require.NoError(t, err)
	require.Len(t, shards, testShardCount)
	shards, err = bootstrapEmptyNodes()
	require.ErrorIs(t, err, admin.ErrRefused)
	require.Empty(t, shards)
}

func TestAcceptLossOfTwoErasedReplicasRequiresDiscardingWrites(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c, lostNodes := startTestCluster(t, false), []uint32{1, 2}
	transporttest.WaitUntil(t, "node 3 has an entry of every shard", func() bool {
		return !slices.ContainsFunc(c.nodes[3].getStoreStatus().Shards, func(shard storage.ShardStatus) bool { return shard.LastIndex == 0 })
	})
	for _, id := range lostNodes {
		c.stopNode(id)
		require.NoError(t, os.RemoveAll(c.getDataDirectory(id)))
	}
	for _, id := range lostNodes {
		c.startNode(id, false)
	}
	shards, err := c.admin.AcceptLoss(c.ctx, lostNodes, admin.KeepWrites)
	require.ErrorContains(t, err, "--discard-writes")
	require.Empty(t, shards)
	shards, err = c.admin.AcceptLoss(c.ctx, lostNodes, admin.DiscardWrites)
	require.NoError(t, err)
	require.Len(t, shards, testShardCount)
}
