package storage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

// dataLoss damages the disk of a node that is down. oldImage is an earlier copy of that disk.
type dataLoss func(c *cluster, id NodeID, oldImage faultfs.Image)

func wipeDisk(c *cluster, id NodeID, _ faultfs.Image) { c.machines[id].disk.Wipe() }

func restoreOldImage(c *cluster, id NodeID, oldImage faultfs.Image) {
	c.machines[id].disk.Restore(oldImage)
}

// corruptFiles damages each file whose path contains pattern, at a fraction of its size.
func corruptFiles(pattern string, fraction float64) dataLoss {
	return func(c *cluster, id NodeID, _ faultfs.Image) {
		c.machines[id].isCorruptionExpected.Store(true)
		files := c.listStateFiles(id, pattern)
		require.NotEmpty(c.t, files, "files that match %q", pattern)
		for _, file := range files {
			require.NoError(c.t, c.machines[id].disk.CorruptFile(file.Path, int64(fraction*float64(file.SizeBytes))))
		}
	}
}

// removeFiles deletes each file below the state directory whose path contains pattern.
func removeFiles(pattern string) dataLoss {
	return func(c *cluster, id NodeID, _ faultfs.Image) {
		c.machines[id].isCorruptionExpected.Store(true)
		disk, removedCount := c.machines[id].disk, 0
		for _, file := range disk.ListFiles(testDirectory + "/state") {
			if strings.Contains(file.Path, pattern) {
				require.NoError(c.t, disk.GetFS().Remove(file.Path))
				removedCount++
			}
		}
		require.Positive(c.t, removedCount, "files that match %q", pattern)
	}
}

// checkRebuild damages the disk of the leader of shard 0 under load. The rebuilt node must lead again.
func checkRebuild(t *testing.T, damage dataLoss) (damaged *machine) {
	runWithSimulatedClock(t, func(t *testing.T) { damaged = runRebuild(t, damage) })
	return damaged
}

func runRebuild(t *testing.T, damage dataLoss) *machine {
	c, load := startLoadedCluster(t)
	oldImage := c.machines[nodeA].disk.TakeImage()
	c.waitUntilLogsAreTruncated(nodeA)
	c.crashNodes(faultfs.DropUnsynced, nodeA)
	damage(c, nodeA, oldImage)
	c.startNodes(nodeA)
	c.waitUntilBalanced()
	load.waitForProgress()
	load.finishAndCheck()
	return c.machines[nodeA]
}

func TestEmptyDiskIsRebuilt(t *testing.T)   { checkRebuild(t, wipeDisk) }
func TestOldDiskCopyIsRebuilt(t *testing.T) { checkRebuild(t, restoreOldImage) }

func TestCorruptFileIsRebuilt(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for name, test := range map[string]struct {
		damage dataLoss
		// Damage is not always reported: it may hit bytes that are unused or that look like a torn write.
		mustBeReported bool
	}{
		"log header":   {corruptFiles("segment-", 0), true},
		"log frame":    {corruptFiles("segment-", 0.5), false},
		"table block":  {corruptFiles(".sst", 0.3), true},
		"table footer": {corruptFiles(".sst", 0.99999), true},
		"manifest":     {corruptFiles("MANIFEST-", 0.5), true},
	} {
		t.Run(name, func(t *testing.T) {
			if damaged := checkRebuild(t, test.damage); test.mustBeReported {
				require.True(t, damaged.isCorruptionReported.Load(), "the node reported the corruption")
			}
		})
	}
}

func TestMissingFileIsRebuilt(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for name, pattern := range map[string]string{
		"log": "/log/", "segments": "segment-", "engine": "/engine/", "tables": ".sst", "manifest": "MANIFEST-",
	} {
		t.Run(name, func(t *testing.T) { checkRebuild(t, removeFiles(pattern)) })
	}
}

