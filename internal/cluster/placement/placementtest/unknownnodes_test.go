package placementtest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/config/topology"
)

// openAdminClient returns a client that, unlike c.admin, knows only the initial nodes.
func (c *testCluster) openAdminClient(config *topology.Config) *admin.Client {
	client, err := admin.NewClient(config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestBootstrapDeletesNoReplicaOfAnUnknownNode(t *testing.T) {
	c := startCluster(t, 4, "", "", "")
	initialNodes, added := c.StorageNodes[:3], c.addNode("", 0)
	c.runNodeCommand("wait-balanced")
	require.NoError(t, added.Stop())
	c.restartEmpty(initialNodes)
	client := c.openAdminClient(c.Config)
	require.Eventually(t, func() bool { return client.GetClusterStatus(c.ctx, nil).Nodes[0].Status.GetBootstrapError() != "" }, time.Minute, 50*time.Millisecond)
	require.NotContains(t, client.GetClusterStatus(c.ctx, nil).Format(false), "node bootstrap")
	ctx, cancel := context.WithTimeout(c.ctx, 7*time.Second)
	defer cancel()
	shards, err := client.Bootstrap(ctx, admin.DiscardWrites)
	require.Error(t, err)
	require.Empty(t, shards)

	// The credentials of another administrator lack the certificate.
	config := *c.Config
	config.CredentialsDirectory = t.TempDir()
	entries, err := os.ReadDir(c.Config.CredentialsDirectory)
	require.NoError(t, err)
	for _, entry := range entries {
		if name := entry.Name(); name != fmt.Sprintf("storage-%d.crt", added.ID) {
			require.NoError(t, os.Symlink(filepath.Join(c.Config.CredentialsDirectory, name), filepath.Join(config.CredentialsDirectory, name)))
		}
	}
	shards, err = c.openAdminClient(&config).Bootstrap(c.ctx, admin.DiscardWrites)
	require.NoError(t, err)
	require.Len(t, shards, 4)
	require.NoError(t, added.Start())
	require.Eventually(t, func() bool { return !added.IsRunning() }, time.Minute, 50*time.Millisecond)
	require.Error(t, added.GetExitError())

	c.restartEmpty(initialNodes)
	require.NoError(t, added.Start())
	c.waitForStatus("the added node has the logs of its three replicas", func(status *admin.ClusterStatus) bool {
		logCount := 0
		for _, replica := range status.Nodes[len(status.Nodes)-1].Status.GetReplicas() {
			if replica.LastIndex > 0 {
				logCount++
			}
		}
		return logCount == 3
	})
}
