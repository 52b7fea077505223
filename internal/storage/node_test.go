package storage

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/kvtest"
)

func openSingleNode(t *testing.T, config Config) *Node {
	isReady := make(chan struct{}, 16)
	config.OnLeaderChange = func(_ int, _ NodeID, isReadyLeader bool) {
		if isReadyLeader {
			isReady <- struct{}{}
		}
	}
	node, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	for range config.Replicas {
		<-isReady
	}
	return node
}

func newSingleNodeConfig(t *testing.T) Config {
	return Config{ClusterID: "cluster/a", NodeID: 1, DataDirectory: t.TempDir(), Replicas: [][]NodeID{{1}, {1}}, RequestTimeout: testTimeout}
}

func TestSingleReplicaConformance(t *testing.T) {
	kvtest.Run(t, kvtest.Config{Store: openSingleNode(t, newSingleNodeConfig(t)), ShardCount: 2})
}

func TestOpenRefusesUnsuitableDirectory(t *testing.T) {
	t.Parallel()
	config := newSingleNodeConfig(t)
	node := openSingleNode(t, config)
	_, err := executeOperations(node, 1, kv.Operation{Kind: kv.CompareAndSwap, Key: "key", Value: []byte("value")})
	require.NoError(t, err)
	_, err = Open(config)
	require.ErrorContains(t, err, "in use")
	require.NoError(t, node.Close())

	createDirectory := func(fileName string) string {
		directory := t.TempDir()
		file, err := vfs.Default.Create(directory+"/"+fileName, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		return directory
	}
	for expected, adjust := range map[string]func(*Config){
		`belongs to cluster "cluster%2Fa"`: func(c *Config) { c.ClusterID = "b" },
		"belongs to node 1":                func(c *Config) { c.NodeID = 2 },
		`contains "notes.txt"`:             func(c *Config) { c.DataDirectory = createDirectory("notes.txt") },
		"format version 1":                 func(c *Config) { c.DataDirectory = createDirectory("jubilee-storage-v1-other") },
		"holds shard 1":                    func(c *Config) { c.Replicas = [][]NodeID{{1}} },
		"shard 1 has replicas [1]":         func(c *Config) { c.Replicas, c.Network = [][]NodeID{{1}, {1, 2, 3}}, &process{} },
		"expected 1, 3 or 5 distinct":      func(c *Config) { c.Replicas = [][]NodeID{{1, 2, 2}} },
		"parameter Network is nil":         func(c *Config) { c.Replicas = [][]NodeID{{1, 2, 3}} },
		"parameter KeyCacheBytes is -1":    func(c *Config) { c.KeyCacheBytes = -1 },
		"parameter LogSegmentBytes is -1":  func(c *Config) { c.LogSegmentBytes = -1 },
	} {
		adjusted := config
		adjust(&adjusted)
		_, err := Open(adjusted)
		require.ErrorContains(t, err, expected)
	}
	results, err := executeOperations(openSingleNode(t, config), 1, kv.Operation{Kind: kv.Get, Key: "key"})
	require.NoError(t, err)
	require.Equal(t, "value", string(results[0].Value))
}

func TestOpenLeavesCorruptSingleReplicaInPlace(t *testing.T) {
	t.Parallel()
	disk := newDisk()
	config := newSingleNodeConfig(t)
	config.FS, config.DataDirectory = disk.GetFS(), testDirectory
	require.NoError(t, openSingleNode(t, config).Close())
	corruptFileHeaders(t, disk, "log", "segment")
	_, err := Open(config)
	require.ErrorContains(t, err, "corrupt")
	require.Empty(t, listDirectories(t, disk, damagedPrefix))
}

func TestLeadershipFailsOverAndReturns(t *testing.T) {
	c := startCluster(t, 3)
	c.createKeys(0, "key", 10)
	c.isolateNode(1)
	_, err := executeOperations(c.getNode(1), 0, kv.Operation{Kind: kv.CompareAndSwap, Key: "uncommitted"})
	require.ErrorIs(t, err, kv.ErrUnavailable)
	require.NotContains(t, err.Error(), "RequestTimeout")
	c.requireKeys(0, "key", 10)
	c.reconnectNode(1)
	c.waitUntilBalanced()
	c.requireEqualReplicas()
	require.Zero(t, c.executeOnShard(0, kv.Operation{Kind: kv.Get, Key: "uncommitted"}).Version)
}

func TestNodeTakesNoLeadershipWhileAnotherShardCatchesUp(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 2)
		disk := c.crashNode(1)
		c.createKeys(0, "key", 1)
		c.createKeys(1, "key", 10)
		dropAppends := func(sent sentMessage) bool {
			sent.frame.RaftMessages = slices.DeleteFunc(sent.frame.RaftMessages, func(raftMessage *storagepb.RaftMessage) bool {
				return sent.to == 1 && raftMessage.Shard == 1 && len(raftMessage.Entries) > 0
			})
			sent.frame.SnapshotChunks = slices.DeleteFunc(sent.frame.SnapshotChunks, func(chunk *storagepb.SnapshotChunk) bool { return chunk.Shard == 1 })
			c.deliverMessage(sentMessage{link: sent.link, data: encodeFrame(nil, sent.frame)})
			return false
		}
		c.network.setFilter(dropAppends)
		c.startNode(1, disk)
		c.waitUntil("shard 0 has caught up", func() bool { return c.getStatus(1).Shards[0].Role != RoleRecovering })
		var hasRequested atomic.Bool
		c.network.setFilter(func(sent sentMessage) bool {
			for _, raftMessage := range sent.frame.RaftMessages {
				hasRequested.CompareAndSwap(false, sent.from == 1 && raftpb.MessageType(raftMessage.Type) == raftpb.MsgTransferLeader)
			}
			return dropAppends(sent)
		})
		advanceClock(t, quietPeriod)
		require.False(t, hasRequested.Load())
		c.network.setFilter(nil)
		c.waitUntilBalanced()
	})
}

