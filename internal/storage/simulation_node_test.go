package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/eventloop"
	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/storage/faultfs"
)

// simulatedNode runs the production handlers of one node, with its real log and engine on an in-memory disk. It
// starts none of the node's loops: each of their steps is an event of the simulation.
type simulatedNode struct {
	simulation *simulation
	id         NodeID
	disk       *faultfs.Disk
	images     []faultfs.Image
	// recordDisk holds the record directory, and recordImages are its copies from the times of images.
	recordDisk    *faultfs.Disk
	recordImages  []faultfs.Image
	formerMachine *machineImage
	// mayBeCorrupt means that a fault has damaged the disk, or one of its images.
	mayBeCorrupt bool
	// dataDirectory replaces the default path, unless it is empty.
	dataDirectory string
	// memory is the file system of the runtime directory. It outlasts the process, and is nil after a reboot.
	memory vfs.FS
	// incarnation is nil while the node is down.
	incarnation *incarnation
	// applier is that of the latest replica. It outlives the replica, which it deletes.
	applier   *applier
	logWrites *mailbox[logWrite]
	// resumeTime is the end of a pause.
	resumeTime time.Time
	// Each log write takes minSyncLatency and up to syncLatency more. Other disk operations take up to syncLatency.
	minSyncLatency, syncLatency time.Duration
	// isTaskScheduled has an element for each queue whose consumer is busy.
	isTaskScheduled    map[any]bool
	isPlacementCurrent bool
	// outbox holds the frames of the current step by recipient, because the sessions are flushed in map order.
	outbox map[NodeID][][]byte
}

func (n *simulatedNode) Send(to NodeID, message []byte) {
	n.outbox[to] = append(n.outbox[to], bytes.Clone(message))
}

func (n *simulatedNode) startProcess() {
	s := n.simulation
	if n.incarnation != nil {
		return
	}
	if n.memory == nil {
		n.memory = vfs.NewMem()
	}
	loop := eventloop.New(tuning.Values{})
	loop.Close() // Its tasks never run.
	config := Config{
		ClusterID: "simulation", NodeID: n.id, DataDirectory: cmp.Or(n.dataDirectory, "/data"), FS: n.disk.GetFS(), Replicas: [][]NodeID{s.initialVoters}, Network: n,
		IsPlacementCurrent: func(int) bool { return n.isPlacementCurrent }, MayStartEmpty: func() bool { return s.register.observedCount == 0 && s.history.latest.HistoryId == 0 },
		LogSegmentBytes: 4 << 10, LogRetentionBytes: s.logRetentionBytes, BlockCacheBytes: 64 << 10,
		// The engine draws the flush threshold and the purge time from the global source, so neither may be reached.
		KeyCacheBytes: 16 << 20, PurgeInterval: 1e6 * time.Hour,
		wrapWorker: n.delayWorker, mergesDuringRecovery: true, Loop: loop, RuntimeDirectory: "/", RuntimeFS: n.memory,
		RecordDirectory: "/", RecordFS: n.recordDisk.GetFS(),
	}
	s.adjustConfig(&config)
	node, err := newNode(config)
	require.NoError(s.t, err)
	n.startIncarnation(node)
}

func (n *simulatedNode) startIncarnation(node *Node) {
	s := n.simulation
	var err error
	if n.incarnation, err = openIncarnation(node); n.mayBeCorrupt && isCorruption(err) {
		require.NoError(s.t, node.directory.quarantineState())
		n.incarnation, err = openIncarnation(node)
	}
	require.NoError(s.t, err)
	n.incarnation.id = s.random.Uint64() | 1
	for _, p := range n.incarnation.partitions {
		p.isProposing, p.canShareRounds = true, n.incarnation.id&2 != 0
		p.isBusy = node.config.Tuning.AdmissionStartRate == 1
	}
	node.current.Store(n.incarnation)
	n.resumeTime, n.isTaskScheduled, n.outbox = time.Time{}, map[any]bool{}, map[NodeID][][]byte{}
	n.isPlacementCurrent, n.logWrites = s.placement.Version == 0, newMailbox[logWrite]()
	n.adoptApplier()
	inc := n.incarnation
	if n.runStep(func() { inc.reconcileReplica(node.shards[0]) }); n.incarnation == inc {
		n.scheduleTick(s.drawDuration(simulatedTick))
	}
}

// retainDirectory replaces Node.superviseIncarnations.
func (n *simulatedNode) retainDirectory() {
	n.simulation.logEvent("node %d retains its directory", n.id)
	node := n.closeIncarnation()
	require.NoError(n.simulation.t, node.retainDirectory())
	n.startIncarnation(node)
}

// closeIncarnation requires that the incarnation has stopped itself.
func (n *simulatedNode) closeIncarnation() *Node {
	inc := n.incarnation
	inc.node.stopServing()
	inc.workers.Wait()
	inc.closeDisk()
	return inc.node
}

