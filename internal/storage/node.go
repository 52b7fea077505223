// Package storage is the bundled implementation of kv.Store: one Raft group per shard, one shared
// Raft log and one engine per node. docs/internals/storage.md describes the design.
//
// A Node supervises a sequence of incarnations. An incarnation lasts from opening the disk until the
// first disk failure, and runs a control task, its partitions, one log writer, one flusher, a pool of readers and one
// applier per shard.
package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/storage/catchup"
	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/rollback"
	"jubilee.example/jubilee/internal/storage/stallfs"
	"jubilee.example/jubilee/internal/storage/storagepb"
	"jubilee.example/jubilee/kv"
)

// The delay before the disk is reopened doubles with each failure in quick succession.
const (
	minReopenDelayTicks = 2
	maxReopenDelayTicks = 64
)

// errIncompatible classifies a data directory that is intact but does not fit the configuration.
var errIncompatible = errors.New("data directory does not match the configuration")

// Node is one storage node. It serves the shards that it leads, and fails requests for other
// shards with kv.ErrUnavailable. Its methods are safe for concurrent use.
type Node struct {
	config    Config
	directory *dataDirectory
	// trackedFS wraps the configured file system, and counts the checks for which its operations have stalled.
	trackedFS *stallfs.FS
	// shards is indexed by shard. It includes those that the node does not host.
	shards []*hostedShard
	// placement is nil until the node has been given a table.
	placement atomic.Pointer[placementTable]
	// catchUpPacer limits the snapshots that the node sends and receives, and the log that it sends to lagging followers.
	catchUpPacer *catchup.Pacer

	// current is nil while the disk is closed. diskMutex is held shared by readers of its disk that
	// are not among its goroutines.
	current   atomic.Pointer[incarnation]
	diskMutex sync.RWMutex

	// diskError is set while the disk is closed after a failure, and hangError while it hangs.
	diskError, hangError   atomic.Pointer[error]
	failures               failureHistory
	diskFailureCount       atomic.Uint64
	installedSnapshotCount atomic.Uint64
	invalidFrameCount      atomic.Uint64

	closing, closed chan struct{}
	closeOnce       sync.Once
	closeErr        error
}

var _ kv.Store = (*Node)(nil)

// hostedShard is the node's record of one shard, which outlives replicas and incarnations.
type hostedShard struct {
	requests requestTable
	// replica is nil unless the current incarnation has one.
	replica atomic.Pointer[replica]
	// configuration is the latest committed one that the node knows. It belongs to the Raft loop.
	configuration *configuration
	// confirmedHistoryID is the latest history of which a node has had the data. It also belongs to the Raft loop.
	confirmedHistoryID uint64

	servedPosition servedPositionCell
	// isQuorumSilent is that of status. Each request reads it.
	isQuorumSilent atomic.Bool
	// quorumPeers is nil until the node has led the shard.
	quorumPeers atomic.Pointer[quorumPeers]
	// damagedHistoryID is a lower bound of the history of the replica that was last quarantined.
	damagedHistoryID uint64

	statusMutex sync.Mutex
	// status has no Role unless the node hosts the shard.
	status ShardStatus
}

// newNode locks the data directory. It starts no goroutine.
func newNode(config Config) (*Node, error) {
	config.applyDefaults()
	if err := config.validateFields(); err != nil {
		return nil, fmt.Errorf("open storage node: %w", err)
	}
	n := &Node{config: config, shards: make([]*hostedShard, len(config.Replicas)), closing: make(chan struct{}), closed: make(chan struct{})}
	n.trackedFS = &stallfs.FS{FS: config.FS, MaxReadBytes: config.LargeValueBytes}
	n.config.FS, n.catchUpPacer = n.trackedFS, catchup.NewPacer(config.RebuildBytesPerSecond)
	if config.Network != nil {
		n.config.Network = gatedNetwork{node: n, network: config.Network}
	}
	var callbackMutex sync.Mutex
	n.config.OnLeaderChange = func(shard int, leader NodeID, isReadyLeader bool) {
		callbackMutex.Lock()
		defer callbackMutex.Unlock()
		config.OnLeaderChange(shard, leader, isReadyLeader)
	}
	for shard, nodes := range config.Replicas {
		n.shards[shard] = &hostedShard{requests: requestTable{shard: shard, quota: n.config.MemoryPool.GetQuota(memory.StoreRequests)}, configuration: newInitialConfiguration(nodes), status: ShardStatus{Shard: shard}}
		if config.Placement != nil && shard < len(config.Placement.Shards) {
			nodes = config.Placement.Shards[shard].Replicas
		}
		if slices.Contains(nodes, config.NodeID) {
			n.shards[shard].status.Role = RoleRecovering // Until the disk has been read.
		}
	}
	if config.Placement != nil {
		if err := n.SetPlacement(*config.Placement); err != nil {
			return nil, fmt.Errorf("open storage node: %w", err)
		}
		for shard, committed := range n.placement.Load().configurations {
			n.shards[shard].damagedHistoryID = committed.GetHistoryId()
		}
	}
	directory, err := openDataDirectory(&n.config)
	if err != nil {
		return nil, fmt.Errorf("open data directory %q: %w", config.DataDirectory, err)
	}
	n.directory, n.trackedFS.FS = directory, pinnedFS{config.FS, directory}
	return n, nil
}

