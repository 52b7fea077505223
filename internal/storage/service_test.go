package storage

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/kvtest"
)

// startLoadedCluster starts a parallel test with three nodes, three shards and a workload.
func startLoadedCluster(t *testing.T) (*cluster, *workload) {
	markParallel(t)
	c := startClusterWithOptions(t, clusterOptions{shardCount: 3})
	return c, c.startWorkload()
}

// TestConformanceOnThreeReplicas uses real files and the default sizes. Its long tick keeps a busy
// machine from causing an election, which the suite would report as a failed request.
func TestConformanceOnThreeReplicas(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	// The suite needs a store without elections. The election timeout is 5 s.
	const conformanceTick = 500 * time.Millisecond
	directory := t.TempDir()
	c := startClusterWithOptions(t, clusterOptions{adjustConfig: func(config *Config) {
		useRealFiles(config, directory)
		config.TickInterval, config.RequestTimeout = conformanceTick, testTimeout
	}})
	kvtest.Run(t, kvtest.Config{Store: c.machines[nodeA], ShardCount: 1})
	c.requireEqualReplicas()
	c.crashNodes(faultfs.KeepUnsynced, c.ids...)
}

func TestMessageFaults(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	c, load := startLoadedCluster(t)
	c.network.setFaults(lossyMessages)
	for _, id := range c.ids {
		load.waitForProgress()
		c.isolateNode(id)
		load.waitForProgress()
		c.network.unblockLinks()
	}
	load.finishAndCheck()
}

// TestMessageFaultsWithDemotions isolates the next node as soon as the previous one reports that it votes again.
func TestMessageFaultsWithDemotions(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startClusterWithOptions(t, clusterOptions{demotionTimeout: productionDemotionTimeout})
	load := c.startWorkload()
	c.network.setFaults(lossyMessages)
	for _, id := range c.ids {
		others := subtractNodes(c.ids, []NodeID{id})
		c.isolateNode(id)
		c.waitForMembers(others[0], others, []NodeID{id})
		load.waitForProgress()
		c.reconnectNode(id)
		c.waitUntil("the node votes again", func() bool { return c.hasRecovered(id) })
	}
	load.finishAndCheck()
}

// The shard may stop while the second node is isolated. It must lose nothing, and resume when that node returns.
func TestSecondIsolationBeforeAPromotionLosesNothing(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	c := startClusterWithOptions(t, clusterOptions{demotionTimeout: productionDemotionTimeout})
	load := c.startWorkload()
	c.network.setFaults(lossyMessages)
	for index, id := range c.ids {
		others := subtractNodes(c.ids, []NodeID{id})
		c.isolateNode(id)
		c.waitForMembers(others[0], others, []NodeID{id})
		load.waitForProgress()
		c.isolateNode(others[index%2])
		c.reconnectNode(id)
		time.Sleep(productionDemotionTimeout + quietPeriod)
		c.reconnectNode(others[index%2])
		load.waitForProgress()
		c.waitUntil("the node votes again", func() bool { return c.hasRecovered(id) })
	}
	load.finishAndCheck()
}

func TestServiceContinuesDuringOneWayPartitions(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	c, load := startLoadedCluster(t)
	for _, direction := range [][2][]NodeID{{{nodeA}, c.ids}, {c.ids, {nodeA}}, {{nodeA}, {nodeB}}} {
		c.waitUntilBalanced()
		c.network.blockLinks(direction[0], direction[1])
		time.Sleep(4 * electionTimeout)
		load.waitForProgress()
		c.network.unblockLinks()
	}
	load.finishAndCheck()
}

func TestLeaderFailoverAndBalance(t *testing.T) {
	c, load := startLoadedCluster(t)
	for _, id := range c.ids {
		c.crashNodes(faultfs.KeepUnsynced, id)
		load.waitForProgress()
		c.startNodes(id)
		c.waitUntilBalanced()
	}
	load.finishAndCheck()
}

func TestRestartOfAllNodesNeedsNoOperator(t *testing.T) {
	c, load := startLoadedCluster(t)
	for _, id := range c.ids {
		c.closeNode(id)
	}
	c.startNodes(c.ids...)
	load.waitForProgress()
	load.finishAndCheck()
}

