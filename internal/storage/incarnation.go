package storage

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/storage/engine"
	"jubilee.example/jubilee/internal/storage/linkquality"
	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/rollback"
	"jubilee.example/jubilee/internal/storage/space"
)

// Raft timing, in ticks.
const (
	heartbeatTicks = 3
	electionTicks  = 10
)

// closeFlushTimeout is the time after which a closing node starts no further flush. Each takes several syncs.
const closeFlushTimeout = 3 * time.Second

// incarnation is one period of a node between opening its disk and closing it. It assumes nothing
// about earlier incarnations beyond what its peers confirm.
//
// Unless stated otherwise, only the control task changes the fields of an incarnation and its sessions. A replica
// belongs to that task and to its partition, which together are the Raft loop. Other goroutines reach either by
// pushing a function to events.
type incarnation struct {
	// These fields are constant or safe for concurrent use.
	node          *Node
	config        *Config
	id            uint64
	log           *raftlog.Log
	engine        *engine.Engine
	events        *mailbox[func()]
	logWriter     *logWriter
	flushes       *mailbox[func() error]
	diskReads     readQueues
	inboxBytes    memory.Account
	partitions    []*partition
	memoryMonitor rollback.MemoryMonitor
	// controlFrameCount is the number of frames in events.
	controlFrameCount atomic.Int64
	unsyncedBytes     memory.Account
	committedBytes    memory.Account
	space             *space.Allocator
	// hasUnverifiedFiles means that the start has skipped table files, and that the first scrub has not ended.
	hasUnverifiedFiles atomic.Bool
	// syncRecords and durableRecords belong to the log writer.
	syncRecords    *syncRecordFile
	durableRecords durableRecordFiles
	// lifetime ends with the first disk failure as its cause, or with context.Canceled.
	lifetime context.Context
	stop     context.CancelCauseFunc
	workers  sync.WaitGroup

	// isExclusive means that the control task is running.
	isExclusive bool
	replicas    map[uint32]*replica
	// suspensions is indexed by shard, and each element belongs to the Raft loop of that shard. activeReplicas took the last tick.
	suspensions    []suspension
	activeReplicas []*replica
	// busyShards holds the shards whose replica is being created or deleted.
	busyShards map[uint32]bool
	// placement is nil until the node has been given a table.
	placement *placementTable
	sessions  map[NodeID]*peerSession
	tickCount uint64
	ticks     tickSchedule
	links     linkquality.Monitor
	// catchUpTick is the last tick at which any replica was far behind its leader.
	catchUpTick    uint64
	meter          rateMeter
	tasks          nodeTasks
	balancer       loadBalancer
	readProber     readProber
	syncTimer      syncTimer
	processorTimer processorTimer
	latestDiskRead diskReadSample
	// stalledDuration is the result of Node.GetStalledDuration.
	stalledDuration atomic.Int64
	// admissionInterval is that of the event loop.
	admissionInterval time.Duration
	// largeWriteEndTick is the tick by which a slow but healthy disk has written the large entries so far.
	largeWriteEndTick uint64
	// checkpointCreditBytes is the log growth that no flush has answered yet, and checkpointCount
	// selects the replica of checkpointOrder that is next in turn.
	checkpointCreditBytes int64
	checkpointCount       int
	checkpointOrder       []*replica
	// totalAppendedBytes is the size of all entries that the incarnation has appended, as of the last tick.
	totalAppendedBytes int64
	// lastAwaitedFlush is the last replica whose flush the latest truncateLog has requested.
	lastAwaitedFlush *replica
	// firstKeptSegment is the segment before which a purge truncates the log.
	firstKeptSegment uint64
	// dataTraces is DataEvidence.Traces. It is constant once the disk is open.
	dataTraces []string
	// hasDamagedState means that corrupt state is in quarantine until all replicas have caught up.
	hasDamagedState bool
	// damagedHistoryIDs has, for each shard, a lower bound of the history of that state.
	damagedHistoryIDs []uint64
	// shouldRetainDamagedState means that a replica has recovered without the data of some peer.
	shouldRetainDamagedState bool
	isBootstrapWaitLogged    bool
	snapshotSender           snapshotSender
	// closeDeadlineTick is zero until the node is being closed.
	closeDeadlineTick uint64
}

// logReadError carries a failed log read out of Raft, which has no way to return it.
type logReadError struct{ error }

