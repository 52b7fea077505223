package storage

import (
	"jubilee.example/jubilee/internal/storage/raftlog"
)

// catchUpRetentionFactor is how far the log may exceed LogRetentionBytes for a live follower that is catching up
// from it. A restart reads the whole log.
const catchUpRetentionFactor = 8

// getLogLimits returns the size of the log above which it is truncated, and the size up to which a live follower prevents that.
func (inc *incarnation) getLogLimits() (retentionBytes, catchUpBytes int64) {
	if inc.isSpaceLow() {
		return inc.config.LogRetentionBytes / 8, inc.config.LogRetentionBytes / 4
	}
	return inc.config.LogRetentionBytes, catchUpRetentionFactor * inc.config.LogRetentionBytes
}

// truncateLog releases the oldest segment while the log is over its size limit, or a purge needs it. An entry is
// discarded only after the engine has flushed its effect.
func (inc *incarnation) truncateLog() {
	usage := inc.log.GetUsage()
	logBytes := int64(usage.SegmentCount) * inc.config.LogSegmentBytes
	retentionBytes, catchUpBytes := inc.getLogLimits()
	isPurgeDue := usage.FirstSegment < inc.firstKeptSegment
	if logBytes <= retentionBytes && !isPurgeDue {
		return
	}
	for _, pin := range usage.Pins {
		r := inc.replicas[uint32(pin.Group)]
		// The entries of a deleted replica are about to be discarded.
		if r == nil || (logBytes <= catchUpBytes && r.hasFollowerBefore(pin.Index)) {
			continue
		}
		switch index := min(pin.Index, r.log.applied.Index); {
		case index > r.log.truncated.Index && index > r.flushedIndex:
			r.startFlush()
		case index > r.log.truncated.Index:
			term, _ := r.log.Term(index) // The index is within the log.
			r.writeUpdate(raftlog.Update{Truncate: &position{Index: index, Term: term}})
		case !isPurgeDue && inc.totalAppendedBytes < r.nextCopyBytes:
		case pin.Index > index && len(r.unsynced) == 0 && r.dispatchedIndex == r.log.applied.Index:
			r.rewriteUnappliedEntries()
		}
	}
}

// advanceCheckpoint flushes the replicas in turn as the log grows, so that each is flushed shortly
// before truncateLog needs it. Flushing all at that moment would delay the log's syncs behind a burst.
func (inc *incarnation) advanceCheckpoint() {
	order := inc.checkpointOrder
	intervalBytes := inc.config.LogRetentionBytes * 7 / 8 / int64(max(len(order), 1))
	if len(order) > 0 && inc.checkpointCreditBytes > intervalBytes {
		inc.checkpointCreditBytes = min(inc.checkpointCreditBytes-intervalBytes, inc.config.LogRetentionBytes)
		inc.checkpointCount++
		order[inc.checkpointCount%len(order)].startFlush()
	}
}

// startFlush makes everything that the replica has applied so far durable in the engine.
func (r *replica) startFlush() {
	if r.isFlushQueued {
		return
	}
	r.isFlushQueued = true
	inc := r.incarnation
	inc.flushes.pushItem(func() error {
		index := r.applier.appliedIndex.Load()
		if err := r.applier.store.Flush(); err != nil {
			return err
		}
		inc.events.pushItem(func() {
			r.isFlushQueued, r.flushedIndex = false, index
			inc.truncateLog()
		})
		return nil
	})
}

// rewriteUnappliedEntries copies the entries of a shard that cannot commit to the newest segment.
// Otherwise they would keep all segments that the other shards have written since.
func (r *replica) rewriteUnappliedEntries() {
	inc := r.incarnation
	if sizeBytes := inc.log.GetGroupBytes(r.log.group); sizeBytes < inc.space.GetFreeBytes()/2 {
		r.nextCopyBytes = inc.totalAppendedBytes + sizeBytes
		r.writeUpdate(raftlog.Update{})
		r.partition.queuedWrites[len(r.partition.queuedWrites)-1].shouldRelocate = true
	}
}

// hasFollowerBefore reports whether truncating through index would force a snapshot on a live follower.
// A follower without entries does not count, because it may be refusing its snapshot for any length of time.
func (r *replica) hasFollowerBefore(index uint64) bool {
	for _, peer := range r.peers {
		if progress, isLive := r.getProgress(peer); isLive {
			position := max(progress.Match, progress.PendingSnapshot)
			// Raft does not know of an optional transfer, and would ask for a snapshot once the entry after Match is gone.
			if peer.transfer != nil && (!peer.transfer.isOptional || progress.Match < r.log.truncated.Index) {
				position = max(progress.Match, peer.transfer.finalIndex.Load())
			}
			if position > 0 && position >= r.log.truncated.Index && position < index {
				return true
			}
		}
	}
	return false
}
