package storage

import (
	"jubilee.example/jubilee/internal/storage/raftlog"
)

// catchUpRetentionFactor is how far the log may exceed LogRetentionBytes for a live follower that is catching up
// from it. A restart reads the whole log.
const catchUpRetentionFactor = 8

// The log has an index in memory, with about 50 bytes per entry. It keeps one entry for each budgetBytesPerEntry of the memory
// budget, and entriesPerReplica, since truncation costs each replica a flush. A follower that is catching up doubles that.
const budgetBytesPerEntry, entriesPerReplica = 1 << 10, 128

func (inc *incarnation) getMaxEntryCount() int64 {
	return inc.config.MemoryPool.GetBudgetBytes()/budgetBytesPerEntry + entriesPerReplica*int64(max(len(inc.replicas), 1))
}

// truncationChecksPerTick bounds the mean number of replicas that the ticks visit in truncateLog.
const truncationChecksPerTick = 256

// getLogLimits returns the size of the log above which it is truncated, and the size up to which a live follower prevents that.
func (inc *incarnation) getLogLimits() (retentionBytes, catchUpBytes int64) {
	if inc.isSpaceLow() {
		return inc.config.LogRetentionBytes / 8, inc.config.LogRetentionBytes / 4
	}
	return inc.config.LogRetentionBytes, catchUpRetentionFactor * inc.config.LogRetentionBytes
}

// truncateLog releases the oldest segment while the log is over its limit of bytes or entries, or a purge needs it. An entry is
// discarded only after the engine has flushed its effect.
func (inc *incarnation) truncateLog() {
	usage := inc.log.GetUsage()
	inc.lastAwaitedFlush = nil
	logBytes := int64(usage.SegmentCount) * inc.config.LogSegmentBytes
	retentionBytes, catchUpBytes := inc.getLogLimits()
	isPurgeDue := usage.FirstSegment < inc.firstKeptSegment
	maxEntryCount := inc.getMaxEntryCount()
	if logBytes <= retentionBytes && usage.EntryCount <= maxEntryCount && !isPurgeDue {
		return
	}
	for _, pin := range usage.Pins {
		r := inc.replicas[uint32(pin.Group)]
		// The entries of a deleted replica are about to be discarded.
		if r == nil || (logBytes <= catchUpBytes && usage.EntryCount <= 2*maxEntryCount && r.hasFollowerBefore(pin.Index)) {
			continue
		}
		switch index := min(pin.Index, r.log.applied.Index); {
		case index > r.log.truncated.Index && index > r.flushedIndex:
			r.startFlush()
			inc.lastAwaitedFlush = r
		case index > r.log.truncated.Index:
			term, _ := r.log.Term(index) // The index is within the log.
			r.writeUpdate(raftlog.Update{Truncate: &position{Index: index, Term: term}})
		case !isPurgeDue && inc.totalAppendedBytes < r.nextCopyBytes:
		case pin.Index > index && len(r.unsynced) == 0 && r.dispatchedIndex == r.log.applied.Index:
			r.rewriteUnappliedEntries()
		}
	}
}

// A tick starts one flush for each replicasPerCheckpointFlush replicas at most.
const replicasPerCheckpointFlush = 512

// advanceCheckpoint flushes the replicas in turn as the log grows, so that each is flushed shortly
// before truncateLog needs it. Flushing all at that moment would delay the log's syncs behind a burst.
func (inc *incarnation) advanceCheckpoint() {
	order := inc.checkpointOrder
	intervalBytes := inc.config.LogRetentionBytes * 7 / 8 / int64(max(len(order), 1))
	for count := 0; count*replicasPerCheckpointFlush < len(order) && inc.checkpointCreditBytes > intervalBytes; count++ {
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
			if r.isFlushQueued, r.flushedIndex = false, index; r.log.backlog.overflowBytes > 0 {
				r.flushIfDue()
				r.markDirty()
			}
			if inc.lastAwaitedFlush == r || len(inc.replicas) < truncationChecksPerTick { // It visits all replicas.
				inc.truncateLog()
			}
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
