package storage

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/kv"
)

const backlogShardCount, backlogLimitBytes = 12, 512 << 10

// startBacklogCluster has a log that is never truncated for its size.
func startBacklogCluster(t *testing.T, budgetBytes int64) *cluster {
	return startCluster(t, backlogShardCount, func(config *Config) {
		config.MemoryPool = memory.NewPool(budgetBytes).FixLimit(memory.CommittedEntries, backlogLimitBytes)
		config.LogRetentionBytes = 1 << 30
	})
}

func (c *cluster) writeRandomValue(shard int, key string, valueBytes int) {
	value := make([]byte, valueBytes)
	rand.Read(value)
	c.executeOnShard(shard, kv.Operation{Kind: kv.CompareAndSwap, Key: key, Value: value})
}

// sumOverReplicas calls measure on the Raft loop of a node.
func (c *cluster) sumOverReplicas(id NodeID, measure func(*replica) int) int {
	inc, sums := c.getNode(id).current.Load(), make(chan int)
	inc.events.pushItem(func() {
		sum := 0
		for _, r := range inc.replicas {
			sum += measure(r)
		}
		sums <- sum
	})
	return <-sums
}

func (c *cluster) waitForEmptyBacklogs() {
	c.requireEqualReplicas()
	for _, id := range c.ids {
		c.waitUntil("the node has returned all memory", func() bool { return c.getNode(id).current.Load().committedBytes.GetUsedBytes() == 0 })
	}
}

func getTailBytes(r *replica) int { return r.log.tailBytes }

func TestTailsOfAllReplicasShareOneLimit(t *testing.T) {
	const budgetBytes, valueBytes = 8 << 20, 10 << 10
	c := startBacklogCluster(t, budgetBytes)
	writeValues := func(prefix string) {
		for index := range 20 * backlogShardCount {
			c.writeRandomValue(index%backlogShardCount, fmt.Sprint(prefix, index), valueBytes)
		}
	}
	waitForTails := func(maxBytes int, ids ...NodeID) {
		for _, id := range ids {
			c.waitUntil(fmt.Sprintf("the tails have at most %d bytes", maxBytes), func() bool { return c.sumOverReplicas(id, getTailBytes) <= maxBytes })
		}
	}
	writeValues("replicated")
	waitForTails(budgetBytes/tailBudgetDivisor, c.ids...)
	c.isolateNode(nodeC)
	writeValues("retained")
	waitForTails(budgetBytes/tailBudgetDivisor+backlogLimitBytes/4, nodeA, nodeB)
	c.reconnectNode(nodeC)
	c.waitForEmptyBacklogs()
}

func TestFollowerThatCannotFlushBoundsItsCommittedEntries(t *testing.T) {
	const valueBytes, followerShardCount = 100 << 10, backlogShardCount * 2 / 3
	c := startBacklogCluster(t, 8<<20)
	resume := c.stallOperations(nodeC, errorfs.OpCreate, ".sst")
	for index := range 5 * backlogShardCount {
		if shard := index % backlogShardCount; c.replicas[shard][0] != nodeC {
			c.writeRandomValue(shard, fmt.Sprint("key", index), valueBytes)
		}
	}
	// Entries that are not committed yet do not count, and each replica may have one.
	actualBytes := c.sumOverReplicas(nodeC, func(r *replica) int { return r.log.tailBytes + r.applier.store.GetTableBytes() })
	require.Less(t, actualBytes, backlogLimitBytes+2*followerShardCount*valueBytes)
	require.GreaterOrEqual(t, c.getNode(nodeC).current.Load().committedBytes.GetUsedBytes(), int64(backlogLimitBytes/2))
	resume()
	c.waitForEmptyBacklogs()
	for _, id := range c.ids {
		c.waitUntil("the tables are within the cache", func() bool {
			return c.sumOverReplicas(id, func(r *replica) int { return r.applier.store.GetTableBytes() }) < valueBytes
		})
	}
}

func TestFullBacklogStopsOnlyItsShardsAndLargeEntries(t *testing.T) {
	pool := memory.NewPool(1<<20).FixLimit(memory.CommittedEntries, 1000)
	inc := &incarnation{config: &Config{MemoryPool: pool}, committedBytes: memory.Account{Quota: pool.GetQuota(memory.CommittedEntries)}}
	slow, other := &replica{incarnation: inc, log: &replicaLog{}}, &replica{incarnation: inc, log: &replicaLog{}}
	smallBytes := other.getTailShareBytes()
	for _, step := range []struct {
		queuedBytes int
		expected    []bool
	}{{499, []bool{false, false, false}}, {500, []bool{true, false, false}}, {1000, []bool{true, true, false}}} {
		slow.setBacklogBytes(&slow.log.backlog.queuedBytes, step.queuedBytes)
		require.Equal(t, step.expected, []bool{slow.isBacklogFull(1), other.isBacklogFull(smallBytes + 1), other.isBacklogFull(smallBytes)}, "queuedBytes %d", step.queuedBytes)
	}
	slow.isDeleted = true
	slow.releaseBacklog()
	require.Zero(t, inc.committedBytes.GetUsedBytes())
}

func TestLogOfSmallEntriesIsTruncatedByItsEntryCount(t *testing.T) {
	const budgetBytes = 100 * budgetBytesPerEntry
	c := startCluster(t, 1, func(config *Config) { config.MemoryPool, config.LogRetentionBytes = memory.NewPool(budgetBytes), 1<<30 })
	const maxEntryCount = budgetBytes/budgetBytesPerEntry + entriesPerReplica
	for index := range 3 * maxEntryCount {
		c.writeRandomValue(0, fmt.Sprint("key", index), 1)
	}
	for _, id := range c.ids {
		c.waitUntil("the log is truncated", func() bool {
			status := c.machines[id].getShardStatus(0)
			return status.FirstIndex > 1 && status.LastIndex-status.FirstIndex < maxEntryCount
		})
	}
	c.requireEqualReplicas()
}