// checkStalePair lets a write reach only A and B. Then A dies, B loses data, and C returns. B and C
// are a majority without the write, so they must neither vote nor serve until A is back.
func checkStalePair(t *testing.T, damage dataLoss, shouldRestartC bool) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{})
		c.writeValue("old", c.ids...)
		c.requireEqualReplicas()
		oldImage := c.machines[nodeB].disk.TakeImage()
		c.isolateNode(nodeC)
		if shouldRestartC {
			c.crashNodes(faultfs.DropUnsynced, nodeC)
		}
		c.writeValue("new", nodeA, nodeB)
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		// An isolated C may consider itself the leader until its election timeout.
		c.waitUntil("node C does not lead", func() bool { return c.machines[nodeC].getShardStatus(0).Role != RoleLeader })
		damage(c, nodeB, oldImage)

		var hasVoted atomic.Bool
		c.network.setFilter(func(sent sentMessage) bool {
			if sent.from == nodeB && (sent.hasRaftMessage(raftpb.MsgVoteResp) || sent.hasRaftMessage(raftpb.MsgVote)) {
				hasVoted.Store(true)
			}
			return true
		})
		c.network.unblockLinks()
		c.startNodes(nodeB, nodeC)
		c.requireNoService(nodeB, nodeC)
		require.False(t, hasVoted.Load(), "node B voted or campaigned")

		c.startNodes(nodeA)
		c.requireValue("new", c.ids...)
		c.waitUntilVoting(c.ids...)
		c.requireEqualReplicas()
		c.crashNodes(faultfs.DropUnsynced, nodeA)
		c.requireValue("new", nodeB, nodeC)
	})
}

func TestOldCopyAndLaggingReplicaWaitForCurrentDisk(t *testing.T) {
	t.Parallel()
	t.Run("C was cut off", func(t *testing.T) { checkStalePair(t, restoreOldImage, false) })
	t.Run("C was down", func(t *testing.T) { checkStalePair(t, restoreOldImage, true) })
}

// TestRestartedReplicaVotesWithinFiveSeconds uses the default timing on a simulated clock, so its
// bound concerns the protocol's timers and not the speed of the machine.
func TestRestartedReplicaVotesWithinFiveSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{shardCount: 3, adjustConfig: func(config *Config) {
			config.TickInterval, config.RequestTimeout = 0, 0
		}})
		// A crash sleeps while it holds a mutex. If a running node waits for it, the simulated clock stops.
		for _, id := range c.ids {
			defer c.closeNode(id)
		}
		c.network.setFaults(messageFaults{maxDelay: 10 * time.Millisecond})
		for _, ids := range [][]NodeID{{nodeA}, {nodeB}, c.ids} {
			value := fmt.Sprint(ids)
			c.writeValue(value, c.ids...)
			for _, id := range ids {
				c.closeNode(id)
			}
			time.Sleep(3 * time.Second)
			start := time.Now()
			c.startNodes(ids...)
			c.waitUntilVoting(c.ids...)
			t.Logf("nodes %v vote after %v", ids, time.Since(start))
			require.Less(t, time.Since(start), 5*time.Second)
			c.requireValue(value, c.ids...)
		}
	})
}

// TestCorruptTableIsFoundBeforeTheReplicaVotes damages a block that neither the start of a replica nor
// the first page of the scrub reads. The long tick keeps the scrub from reaching its second page.
func TestCorruptTableIsFoundBeforeTheReplicaVotes(t *testing.T) {
	t.Parallel()
	tickInterval := testTick
	c := startClusterWithOptions(t, clusterOptions{adjustConfig: func(config *Config) {
		config.TickInterval, config.RequestTimeout = tickInterval, testTimeout
		config.KeyCacheBytes, config.LogSegmentBytes, config.LogRetentionBytes = 0, 1<<20, 0
	}})
	value := make([]byte, 64<<10)
	for index := range 128 {
		c.executeOnLeader(kv.Operation{Kind: kv.CompareAndSwap, Key: fmt.Sprintf("%03d", index), Value: value}, c.ids...)
	}
	c.requireEqualReplicas()
	c.closeNode(nodeB)
	largest := slices.MaxFunc(c.listStateFiles(nodeB, ".sst"), func(a, b faultfs.File) int { return cmp.Compare(a.SizeBytes, b.SizeBytes) })
	corruptFiles(largest.Path, 0.9)(c, nodeB, faultfs.Image{})

	tickInterval = time.Hour
	c.startNodes(nodeB)
	c.waitUntil("node B reports the corruption", c.machines[nodeB].isCorruptionReported.Load)
	require.Equal(t, RoleFailed, c.machines[nodeB].getShardStatus(0).Role)

	tickInterval = testTick
	c.closeNode(nodeB)
	c.startNodes(nodeB)
	c.requireEqualReplicas()
}
