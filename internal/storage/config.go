package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/storage/commitgossip"
)

// NodeID identifies a storage node. Zero means no node.
type NodeID = uint64

// Network carries messages between storage nodes. It may drop, delay, duplicate and reorder them.
type Network interface {
	// Send queues message for Node.Receive on the node to. It must not block, and it is called
	// concurrently. It must not retain message. A message has at most MaxMessageBytes.
	Send(to NodeID, message []byte)
}

// MaxMessageBytes bounds the size of a message between storage nodes.
const MaxMessageBytes = 64 << 20

const (
	maxSnapshotChunkBytes = 16 << 20
	// Configuration entries are smaller than minLargeValueBytes. One entry above maxLargeValueBytes fills Raft's window.
	minLargeValueBytes = 256
	maxLargeValueBytes = maxInflightBytes
)

// Config configures a Node. A zero tuning parameter selects its default.
type Config struct {
	// ClusterID and NodeID identify the owner of DataDirectory.
	ClusterID string
	NodeID    NodeID
	// DataDirectory is created if it does not exist. It must be empty or belong to this node.
	DataDirectory string
	// FS is the file system. The default is vfs.Default.
	FS          vfs.FS
	isDefaultFS bool
	// RuntimeDirectory is an existing directory in memory, which outlasts the process and is part of no copy of a disk. Without
	// it, two voters that both restart wait for a demoted third replica. RuntimeFS is its file system, by default vfs.Default.
	RuntimeDirectory string
	RuntimeFS        vfs.FS
	// InstallationID distinguishes copies of one cluster that share RuntimeDirectory. The sync records of another DataDirectory
	// count only if it is equal.
	InstallationID string
	// RecordDirectory is an existing directory on a disk, apart from DataDirectory. It is written only with Placement.AssumesNoDiskRollback.
	// Without it, that setting does not cover a reboot. RecordFS is its file system, by default vfs.Default.
	RecordDirectory string
	RecordFS        vfs.FS
	// Replicas lists the initial nodes of each shard, indexed by shard, with the preferred leader first.
	// It is the same on all nodes for the life of the cluster. A node that joins later is not in it.
	Replicas [][]NodeID
	// Placement, if set, is the table that applies until Node.SetPlacement. The default is Replicas.
	Placement *Placement
	// IsPlacementCurrent is consulted when two or more voters of a shard have empty disks, as at the first
	// start. They cannot tell whether the shard has moved to other nodes, so they wait until it returns true:
	// the node has been given a table that was current at some time after Open, or the cluster is new.
	// Nil means true, which is safe if shards never move. It must not block.
	IsPlacementCurrent func(shard int) bool
	// MayStartEmpty is consulted when no voter of a shard has any data. That is so in a new cluster, and
	// after the loss of all their disks. The replica waits until it returns true, until another one has
	// data, or for Node.BootstrapShard. Nil means true. It must not block.
	MayStartEmpty func() bool
	// KnownCommits gets the commits of this node's leaders. The caller exchanges them with other nodes. A replica does not lead
	// while it lacks one. The default is a table of its own.
	KnownCommits *commitgossip.Table
	// Network may be nil if every hosted shard has one replica.
	Network Network
	// Loop runs Raft and the log writes, and must outlive the node. The default is one of its own.
	Loop *eventloop.Loop
	// OnLeaderChange, if set, reports the leader of a hosted shard (zero if unknown). isReadyLeader
	// means that this node serves the shard. Two periods of service are always separated by a call
	// with isReadyLeader false. Calls are sequential, may start before Open returns, and must not block.
	OnLeaderChange func(shard int, leader NodeID, isReadyLeader bool)
	// OnHandoverPlanned, if set, is called 15 ticks before a handover that is not urgent, of a shard for which
	// TakeRequestCount has reported requests. The handover may be canceled. It must not block.
	OnHandoverPlanned func(shard int)
	// IsReadyForHandover, if set, delays such a handover by up to 45 further ticks while it returns false. It must not block.
	IsReadyForHandover func(shard int) bool
	// OnDirectoryEmptied, if set, is called when the running node has claimed DataDirectory again after the loss of its
	// contents. The caller then writes its own files there again. It must not block.
	OnDirectoryEmptied func()
	// MemoryPool bounds the frames and entries in memory. The default is a Pool for the whole process.
	MemoryPool *memory.Pool
	// VersionGate says which frames the node may send, and which formats it may store.
	VersionGate *version.Gate
	// CompleteRetainedCopy, if set, durably adds the caller's own files to the copy of DataDirectory that the node keeps
	// when it learns that an operator has given up its data.
	CompleteRetainedCopy func(directory string) error
	// TakeRequestCount, if set, returns the number of requests that the user of the store has served on a shard
	// since the last call. A node whose leaders get more than MinBalancedRate requests per second then moves
	// leaders to less busy replicas, and so does a loaded node that is slower than its peers. It must not block.
	TakeRequestCount func(shard int) uint64
	MinBalancedRate  float64
	// GetQueueing, if set, returns the time for which those requests wait in the node. It must not block.
	GetQueueing func() time.Duration
	// CountSegments, if set, returns the sent and the lost TCP segments of the connection to peer. It must not block.
	CountSegments func(peer NodeID) (sentCount, lostCount uint32)
	// RevocationVersion, if set, is sent in each frame, and raised to that of a received frame before that has any effect.
	RevocationVersion *RisingVersion
	// Logger defaults to discarding all records.
	Logger *slog.Logger

	// TickInterval is the unit of Raft timing: a heartbeat is sent every 3 ticks, and an election
	// starts after 10 to 12 ticks without one. The default is 50 ms.
	TickInterval time.Duration
	// RequestTimeout bounds the time until a request fails with kv.ErrUnavailable. The default is 5 s.
	RequestTimeout time.Duration
	// DemotionTimeout is the time without a message from a node after which its voters become learners. Those cannot
	// replace another voter until they have caught up, so it exceeds an ordinary restart or pause. The default is 6 s.
	DemotionTimeout time.Duration
	// LogSegmentBytes is the size of one Raft log file. The default is 16 MiB.
	LogSegmentBytes int64
	// LogRetentionBytes is the size of the Raft log above which entries are discarded even if a
	// follower lacks them; that follower then needs a snapshot. The default is 512 MiB.
	LogRetentionBytes int64
	// PurgeInterval is the time within which a deleted or replaced value leaves all files. The default is 1 hour.
	PurgeInterval time.Duration
	// BlockCacheBytes is reserved for the indexes of table files, which may also take half of KeyCacheBytes.
	// The default is 256 MiB.
	BlockCacheBytes int64
	// KeyCacheBytes bounds the recently used and the unflushed keys and values, over all shards. The
	// default is 1 GiB.
	KeyCacheBytes int64
	// SnapshotChunkBytes is the target size of one snapshot message. The default is 1 MiB.
	SnapshotChunkBytes int64
	// RebuildBytesPerSecond bounds the snapshot data that the node sends, and separately the data that it
	// receives. The default is 128 MiB.
	RebuildBytesPerSecond int64
	// LargeValueBytes is the size above which a batch, an entry or a snapshot chunk is handled beside the Raft
	// loop and sent in fragments. It is the same on all nodes. The default and the limit are 4 MiB.
	LargeValueBytes int

	Tuning tuning.Values

	// wrapWorker, if set, lets a simulation decide when each goroutine of an incarnation starts.
	wrapWorker func(lifetime context.Context, work func() error) func() error
	// mergesDuringRecovery keeps a simulation deterministic. A delayed merge would flush at a time that its seed does not decide.
	mergesDuringRecovery bool
	// loaderCount, unless it is 0, makes the concurrency of disk reads in a test independent of the machine.
	loaderCount int
	// isStartedWriteStalled, if set, lets a test hide the completion of a log write that bypasses FS.
	isStartedWriteStalled func() bool
}

