package placementtest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
)

func TestNodeIsMarkedDeadWhileTheControllerKeepsChanging(t *testing.T) {
	const tenure = 3 * time.Second
	c := startCluster(t, 6, "", "", "", "", "", "")
	c.runNodeCommand("configure", "--dead-node-timeout=15s")
	c.waitUntilFinal()
	holders := c.admin.GetPlacement().GetHolders(placement.TableShard)
	victim := topology.NodeID(6)
	require.NotContains(t, holders, victim)
	require.NoError(t, c.getNode(victim).Kill())
	for !topology.FindNode(c.admin.GetPlacement().GetTable(), victim).IsDead {
		status := c.waitForStatus("a controller is active", func(status *admin.ClusterStatus) bool { return status.Membership.Controller != 0 })
		controller := c.getNode(status.Membership.Controller)
		require.NoError(t, controller.Pause())
		time.Sleep(tenure)
		require.NoError(t, controller.Resume())
		time.Sleep(tenure)
	}
}

func TestNewAdminClientLooksBeyondARemovedNode(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	c.addNode("", 1)
	c.waitUntilFinal()
	newestNode := c.addNode("", 0)
	c.waitUntilFinal()

	// Seeds are asked first, four at a time.
	config := *c.Config
	config.Seeds = slices.Repeat([]string{c.getNode(1).Address}, 4)
	newClient := func() *admin.Client {
		client, err := admin.NewClient(&config)
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		return client
	}
	_, err := newClient().GetNodeStatus(c.ctx, newestNode.ID, nil)
	require.NoError(t, err)
	require.NoError(t, newClient().WaitUntilStoppable(c.ctx, []topology.NodeID{newestNode.ID}))
	_, err = newClient().GetNodeStatus(c.ctx, newestNode.ID+1, nil)
	require.ErrorContains(t, err, "no node with id")
}

// The configuration lists only the initial nodes, so a new client learns of the added node from their replies.
func TestSilentInitialNodeDoesNotHideAnAddedNode(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	addedNode := c.addNode("", 0)
	c.waitUntilFinal()
	require.NoError(t, c.getNode(3).Pause())
	client, err := admin.NewClient(c.Config)
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
	defer cancel()
	var silentNodes []topology.NodeID
	reports := client.GetClusterStatus(ctx, nil).Nodes
	for _, report := range reports {
		if report.Error != "" {
			silentNodes = append(silentNodes, report.ID)
		}
	}
	require.Equal(t, addedNode.ID, reports[len(reports)-1].ID)
	require.Equal(t, []topology.NodeID{3}, silentNodes)
}
