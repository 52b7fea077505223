//go:build unix

package storage

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

const (
	// The transmission of one value of slowValueBytes takes longer than the longest election timeout.
	slowValueBytes     = 6 << 20
	linkBytesPerSecond = 4 << 20
)

// slowCluster has the default timeouts on a simulated clock. Each link delivers in order, at linkBytesPerSecond.
type slowCluster struct {
	*cluster
	sentBytes   atomic.Int64
	initialTerm uint64
}

func runWithSlowCluster(t *testing.T, logRetentionBytes int64, test func(*testing.T, *slowCluster)) {
	runWithSlowShards(t, 1, logRetentionBytes, test)
}

func runWithSlowShards(t *testing.T, shardCount int, logRetentionBytes int64, test func(*testing.T, *slowCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &slowCluster{cluster: newCluster(t, clusterOptions{shardCount: shardCount, adjustConfig: func(config *Config) {
			*config = Config{
				ClusterID: config.ClusterID, NodeID: config.NodeID, Replicas: config.Replicas, Network: config.Network, FS: config.FS,
				DataDirectory: testDirectory, LogSegmentBytes: 8 << 10, LogRetentionBytes: logRetentionBytes,
			}
		}})}
		var links [4][4]chan []byte
		var group sync.WaitGroup
		for _, from := range testNodeIDs {
			for _, to := range testNodeIDs {
				links[from][to] = make(chan []byte, 1<<12)
				defer close(links[from][to])
				group.Go(func() { c.deliverSlowly(from, to, links[from][to]) })
			}
		}
		t.Cleanup(group.Wait)
		c.network.setFilter(func(sent sentMessage) bool {
			c.sentBytes.Add(int64(len(sent.data)))
			links[sent.from][sent.to] <- sent.data
			return false
		})
		for _, id := range testNodeIDs {
			c.startNode(id, newDisk())
			defer c.crashNode(id)
		}
		c.waitUntilBalanced()
		c.initialTerm = c.getStatus(1).Shards[0].Term
		test(t, c)
	})
}

func (c *slowCluster) deliverSlowly(from, to NodeID, messages <-chan []byte) {
	for message := range messages {
		time.Sleep(time.Duration(len(message)) * time.Second / linkBytesPerSecond)
		if node := c.getNode(to); node != nil {
			node.Receive(from, message)
		}
	}
}

// interceptLeaderLog calls hook before each operation of one kind on the Raft log of node 1.
func (c *slowCluster) interceptLeaderLog(kind errorfs.OpKind, hook func()) {
	var intercept errorfs.InjectorFunc = func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.Contains(operation.Path, "/log/") {
			hook()
		}
		return nil
	}
	c.machines[1].diskHook.Store(new(intercept.MaybeError))
}

func (c *slowCluster) createLargeValue() {
	results, err := executeOperations(c.getNode(1), 0, newCreation(slowValueBytes))
	require.NoError(c.t, err)
	require.False(c.t, results[0].Mismatch)
}

// requireUndisturbed waits for the followers. It requires no election, and one transmission of the value to each.
func (c *slowCluster) requireUndisturbed() {
	c.waitUntil("the followers have applied the leader's log", func() bool {
		expected := c.getStatus(1).Shards[0].AppliedIndex
		return c.getStatus(2).Shards[0].AppliedIndex == expected && c.getStatus(3).Shards[0].AppliedIndex == expected
	})
	c.requireEqualReplicas()
	for _, id := range testNodeIDs {
		require.Equal(c.t, c.initialTerm, c.getStatus(id).Shards[0].Term, "term of node %d", id)
	}
	require.InDelta(c.t, 2, float64(c.sentBytes.Load())/slowValueBytes, 0.5, "copies of the value on the network")
}

func TestLargeEntryOnASlowLinkCausesNoElection(t *testing.T) {
	runWithSlowCluster(t, 0, func(_ *testing.T, c *slowCluster) {
		c.createLargeValue()
		c.requireUndisturbed()
	})
}

func TestSlowReadOfALargeEntryCausesNoElection(t *testing.T) {
	runWithSlowCluster(t, 0, func(t *testing.T, c *slowCluster) {
		disk := c.crashNode(2)
		c.createLargeValue()
		var readCount atomic.Int64
		c.interceptLeaderLog(errorfs.OpFileReadAt, func() {
			readCount.Add(1)
			time.Sleep(3 * time.Second)
		})
		c.startNode(2, disk)
		c.requireUndisturbed()
		require.EqualValues(t, 1, readCount.Load())
	})
}

func TestSlowWriteOfALargeEntryCausesNoHandover(t *testing.T) {
	runWithSlowCluster(t, 0, func(_ *testing.T, c *slowCluster) {
		// Above half of RequestTimeout, after which a small write counts as stalled.
		const writeDuration = 3 * time.Second
		var isDelayed atomic.Bool
		c.interceptLeaderLog(errorfs.OpFileWriteAt, func() {
			if !isDelayed.Swap(true) {
				time.Sleep(writeDuration)
			}
		})
		c.createLargeValue()
		time.Sleep(writeDuration)
		c.requireUndisturbed()
		require.True(c.t, isDelayed.Load())
	})
}

func TestLargeSnapshotChunkOnASlowLinkIsSentOnce(t *testing.T) {
	runWithSlowCluster(t, 32<<10, func(t *testing.T, c *slowCluster) {
		c.crashNode(2)
		c.createLargeValue()
		c.createKeys(0, "key", 100)
		c.waitUntil("the leader has truncated its log", func() bool { return c.getStatus(1).Shards[0].FirstIndex > 2 })
		c.startNode(2, newDisk())
		// Without node 3, the leader keeps its quorum only if node 2 receives heartbeats during the snapshot.
		c.waitUntil("the empty replica follows the leader", func() bool { return c.getStatus(2).Shards[0].Leader == 1 })
		c.isolateNode(3)
		c.waitUntilVoting(2)
		c.reconnectNode(3)
		c.executeOnShard(0, kv.Operation{Kind: kv.Get, Key: "key0"})
		c.requireUndisturbed()
		require.EqualValues(t, 1, c.getStatus(2).InstalledSnapshotCount)
	})
}

func TestCloseOnASlowDiskSkipsFlushes(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		const shardCount = 12
		c := startClusterWithOptions(t, clusterOptions{nodeCount: 1, shardCount: shardCount, adjustConfig: func(config *Config) {
			config.KeyCacheBytes, config.LogRetentionBytes = 16<<20, 16<<20 // No flush precedes Close.
		}})
		for shard := range shardCount {
			c.createKeys(shard, "key", 1)
		}
		c.machines[1].diskHook.Store(new(errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "/engine/") {
				time.Sleep(time.Second)
			}
			return nil
		}).MaybeError))
		startTime := time.Now()
		c.closeNode(1)
		require.Less(t, time.Since(startTime), 2*closeFlushTimeout)

		c.machines[1].diskHook.Store(nil)
		c.startNodes(1)
		for shard := range shardCount {
			require.NotZero(t, c.executeOnShard(shard, kv.Operation{Kind: kv.Get, Key: "key0"}).Version, "shard %d", shard)
		}
	})
}