func (c *Config) applyDefaults() {
	if c.MemoryPool == nil {
		c.MemoryPool = memory.NewPool(memlimit.GetBudgetBytes())
	}
	if c.CompleteRetainedCopy == nil {
		c.CompleteRetainedCopy = func(string) error { return nil }
	}
	if c.KnownCommits == nil {
		c.KnownCommits = commitgossip.NewTable(len(c.Replicas))
	}
	if c.FS == nil {
		c.FS, c.isDefaultFS = vfs.Default, true
	}
	if c.RuntimeFS == nil {
		c.RuntimeFS = vfs.Default
	}
	if c.RecordFS == nil {
		c.RecordFS = vfs.Default
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	if c.OnLeaderChange == nil {
		c.OnLeaderChange = func(int, NodeID, bool) {}
	}
	if c.IsPlacementCurrent == nil {
		c.IsPlacementCurrent = func(int) bool { return true }
	}
	if c.MayStartEmpty == nil {
		c.MayStartEmpty = func() bool { return true }
	}
	c.TickInterval = cmp.Or(c.TickInterval, 50*time.Millisecond)
	c.RequestTimeout = cmp.Or(c.RequestTimeout, 5*time.Second)
	c.DemotionTimeout = cmp.Or(c.DemotionTimeout, 6*time.Second)
	c.LogSegmentBytes = cmp.Or(c.LogSegmentBytes, 16<<20)
	c.LogRetentionBytes = cmp.Or(c.LogRetentionBytes, 512<<20)
	c.PurgeInterval = cmp.Or(c.PurgeInterval, time.Hour)
	c.BlockCacheBytes = cmp.Or(c.BlockCacheBytes, 256<<20)
	c.KeyCacheBytes = cmp.Or(c.KeyCacheBytes, 1<<30)
	c.Tuning = *c.Tuning.FillDefaults()
	c.LargeValueBytes = cmp.Or(c.LargeValueBytes, maxLargeValueBytes)
	c.SnapshotChunkBytes = cmp.Or(c.SnapshotChunkBytes, 1<<20)
	c.RebuildBytesPerSecond = cmp.Or(c.RebuildBytesPerSecond, 128<<20)
}

func (c *Config) validateFields() error {
	switch {
	case c.ClusterID == "":
		return errors.New("parameter ClusterID is empty")
	case c.NodeID == 0:
		return errors.New("parameter NodeID is 0, expected a positive value")
	case c.DataDirectory == "":
		return errors.New("parameter DataDirectory is empty")
	case c.SnapshotChunkBytes > maxSnapshotChunkBytes:
		return fmt.Errorf("parameter SnapshotChunkBytes is %d, limit %d", c.SnapshotChunkBytes, maxSnapshotChunkBytes)
	case c.LargeValueBytes < minLargeValueBytes || c.LargeValueBytes > maxLargeValueBytes:
		return fmt.Errorf("parameter LargeValueBytes is %d, expected %d to %d", c.LargeValueBytes, minLargeValueBytes, maxLargeValueBytes)
	}
	for name, value := range map[string]int64{
		"TickInterval": int64(c.TickInterval), "RequestTimeout": int64(c.RequestTimeout), "DemotionTimeout": int64(c.DemotionTimeout),
		"LogSegmentBytes": c.LogSegmentBytes, "LogRetentionBytes": c.LogRetentionBytes,
		"BlockCacheBytes": c.BlockCacheBytes, "RebuildBytesPerSecond": c.RebuildBytesPerSecond,
		"KeyCacheBytes": c.KeyCacheBytes, "SnapshotChunkBytes": c.SnapshotChunkBytes, "PurgeInterval": int64(c.PurgeInterval),
	} {
		if value < 0 {
			return fmt.Errorf("parameter %s is %d, expected a positive value", name, value)
		}
	}
	for shard, nodes := range c.Replicas {
		if len(nodes)%2 == 0 || len(nodes) > maxReplicaCount || !hasDistinctIDs(nodes) {
			return fmt.Errorf("parameter Replicas[%d] is %v, expected 1, 3 or 5 distinct positive node IDs", shard, nodes)
		}
		if c.Network == nil && len(nodes) > 1 && slices.Contains(nodes, c.NodeID) {
			return fmt.Errorf("parameter Network is nil, but shard %d has %d replicas", shard, len(nodes))
		}
	}
	return nil
}
