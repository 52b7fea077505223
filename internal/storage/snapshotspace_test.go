package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
)

// The writes take 100 KiB/s, and the shard has 40 KiB.
func TestSlowRebuildDoesNotFillTheDiskOfTheLeader(t *testing.T) {
	for name, isLinkStalled := range map[string]bool{"rate limit": false, "stalled link": true} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startCluster(t, 1, func(config *Config) { config.LogRetentionBytes, config.RebuildBytesPerSecond = 128<<10, 4<<10 })
				c.setDiskFaults(faultfs.Faults{CapacityBytes: 600 << 10}, nodeA, nodeB)
				c.crashNode(nodeC)
				c.overwriteKeys(40, 5)
				c.network.setFilter(func(sent sentMessage) bool { return !isLinkStalled || len(sent.frame.SnapshotChunks) == 0 })
				c.startNode(nodeC, newDisk())
				c.overwriteKeys(40, 15)
				require.Zero(t, c.getStatus(nodeA).DiskFailureCount)
				require.Equal(t, isLinkStalled, c.getStatus(nodeC).InstalledSnapshotCount == 0)
				c.network.setFilter(nil)
				c.requireEqualReplicas()
			})
		})
	}
}
