package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startSlowRebuild gives node C an empty disk. At the rate limit, each shard takes 200 s to reach it.
func startSlowRebuild(t *testing.T, shardCount int) *cluster {
	c := startCluster(t, shardCount, func(config *Config) { config.RebuildBytesPerSecond = 1 << 10 })
	for shard := range shardCount {
		c.assignShard(shard, nodeA, nodeB, nodeC)
	}
	c.deliverPlacement(c.ids...)
	c.waitUntilBalanced()
	for shard := range shardCount {
		c.overwriteShard(shard, 200, 1)
	}
	c.crashNode(nodeC)
	c.startNode(nodeC, newDisk())
	advanceClock(t, 20*time.Second)
	require.Zero(t, c.getStatus(nodeC).InstalledSnapshotCount, "a shard that serves keeps the rate limit")
	return c
}

// requirePromptResumption makes nodes A and C the only members of shard, and checks the time until it serves.
func (c *cluster) requirePromptResumption(shard int) {
	startTime, generation := time.Now(), c.machines[nodeA].getShardStatus(shard).Configuration.Generation
	require.NoError(c.t, c.getNode(nodeA).ForceConfiguration(c.t.Context(), ForcedConfiguration{
		Shard: shard, ExpectedGeneration: generation, SecondVoter: nodeC, RequestTime: startTime,
	}))
	c.waitUntil("the shard serves in its new history", func() bool {
		status := c.machines[nodeA].getShardStatus(shard)
		return status.IsReadyLeader && status.Configuration.HistoryID > 0 && status.Term > status.Configuration.HistoryID
	})
	require.Less(c.t, time.Since(startTime), time.Second, "one chunk takes 2 s at the rate limit")
	require.Positive(c.t, c.machines[nodeC].getShardStatus(shard).AppliedIndex, "the shard serves only from two disks")
}

func TestSnapshotThatBlocksCommitsHasNoRateLimit(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startSlowRebuild(t, 1)
		c.crashNode(nodeB)
		c.requirePromptResumption(0)
	})
}

func TestSnapshotThatBlocksCommitsWaitsForNoOther(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startSlowRebuild(t, maxOutgoingTransfers+1)
		c.requirePromptResumption(slices.IndexFunc(c.getStatus(nodeA).Shards, func(shard ShardStatus) bool {
			return !slices.ContainsFunc(shard.Progress, func(progress ReplicaProgress) bool { return progress.SnapshotBytes > 0 })
		}))
	})
}
