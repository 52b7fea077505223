package storage

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

func TestPurgeWaitsUntilADrainedNodeHasDeletedItsDamagedState(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{nodeCount: 4, hasConfigurationsInTable: true})
		c.createKeys(0, "key", 10)
		c.requireEqualReplicas()
		c.closeNode(nodeC)
		corruptFiles("MANIFEST-", 0.5)(c, nodeC, faultfs.Image{})
		c.moveShard(nodeA, nodeB, nodeD)
		c.isolateNode(nodeC)
		c.startNodes(nodeC)
		advanceClock(t, quietPeriod)
		purgeNode := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), quietPeriod)
			defer cancel()
			return c.getNode(nodeC).Purge(ctx)
		}
		require.ErrorContains(t, purgeNode(), damagedPrefix+"1")
		require.NotEmpty(t, listDataFiles(c.machines[nodeC].disk, damagedPrefix+"1"))

		c.removeFaults()
		require.NoError(t, purgeNode())
		require.Empty(t, listDataFiles(c.machines[nodeC].disk, damagedPrefix+"1"))
	})
}
