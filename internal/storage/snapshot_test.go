package storage

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

func TestSnapshotFinishesAfterTheLogHasBeenTruncatedPastIt(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	c := startCluster(t, 1, slowDownElections)
	c.crashNode(3)
	c.createKeys(0, "old", 150)
	c.waitUntil("the leader has truncated its log", func() bool { return c.getStatus(1).Shards[0].FirstIndex > 1 })
	var isHeld atomic.Bool
	var snapshotIndex atomic.Uint64
	var transferNumbers sync.Map
	isHeld.Store(true)
	c.network.setFilter(func(sent sentMessage) bool {
		for _, chunk := range sent.frame.GetSnapshotChunks() {
			if chunk.SequenceNumber == 20 {
				snapshotIndex.Store(chunk.State.Applied.Index)
				transferNumbers.Store(chunk.TransferNumber, true)
				return !isHeld.Load()
			}
		}
		return true
	})
	c.startNode(3, newDisk())
	c.waitUntil("the transfer is in progress", func() bool { return snapshotIndex.Load() > 0 })
	for index := range 100 {
		key := fmt.Sprint("old", index)
		version := c.executeOnShard(0, kv.Operation{Kind: kv.Get, Key: key}).Version
		c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndDelete, Key: key, ExpectedVersion: version})
	}
	c.createKeys(0, "new", int(catchUpRetentionFactor*c.getNode(1).config.LogRetentionBytes/400))
	c.waitUntil("the log has passed the snapshot", func() bool { return c.getStatus(1).Shards[0].FirstIndex > snapshotIndex.Load()+1 })
	isHeld.Store(false)
	c.requireEqualReplicas()
	transferCount := 0
	for range transferNumbers.Range {
		transferCount++
	}
	require.Equal(t, 1, transferCount)
}

func TestFollowerBehindTheLogReceivesOnlyTheChangedKeys(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	c := startCluster(t, 1, slowDownElections, func(config *Config) { config.KeyCacheBytes = 1 << 20 })
	c.createKeys(0, "old", 100)
	require.NoError(t, c.getNode(1).Purge(t.Context()))
	c.createKeys(0, "shared", 10)
	c.requireEqualReplicas()
	disk := c.crashNode(3)
	version := c.executeOnShard(0, kv.Operation{Kind: kv.Get, Key: "old50"}).Version
	c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndDelete, Key: "old50", ExpectedVersion: version})
	c.createKeys(0, "new", 90)
	c.waitUntil("the log has passed the follower", func() bool { return c.getStatus(1).Shards[0].FirstIndex > 120 })
	c.network.setFilter(func(sent sentMessage) bool {
		for _, chunk := range sent.frame.GetSnapshotChunks() {
			for _, record := range chunk.Records {
				assert.NotEqual(t, "old99", string(record.Key))
			}
		}
		return true
	})
	c.startNode(3, disk)
	c.waitUntil("node 3 has installed a snapshot", func() bool { return c.getStatus(3).InstalledSnapshotCount == 1 })
	c.requireEqualReplicas()
}