// Open locks the data directory and starts the node. It does not wait for peers. If the directory
// is this node's but the disk fails, the node starts out of service and keeps trying to reopen it.
func Open(config Config) (*Node, error) {
	n, err := newNode(config)
	if err != nil {
		return nil, err
	}
	if config.Loop == nil {
		n.config.Loop = eventloop.New(config.Tuning)
		go func() {
			<-n.closed
			n.config.Loop.Close()
		}()
	}
	_ = n.directory.fs.RemoveAll(n.directory.getPath(partialCopyName)) // An interrupted copy may never be repeated.
	first, err := openIncarnation(n)
	if errors.Is(err, errIncompatible) || errors.Is(err, raftlog.ErrUnsupportedFormat) || (isCorruption(err) && !n.canRebuild()) {
		close(n.closed)
		return nil, errors.Join(fmt.Errorf("open data directory %q: %w", config.DataDirectory, err), n.directory.closeDirectory())
	}
	n.current.Store(first)
	go n.superviseIncarnations(first, err)
	go n.expireRequests()
	return n, nil
}

func isCorruption(err error) bool {
	return errors.Is(err, engine.ErrCorrupt) || errors.Is(err, raftlog.ErrCorrupt)
}

// canRebuild reports whether every hosted shard has other replicas.
func (n *Node) canRebuild() bool {
	return !slices.ContainsFunc(n.config.Replicas, func(nodes []NodeID) bool { return len(nodes) == 1 && nodes[0] == n.config.NodeID })
}

// superviseIncarnations runs one incarnation after another until the node is closed. Its arguments
// are the result of the first openIncarnation.
func (n *Node) superviseIncarnations(current *incarnation, err error) {
	defer close(n.closed)
	delayTicks := minReopenDelayTicks
	var recordsBeforePause map[uint32]recovery.SyncRecord
	for {
		if err == nil {
			if n.diskError.Swap(nil) != nil {
				n.failures.recordRecovery()
				n.config.Logger.Info("disk reopened; the replicas are recovering")
			}
			current.applyRecordsBeforePause(recordsBeforePause)
			current.startPauseDetection()
			n.current.Store(current)
			if err = current.runUntilStopped(); err == nil {
				return
			}
			if recordsBeforePause = nil; errors.Is(err, rollback.ErrLongPause) {
				recordsBeforePause = current.syncRecords.records
			}
			if current.tickCount > 2*maxReopenDelayTicks {
				delayTicks = minReopenDelayTicks
			}
		}
		if errors.Is(err, errRetentionRequired) {
			err = n.retainDirectory()
		}
		if errors.Is(err, rollback.ErrClockLoss) || errors.Is(err, rollback.ErrLongPause) {
			n.config.Logger.Warn("the replicas recover as after a restart", "cause", err)
		} else if err != nil {
			n.handleDiskFailure(err)
		}
		select {
		case <-n.closing:
			return
		case <-time.After(time.Duration(delayTicks) * n.config.TickInterval):
		}
		delayTicks = min(2*delayTicks, maxReopenDelayTicks)
		if err = n.directory.restoreOwnership(&n.config); err == nil {
			current, err = openIncarnation(n)
		}
	}
}

// handleDiskFailure discards nothing: after an I/O error or a full disk the same files are reopened,
// and corrupt files are only renamed.
func (n *Node) handleDiskFailure(err error) {
	if isCorruption(err) && n.canRebuild() {
		n.recordDamagedHistories()
		err = errors.Join(err, n.directory.quarantineState())
	}
	n.diskError.Store(&err)
	n.stopServing()
	n.recordDiskFailure(err)
	n.config.Logger.Error("disk failed; the replicas are out of service until it reopens", "error", err, "is_corrupt", isCorruption(err))
}

func (n *Node) stopServing() {
	for _, hosted := range n.shards {
		if previous := hosted.getStatus(); previous.Role != "" || hosted.replica.Load() != nil {
			hosted.stopServing(newFailedStatus(previous), "the node is closed or its disk failed", &n.config)
		}
	}
}

func (s *hostedShard) stopServing(status ShardStatus, reason string, config *Config) {
	s.publishStatus(status, config)
	s.requests.failAll(reason)
	s.replica.Store(nil)
}

