package placementtest

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

func TestLeaderIsNotStoppableWhileItsFollowersAreDisconnected(t *testing.T) {
	c := startCluster(t, 1, "", "", "")
	c.waitUntilFinal()
	for _, faults := range []*adminpb.Faults{{BlockedSources: []uint32{3}}, {BlockedDestinations: []uint32{3}}} {
		require.NoError(t, c.admin.SetFaults(c.ctx, 2, nil))
		c.runNodeCommand("wait-stoppable", 1)
		require.NoError(t, c.admin.SetFaults(c.ctx, 2, faults))
		ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
		require.Error(t, c.admin.WaitUntilStoppable(ctx, []topology.NodeID{1}))
		cancel()
	}
}

func TestStatusAdvisesSetAddressForAMovedLeader(t *testing.T) {
	c := startCluster(t, 1, "", "", "")
	c.moveNodes(1)
	status := c.waitForStatus("the status names set-address", func(status *admin.ClusterStatus) bool { return strings.Contains(status.Format(false), "set-address") })
	require.NotContains(t, status.Format(false), "accept-loss")
}
