package storage

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// The writes take 100 KiB/s, and the shard has 40 KiB.
func TestSlowRebuildDoesNotFillTheDiskOfTheLeader(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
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

func (c *cluster) setFreeBytes(id NodeID, freeBytes uint64) { //nolint:unparam // Each test names the node.
	for _, file := range c.machines[id].disk.ListFiles("/") {
		freeBytes += uint64(file.SizeBytes)
	}
	c.setDiskFaults(faultfs.Faults{CapacityBytes: freeBytes}, id)
}

func (c *cluster) countSnapshotRecords() *atomic.Int64 {
	var recordCount atomic.Int64
	var hasSecondChunk bool
	c.network.setFilter(func(sent sentMessage) bool {
		for _, chunk := range sent.frame.SnapshotChunks {
			if hasSecondChunk = hasSecondChunk || chunk.SequenceNumber > 0; !hasSecondChunk {
				recordCount.Store(0) // The first chunk is repeated until a starting node accepts it.
			}
			recordCount.Add(int64(len(chunk.Records)))
		}
		return true
	})
	return &recordCount
}

// startClusterWithStaleNode leaves node C stopped. It needs a whole snapshot of 100 KiB for each shard.
func startClusterWithStaleNode(t *testing.T, shardCount int, freeBytes uint64) *cluster {
	c := startCluster(t, shardCount, func(config *Config) { config.RebuildBytesPerSecond = 200 << 10 })
	overwriteAndPurge := func(ids ...NodeID) {
		for shard := range shardCount {
			c.overwriteShard(shard, 100, 1)
		}
		advanceClock(t, quietPeriod)
		for _, id := range ids {
			require.NoError(t, c.getNode(id).Purge(t.Context()))
		}
	}
	overwriteAndPurge(c.ids...)
	c.closeNode(nodeC)
	overwriteAndPurge(nodeA, nodeB)
	c.setFreeBytes(nodeC, freeBytes)
	return c
}

func TestSnapshotsThatFitOneAtATimeAreInstalled(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithStaleNode(t, 4, 280<<10)
		var shardOrder []uint32
		c.network.setFilter(func(sent sentMessage) bool {
			for _, chunk := range sent.frame.SnapshotChunks {
				if chunk.SequenceNumber > sizeSequenceNumber {
					shardOrder = append(shardOrder, chunk.Shard)
				}
			}
			return true
		})
		c.startNodes(nodeC)
		c.waitUntil("node C has installed all snapshots", func() bool {
			require.Zero(t, c.getStatus(nodeC).DiskFailureCount)
			return c.getStatus(nodeC).InstalledSnapshotCount == 4
		})
		c.network.setFilter(nil)
		require.Len(t, slices.Compact(shardOrder), 4, "no transfers overlap")
		require.Empty(t, c.getStatus(nodeC).SnapshotError)
		c.requireEqualReplicas()
	})
}

// A leader can start a transfer before the first Raft message of the restarted peer.
func TestTransferToARestartedPeerGetsItsWholeTimeout(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		advanceClock(t, 2*transferTimeoutTicks*testTick)
		for age, isExpired := range map[uint64]bool{0: false, transferTimeoutTicks + 1: true} {
			isCanceled := false
			c.runOnReplica(nodeA, func(r *replica) {
				peer := &replicaPeer{session: r.findPeer(nodeC).session, startTick: r.incarnation.tickCount - age}
				(&snapshotTransfer{cancel: func() { isCanceled = true }}).superviseTransfer(r, peer)
			})
			require.Equal(t, isExpired, isCanceled, "%d ticks after the restart", age)
		}
	})
}

func TestSnapshotThatFitsIsInstalledAlthoughTheRunsOfTheSenderDoNot(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithStaleNode(t, 1, 270<<10)
		c.overwriteKeys(45, 1)
		c.startNodes(nodeC)
		c.requireEqualReplicas()
	})
}

func TestSnapshotThatDoesNotFitWaitsWithoutTraffic(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for name, freeBytes := range map[string]uint64{"no space for the snapshot": 80 << 10, "no space for a merge beside it": 180 << 10} {
		t.Run(name, func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startClusterWithStaleNode(t, 1, freeBytes)
				recordCount := c.countSnapshotRecords()
				c.startNodes(nodeC)
				advanceClock(t, 10*quietPeriod)
				require.Zero(t, c.getStatus(nodeC).DiskFailureCount)
				require.LessOrEqual(t, recordCount.Load(), int64(4), "the first two chunks")
				require.Contains(t, c.getStatus(nodeC).SnapshotError, "shard 0 waits for disk space")
				require.Empty(t, c.getStatus(nodeC).ShardBytes)
				require.Less(t, c.getStatus(nodeC).ReservableBytes, c.getStatus(nodeA).ShardBytes[0])
				c.setFreeBytes(nodeC, 280<<10)
				c.requireEqualReplicas()
				require.Positive(t, c.getStatus(nodeC).ShardBytes[0])
			})
		})
	}
}

