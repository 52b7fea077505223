package node

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestRestartedNodeWithoutPeersHasAnExtrapolatedTime(t *testing.T) {
	cluster, directory := transporttest.NewCluster(t, 3, 1), t.TempDir()
	startNode := func() *Node {
		node, err := Start(Config{
			Cluster: cluster.Config, NodeID: 1, Listener: cluster.TakeListener(t, 1),
			DataDirectory: filepath.Join(directory, "data"), RuntimeDirectory: filepath.Join(directory, "runtime"),
		})
		require.NoError(t, err)
		return node
	}
	first := startNode()
	require.Zero(t, first.clusterTime.GetExtrapolatedTimeMs())
	first.clusterTime.Observe(2, first.clusterTime.GetOwnEstimateMs())
	require.Eventually(t, func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "runtime", "cluster-time-*-1"))
		return len(paths) == 1
	}, transporttest.Timeout, 10*time.Millisecond)
	require.NoError(t, first.Close())

	second := startNode()
	require.Zero(t, second.clusterTime.GetClusterTimeMs())
	require.NotZero(t, second.clusterTime.GetExtrapolatedTimeMs())
	require.NoError(t, second.Close())
}
