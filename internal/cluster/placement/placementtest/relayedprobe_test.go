package placementtest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
)

func TestDeadNodeIsRebuiltWhileTheControllerCannotReachItsPeer(t *testing.T) {
	c := startCluster(t, 2, "", "", "", "", "", "")
	c.runNodeCommand("configure", "--dead-node-timeout=10s")
	c.waitUntilFinal()
	status := c.waitForStatus("a controller is active", func(status *admin.ClusterStatus) bool { return status.Membership.Controller != 0 })
	controllers, holders := []uint32{status.Membership.Controller}, c.admin.GetPlacement().GetHolders(1)
	require.NotContains(t, holders, controllers[0])
	require.NoError(t, c.admin.SetFaults(c.ctx, holders[0], &adminpb.Faults{BlockedSources: controllers, BlockedDestinations: controllers}))
	require.NoError(t, c.getNode(holders[1]).Kill())
	c.waitForStatus("the dead node's replica moves", func(*admin.ClusterStatus) bool {
		return !slices.Contains(c.admin.GetPlacement().GetHolders(1), holders[1])
	})
}
