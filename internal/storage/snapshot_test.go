package storage

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

func TestSnapshotFinishesAfterTheLogHasBeenTruncatedPastIt(t *testing.T) {
	c := startCluster(t, 1, slowDownElections)
	c.crashNode(3)
	c.createKeys(0, "old", 150)
	c.waitUntil("the leader has truncated its log", func() bool { return c.getStatus(1).Shards[0].FirstIndex > 1 })
	var isHeld atomic.Bool
	var snapshotIndex atomic.Uint64
	var transferNumbers sync.Map
	isHeld.Store(true)
	c.filter.Store(new(func(_, _ NodeID, message []byte) bool {
		frame, _ := decodeFrame(message)
		for _, chunk := range frame.GetSnapshotChunks() {
			if chunk.SequenceNumber == 20 {
				snapshotIndex.Store(chunk.State.Applied.Index)
				transferNumbers.Store(chunk.TransferNumber, true)
				return !isHeld.Load()
			}
		}
		return true
	}))
	c.startNode(3, newDisk())
	c.waitUntil("the transfer is in progress", func() bool { return snapshotIndex.Load() > 0 })
	for index := range 100 {
		key := fmt.Sprint("old", index)
		version := c.executeOnLeader(0, kv.Operation{Kind: kv.Get, Key: key}).Version
		c.executeOnLeader(0, kv.Operation{Kind: kv.CompareAndDelete, Key: key, ExpectedVersion: version})
	}
	c.createKeys(0, "new", int(catchUpRetentionFactor*c.config.LogRetentionBytes/400))
	c.waitUntil("the log has passed the snapshot", func() bool { return c.getStatus(1).Shards[0].FirstIndex > snapshotIndex.Load()+1 })
	isHeld.Store(false)
	c.waitUntilIdentical()
	transferCount := 0
	for range transferNumbers.Range {
		transferCount++
	}
	require.Equal(t, 1, transferCount)
}
