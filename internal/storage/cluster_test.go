package storage

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/kv"
)

const (
	testTimeout = time.Minute
	testTick    = 10 * time.Millisecond
	// quietPeriod is several election timeouts. Tests observe that something does not happen during it.
	quietPeriod   = 80 * testTick
	testDirectory = "/data"
)

var testNodeIDs = []NodeID{1, 2, 3}

// testCluster is three nodes with in-memory disks and a network that delivers at once or not at all.
type testCluster struct {
	t      testing.TB
	config Config
	disks  [4]*faultfs.Disk
	// diskHooks run before each disk operation, and may block or fail it.
	diskHooks  [4]atomic.Pointer[func(errorfs.Op) error]
	nodes      [5]atomic.Pointer[Node]
	isIsolated [5]atomic.Bool
	// filter, if set, returns false to drop a message.
	filter atomic.Pointer[func(from, to NodeID, message []byte) bool]
}

type testNetwork struct {
	cluster *testCluster
	from    NodeID
}

func (n testNetwork) Send(to NodeID, message []byte) {
	c := n.cluster
	message = bytes.Clone(message) // A filter may retain it.
	if filter := c.filter.Load(); c.isIsolated[n.from].Load() || c.isIsolated[to].Load() || (filter != nil && !(*filter)(n.from, to, message)) {
		return
	}
	if node := c.nodes[to].Load(); node != nil {
		node.Receive(n.from, message)
	}
}

// newCluster returns a cluster without running nodes, in which shard s prefers node s%3+1.
func newCluster(t testing.TB, shardCount int, config Config) *testCluster {
	for shard := range NodeID(shardCount) {
		config.Replicas = append(config.Replicas, []NodeID{shard%3 + 1, (shard+1)%3 + 1, (shard+2)%3 + 1})
	}
	return &testCluster{t: t, config: config}
}

// startCluster starts a cluster whose logs and caches are tiny.
func startCluster(t *testing.T, shardCount int, adjustments ...func(*Config)) *testCluster {
	t.Parallel()
	return startSerialCluster(t, shardCount, adjustments...)
}

// startSerialCluster is startCluster for a test that cannot call t.Parallel, as within synctest.Test.
func startSerialCluster(t *testing.T, shardCount int, adjustments ...func(*Config)) *testCluster {
	c := newCluster(t, shardCount, Config{
		ClusterID: "test", DataDirectory: testDirectory, TickInterval: testTick, RequestTimeout: testTimeout,
		LogSegmentBytes: 8 << 10, LogRetentionBytes: 32 << 10, KeyCacheBytes: 8 << 10, SnapshotChunkBytes: 2 << 10,
	})
	for _, adjust := range adjustments {
		adjust(&c.config)
	}
	t.Cleanup(func() {
		for _, id := range testNodeIDs {
			c.diskHooks[id].Store(nil)
		}
		for _, id := range testNodeIDs {
			c.crashNode(id)
		}
	})
	for _, id := range testNodeIDs {
		c.startNode(id, newDisk())
	}
	c.waitUntilBalanced()
	return c
}

func (c *testCluster) startNode(id NodeID, disk *faultfs.Disk) {
	config := c.config
	config.NodeID, config.Network = id, testNetwork{cluster: c, from: id}
	config.FS = errorfs.Wrap(disk.GetFS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if hook := c.diskHooks[id].Load(); hook != nil {
			return (*hook)(operation)
		}
		return nil
	}))
	if testing.Verbose() {
		config.Logger = slog.New(slog.NewTextHandler(os.Stderr, nil)).With("test", c.t.Name(), "node_id", id)
	}
	node, err := Open(config)
	require.NoError(c.t, err)
	c.disks[id] = disk
	c.nodes[id].Store(node)
	c.isIsolated[id].Store(false)
}

func newDisk() *faultfs.Disk { return faultfs.NewDisk(0) }

// copyDisk returns what the node's disk would hold after a power loss.
func (c *testCluster) copyDisk(id NodeID) *faultfs.Disk {
	disk := newDisk()
	disk.Restore(c.disks[id].TakeImage())
	return disk
}

