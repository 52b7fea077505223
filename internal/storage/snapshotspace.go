package storage

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/storage/space"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

const (
	// A transfer that has run out of space is not repeated in that space for overflowDelayFactor times its duration.
	overflowDelayFactor = 10
	// After stagingTimeoutTicks without a chunk, a transfer gives up its space if another or a purge waits, or if space is low.
	stagingTimeoutTicks = 6 * transferTimeoutTicks
	// A refusal expires after refusalTicks, unless the sender repeats its offer.
	refusalTicks = 2 * transferTimeoutTicks
)

// snapshotAdmission reserves the disk space for the incoming snapshots of one replica. It belongs to the applier.
type snapshotAdmission struct {
	config      *Config
	reservation *space.Reservation
	// Until overflowEndTime, a transfer needs overflowBytes, because an earlier one ran out of space.
	overflowBytes   int64
	overflowEndTime time.Time
	// isReserved means that the reservation covers a whole snapshot. It and refusal are safe for concurrent use.
	isReserved atomic.Bool
	refusal    atomic.Pointer[snapshotRefusal]
}

type snapshotRefusal struct {
	reason     string
	expiryTime time.Time
}

// getRefusal returns why the replica waits for disk space, or "".
func (s *snapshotAdmission) getRefusal() string {
	if refusal := s.refusal.Load(); refusal != nil && time.Now().Before(refusal.expiryTime) {
		return refusal.reason
	}
	return ""
}

// admitChunk reports whether incoming may stage chunk, which is nil while the transfer is idle.
func (s *snapshotAdmission) admitChunk(incoming *incomingSnapshot, chunk *storagepb.SnapshotChunk) bool {
	writtenBytes, bufferedBytes := incoming.writer.GetSize()
	pendingBytes, hasSize := bufferedBytes+int64(chunk.SizeVT()), incoming.chunkCount > sizeSequenceNumber
	isCovered := s.reservation.RecordProgress(writtenBytes, pendingBytes)
	if isCovered && (hasSize || chunk == nil) {
		return true
	}
	minBytes, maxBytes := max(pendingBytes, chunk.GetMinSizeBytes()), max(pendingBytes, chunk.GetMaxSizeBytes())
	if chunk.GetSequenceNumber() == sizeSequenceNumber && s.overflowBytes > 0 {
		if time.Now().Before(s.overflowEndTime) {
			maxBytes = max(maxBytes, s.overflowBytes)
		}
		minBytes = maxBytes
	}
	if err := s.reservation.Reserve(writtenBytes, minBytes, maxBytes); err != nil {
		if hasSize {
			s.overflowBytes = 2 * (writtenBytes + pendingBytes)
			s.overflowEndTime = time.Now().Add(overflowDelayFactor * time.Since(incoming.startTime))
		}
		s.recordRefusal(fmt.Sprintf("shard %d waits for disk space: %s", incoming.shard, err))
		return false
	}
	if chunk.GetSequenceNumber() == sizeSequenceNumber || chunk.GetIsLast() {
		s.isReserved.Store(true)
		s.refusal.Store(nil)
	}
	return true
}

func (s *snapshotAdmission) recordRefusal(reason string) {
	if s.getRefusal() == "" {
		s.config.Logger.Warn("refused a snapshot", "reason", reason)
	}
	s.refusal.Store(&snapshotRefusal{reason, time.Now().Add(refusalTicks * s.config.TickInterval)})
}

func (s *snapshotAdmission) releaseSpace() {
	s.reservation.Release()
	s.isReserved.Store(false)
}

// addSpaceStatus is safe for concurrent use. ReservableBytes is read first, so that a snapshot that it excludes is in ShardBytes.
func (n *Node) addSpaceStatus(status *Status, allocator *space.Allocator) {
	status.ReservableBytes, status.ShardBytes = allocator.GetReservableBytes(), map[uint32]int64{}
	for _, shard := range status.Shards {
		r := n.shards[shard.Shard].replica.Load()
		if r == nil {
			continue
		}
		if reason := r.applier.receiver.admission.getRefusal(); reason != "" {
			status.SnapshotError = reason
		} else if r.applier.receiver.admission.isReserved.Load() || r.applier.appliedIndex.Load() > 0 {
			status.ShardBytes[r.shard] = r.applier.store.GetDiskBytes()
		}
	}
}

func (n *Node) isAnySnapshotRefused() bool {
	return slices.ContainsFunc(n.shards, func(hosted *hostedShard) bool {
		r := hosted.replica.Load()
		return r != nil && r.applier.receiver.admission.getRefusal() != ""
	})
}