// expireRequests has its own goroutine, so that requests time out even if the disk stalls all others. It also detects that stall.
func (n *Node) expireRequests() {
	interval := max(n.config.RequestTimeout/checksPerTimeout, time.Millisecond)
	detector := hangDetector{node: n}
	reason := fmt.Sprintf("no result within RequestTimeout %v", n.config.RequestTimeout)
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-n.closed:
			return
		case <-ticker.C:
			detector.checkDisk()
			nextCheck := time.Now().Add(interval)
			for _, shard := range n.shards {
				if shard.replica.Load() != nil {
					shard.requests.failOldest(reason, func(r *request) bool { return r.deadline.Before(nextCheck) })
				}
			}
		}
	}
}

// Submit implements kv.Store.
func (n *Node) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	r := &request{operations: batch.Operations, onBatchDone: done, sizeBytes: operationOverheadBytes}
	r.keys.Lookups = slices.Grow(r.inlineLookups[:0], len(batch.Operations))
	isRelaxed, hasSources := true, false
	for _, operation := range batch.Operations {
		r.keys.AddKey(operation.Key)
		r.sizeBytes += operationOverheadBytes + len(operation.Key) + len(operation.Value)
		isRelaxed = isRelaxed && operation.Kind == kv.GetRelaxed
		hasSources = hasSources || operation.SourceKeys != nil
		if isMutation(operation) {
			r.mutationCount++
		}
	}
	if hasSources {
		r.addSourceLookups()
	}
	r.keys.IsForWrite = r.mutationCount > 0
	switch target := n.admitRequest(shard, r, batch.Validate()); {
	case target == nil:
	case isRelaxed:
		target.startRead(r)
	default:
		target.submitRequest(r)
	}
}

// Scan implements kv.Store.
func (n *Node) Scan(shard int, scan kv.ScanRequest, done func(kv.ScanResult, error)) {
	r := &request{scan: &scan, onScanDone: done, sizeBytes: operationOverheadBytes + len(scan.Start) + len(scan.End)}
	if target := n.admitRequest(shard, r, scan.Validate()); target != nil {
		target.submitRequest(r)
	}
}

// admitRequest registers r and returns the replica that serves it, or fails r and returns nil.
func (n *Node) admitRequest(shard int, r *request, validationErr error) *replica {
	switch {
	case validationErr != nil:
		r.reportError(validationErr)
		return nil
	case shard < 0 || shard >= len(n.shards):
		r.reportError(fmt.Errorf("%w: shard %d is outside 0 to %d", kv.ErrInvalidRequest, shard, len(n.shards)-1))
		return nil
	}
	table := &n.shards[shard].requests
	r.deadline = time.Now().Add(n.config.RequestTimeout)
	if !table.addRequest(r) {
		return nil
	}
	// If the replica that admitted r has stopped since, it has failed r.
	return n.shards[shard].replica.Load()
}

// Receive accepts a message that the authenticated node from passed to Network.Send. It does not
// block, and it does not retain message.
func (n *Node) Receive(from NodeID, message []byte) {
	frame := n.decodeReceivedFrame(from, message)
	n.config.RevocationVersion.RaiseVersion(frame.GetRevocationVersion())
	if current := n.current.Load(); frame != nil && current != nil && from != 0 && from != n.config.NodeID && n.config.Network != nil && !n.isDiskHung() {
		current.enqueueFrame(from, frame, len(message))
	}
}

// decodeReceivedFrame returns nil if message is invalid.
func (n *Node) decodeReceivedFrame(from NodeID, message []byte) *storagepb.Frame {
	frame, err := decodeFrame(message)
	if err != nil {
		if count := n.invalidFrameCount.Add(1); count&(count-1) == 0 {
			n.config.Logger.Warn("dropped an invalid storage message", "from_node", from, "error", err, "total_count", count)
		}
	}
	return frame
}

// HandlePeerLoss reports that the connection to peer has broken, as it does when its process ends.
// The shards that peer leads then hold an election at once, if their third replica has lost it too.
// It affects only progress, and does not block.
func (n *Node) HandlePeerLoss(peer NodeID) {
	if current := n.current.Load(); current != nil {
		current.events.pushItem(func() {
			if current.ticks.tickCount > 1 {
				current.scheduleTicks(1)
			}
			for _, r := range current.replicas {
				r.failover.handlePeerLoss(r, peer)
			}
		})
	}
}

// Close hands over leadership if a peer can take it, fails pending requests and releases the data
// directory. The network should keep running until Close returns.
func (n *Node) Close() error {
	n.closeOnce.Do(func() {
		close(n.closing)
		<-n.closed
		n.closeErr = n.directory.closeDirectory()
	})
	return n.closeErr
}