// crashNode stops a node as a power loss would, and returns its disk.
func (c *testCluster) crashNode(id NodeID) *faultfs.Disk {
	c.isIsolated[id].Store(true)
	disk := c.copyDisk(id)
	if node := c.nodes[id].Swap(nil); node != nil {
		require.NoError(c.t, node.Close())
	}
	return disk
}

func (c *testCluster) getStatus(id NodeID) Status {
	if node := c.nodes[id].Load(); node != nil {
		return node.GetStatus()
	}
	return Status{Shards: make([]ShardStatus, len(c.config.Replicas))}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout waiting until %s:\n%+v\n%+v\n%+v", description, c.getStatus(1), c.getStatus(2), c.getStatus(3))
		}
	}
}

func (c *testCluster) waitUntilCaughtUp(id NodeID) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node %d has caught up", id), func() bool {
		return !slices.ContainsFunc(c.getStatus(id).Shards, func(s ShardStatus) bool { return s.Role != RoleFollower && s.Role != RoleLeader })
	})
}

func (c *testCluster) waitUntilBalanced() {
	c.t.Helper()
	for _, id := range testNodeIDs {
		c.waitUntilCaughtUp(id)
	}
	for shard, nodes := range c.config.Replicas {
		c.waitUntil("the preferred replica leads", func() bool { return c.getStatus(nodes[0]).Shards[shard].IsReadyLeader })
	}
}

// waitUntilIdentical waits until all replicas of each shard have applied the same entries, and compares them.
func (c *testCluster) waitUntilIdentical() {
	c.t.Helper()
	for shard := range c.config.Replicas {
		var indexes, hashes [3]uint64
		c.waitUntil("the replicas have applied the same entries", func() bool {
			for offset, id := range testNodeIDs {
				var err error
				if indexes[offset], hashes[offset], err = c.nodes[id].Load().HashReplica(shard); err != nil {
					return false
				}
			}
			return indexes[0] == indexes[1] && indexes[1] == indexes[2]
		})
		require.Equal(c.t, [3]uint64{hashes[0], hashes[0], hashes[0]}, hashes)
	}
}

// requireUnavailable checks that no node serves shard 0 during quietPeriod.
func (c *testCluster) requireUnavailable(ids ...NodeID) {
	c.t.Helper()
	for deadline := time.Now().Add(quietPeriod); time.Now().Before(deadline); time.Sleep(testTick) {
		for _, id := range ids {
			_, err := executeOperations(c.nodes[id].Load(), 0, kv.Operation{Kind: kv.Get, Key: "key"})
			require.ErrorIs(c.t, err, kv.ErrUnavailable)
		}
	}
}

func executeOperations(store kv.Store, shard int, operations ...kv.Operation) (results []kv.Result, err error) {
	var group sync.WaitGroup
	group.Add(1)
	store.Submit(shard, kv.Batch{Operations: operations}, func(actual []kv.Result, actualErr error) {
		results, err = actual, actualErr
		group.Done()
	})
	group.Wait()
	return results, err
}

// executeOnLeader retries operation on the connected nodes until one serves it.
func (c *testCluster) executeOnLeader(shard int, operation kv.Operation) (result kv.Result) {
	c.t.Helper()
	c.waitUntil("a node serves the operation", func() bool {
		return slices.ContainsFunc(testNodeIDs, func(id NodeID) bool {
			if c.isIsolated[id].Load() {
				return false
			}
			results, err := executeOperations(c.nodes[id].Load(), shard, operation)
			if err == nil {
				result = results[0]
			}
			return err == nil
		})
	})
	return result
}

func formatValue(key string) []byte { return fmt.Appendf(nil, "%-500s", key) }

// createKeys creates count keys with prefix. A mismatch means that an earlier attempt applied.
func (c *testCluster) createKeys(shard int, prefix string, count int) {
	c.t.Helper()
	for index := range count {
		key := fmt.Sprint(prefix, index)
		c.executeOnLeader(shard, kv.Operation{Kind: kv.CompareAndSwap, Key: key, Value: formatValue(key)})
	}
}

func (c *testCluster) requireKeys(shard int, prefix string, count int) {
	c.t.Helper()
	for index := range count {
		key := fmt.Sprint(prefix, index)
		require.Equal(c.t, formatValue(key), c.executeOnLeader(shard, kv.Operation{Kind: kv.Get, Key: key}).Value)
	}
}
