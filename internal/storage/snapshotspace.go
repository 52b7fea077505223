package storage

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	// Incoming snapshots leave snapshotMarginSegmentCount log segments free, for the log and the flushes.
	snapshotMarginSegmentCount = 4
	// A transfer that has run out of space is not repeated in that space for overflowDelayFactor times its duration.
	overflowDelayFactor = 10
	// After stagingTimeoutTicks without a chunk, a transfer gives up its space if another or a purge waits, or if space is low.
	stagingTimeoutTicks = 6 * transferTimeoutTicks
	// A shard counts as oversized for at most oversizeTimeout after a refusal, because it may shrink.
	oversizeTimeout = time.Hour
)

// snapshotSpace divides the free space among the incoming snapshots of a node. It is safe for concurrent use.
type snapshotSpace struct {
	mutex sync.Mutex
	// reservedBytes is the sum of incomingSnapshot.reservedBytes.
	reservedBytes int64
	// refusal describes the latest refusal, which was of refusedShard at refusalTime.
	refusal      string
	refusedShard uint32
	refusalTime  time.Time
	// shortages has the free space that each refused shard needs, unless other snapshots had reserved any.
	shortages map[uint32]spaceOverflow
}

// spaceOverflow records a transfer that ran out of space. Until endTime, the next one needs requiredBytes.
type spaceOverflow struct {
	requiredBytes int64
	endTime       time.Time
}

// describeSnapshotWait returns Status.SnapshotError.
func (inc *incarnation) describeSnapshotWait() string {
	space := &inc.snapshotSpace
	space.mutex.Lock()
	defer space.mutex.Unlock()
	if time.Since(space.refusalTime) > 2*transferTimeoutTicks*inc.config.TickInterval {
		return ""
	}
	return space.refusal
}

// ListOversizedShards returns the shards whose snapshot the node has refused, and for which it still lacks the disk space.
func (n *Node) ListOversizedShards() (shards []uint32) {
	inc := n.current.Load()
	if inc == nil {
		return nil
	}
	inc.snapshotSpace.mutex.Lock()
	defer inc.snapshotSpace.mutex.Unlock()
	for shard, shortage := range inc.snapshotSpace.shortages {
		if inc.freeBytes.Load() < shortage.requiredBytes && time.Now().Before(shortage.endTime) {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards
}

func (s *snapshotSpace) recordShortage(shard uint32, requiredBytes int64) {
	if s.shortages == nil {
		s.shortages = map[uint32]spaceOverflow{}
	}
	s.shortages[shard] = spaceOverflow{requiredBytes, time.Now().Add(oversizeTimeout)}
}

// reserveSpace reports whether the incoming snapshot may stage chunk, which is nil while the transfer is idle.
func (a *applier) reserveSpace(chunk *storagepb.SnapshotChunk) bool {
	inc, incoming, space := a.replica.incarnation, &a.incoming, &a.replica.incarnation.snapshotSpace
	if !inc.updateFreeBytes() {
		return true
	}
	writtenBytes, bufferedBytes := incoming.writer.GetSize()
	pendingBytes := bufferedBytes + int64(chunk.SizeVT())
	minBytes, maxBytes := max(pendingBytes, chunk.GetMinSizeBytes()), max(pendingBytes, chunk.GetMaxSizeBytes())
	if chunk.GetSequenceNumber() == sizeSequenceNumber && a.overflow.requiredBytes > 0 {
		if time.Now().Before(a.overflow.endTime) {
			maxBytes = max(maxBytes, a.overflow.requiredBytes)
		}
		minBytes = maxBytes
	}
	// A chunk is not compressed yet, so it counts toward the grant only once it is written.
	isGranted := chunk == nil || (incoming.chunkCount > sizeSequenceNumber && writtenBytes < incoming.grantedBytes)
	marginBytes := snapshotMarginSegmentCount * inc.config.LogSegmentBytes
	if writtenBytes+maxBytes <= inc.config.LogSegmentBytes {
		marginBytes = inc.config.LogSegmentBytes // Catching up from the log would need as much.
	} else if !isGranted {
		marginBytes += inc.engine.GetMaxMergeStepBytes()
	}

	space.mutex.Lock()
	defer space.mutex.Unlock()
	freeBytes, otherBytes := inc.freeBytes.Load(), space.reservedBytes-incoming.reservedBytes
	availableBytes := freeBytes - otherBytes - marginBytes
	switch {
	case isGranted && pendingBytes+marginBytes <= freeBytes:
	case maxBytes <= availableBytes || (otherBytes == 0 && minBytes <= availableBytes):
		incoming.grantedBytes = writtenBytes + min(maxBytes, availableBytes)
	default:
		if incoming.chunkCount > sizeSequenceNumber {
			a.overflow = spaceOverflow{2 * (writtenBytes + pendingBytes), time.Now().Add(overflowDelayFactor * time.Since(incoming.startTime))}
		}
		if otherBytes == 0 {
			space.recordShortage(a.replica.shard, 2*writtenBytes+minBytes+marginBytes)
		}
		space.refusal = fmt.Sprintf("shard %d waits for disk space: its snapshot needs %d MiB and a margin of %d MiB; %d MiB are free, and %d MiB reserved for other snapshots",
			a.replica.shard, (writtenBytes+maxBytes)>>20, marginBytes>>20, (writtenBytes+freeBytes)>>20, otherBytes>>20)
		if time.Since(space.refusalTime) > stagingTimeoutTicks*inc.config.TickInterval {
			inc.config.Logger.Warn("refused a snapshot", "reason", space.refusal)
		}
		space.refusedShard, space.refusalTime = a.replica.shard, time.Now()
		return false
	}
	if space.refusedShard == a.replica.shard && (chunk.GetSequenceNumber() == sizeSequenceNumber || chunk.GetIsLast()) {
		space.refusal = ""
	}
	if chunk.GetIsLast() {
		delete(space.shortages, a.replica.shard)
	}
	incoming.reservedBytes = max(incoming.grantedBytes-writtenBytes, 0)
	space.reservedBytes = otherBytes + incoming.reservedBytes
	return true
}

// discardIncoming ends the incoming transfer, if there is one, and releases its files and its reservation.
func (a *applier) discardIncoming() {
	incoming, space := &a.incoming, &a.replica.incarnation.snapshotSpace
	if incoming.writer == nil {
		return
	}
	incoming.writer.Discard()
	a.endedStagingCount.Add(1)
	space.mutex.Lock()
	defer space.mutex.Unlock()
	space.reservedBytes -= incoming.reservedBytes
	incoming.writer, incoming.chunkCount, incoming.reservedBytes = nil, 0, 0
}

// reclaimIdleSnapshot runs on each tick, because a sender does not announce that it has abandoned a transfer.
func (r *replica) reclaimIdleSnapshot() {
	inc, a := r.incarnation, r.applier
	if r.queuedApplyCount > 0 || r.queuedChunkBytes > 0 || a.incoming.writer == nil {
		return
	}
	r.queuedChunkBytes += messageOverheadBytes // The Raft loop must not read a.incoming meanwhile.
	a.tasks.pushItem(func() error {
		hasTimedOut := time.Since(a.incoming.chunkTime) > stagingTimeoutTicks*inc.config.TickInterval
		if r.isMovePaused() || (hasTimedOut && (inc.isSpaceLow() || a.activePurgeCount.Load() > 0 || inc.describeSnapshotWait() != "")) || !a.reserveSpace(nil) {
			a.discardIncoming()
		}
		inc.events.pushItem(func() { r.queuedChunkBytes -= messageOverheadBytes })
		return nil
	})
}