// TestRestartedReplicaVotesAgain removes the other follower or the leader after each restart, so
// that progress needs the vote and the acknowledgments of the restarted replica.
func TestRestartedReplicaVotesAgain(t *testing.T) {
	c, load := startLoadedCluster(t)
	for _, id := range c.ids {
		c.crashNodes(faultfs.DropUnsynced, id)
		c.startNodes(id)
		c.waitUntilVoting(c.ids...)
		c.isolateNode(id%3 + 1)
		load.waitForProgress()
		c.network.unblockLinks()
	}
	load.finishAndCheck()
}

func TestSnapshotsAndLogTruncationUnderLoad(t *testing.T) {
	c, load := startLoadedCluster(t)
	c.isolateNode(nodeC)
	c.waitUntilLogsAreTruncated(nodeA, nodeB)
	c.network.setFaults(lossyMessages)
	c.network.unblockLinks()
	c.waitUntil("node C has installed a snapshot of each shard", func() bool { return c.machines[nodeC].getStatus().InstalledSnapshotCount >= 3 })
	load.finishAndCheck()
	for _, id := range c.ids {
		c.waitUntil("the log is within its retention limit", func() bool { return c.machines[id].getStatus().LogBytes <= logRetentionBytes })
	}
}

// waitUntilLogsAreTruncated waits until the nodes have discarded every entry that exists now, and more.
func (c *cluster) waitUntilLogsAreTruncated(ids ...NodeID) {
	c.t.Helper()
	const uncommittedMargin = 10
	for shard := range c.replicas {
		var commitIndex uint64
		for _, m := range c.machines {
			commitIndex = max(commitIndex, m.getShardStatus(shard).CommitIndex)
		}
		for _, id := range ids {
			c.waitUntil("the log is truncated", func() bool { return c.machines[id].getShardStatus(shard).FirstIndex > commitIndex+uncommittedMargin })
		}
	}
}

var diskFaults = map[string]faultfs.Faults{
	"read errors":  {ReadErrorProbability: 1},
	"write errors": {WriteErrorProbability: 1},
	"sync errors":  {SyncErrorProbability: 1},
	"full":         {IsFull: true},
}

func TestFailingDisk(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	for name, faults := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c, load := startLoadedCluster(t)
			for _, ids := range [][]NodeID{{nodeA}, c.ids} {
				failureCounts := make(map[NodeID]uint64)
				for _, id := range ids {
					failureCounts[id] = c.machines[id].getStatus().DiskFailureCount
				}
				c.setDiskFaults(faults, ids...)
				// The last of three nodes may never see its fault, because it has no I/O without a quorum.
				c.waitUntil("the nodes report their disks and have tried to reopen them", func() bool {
					maps.DeleteFunc(failureCounts, func(id NodeID, initialCount uint64) bool {
						status := c.machines[id].getStatus()
						return status.DiskError != "" && status.DiskFailureCount > initialCount+1
					})
					return len(failureCounts) <= len(ids)/2
				})
				if len(ids) == 1 {
					load.waitForProgress()
				}
				c.removeFaults()
				c.waitUntilVoting(c.ids...)
			}
			load.finishAndCheck()
		})
	}
}

// The nodes reopen their files while the pages of a failed sync are still readable, and then lose power.
func TestPowerLossAfterFailedSyncsLosesNothing(t *testing.T) {
	c := startCluster(t, 1, func(config *Config) {
		config.LogSegmentBytes, config.LogRetentionBytes, config.KeyCacheBytes = 256<<10, 1<<20, 1<<20
	})
	c.setDiskFaults(faultfs.Faults{SyncErrorProbability: 1, LosesPagesOnSyncError: true}, c.ids...)
	require.Error(t, (<-c.machines[nodeA].startOperation(kv.Operation{Kind: kv.CompareAndSwap, Key: "large", Value: bytes.Repeat([]byte("v"), 20<<10)})).err)
	c.removeFaults()
	c.waitUntilVoting(c.ids...)
	c.createKeys(0, "key", 10)
	c.crashNodes(faultfs.DropUnsynced, c.ids...)
	c.startNodes(c.ids...)
	c.requireKeys(0, "key", 10)
}

func TestSlowDisk(t *testing.T) {
	c, load := startLoadedCluster(t)
	c.setDiskFaults(faultfs.Faults{SyncLatency: 10 * electionTimeout}, nodeA)
	for range 5 {
		load.waitForProgress()
	}
	load.finishAndCheck()
}