// holdChunks drops the chunks with sequenceNumber of the first shard that sends one, and waits for that.
func (c *cluster) holdChunks(sequenceNumber uint64) {
	var first atomic.Pointer[storagepb.SnapshotChunk]
	c.network.setFilter(func(sent sentMessage) bool {
		return !slices.ContainsFunc(sent.frame.SnapshotChunks, func(chunk *storagepb.SnapshotChunk) bool {
			return chunk.SequenceNumber == sequenceNumber && (first.CompareAndSwap(nil, chunk) || first.Load().Shard == chunk.Shard)
		})
	})
	c.waitUntil("a transfer is in progress", func() bool { return first.Load() != nil })
}

func TestLaterRoundDoesNotFillTheDiskOfTheReceiver(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithStaleNode(t, 1, 280<<10)
		c.startNodes(nodeC)
		c.holdChunks(20)
		c.overwriteKeys(300, 1)
		c.network.setFilter(nil)
		advanceClock(t, 10*quietPeriod)
		require.Zero(t, c.getStatus(nodeC).DiskFailureCount)
		require.NotEmpty(t, c.getStatus(nodeC).SnapshotError)
	})
}

func TestStalledTransferReleasesItsSpaceForAnother(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithStaleNode(t, 2, 280<<10)
		c.startNodes(nodeC)
		c.holdChunks(20)
		c.waitUntil("node C has installed the other snapshot", func() bool { return c.getStatus(nodeC).InstalledSnapshotCount == 1 })
	})
}

func TestPausedMoveTransfersNothing(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithStaleNode(t, 1, 1<<20)
		c.startNodes(nodeC)
		c.holdChunks(20)
		require.NoError(t, c.getNode(nodeC).SetPlacement(Placement{Shards: []Assignment{{Replicas: c.ids, PausedTarget: nodeC}}}))
		recordCount := c.countSnapshotRecords()
		advanceClock(t, 10*quietPeriod)
		require.LessOrEqual(t, recordCount.Load(), int64(2), "the held chunk")
		c.startMove(c.ids...)
		c.requireEqualReplicas()
	})
}

// limitSnapshotChunks lets the network carry one chunk per 10 ticks, which is 20 KiB/s. observe gets every message.
func (c *cluster) limitSnapshotChunks(observe func(sentMessage)) {
	var linkIdleTime time.Time
	c.network.setFilter(func(sent sentMessage) bool {
		observe(sent)
		chunkCount := len(sent.frame.SnapshotChunks)
		if chunkCount == 0 || time.Now().Before(linkIdleTime) {
			return chunkCount == 0
		}
		linkIdleTime = time.Now().Add(time.Duration(chunkCount) * 10 * testTick)
		return true
	})
}

// The writes take 100 KiB/s. With its retransmissions, the first round takes up to 13 s.
func TestRebuildEndsOnALinkThatIsSlowerThanTheWrites(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithStaleNode(t, 1, 1<<20)
		c.limitSnapshotChunks(func(sentMessage) {})
		c.startNodes(nodeC)
		c.overwriteKeys(100, 15)
		require.Positive(t, c.getStatus(nodeC).InstalledSnapshotCount)
		lag := c.machines[nodeA].getShardStatus(0).AppliedIndex - c.machines[nodeC].getShardStatus(0).AppliedIndex
		knownbug.ExpectFailure(t, "slow-rebuild-never-ends", func(t require.TestingT) {
			require.Less(t, lag, uint64(100), "the writes of one second")
		})
		c.network.setFilter(nil)
		c.requireEqualReplicas()
	})
}

func TestEachRoundOfASlowTransferIsInstalled(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithStaleNode(t, 1, 1<<20)
		var earlyChunk atomic.Pointer[sentMessage]
		var isComplete atomic.Bool
		c.limitSnapshotChunks(func(sent sentMessage) {
			if len(sent.frame.SnapshotChunks) > 0 && sent.frame.SnapshotChunks[0].SequenceNumber == 5 {
				earlyChunk.Store(&sent)
			}
			if slices.ContainsFunc(sent.frame.SnapshotAcks, (*storagepb.SnapshotAck).GetIsComplete) {
				isComplete.Store(true)
			}
		})
		c.startNodes(nodeC)
		appliedIndex := c.machines[nodeA].getShardStatus(0).AppliedIndex - 1
		for range 2 {
			for second := 0; c.machines[nodeC].getShardStatus(0).AppliedIndex <= appliedIndex; second++ {
				require.Less(t, second, 20, "no round was installed")
				c.overwriteKeys(100, 1)
			}
			appliedIndex = c.machines[nodeC].getShardStatus(0).AppliedIndex
			c.deliverMessage(*earlyChunk.Load())
		}
		require.False(t, isComplete.Load(), "the transfer continues")
		c.crashNode(nodeC)
		c.startNodes(nodeC)
		c.waitUntil("the copy has survived", func() bool { return c.machines[nodeC].getShardStatus(0).AppliedIndex >= appliedIndex })
		c.network.setFilter(nil)
		c.requireEqualReplicas()
	})
}
