package placementtest

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/bootstrap"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/localcluster"
)

// restartEmpty erases the data directories of nodes together, and starts them.
func (c *testCluster) restartEmpty(nodes []*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(c.t, node.Wipe())
	}
	for _, node := range nodes {
		require.NoError(c.t, node.Start())
	}
}

// requireBlocked checks that the shards of nodes neither serve nor report a stored key as absent, and returns such a key.
func (c *testCluster) requireBlocked(nodes []*localcluster.Node) (key string) {
	c.waitForStatus("the nodes have decided", func(status *admin.ClusterStatus) bool {
		return len(status.UnavailableShards) == 0 || !slices.ContainsFunc(nodes, func(node *localcluster.Node) bool {
			return status.Nodes[node.ID-1].Status.GetBootstrapError() == ""
		})
	})
	for index := 0; ; index++ {
		if key, _ = getMarker(index); slices.Contains(c.admin.GetPlacement().GetShards(nodes[0].ID), record.GetKeyShard(key, c.Config.ShardCount)) {
			break
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	_, err := c.openClient(c.ConfigPath).NewSession().Read(ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: key}}})
	require.Error(c.t, err, "read of a key whose replicas are all erased")
	return key
}

func TestErasedInitialNodesDoNotFormANewCluster(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	// As in containers without volumes, no file remains that the first start has written.
	require.NoError(t, os.RemoveAll(filepath.Join(c.Config.CredentialsDirectory, "bootstrapped")))
	c.restartEmpty(c.StorageNodes)
	key := c.requireBlocked(c.StorageNodes)

	c.requireDiscardRefusal("nodes [1 2 3] have sync records", "bootstrap")
	require.Contains(t, c.runNodeCommand("bootstrap", "--discard-writes"), "3 shards were started empty")
	result, err := c.openClient(c.ConfigPath).NewSession().Read(c.ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: key}}})
	require.NoError(t, err)
	require.Empty(t, result.Items[0].Value)
	require.Contains(t, c.runNodeCommand("bootstrap"), "0 shards were started empty")

	// The command has no effect on a later loss.
	c.restartEmpty(c.StorageNodes)
	c.requireBlocked(c.StorageNodes)
}

func TestReinstalledHostsDoNotStartTheirShardsEmpty(t *testing.T) {
	for name, shard := range map[string]int{"with the table": 0, "without the table": 1} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 6, "", "", "", "", "", "")
			var nodes []*localcluster.Node
			for _, id := range c.admin.GetPlacement().GetReplicas(shard) {
				nodes = append(nodes, c.getNode(id))
			}
			c.restartEmpty(nodes)
			c.requireBlocked(nodes)
		})
	}
}

func TestAddedNodePreventsABootstrapOfItsShards(t *testing.T) {
	c := startCluster(t, 4, "", "", "")
	added := c.addNode("", 0)
	c.runNodeCommand("wait-balanced")
	c.restartEmpty(c.StorageNodes[:3])
	// Unlike c.admin, a new client knows only the initial nodes.
	client, err := admin.NewClient(c.Config)
	require.NoError(t, err)
	defer client.Close()
	var shards []int
	for len(shards) == 0 {
		require.NoError(t, c.ctx.Err())
		ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
		shards, err = client.Bootstrap(ctx, admin.DiscardWrites)
		cancel()
		require.Error(t, err, "the shards of the added node wait for accept-loss")
	}
	require.Len(t, shards, 1)
	require.NotContains(t, c.admin.GetPlacement().GetShards(added.ID), shards[0])
}

func TestBootstrapWaitsForEveryNodeAndStartsAHistoryDespiteAPermit(t *testing.T) {
	c := startCluster(t, 5, "", "", "", "", "")
	require.NoError(t, c.getNode(5).Wipe())
	c.restartEmpty(c.StorageNodes[:4])
	c.waitForStatus("a shard awaits a bootstrap", func(status *admin.ClusterStatus) bool { return status.Nodes[0].Status.GetBootstrapError() != "" })
	// The permit stays unused if the first bootstrap uses a copy of the credentials.
	require.NoError(t, bootstrap.CreatePermit(c.Config.CredentialsDirectory))
	ctx, cancel := context.WithTimeout(c.ctx, 7*time.Second)
	defer cancel()
	shards, err := c.admin.Bootstrap(ctx, admin.DiscardWrites)
	require.Error(t, err)
	require.Empty(t, shards, "node 5 is down")

	require.NoError(t, c.getNode(5).Start())
	shards, err = c.admin.Bootstrap(c.ctx, admin.DiscardWrites)
	require.NoError(t, err)
	require.Len(t, shards, 5)
	require.False(t, bootstrap.HasRecentPermit(c.Config.CredentialsDirectory))
	for _, node := range c.admin.GetClusterStatus(c.ctx, nil).Nodes {
		for _, replica := range node.Status.GetReplicas() {
			if replica.IsServing {
				require.Greater(t, replica.Term, uint64(time.Now().Add(-time.Hour).UnixMicro()), "the terms of a history start at its ID")
			}
		}
	}
}
