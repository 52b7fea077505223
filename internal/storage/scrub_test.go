package storage

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// The disk is so slow that the start verifies only some table files.
func TestNodeReportsSkippedTableFilesUntilTheyAreVerified(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		const shardCount = 8
		c := startCluster(t, shardCount)
		for shard := range shardCount {
			// Only writes advance FirstIndex, and their number depends on the batching.
			for prefix := "key"; c.machines[nodeB].getShardStatus(shard).FirstIndex <= 1; prefix += "/" {
				require.Less(t, len(prefix), 20, "node B has not flushed")
				c.createKeys(shard, prefix, 100)
			}
		}
		require.False(t, c.getStatus(nodeB).HasUnverifiedFiles)
		c.isolateNode(nodeB)
		disk := c.crashNode(nodeB)
		c.machines[nodeB].diskHook.Store(new(func(operation errorfs.Op) error { //nolint:unparam // The hook's type requires the result.
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
				time.Sleep(verificationTimeout)
			}
			return nil
		}))
		c.startNode(nodeB, disk)
		require.True(t, c.getStatus(nodeB).HasUnverifiedFiles)
		c.machines[nodeB].diskHook.Store(nil)
		c.waitUntil("node B has verified its files", func() bool { return !c.getStatus(nodeB).HasUnverifiedFiles })
		require.Zero(t, c.getStatus(nodeB).DiskFailureCount)
	})
}
