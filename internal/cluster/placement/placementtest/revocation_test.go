package placementtest

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/tools/localcluster"
)

func TestRevocationFailsWhileAMajorityOfAShardIsSilent(t *testing.T) {
	c := startCluster(t, 6, "", "", "", "", "", "")
	c.requireCommandResult(0, "added credential", "credential", "add", "search", "--token-only", "--read=card/")
	var pausedNodes []*localcluster.Node
	for _, node := range c.Config.StorageNodes {
		if !slices.Contains(c.admin.GetPlacement().GetHolders(placement.TableShard), node.ID) {
			pausedNodes = append(pausedNodes, c.getNode(node.ID))
			require.NoError(t, c.getNode(node.ID).Pause())
		}
	}
	c.requireCommandResult(1, "may still serve shard", "credential", "revoke", "search", "--timeout=15s")
	for _, node := range pausedNodes {
		require.NoError(t, node.Resume())
	}
	c.requireCommandResult(1, "no shard serves a revoked one", "credential", "revoke", "search")
}
