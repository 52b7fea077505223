package storage

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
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

func TestFrameThatArrivesAfterAPurgeStoresNoDeletedValue(t *testing.T) {
	for name, laterKeyCount := range map[string]int{"append": 0, "snapshot chunk": 100} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startCluster(t, 1, func(config *Config) { config.SnapshotChunkBytes = 350 << 10 })
				c.crashNode(nodeC)
				advanceClock(t, quietPeriod)
				value := make([]byte, 64+laterKeyCount*3<<10) // A chunk must exceed the write buffer of a table file.
				_, _ = rand.NewChaCha8([32]byte{}).Read(value[copy(value, "secret"):])
				created := c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndSwap, Key: "first", Value: value})
				c.overwriteKeys(laterKeyCount, 1)
				var delayed []sentMessage
				c.network.setFilter(func(sent sentMessage) bool {
					needsLog := slices.ContainsFunc(sent.frame.RaftMessages, func(message *storagepb.RaftMessage) bool { return message.Index > 0 })
					if sent.to == nodeC && (len(delayed) > 0 || (!needsLog && bytes.Contains(sent.data, []byte("secret")))) {
						delayed = append(delayed, sent)
						return false
					}
					return true
				})
				c.startNode(nodeC, newDisk())
				advanceClock(t, 2*quietPeriod)
				c.isolateNode(nodeC)
				require.NotEmpty(t, delayed)
				c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndDelete, Key: "first", ExpectedVersion: created.Version})
				advanceClock(t, quietPeriod)
				for _, id := range c.ids {
					require.NoError(t, c.getNode(id).Purge(t.Context()))
				}
				require.Empty(t, c.listFilesWithText("secret"))
				for _, sent := range delayed {
					c.deliverMessage(sent)
				}
				advanceClock(t, quietPeriod)
				require.Empty(t, c.listFilesWithText("secret"))
				c.removeFaults()
				c.requireEqualReplicas()
			})
		})
	}
}

func TestPurgeWaitsForTheFilesOfARemovedReplica(t *testing.T) {
	for name, stalled := range map[string]errorfs.Op{"manifest": {Kind: errorfs.OpCreate, Path: "MANIFEST"}, "tables": {Kind: errorfs.OpRemove, Path: ".sst"}} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startClusterWithOptions(t, clusterOptions{nodeCount: 4, initialNodeCount: 3, adjustConfig: func(config *Config) { config.RequestTimeout = testTimeout }})
				c.createKeys(0, "secret", 10)
				c.requireEqualReplicas()
				require.NoError(t, c.getNode(nodeC).Purge(t.Context()))
				time.AfterFunc(10*quietPeriod, c.stallOperations(nodeC, stalled.Kind, stalled.Path))
				c.moveShard(nodeA, nodeB, 4)
				advanceClock(t, quietPeriod)
				require.NotEmpty(t, c.listStateFiles(nodeC, ".sst"))
				require.NoError(t, c.getNode(nodeC).Purge(t.Context()))
				require.Empty(t, c.listStateFiles(nodeC, ".sst"))
			})
		})
	}
}