func openIncarnation(node *Node) (*incarnation, error) {
	inc := &incarnation{
		// A snapshot of memory includes the state of the random generator.
		node: node, config: &node.config, id: (rand.Uint64() + uint64(time.Now().UnixNano())) | 1,
		replicas: map[uint32]*replica{}, busyShards: map[uint32]bool{}, sessions: map[NodeID]*peerSession{},
		events: newMailbox[func()](), suspensions: make([]suspension, len(node.shards)),
		flushes: newMailbox[func() error](), diskReads: newReadQueues(),
		readProber:     readProber{requests: make(chan struct{}, 1)},
		inboxBytes:     memory.Account{Quota: node.config.MemoryPool.GetQuota(memory.ReceivedFrames)},
		unsyncedBytes:  memory.Account{Quota: node.config.MemoryPool.GetQuota(memory.UnsyncedEntries)},
		committedBytes: memory.Account{Quota: node.config.MemoryPool.GetQuota(memory.CommittedEntries)},
		links:          linkquality.Monitor{TickInterval: node.config.TickInterval, SilenceTicks: maxFrameIntervalTicks + electionTicks},
		memoryMonitor: rollback.MemoryMonitor{
			Logger: node.config.Logger, MaxPause: node.config.DemotionTimeout,
			ClockVerificationTimeout: clockVerificationTicks * node.config.TickInterval,
		},
	}
	inc.balancer.incarnation, inc.balancer.startTime = inc, time.Now()
	inc.space = space.NewAllocator(space.Options{
		FS: node.config.FS, Directory: node.directory.getPath(stateName), SegmentBytes: node.config.LogSegmentBytes,
		GetMergeStepBytes: func() int64 { return inc.engine.GetMaxMergeStepBytes() },
	})
	inc.lifetime, inc.stop = context.WithCancelCause(context.Background())
	inc.createTasks(node.config.Loop)
	if err := inc.openDisk(); err != nil {
		inc.stop(err)
		inc.closeDisk()
		return nil, err
	}
	return inc, nil
}

func (inc *incarnation) openDisk() error {
	directory := inc.node.directory
	damagedNames, err := directory.listDamaged()
	if err := errors.Join(err, directory.createState(), inc.releaseReserveIfFull()); err != nil {
		return err
	}
	inc.hasDamagedState, inc.damagedHistoryIDs = len(damagedNames) > 0, inc.node.readDamagedHistories(damagedNames)
	if directory.hasTimesOfCopy(inc.config) {
		_ = directory.getBirthTimeFile().RecordCopy() // A failure, as on a full disk, loses only the detection.
	}
	if err := inc.openFiles(); err != nil {
		return err
	}
	if err := inc.openReplicas(); err != nil {
		return err
	}
	inc.markRetainedReplicas()
	//mutation:knownCommit.file skip
	inc.loadKnownCommits()
	return errors.Join(inc.loadDurableRecords(), inc.loadSyncRecords(), inc.loadLostMarkers(), inc.findDataTraces())
}

// closeDisk ignores errors: nothing depends on closing, and the next incarnation verifies the files.
func (inc *incarnation) closeDisk() {
	inc.inboxBytes.Close()
	inc.unsyncedBytes.Close()
	inc.committedBytes.Close()
	if inc.engine != nil {
		_ = inc.engine.Close()
	}
	if err := inc.recordRollback(); err != nil {
		inc.config.Logger.Error("cannot record that the disk is an old copy; empty the data directory", "error", err)
	}
	if inc.log != nil {
		_ = inc.log.Close()
	}
	if inc.syncRecords != nil {
		inc.syncRecords.closeFile()
	}
	inc.durableRecords.closeFiles()
}

// startWorker runs work in a goroutine that ends before the disk is closed. An error ends the incarnation.
func (inc *incarnation) startWorker(work func() error) {
	if inc.config.wrapWorker != nil {
		work = inc.config.wrapWorker(inc.lifetime, work)
	}
	inc.workers.Go(func() {
		if err := work(); err != nil {
			inc.stop(err)
		}
	})
}

