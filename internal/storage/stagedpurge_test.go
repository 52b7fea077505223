package storage

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

func TestPurgeRemovesTheFilesOfAnAbandonedSnapshot(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithStaleNode(t, 1, 1<<20)
		countTableFiles := func() (fileCount int) {
			for _, file := range c.machines[nodeC].disk.ListFiles("/") {
				if strings.HasSuffix(file.Path, ".sst") {
					fileCount++
				}
			}
			return fileCount
		}
		c.network.setFilter(func(sent sentMessage) bool {
			return !slices.ContainsFunc(sent.frame.SnapshotChunks, (*storagepb.SnapshotChunk).GetIsLast)
		})
		c.startNode(nodeC, newDisk())
		c.waitUntil("node C has staged a file", func() bool { return countTableFiles() > 0 })
		c.network.setFilter(func(sent sentMessage) bool { return len(sent.frame.SnapshotChunks) == 0 })
		require.NoError(t, c.getNode(nodeC).Purge(t.Context()))
		require.Zero(t, countTableFiles())
		c.network.setFilter(nil)
		c.requireEqualReplicas()
	})
}
