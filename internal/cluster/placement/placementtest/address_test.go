package placementtest

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/testbinary"
)

// moveNodes kills the nodes together, and starts them with their disks at the addresses that it returns.
func (c *testCluster) moveNodes(ids ...topology.NodeID) map[topology.NodeID]string {
	addresses := map[topology.NodeID]string{}
	for _, id := range ids {
		require.NoError(c.t, c.getNode(id).Kill())
		addresses[id] = transporttest.ReserveAddress(c.t)
	}
	for id, address := range addresses {
		c.startCopiedNode(id, "--listen-address", address)
	}
	return addresses
}

// setAddresses runs `node set-address` for one node at a time, and repeats the commands that have timed out.
func (c *testCluster) setAddresses(configPath string, ids []topology.NodeID, addresses map[topology.NodeID]string) {
	for len(ids) > 0 && c.ctx.Err() == nil {
		ids = slices.DeleteFunc(ids, func(id topology.NodeID) bool {
			return exec.CommandContext(c.ctx, testbinary.GetPath(c.t), "node", "set-address", fmt.Sprint(id), addresses[id], "--config", configPath, "--timeout=3s").Run() == nil
		})
	}
	require.Empty(c.t, ids, "nodes whose address was not stored")
}

func TestAddressOfAMovedControllerIsStored(t *testing.T) {
	c := startCluster(t, 1, "", "", "")
	c.waitUntilFinal()
	previous, err := c.admin.GetNodeStatus(c.ctx, 1, nil)
	require.NoError(t, err)
	addresses := c.moveNodes(1)
	c.waitForStatus("node 1 leads shard 0 again", func(status *admin.ClusterStatus) bool {
		replicas := status.Nodes[1].Status.GetReplicas()
		return len(replicas) > 0 && replicas[0].Leader == 1 && replicas[0].Term > previous.Replicas[0].Term
	})
	c.setAddresses(c.ConfigPath, []topology.NodeID{1}, addresses)
	c.checkMarkers(c.client)
}

// If all replicas of shard 0 have moved, only seeds lead to them.
func TestAddedNodesResumeTogetherAtNewAddresses(t *testing.T) {
	for _, ids := range [][]topology.NodeID{{4, 5}, {4, 5, 6}} {
		t.Run(fmt.Sprint("nodes=", len(ids)), func(t *testing.T) {
			c := startCluster(t, 1, "", "", "")
			for _, id := range ids {
				c.addNode("", id-topology.DefaultReplicaCount)
			}
			c.waitUntilFinal()
			addresses, config := c.moveNodes(ids...), *c.Config
			if len(ids) == topology.DefaultReplicaCount {
				config.StorageNodes, config.Seeds = nil, []string{addresses[4], addresses[5], addresses[6]}
			}
			configPath := c.writeConfig(&config)
			c.setAddresses(configPath, ids, addresses)
			c.checkMarkers(c.openClient(configPath))
		})
	}
}