// runUntilStopped runs the incarnation and closes it. It returns nil if the node is being closed.
func (inc *incarnation) runUntilStopped() error {
	for _, r := range inc.replicas {
		inc.startWorker(r.applier.runTasks)
	}
	inc.startReaders()
	inc.startWorker(func() error { return inc.flushes.consumeBatches(inc.lifetime.Done(), runTasks) })
	inc.startWorker(func() error {
		inc.log.PrepareSpares(inc.lifetime.Done())
		return nil
	})
	inc.startWorker(inc.scrubEngine)
	inc.startWorker(inc.purgeLogPeriodically)
	inc.startWorker(inc.pollDirectory)
	inc.startWorker(inc.saveKnownCommitsPeriodically)
	inc.runLoop()
	stopTime := time.Now()
	inc.stop(nil)
	inc.node.stopServing()
	inc.node.diskMutex.Lock()
	inc.node.current.Store(nil)
	inc.node.diskMutex.Unlock()
	inc.workers.Wait()
	defer inc.closeDisk()
	if err := context.Cause(inc.lifetime); !errors.Is(err, context.Canceled) {
		return err
	}
	for _, r := range inc.replicas {
		if time.Since(stopTime) < closeFlushTimeout {
			_ = r.applier.store.Flush() // Only shortens the next start.
		}
	}
	return nil
}

func (inc *incarnation) handleTick() {
	inc.tickCount++
	inc.links.HandleTick(inc.balancer.getTimestamp())
	for _, p := range inc.partitions {
		inc.meter.operationCount += p.operationCount
		inc.checkpointCreditBytes += max(int64(p.appendedBytes), int64(p.committedEntryCount)*inc.config.LogRetentionBytes/inc.getMaxEntryCount())
		inc.totalAppendedBytes += int64(p.appendedBytes)
		p.operationCount, p.appendedBytes, p.committedEntryCount = 0, 0, 0
	}
	inc.meter.updateRate(time.Now())
	inc.updateAdmissionInterval()
	inc.followPlacement()
	inc.tickReplicas()
	inc.resizeCaches()
	for _, s := range inc.sessions {
		s.advanceFragments()
		s.window.ExpireAppends(fragmentTimeoutTicks * inc.config.TickInterval)
		s.updateHealth()
	}
	inc.balancer.handleTick()
	inc.advanceCheckpoint()
	if inc.tickCount%uint64(1+len(inc.replicas)/truncationChecksPerTick) == 0 {
		inc.truncateLog()
	}
	inc.releaseDamagedState()
}

// releaseDamagedState ends the quarantine once every replica has been rebuilt. The node has lost the
// list of its shards, so it first gives their other replicas time to reach it.
func (inc *incarnation) releaseDamagedState() {
	if !inc.hasDamagedState || inc.tickCount < contactTicks || len(inc.busyShards) > 0 || (len(inc.replicas) == 0 && !inc.isDrained()) {
		return
	}
	replicas := slices.Collect(maps.Values(inc.replicas))
	if slices.ContainsFunc(replicas, func(r *replica) bool { return !r.recovery.IsCaughtUp }) {
		return
	}
	inc.hasDamagedState = false
	shouldRetain := inc.shouldRetainDamagedState ||
		slices.ContainsFunc(replicas, func(r *replica) bool { return r.configuration.HistoryId > inc.damagedHistoryIDs[r.shard] })
	if shouldRetain {
		inc.config.Logger.Warn("rebuilt while another replica had also lost data, or from a later history; the corrupt state is retained", "directory", inc.node.directory.getPath(retainedPrefix+"*"))
	}
	inc.startWorker(func() error { return inc.node.directory.releaseDamaged(shouldRetain) })
}

// isDrained reports whether a current table assigns no shard to the node.
func (inc *incarnation) isDrained() bool {
	for shard := range inc.node.shards {
		// The caller confirms a table after it has set it, so the order of these conditions matters.
		if !inc.config.IsPlacementCurrent(shard) || inc.placement == nil || inc.placement != inc.node.placement.Load() ||
			slices.Contains(inc.placement.Shards[shard].Replicas, inc.config.NodeID) {
			return false
		}
	}
	return true
}

func (inc *incarnation) startClosing() {
	inc.closeDeadlineTick = inc.tickCount + handoverTicks
	for _, r := range inc.replicas {
		r.handovers.startHandover(r.handovers.findSuccessor())
	}
}

func (inc *incarnation) isReadyToClose() bool {
	if inc.closeDeadlineTick == 0 {
		return false
	}
	for _, r := range inc.replicas {
		if r.handovers.isHandingOver() {
			return inc.tickCount >= inc.closeDeadlineTick
		}
	}
	return true
}