func TestCloseHandsOverLeadership(t *testing.T) {
	c := startCluster(t, 1, func(config *Config) { config.TickInterval = 100 * time.Millisecond })
	c.createKeys(0, "key", 10)
	c.requireEqualReplicas()
	var hasTransferred atomic.Bool
	c.network.setFilter(func(sent sentMessage) bool {
		for _, raftMessage := range sent.frame.RaftMessages {
			hasTransferred.CompareAndSwap(false, raftpb.MessageType(raftMessage.Type) == raftpb.MsgTimeoutNow)
		}
		return true
	})
	require.NoError(t, c.getNode(1).Close())
	require.True(t, hasTransferred.Load())
	c.requireKeys(0, "key", 10)
}

// stallLog blocks the log writes of a node until the returned function is called.
func (c *cluster) stallLog(id NodeID) (resume func()) {
	return c.stallOperations(id, errorfs.OpFileWriteAt, "/log/")
}

func TestOneStalledDiskDoesNotBlockTheGroup(t *testing.T) {
	for name, id := range map[string]NodeID{"leader": 1, "follower": 2} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			resume := c.stallLog(id)
			c.createKeys(0, "key", 100)
			resume()
			c.requireEqualReplicas()
		})
	}
}

func TestWriteIsNotAcknowledgedBeforeAMajorityHasSynced(t *testing.T) {
	c := startCluster(t, 1, func(config *Config) { config.RequestTimeout = quietPeriod })
	c.stallLog(1)
	c.stallLog(2)
	_, err := executeOperations(c.getNode(1), 0, kv.Operation{Kind: kv.CompareAndSwap, Key: "key"})
	require.ErrorIs(t, err, kv.ErrUnavailable)
}

func TestShardWithoutQuorumDoesNotPinTheLog(t *testing.T) {
	c := startCluster(t, 2)
	c.network.setFilter(func(sent sentMessage) bool {
		kept := sent.frame.RaftMessages[:0]
		for _, raftMessage := range sent.frame.RaftMessages {
			if raftMessage.Shard != 0 {
				kept = append(kept, raftMessage)
			}
		}
		sent.frame.RaftMessages = kept
		c.deliverMessage(sentMessage{link: sent.link, data: encodeFrame(nil, sent.frame)})
		return false
	})
	_, err := executeOperations(c.getNode(1), 0, kv.Operation{Kind: kv.CompareAndSwap, Key: "uncommitted"})
	require.ErrorIs(t, err, kv.ErrUnavailable)
	c.createKeys(1, "key", 300)
	c.waitUntil("the log is within its limit", func() bool { return c.getStatus(1).LogBytes <= c.getNode(1).config.LogRetentionBytes })
	c.network.setFilter(nil)
	c.startNode(1, c.crashNode(1))
	c.waitUntilBalanced()
	c.requireEqualReplicas()
	require.Zero(t, c.getStatus(1).DiskFailureCount)
}

func TestSnapshotSurvivesMessageFaultsAndRestarts(t *testing.T) {
	c := startCluster(t, 1)
	c.createKeys(0, "key", 50)
	disk := c.crashNode(3)
	deleted := c.executeOnShard(0, kv.Operation{Kind: kv.Get, Key: "key0"})
	c.executeOnShard(0, kv.Operation{Kind: kv.CompareAndDelete, Key: "key0", ExpectedVersion: deleted.Version})
	c.createKeys(0, "later", 150)
	for _, id := range []NodeID{1, 2} {
		c.waitUntil("the log is truncated", func() bool { return c.getStatus(id).Shards[0].FirstIndex > 100 })
	}
	var mutex sync.Mutex
	var chunkCount atomic.Int64
	random := rand.New(rand.NewPCG(1, 1))
	c.network.setFilter(func(sent sentMessage) bool {
		if len(sent.frame.SnapshotChunks)+len(sent.frame.SnapshotAcks) == 0 {
			return true
		}
		chunkCount.Add(int64(len(sent.frame.SnapshotChunks)))
		mutex.Lock()
		defer mutex.Unlock()
		if node := c.getNode(sent.to); node != nil && random.IntN(4) == 0 {
			time.AfterFunc(time.Duration(random.IntN(20))*time.Millisecond, func() { node.Receive(sent.from, sent.data) })
		}
		return random.IntN(5) > 0
	})
	c.startNode(3, disk)
	c.waitUntil("the transfer is in progress", func() bool { return chunkCount.Load() > 10 })
	c.startNode(3, c.crashNode(3))
	c.waitUntilVoting(3)
	c.startNode(3, c.crashNode(3))
	c.requireEqualReplicas()
	require.Zero(t, c.getStatus(3).DiskFailureCount)
}

func TestPendingRequestsAreBounded(t *testing.T) {
	t.Parallel()
	table := &requestTable{isAccepting: true, quota: memory.NewQuota(0)}
	var errs []error
	add := func() bool {
		return table.addRequest(&request{sizeBytes: maxPendingBytes / 2, onBatchDone: func(_ []kv.Result, err error) { errs = append(errs, err) }})
	}
	require.Equal(t, []bool{true, true, false}, []bool{add(), add(), add()})
	table.failAll("test")
	table.failAll("test")
	require.Len(t, errs, 3)
	require.ErrorIs(t, errs[0], kv.ErrUnavailable)
	require.True(t, add())
}
