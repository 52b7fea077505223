package storage

import "math"

// This file bounds the committed entries that the replicas of a node hold in memory, however many replicas there are.
// journal/bug-log-tails-exceed-memory.md has the measurements.

// tailBudgetDivisor gives the part of the memory budget that the replicas divide equally among their tails.
const tailBudgetDivisor = 32

// entryBacklog is what one replica counts in memory.CommittedEntries.
type entryBacklog struct {
	// queuedBytes wait for the applier's goroutine, and overflowBytes are the unflushed records beyond the share of the table.
	// Both fall to zero without any further entry.
	queuedBytes, overflowBytes int
	// retainedBytes is the part of the tail beyond its share that a leader keeps for a follower.
	retainedBytes int
}

func (r *replica) getTailShareBytes() int {
	inc := r.incarnation
	return int(min(inc.config.MemoryPool.GetBudgetBytes()/tailBudgetDivisor/int64(max(len(inc.replicas), 1)), recentTailBytes))
}

// setBacklogBytes assigns a field of the replica's entryBacklog. A deleted replica counts nothing.
func (r *replica) setBacklogBytes(field *int, sizeBytes int) {
	if r.isDeleted {
		sizeBytes = 0
	}
	if sizeBytes != *field {
		r.incarnation.committedBytes.AddBytes(int64(sizeBytes - *field))
		*field = sizeBytes
	}
}

func (r *replica) releaseBacklog() {
	b := &r.log.backlog
	for _, field := range []*int{&b.queuedBytes, &b.overflowBytes, &b.retainedBytes} {
		r.setBacklogBytes(field, 0)
	}
}

// isBacklogFull reports that the replica must not propose or accept entries of sizeBytes yet. Those that cause the
// backlog stop at half of the limit, and small entries of the others always pass, so a few slow shards stop no other.
func (r *replica) isBacklogFull(sizeBytes int) bool {
	quota, b := r.incarnation.committedBytes.Quota, &r.log.backlog
	switch usedBytes := quota.GetUsedBytes(); {
	case usedBytes < quota.GetMaxBytes()/2:
		return false
	case b.queuedBytes+b.overflowBytes > 0:
		return true
	default:
		return usedBytes >= quota.GetMaxBytes() && sizeBytes > r.getTailShareBytes()
	}
}

// flushIfDue also counts the records that exceed the share of the table. One entry can have many times that share.
func (r *replica) flushIfDue() {
	overflowBytes := 0
	shouldFlush, isFull := r.applier.store.GetPressure()
	if isFull {
		overflowBytes = r.applier.store.GetOverflowBytes()
	}
	if r.setBacklogBytes(&r.log.backlog.overflowBytes, overflowBytes); shouldFlush || isFull {
		r.startFlush()
	}
}

// trimTail keeps entries for a follower only within a quarter of the limit, so they never stop an append.
func (r *replica) trimTail() {
	l, quota := r.log, r.incarnation.committedBytes.Quota
	limits := tailLimits{replicatedIndex: l.last.Index, shareBytes: r.getTailShareBytes()}
	if r.leadership != nil {
		for _, follower := range r.leadership.progress {
			limits.replicatedIndex = min(limits.replicatedIndex, follower.MatchIndex)
		}
	}
	spareBytes := max(int(quota.GetMaxBytes()/4-quota.GetUsedBytes())+l.backlog.retainedBytes, 0)
	limits.maxBytes = min(limits.shareBytes+spareBytes, recentTailBytes)
	if l.hasExcessTail(limits) {
		firstUnsyncedIndex := uint64(math.MaxUint64)
		for _, write := range r.unsynced {
			if firstUnsyncedIndex = min(firstUnsyncedIndex, write.firstIndex); firstUnsyncedIndex <= l.getFirstTailIndex() {
				break
			}
		}
		l.trimTail(limits, firstUnsyncedIndex)
	}
	retainedBytes := 0
	if first := l.getFirstTailIndex(); first > limits.replicatedIndex && first <= l.applied.Index {
		retainedBytes = max(min(l.tailBytes, limits.maxBytes)-limits.shareBytes, 0)
	}
	r.setBacklogBytes(&l.backlog.retainedBytes, retainedBytes)
}
