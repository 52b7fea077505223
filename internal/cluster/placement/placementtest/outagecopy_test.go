package placementtest

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/verify/faults"
)

// rollBackToOutage copies the disks of nodes 1 and 2 while node 3 is demoted, and calls beforeRollback once all three vote again.
// It then starts the copies, checks that they do not serve alone, and starts node 3.
func (c *testCluster) rollBackToOutage(beforeRollback func()) {
	first, second, third := c.getNode(1), c.getNode(2), c.getNode(3)
	restartPair := func(changeDirectory func(string) error) {
		require.NoError(c.t, errors.Join(first.Kill(), second.Kill(), changeDirectory(first.DataDirectory), changeDirectory(second.DataDirectory)))
		require.NoError(c.t, errors.Join(first.Start(), second.Start()))
	}
	restartPair(faults.SaveDiskCopy)
	require.NoError(c.t, third.Start())
	c.addMarkers()
	c.runNodeCommand("wait-stoppable", 1)
	beforeRollback()
	require.NoError(c.t, third.Stop())
	restartPair(faults.RestoreDiskCopy)
	key, _ := getMarker(c.markerCount - 1)
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	_, err := c.client.NewSession().Read(ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: key}}})
	require.Error(c.t, err, "read of a key that only node 3 holds")
	// The client would refuse the copies even if they served.
	require.Zero(c.t, c.admin.GetClusterStatus(c.ctx, nil).ServingShardCount)
	require.NoError(c.t, third.Start())
}

// Node 1 stops first, so every later commit needs node 3.
func TestCopiesFromAnOutageResumeIfTheThirdNodeHasEveryCommit(t *testing.T) {
	c := startClusterWithoutThirdNode(t)
	c.rollBackToOutage(func() {
		require.NoError(t, c.getNode(1).Kill())
		c.addMarkers()
	})
	c.checkMarkers(c.client)
}

// Node 3 stops first. It can then miss a commit even without a client, since an idle agent keeps raising its stored ceilingTs.
func TestCopiesFromAnOutageStayDownIfTheThirdNodeLacksACommit(t *testing.T) {
	c := startClusterWithoutThirdNode(t)
	c.rollBackToOutage(func() {
		require.NoError(t, c.getNode(2).Kill()) // The next markers need node 3, which then has all earlier ones.
		c.addMarkers()
		require.NoError(t, c.getNode(2).Start())
		c.runNodeCommand("wait-stoppable", 3)
		require.NoError(t, c.getNode(3).Stop())
		replicatedCount := c.markerCount
		c.addMarkers()
		c.markerCount = replicatedCount
	})
	status := c.waitForStatus("the shards serve or report the loss", func(status *admin.ClusterStatus) bool {
		return status.ServingShardCount > 0 || strings.Contains(status.Format(false), "Shards [0 1 2] wait: nodes [1 2] have lost their data.")
	})
	require.Zero(t, status.ServingShardCount)
	require.Contains(t, c.runNodeCommand("accept-loss", 1, 2, "--discard-writes"), "3 shards were resumed")
	c.checkMarkers(c.client)
}
