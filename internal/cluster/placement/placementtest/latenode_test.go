package placementtest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

// waitUntilDead shortens the dead node timeout until node 4 is dead and has no replica. The controller then probes it only every 20 s.
func (c *testCluster) waitUntilDead() {
	c.runNodeCommand("configure", "--dead-node-timeout=3s")
	c.waitForStatus("node 4 is dead and empty", func(status *admin.ClusterStatus) bool {
		return len(status.Nodes) == 4 && status.Nodes[3].IsDead && len(c.admin.GetPlacement().GetShards(4)) == 0
	})
	c.runNodeCommand("configure", "--dead-node-timeout=5m")
}

func (c *testCluster) requireUnbalanced() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	require.Error(c.t, c.admin.WaitUntilBalanced(ctx))
}

func TestWaitBalancedWaitsForANodeThatStartsLate(t *testing.T) {
	c := startCluster(t, 4, "", "", "")
	entry, err := c.admin.AddNode(c.ctx, topology.Node{Address: transporttest.ReserveAddress(t)}, 0)
	require.NoError(t, err)
	c.waitUntilDead()
	c.requireUnbalanced()

	_, err = c.StartStorageNode(entry)
	require.NoError(t, err)
	c.runNodeCommand("configure", "--dead-node-timeout=10s") // It bounds the time for which node 4 must be in service.
	c.runNodeCommand("wait-balanced")
	require.Equal(t, 3, c.waitUntilFinal()[4])
}

func TestWaitBalancedWaitsForADeadNodeThatHasReturned(t *testing.T) {
	c := startCluster(t, 4, "", "", "", "")
	c.waitUntilFinal()
	c.killNodes(4)
	c.waitUntilDead()
	require.Contains(t, c.runNodeCommand("wait-balanced"), "without the dead nodes [4]")

	c.startNodes(4)
	c.waitForStatus("node 4 answers", func(status *admin.ClusterStatus) bool { return status.ReachableNodeCount == 4 })
	c.requireUnbalanced()
}
