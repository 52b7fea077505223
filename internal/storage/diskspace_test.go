package storage

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/kv"
)

// overwriteKeys writes incompressible values of 1 KiB to each of keyCount keys of shard 0, roundCount times.
func (c *cluster) overwriteKeys(keyCount, roundCount int) { c.overwriteShard(0, keyCount, roundCount) }

func (c *cluster) overwriteShard(shard, keyCount, roundCount int) {
	for index := range keyCount * roundCount {
		key, value := fmt.Sprint("random", index%keyCount), make([]byte, 1<<10)
		version := c.executeOnShard(shard, kv.Operation{Kind: kv.Get, Key: key}).Version
		_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, key, version))).Read(value)
		c.executeOnShard(shard, kv.Operation{Kind: kv.CompareAndSwap, Key: key, ExpectedVersion: version, Value: value})
		advanceClock(c.t, testTick)
	}
}

func startClusterWithSmallSegments(t *testing.T) *cluster {
	return startCluster(t, 1, func(config *Config) { config.LogRetentionBytes = 128 << 10 })
}

func TestLogForAStalledFollowerDoesNotFillTheDisk(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithSmallSegments(t)
		c.setDiskFaults(faultfs.Faults{CapacityBytes: 300 << 10}, nodeA, nodeB)
		resume := c.stallLog(nodeC)
		c.overwriteKeys(1, 400)
		require.Zero(t, c.getStatus(nodeA).DiskFailureCount)
		resume()
		c.requireEqualReplicas()
	})
}

func TestFullNodeReopensAndReleasesItsLog(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithSmallSegments(t)
		c.setDiskFaults(faultfs.Faults{CapacityBytes: 1 << 20}, nodeC)
		c.overwriteKeys(1, 100)
		c.closeNode(nodeC)
		usage, err := c.machines[nodeC].disk.GetFS().GetDiskUsage(testDirectory)
		require.NoError(t, err)
		c.setDiskFaults(faultfs.Faults{CapacityBytes: usage.UsedBytes}, nodeC)
		c.startNodes(nodeC)
		c.waitUntilVoting(nodeC)
		c.overwriteKeys(1, 100)
		c.requireEqualReplicas()
	})
}

func TestDirectoryThatIsEmptiedWhileTheNodeRunsOpensAgain(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.createKeys(0, "old", 10)
		advanceClock(t, quietPeriod)
		require.NoError(t, c.machines[nodeC].disk.GetFS().RemoveAll(testDirectory))
		c.waitUntil("node C detects the loss", func() bool { return c.getStatus(nodeC).DiskFailureCount > 0 })
		c.waitUntilVoting(nodeC)
		_, err := c.machines[nodeC].disk.GetFS().Stat(path.Join(testDirectory, lockName))
		require.NoError(t, err)
		c.closeNode(nodeC)
		c.startNodes(nodeC)
		c.requireEqualReplicas()
	})
}

func TestIdleNodeNoticesADeletedPartOfItsState(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.createKeys(0, "old", 10)
		c.machines[nodeC].isCorruptionExpected.Store(true) // An engine without a log is corrupt.
		for _, name := range []string{"", "log", "engine"} {
			advanceClock(t, quietPeriod)
			failureCount := c.getStatus(nodeC).DiskFailureCount
			require.NoError(t, c.machines[nodeC].disk.GetFS().RemoveAll(path.Join(testDirectory, stateName, name)))
			c.waitUntil("node C detects the loss of state/"+name, func() bool { return c.getStatus(nodeC).DiskFailureCount > failureCount })
			c.waitUntilVoting(nodeC)
			c.requireEqualReplicas()
		}
	})
}

func TestIdleNodeNoticesDeletedLogFiles(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.createKeys(0, "old", 10)
		c.machines[nodeC].isCorruptionExpected.Store(true)
		advanceClock(t, quietPeriod)
		fs, directory := c.machines[nodeC].disk.GetFS(), path.Join(testDirectory, stateName, "log")
		names, err := fs.List(directory)
		require.NoError(t, err)
		for _, name := range names {
			require.NoError(t, fs.Remove(path.Join(directory, name)))
		}
		advanceClock(t, 3*directoryPollTicks*testTick)
		failureCount := c.getStatus(nodeC).DiskFailureCount
		knownbug.ExpectFailure(t, "deleted-log-files-unnoticed", func(t require.TestingT) { require.NotZero(t, failureCount) })
	})
}

func TestRunningNodeRefusesTheDirectoryOfAnotherNode(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		getIdentityPath := func(id NodeID) string {
			return path.Join(testDirectory, formatIdentity(FormatVersion, &c.getNode(id).config))
		}
		require.NoError(t, c.machines[nodeC].disk.GetFS().Rename(getIdentityPath(nodeC), getIdentityPath(nodeB)))
		c.waitUntil("node C refuses the directory", func() bool { return strings.Contains(c.getStatus(nodeC).DiskError, "belongs to node 2") })
	})
}

func TestFullNodeWithMoreUnflushedKeysThanItsReserveRecoversOnceItHasSpace(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1, func(config *Config) { config.LogRetentionBytes, config.KeyCacheBytes = 256<<10, 1<<20 })
		c.setDiskFaults(faultfs.Faults{CapacityBytes: 1 << 20}, c.ids...)
		c.overwriteKeys(100, 1)
		c.setFreeBytes(nodeC, 0)
		c.overwriteKeys(100, 12)
		require.Positive(t, c.getStatus(nodeC).DiskFailureCount)
		require.Zero(t, c.getStatus(nodeA).DiskFailureCount+c.getStatus(nodeB).DiskFailureCount)
		c.setFreeBytes(nodeC, 1<<20)
		c.requireEqualReplicas()
	})
}

func TestPurgeThatDoesNotFitFailsWithoutADiskFailure(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithSmallSegments(t)
		c.overwriteKeys(400, 1)
		c.requireEqualReplicas()
		require.NoError(t, c.getNode(nodeC).Purge(t.Context()))
		c.setFreeBytes(nodeC, 200<<10)
		c.overwriteKeys(2, 1)
		c.requireEqualReplicas()
		require.ErrorIs(t, c.getNode(nodeC).Purge(t.Context()), engine.ErrInsufficientSpace)
		c.overwriteKeys(2, 1)
		c.requireEqualReplicas()
		require.Zero(t, c.getStatus(nodeC).DiskFailureCount)
		c.setFreeBytes(nodeC, 1<<20)
		require.NoError(t, c.getNode(nodeC).Purge(t.Context()))
	})
}
