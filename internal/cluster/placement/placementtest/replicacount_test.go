package placementtest

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/testbinary"
)

func (c *testCluster) killNodes(ids ...topology.NodeID) {
	for _, id := range ids {
		require.NoError(c.t, c.getNode(id).Kill())
	}
}

func (c *testCluster) requireReplicaCount(expected int) {
	c.t.Helper()
	totalCount := 0
	for _, replicaCount := range c.waitUntilFinal() {
		totalCount += replicaCount
	}
	require.Equal(c.t, expected*c.Config.ShardCount, totalCount)
	require.Empty(c.t, topology.ListZoneDependentShards(c.admin.GetPlacement().GetTable()))
}

func TestReplicaCountChangesUnderLoad(t *testing.T) {
	c := startCluster(t, 4, "a", "b", "c", "a", "b", "c")
	require.Empty(t, c.runUnderLoad(testTimeout, func() {
		require.Contains(t, c.runNodeCommand("configure", "--replica-count=5"), "5 replicas")
		c.requireReplicaCount(5)
		c.runNodeCommand("configure", "--replica-count=3")
		c.requireReplicaCount(3)
	}))
}

func TestRefusedSettingKeepsTheReplicaCount(t *testing.T) {
	c := startClusterWithReplicas(t, 5, 3, "", "", "", "", "")
	output, err := exec.CommandContext(c.ctx, testbinary.GetPath(t), "node", "configure", "--replica-count=3", "--max-moves=2000", "--config", c.ConfigPath).CombinedOutput()
	require.ErrorContains(t, err, "exit status 2")
	require.Contains(t, string(output), "max moves 2000")
	require.Contains(t, c.runNodeCommand("configure"), "5 replicas")
}

func TestChangeOfTheReplicaCountSurvivesARestartOfAllNodes(t *testing.T) {
	c := startCluster(t, 4, "a", "b", "c", "a", "b")
	for _, replicaCount := range []int{5, 3} {
		c.runNodeCommand("configure", "--replica-count", replicaCount)
		c.waitForStatus("the table has the change", func(status *admin.ClusterStatus) bool {
			return slices.ContainsFunc(status.Shards, func(shard admin.ShardReport) bool { return len(shard.Replicas) == replicaCount })
		})
		c.killNodes(1, 2, 3, 4, 5)
		c.startNodes(1, 2, 3, 4, 5)
		c.requireReplicaCount(replicaCount)
		c.checkMarkers(c.client)
	}
}

func TestFiveReplicasServeAndRestartWhileAZoneIsDown(t *testing.T) {
	c := startClusterWithReplicas(t, 5, 3, "a", "b", "c", "a", "b")
	c.runNodeCommand("wait-stoppable", 1, 4)
	c.killNodes(1, 4)
	c.addMarkers()
	c.waitForStatus("both nodes are demoted", func(status *admin.ClusterStatus) bool {
		for _, replica := range status.Nodes[1].Status.GetReplicas() {
			if len(replica.Learners) != 2 {
				return false
			}
		}
		return status.Nodes[1].Status != nil
	})
	c.killNodes(2)
	c.restartEmpty([]*localcluster.Node{c.getNode(3), c.getNode(5)})
	c.startNodes(2)
	c.checkMarkers(c.client)
	c.startNodes(1, 4)
	c.requireReplicaCount(5)
}

func TestTwoDeadNodesOfFiveReplicasAreRebuilt(t *testing.T) {
	c := startClusterWithReplicas(t, 5, 3, "", "", "", "", "", "", "")
	deadNodes := slices.Clone(c.admin.GetPlacement().GetReplicas(0)[:2])
	c.runNodeCommand("configure", "--dead-node-timeout=5s")
	c.killNodes(deadNodes...)
	c.runNodeCommand("remove", deadNodes[0], deadNodes[1], "--wait=90s")
	c.requireReplicaCount(5)
	c.checkMarkers(c.client)
}

func TestLossOfFiveReplicasIsAccepted(t *testing.T) {
	c := startClusterWithReplicas(t, 5, 3, "", "", "", "", "")
	c.killNodes(1, 2, 3, 4, 5)
	c.startNodes(1, 2, 3)
	c.waitForStatus("the shards wait for two nodes", func(status *admin.ClusterStatus) bool {
		return strings.Contains(status.Format(false), "Shards [0 1 2] wait: nodes [4 5] are down.")
	})
	require.Contains(t, c.runNodeCommand("accept-loss", 4, 5), "3 shards were resumed")
	c.addMarkers()
	c.startNodes(4, 5)
	c.requireReplicaCount(5)

	c.killNodes(1, 2, 3, 4, 5)
	c.restartEmpty(c.StorageNodes[:3])
	c.startNodes(4, 5)
	c.waitForStatus("the shards report the loss", func(status *admin.ClusterStatus) bool {
		return strings.Contains(status.Format(false), "Shards [0 1 2] wait: nodes [1 2 3] have lost their data.")
	})
	c.requireDiscardRefusal("only on the original disks of nodes [1 2 3]", "accept-loss", "1", "2", "3")
	require.Contains(t, c.runNodeCommand("accept-loss", 1, 2, 3, "--discard-writes"), "3 shards were resumed")
	c.checkMarkers(c.client)
	c.requireReplicaCount(5)
}
