package storage

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

const uncachedKeyCount = 300

// startUncachedCluster starts a cluster with the default RequestTimeout, whose keys are only in table files.
func startUncachedCluster(t *testing.T, loaderCount int) *cluster {
	c := startClusterWithOptions(t, clusterOptions{adjustConfig: func(config *Config) {
		config.TickInterval, config.RequestTimeout, config.KeyCacheBytes = simulatedTick, 5*time.Second, 1
		config.TakeRequestCount, config.MinBalancedRate = func(int) uint64 { return 0 }, 1000
		config.loaderCount = loaderCount
	}})
	c.createKeys(0, "key", uncachedKeyCount)
	for _, id := range c.ids {
		require.NoError(t, c.getNode(id).Purge(t.Context()))
	}
	c.waitUntilBalanced()
	return c
}

// throttleTableReads makes the node's disk serve one read of a table file at a time, in readDuration.
func (c *cluster) throttleTableReads(id NodeID, readDuration time.Duration) {
	semaphore := make(chan struct{}, 1)
	c.machines[id].diskHook.Store(new(func(operation errorfs.Op) error { //nolint:unparam // The signature is that of a disk hook.
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			semaphore <- struct{}{}
			time.Sleep(readDuration)
			<-semaphore
		}
		return nil
	}))
}

// readUncachedKeys sends the leader 50 reads per second for a minute. It returns the number of failed reads, and of elections.
func (c *cluster) readUncachedKeys() (failureCount int, electionCount uint64) {
	const interval, duration = 20 * time.Millisecond, time.Minute
	initialTerm := c.machines[nodeB].getShardStatus(0).Term
	var completions []<-chan outcome
	for index := range int(duration / interval) {
		if leader := c.getNode(nodeB).GetLeader(0); leader != 0 {
			completions = append(completions, c.machines[leader].startOperation(kv.Operation{Kind: kv.Get, Key: fmt.Sprint("key", index%uncachedKeyCount)}))
		}
		time.Sleep(interval)
	}
	for _, completion := range completions {
		if (<-completion).err != nil {
			failureCount++
		}
	}
	return failureCount, c.machines[nodeB].getShardStatus(0).Term - initialTerm
}

func TestLeaderWithSlowReadsHandsOverUntilTheyAreFast(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startUncachedCluster(t, 1)
		require.Equal(t, nodeA, c.getNode(nodeB).GetLeader(0))
		c.throttleTableReads(nodeA, 250*time.Millisecond)
		_, initialElectionCount := c.readUncachedKeys()
		failureCount, laterElectionCount := c.readUncachedKeys()
		require.Zero(t, failureCount)
		require.EqualValues(t, 1, initialElectionCount)
		require.Zero(t, laterElectionCount)

		c.machines[nodeA].diskHook.Store(nil)
		advanceClock(t, 30*time.Second)
		require.Equal(t, nodeA, c.getNode(nodeB).GetLeader(0))
	})
}

// No read waits for half of RequestTimeout behind those of the other loaders, which would be a stall.
func TestLeaderStaysIfAllDisksHaveSlowReads(t *testing.T) {
	for readDuration, loaderCount := range map[time.Duration]int{60 * time.Millisecond: 1, 200 * time.Millisecond: 8, 900 * time.Millisecond: 1} {
		t.Run(readDuration.String(), func(t *testing.T) {
			runWithSimulatedClock(t, func(t *testing.T) {
				c := startUncachedCluster(t, loaderCount)
				for _, id := range c.ids {
					c.throttleTableReads(id, readDuration)
				}
				failureCount, electionCount := c.readUncachedKeys()
				require.Positive(t, failureCount)
				require.Zero(t, electionCount)

				for _, id := range []NodeID{nodeB, nodeC, nodeA} {
					c.machines[id].diskHook.Store(nil)
					time.Sleep(time.Second)
				}
				_, electionCount = c.readUncachedKeys()
				require.Zero(t, electionCount, "after the fault")
			})
		})
	}
}

func TestShardOfANodeWithSlowReadsMovesToTheOnlyFastDisk(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startUncachedCluster(t, 1)
		c.throttleTableReads(nodeA, 250*time.Millisecond)
		c.throttleTableReads(nodeB, 250*time.Millisecond)
		_, electionCount := c.readUncachedKeys()
		require.EqualValues(t, 1, electionCount)
		require.Equal(t, nodeC, c.getNode(nodeB).GetLeader(0))
	})
}

func TestSaturatedHealthyDiskHasNoReadBacklog(t *testing.T) {
	var prober readProber
	prober.observeBatch(time.Second, 400)
	require.Zero(t, prober.backlogCount.Load())
	prober.observeBatch(time.Second, 4)
	require.EqualValues(t, 1, prober.backlogCount.Load())
}

// Each read waits behind those of 7 other loaders. A first stall can precede the reports of the peers, so the shard
// may visit each of them before it returns to its preferred leader.
func TestLeadersDoNotAlternateWhileReadsStallOnAllDisks(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startUncachedCluster(t, 8)
		for _, id := range c.ids {
			c.throttleTableReads(id, 900*time.Millisecond)
		}
		_, electionCount := c.readUncachedKeys()
		require.LessOrEqual(t, electionCount, uint64(len(c.ids)))
		_, electionCount = c.readUncachedKeys()
		require.Zero(t, electionCount)
	})
}