// crashProcess drops the log writes that have not been synced.
func (n *simulatedNode) crashProcess() {
	inc := n.incarnation
	if inc == nil {
		return
	}
	n.incarnation, n.applier = nil, nil
	require.NoError(n.simulation.t, errors.Join(n.disk.Crash(faultfs.DropUnsynced, nil), n.recordDisk.Crash(faultfs.DropUnsynced, nil)))
	inc.stop(nil)
	inc.workers.Wait()
	inc.closeDisk()
}

func (n *simulatedNode) scheduleTick(delay time.Duration) {
	n.incarnation.links.ExpectTick(n.incarnation.balancer.getTimestamp() + uint64(delay.Microseconds()))
	n.scheduleStep(delay, func() {
		n.incarnation.handleTick()
		n.scheduleTick(simulatedTick)
	})
}

// scheduleStep runs action on the current process after delay, or at the end of its pause.
func (n *simulatedNode) scheduleStep(delay time.Duration, action func()) {
	inc := n.incarnation
	n.simulation.scheduleEvent(delay, func() {
		if n.incarnation == inc {
			n.runStep(action)
		}
	})
}

// runStep runs action and the events that it causes, and schedules the resulting frames and disk operations.
func (n *simulatedNode) runStep(action func()) {
	inc := n.incarnation
	if inc == nil {
		return
	}
	if remaining := time.Until(n.resumeTime); remaining > 0 {
		n.scheduleStep(remaining, action)
		return
	}
	inc.isExclusive = true
	action()
	synctest.Wait() // An action or event can wake a goroutine that sends a snapshot.
	// The partitions first run by themselves, and then within the control task.
	for _, inc.isExclusive = range []bool{false, true} {
		if inc.isExclusive {
			n.runEvents()
		}
		for _, p := range inc.partitions {
			p.handleInput()
		}
	}
	if errors.Is(context.Cause(inc.lifetime), errRetentionRequired) {
		n.retainDirectory()
		return
	}
	for _, s := range inc.sessions {
		s.flushFrame()
	}
	n.scheduleDiskOperations()
	for _, recipient := range n.simulation.nodes {
		for _, message := range n.outbox[recipient.id] {
			n.simulation.sendMessage(n, recipient, message)
		}
	}
	clear(n.outbox)
	n.simulation.checkInvariants(n)
}

func (n *simulatedNode) runEvents() {
	for _, event := range n.incarnation.events.takeAll() {
		event()
		synctest.Wait()
	}
}

func (n *simulatedNode) scheduleDiskOperations() {
	inc := n.incarnation
	for _, p := range inc.partitions {
		if len(p.queuedWrites) > 0 {
			n.logWrites.pushLazily(p.queuedWrites...)
			p.queuedWrites = nil
		}
	}
	scheduleConsumer(n, n.logWrites, n.minSyncLatency, func(batch []logWrite) error {
		inc.logWriter.setBatch(batch)
		return inc.logWriter.writeBatch()
	})
	scheduleConsumer(n, inc.flushes, 0, runTasks)
	for len(inc.diskReads.loads) > 0 {
		read := <-inc.diskReads.loads
		n.scheduleStep(n.drawDiskLatency(), func() { require.NoError(n.simulation.t, inc.loadKeys([]diskRead{read}, nil)) })
	}
	if n.applier != nil {
		scheduleConsumer(n, n.applier.tasks, 0, runTasks)
	}
}

// scheduleConsumer replaces the goroutine that consumes queue.
func scheduleConsumer[T any](n *simulatedNode, queue *mailbox[T], minLatency time.Duration, handle func([]T) error) {
	if n.isTaskScheduled[queue] {
		return
	}
	if items := queue.takeAll(); len(items) > 0 {
		n.isTaskScheduled[queue] = true
		n.scheduleStep(minLatency+n.drawDiskLatency(), func() {
			require.NoError(n.simulation.t, handle(items))
			delete(n.isTaskScheduled, queue)
		})
	}
}

func (n *simulatedNode) drawDiskLatency() time.Duration {
	return n.simulation.drawDuration(n.syncLatency)
}

// delayWorker makes a goroutine of the node start in a step of its own, while nothing else runs.
func (n *simulatedNode) delayWorker(lifetime context.Context, work func() error) func() error {
	if n.adoptApplier() {
		return func() error { return nil } // The first worker of a new replica would consume the applier's tasks.
	}
	start := make(chan struct{})
	n.scheduleStep(n.drawDiskLatency(), func() { close(start) })
	return func() error {
		select {
		case <-start:
			return work()
		case <-lifetime.Done():
			return nil
		}
	}
}

// adoptApplier reports whether the node has a new replica.
func (n *simulatedNode) adoptApplier() bool {
	r := n.getReplica()
	if r == nil || r.applier == n.applier {
		return false
	}
	n.applier = r.applier
	return true
}

// getReplica returns nil if the node is down or has no replica.
func (n *simulatedNode) getReplica() *replica {
	if n.incarnation == nil {
		return nil
	}
	return n.incarnation.replicas[0]
}

// getStatus returns the zero status if the node is down or has no replica.
func (n *simulatedNode) getStatus() ShardStatus {
	if n.incarnation == nil {
		return ShardStatus{}
	}
	return n.incarnation.node.shards[0].getStatus()
}
