package placementtest

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/tools/localcluster"
)

func TestErasedMajorityStaysDownUntilTheLossIsAccepted(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	c.runNodeCommand("wait-stoppable", 1)
	require.NoError(t, c.getNode(3).Stop())
	c.addMarkers()
	c.restartEmpty(c.StorageNodes[:2])
	require.NoError(t, c.getNode(3).Start())
	status := c.waitForStatus("the nodes have decided", func(status *admin.ClusterStatus) bool {
		return status.ServingShardCount > 0 || strings.Contains(status.Format(false), "Shards [0 1 2] wait: nodes [1 2] have lost their data.")
	})
	require.Contains(t, status.Format(false), "run `jubilee node accept-loss 1 2`")
	key, _ := getMarker(c.markerCount - 1)
	request := jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: key}}}
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err := c.client.NewSession().Read(ctx, request)
	require.Error(t, err, "read of a key that only the erased replicas held")

	for expected, lostNodes := range map[string][]topology.NodeID{"nodes [1 2] have lost their data": {1}, "no node with id 9": {1, 2, 9}} {
		shards, err := c.admin.AcceptLoss(c.ctx, lostNodes, admin.DiscardWrites)
		require.ErrorIs(t, err, admin.ErrRefused)
		require.ErrorContains(t, err, expected)
		require.Empty(t, shards)
	}
	c.requireDiscardRefusal("only on the original disks of nodes [1 2]", "accept-loss", "1", "2")
	require.Contains(t, c.runNodeCommand("accept-loss", 1, 2, "--discard-writes"), "3 shards were resumed")
	result, err := c.client.NewSession().Read(c.ctx, request)
	require.NoError(t, err)
	require.Empty(t, result.Items[0].Value)
	require.Contains(t, c.runNodeCommand("accept-loss", 1, 2), "0 shards were resumed")
	c.runNodeCommand("wait-balanced")
}

// The placement table cannot record the new address before its shard has resumed.
func TestLostMajorityResumesWithANodeAtAnotherAddress(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	c.addNode("", 3)
	c.runNodeCommand("wait-balanced")
	for _, id := range []topology.NodeID{2, 3, 4} {
		require.NoError(t, c.getNode(id).Kill())
	}
	require.NoError(t, os.RemoveAll(c.getNode(4).DataDirectory))
	address := transporttest.ReserveAddress(t)
	c.startCopiedNode(4, "--listen-address", address)
	require.Contains(t, c.runNodeCommand("accept-loss", 2, 4, "--discard-writes", "--new-address", "4="+address), "3 shards were resumed")
	c.checkMarkers(c.client)
	c.startNodes(2)
	c.runNodeCommand("wait-balanced")
}

// The leader counts as serving until it has noticed the loss of its quorum.
func TestAcceptLossDoesNotSkipAShardWhoseLeaderHasNoQuorum(t *testing.T) {
	c := startCluster(t, 1, "", "", "")
	c.runNodeCommand("wait-balanced")
	leader := c.admin.GetClusterStatus(c.ctx, nil).Shards[0].Leader
	followers := slices.DeleteFunc([]topology.NodeID{1, 2, 3}, func(id topology.NodeID) bool { return id == leader })
	require.NoError(t, errors.Join(c.getNode(followers[0]).Kill(), c.getNode(followers[1]).Kill()))
	_, err := c.admin.AcceptLoss(c.ctx, followers, admin.DiscardWrites)
	require.ErrorContains(t, err, "start one with an empty data directory")
}

func TestAcceptLossWaitsForANodeThatIsStarting(t *testing.T) {
	c := startCluster(t, 1, "", "", "")
	c.runNodeCommand("wait-balanced")
	require.NoError(t, errors.Join(c.getNode(1).Kill(), c.getNode(2).Wipe()))
	c.waitForStatus("the shard waits for both nodes", func(status *admin.ClusterStatus) bool {
		return strings.Contains(status.Format(false), "nodes [1 2] are down")
	})
	startErrors := make(chan error, 1)
	time.AfterFunc(time.Second, func() { startErrors <- c.getNode(2).Start() })
	shards, err := c.admin.AcceptLoss(c.ctx, []topology.NodeID{1, 2}, admin.DiscardWrites)
	require.NoError(t, errors.Join(err, <-startErrors))
	require.Equal(t, []int{0}, shards)
}

func TestNodeThatMissesAFullRestartIsFencedAndRejoins(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	for _, node := range c.StorageNodes {
		require.NoError(t, node.Kill())
	}
	for _, node := range c.StorageNodes[:2] {
		require.NoError(t, node.Start())
	}
	c.waitForStatus("the shards wait for node 3", func(status *admin.ClusterStatus) bool {
		return strings.Contains(status.Format(false), "Shards [0 1 2] wait: nodes [3] are down.")
	})
	require.Contains(t, c.runNodeCommand("accept-loss", 3), "3 shards were resumed")
	c.waitForStatus("the table has the new history of every shard", func(*admin.ClusterStatus) bool {
		return !slices.ContainsFunc(c.admin.GetPlacement().GetTable().Shards, func(shard *topologypb.Shard) bool { return len(shard.Configuration) == 0 })
	})
	c.addMarkers()
	require.NoError(t, c.getNode(3).Start())
	c.runNodeCommand("wait-stoppable", 1)
	require.NoError(t, c.getNode(1).Kill())
	c.checkMarkers(c.client)
}

// startClusterWithoutThirdNode returns once the replicas of node 3 are demoted.
func startClusterWithoutThirdNode(t *testing.T) *testCluster {
	c := startCluster(t, 3, "", "", "")
	require.NoError(t, c.getNode(3).Kill())
	c.waitForStatus("node 3 is demoted", func(status *admin.ClusterStatus) bool {
		replicas := status.Nodes[0].Status.GetReplicas()
		return len(replicas) > 0 && !slices.ContainsFunc(replicas, func(replica *adminpb.ReplicaStatus) bool { return len(replica.Learners) == 0 })
	})
	c.addMarkers()
	return c
}

func TestTwoNodesRestartWhileTheThirdIsDown(t *testing.T) {
	c := startClusterWithoutThirdNode(t)
	for _, stopNode := range []func(*localcluster.Node) error{(*localcluster.Node).Kill, (*localcluster.Node).Stop} {
		require.NoError(t, errors.Join(stopNode(c.getNode(1)), stopNode(c.getNode(2)), c.getNode(1).Start(), c.getNode(2).Start()))
		c.checkMarkers(c.client)
	}
	require.NoError(t, c.getNode(3).Start())
	c.runNodeCommand("wait-balanced")
}
