package agent

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file holds the lock queue of a key (Q1). It affects only progress: versions and guards provide
// isolation (C3). journal/lock-queue.md has the measurements.

// priority orders transactions in the same way on every shard, oldest first.
type priority struct {
	startTimeUs uint64
	id          record.ID
}

func (p priority) compareAge(other priority) int {
	return cmp.Or(cmp.Compare(p.startTimeUs, other.startTimeUs), p.id.Compare(other.id))
}

// lock is the claim of a Prepare or a reservation on one key. That of a Prepare is queued only while the Prepare waits,
// and then becomes a guard and a version. That of a reservation stays in the queue while it is granted.
type lock struct {
	priority
	key *keyState
	// The transaction depends on readPart, and changes writtenPart.
	readPart, writtenPart *item.Footprint
	// Either prepare or reservation is set.
	prepare     *prepareKey
	reservation *reservation

	// predecessor is the latest result of findPredecessor, or nil if that must be called again.
	predecessor *lock
	// awaitedHolder is the last attempt whose version or guard blocked the lock at its latest examination, or nil.
	awaitedHolder *attemptState
	// successors has every lock whose predecessor is this one.
	successors []*lock
	// depth is the number of grants that the lock waits for, as of the latest review.
	depth                 int32
	isQueued, isCandidate bool
	isIndexed             [lockIndexCount]bool
	// isPreempted reports that an older conflicting lock arrived after the grant.
	isPreempted bool
	// isOptional reports that the agent chose to take the lock (Q5).
	isOptional bool
	// isUsed reports that the transaction has written a name of the lock that its successors, if any, read too (Q5).
	isUsed bool
}

// lockQueue is the part of a keyState that orders conflicting transactions.
type lockQueue struct {
	locks   lockList
	indexes [lockIndexCount]lockIndex
	// candidates has the locks whose predecessor or holders have changed since the last review.
	candidates []*lock
	// capacityWaiters has the locks that await version capacity.
	capacityWaiters lockList
	// backlogEndsAt is set by a Prepare that has waited too long. Until then, new calls can join only a short queue.
	backlogEndsAt time.Duration
	// load is nil until the key has had a reservation, and prepareLoad until the Prepare of an update has waited.
	load, prepareLoad *queueLoad
}

// emptyFootprint and wholeFootprint must not be modified.
var emptyFootprint, wholeFootprint = item.Footprint{}, item.NewWholeFootprint()

func (l *lock) isGranted() bool { return l.reservation != nil && l.reservation.reader == nil }

// isUpdate reports whether l is for a read-modify-write.
func (l *lock) isUpdate() bool { return l.readPart.Overlaps(l.writtenPart) }

// conflictsWith is false for two attempts of one ID, because at most one of them commits.
func (l *lock) conflictsWith(other *lock) bool {
	return l.conflictsWithParts(other.readPart, other.writtenPart) && l.id != other.id
}

func (l *lock) conflictsWithParts(readPart, writtenPart *item.Footprint) bool {
	return l.readPart.Overlaps(writtenPart) || l.writtenPart.Overlaps(readPart)
}

func (t *lockTable) enqueueLock(l *lock) {
	if l.isQueued {
		return
	}
	k := l.key
	for locks := range k.indexes[reservationLocks].iterateLists(l.readPart, l.writtenPart) { // The younger Prepares overtake l.
		for _, younger := range locks[locks.countOlderLocks(l):] {
			if !l.conflictsWith(younger) {
				continue
			}
			younger.isPreempted = younger.isGranted()
			if younger.isPreempted {
				continue
			}
			younger.resetPredecessor()
			if younger.isUpdate() {
				break // The later locks keep valid predecessors, and count l through this one.
			}
		}
	}
	k.pinCount++
	k.locks.insertLock(l)
	l.isQueued = true
	t.queuedCount++
	l.updateIndexes()
	if l.predecessor == nil { // A Prepare has just searched for it.
		l.markCandidate()
	}
}

func (l *lock) resetPredecessor() {
	l.predecessor = nil
	l.updateIndexes()
	l.markCandidate()
}

func (l *lock) markCandidate() {
	if l.isQueued && !l.isCandidate {
		l.isCandidate, l.key.candidates = true, append(l.key.candidates, l)
	}
}

// addSuccessor drops the ended requests before successors grows, so that a long wait does not retain all that were refused meanwhile.
func (l *lock) addSuccessor(successor *lock) {
	if len(l.successors) == cap(l.successors) {
		l.successors = slices.DeleteFunc(l.successors, func(other *lock) bool { return other.predecessor != l || !other.isQueued })
		l.successors = slices.Grow(l.successors, len(l.successors))
	}
	l.successors = append(l.successors, successor)
}

func (l *lock) resetSuccessors() {
	for _, successor := range l.successors {
		if successor.predecessor == l {
			successor.resetPredecessor()
		}
	}
	l.successors = nil
}

// markWaiters makes the next review of k wake the requests that may wait for a guard of readPart, or a version of writtenPart.
func (k *keyState) markWaiters(readPart, writtenPart *item.Footprint) {
	k.markSelectedWaiters(readPart, writtenPart, func(*lock) bool { return true })
}

// markReleasedWaiters is markWaiters for a guard or version of holder that has ended. It skips the requests that await another holder.
func (k *keyState) markReleasedWaiters(readPart, writtenPart *item.Footprint, holder *attemptState) {
	k.markSelectedWaiters(readPart, writtenPart, func(l *lock) bool { return l.mayAwaitHolder(holder) })
}

func (l *lock) mayAwaitHolder(holder *attemptState) bool {
	return l.awaitedHolder == nil || l.awaitedHolder == holder || l.awaitedHolder.isEnded
}

func (k *keyState) markSelectedWaiters(readPart, writtenPart *item.Footprint, isSelected func(*lock) bool) {
	for locks := range k.indexes[headLocks].iterateLists(readPart, writtenPart) {
		for _, l := range locks {
			if !l.isCandidate && isSelected(l) && l.conflictsWithParts(readPart, writtenPart) {
				l.markCandidate()
			}
		}
	}
}

func (t *lockTable) dequeueLock(l *lock) {
	if !l.isQueued {
		return
	}
	k := l.key
	k.pinCount--
	k.locks.removeLock(l)
	l.isQueued = false
	t.queuedCount--
	l.resetPredecessor()
	l.resetSuccessors()
	t.cache.markChanged(k)
}

// findPredecessor returns an older lock that l must wait for, or nil. For a reservation it prefers the youngest
// other reservation, so that depth counts them all.
func (l *lock) findPredecessor() *lock {
	if l.predecessor != nil || len(l.key.locks) == 0 {
		return l.predecessor
	}
	if indexes := &l.key.indexes; l.prepare != nil {
		l.predecessor = l.findOvertakingLimit()
		if l.predecessor == nil {
			l.predecessor = indexes[protectedLocks].findBlockingLock(l)
		}
	} else if l.predecessor = indexes[reservationLocks].findBlockingLock(l); l.predecessor == nil {
		l.predecessor = indexes[prepareLocks].findBlockingLock(l)
	}
	if l.predecessor != nil {
		l.predecessor.addSuccessor(l)
		l.updateIndexes()
		//mutation:Q2.laterPredecessor skip
		l.requestWaitReport()
	}
	return l.predecessor
}

// requestWaitReport wakes the queued Prepare of l, which has a new predecessor, unless it has reported a wait for an older
// transaction. Without that report, its writer neither yields (Q2) nor sends an inherited priority (Q8).
func (l *lock) requestWaitReport() {
	if l.isQueued && l.prepare != nil && !l.prepare.request.waitsForOlder && !l.awaitsCapacity() {
		l.prepare.request.agent.wakeTask(&l.prepare.request.task)
	}
}

// findOvertakingLimit returns a conflicting Prepare that is MaxOvertakingDistance ahead of the Prepare of l, or nil. So the
// end of a holder wakes a bounded number of Prepares that conflict with each other.
func (l *lock) findOvertakingLimit() *lock {
	r := l.prepare.request
	for locks := range l.key.indexes[prepareLocks].iterateLists(l.readPart, l.writtenPart) {
		index := locks.countOlderLocks(l) - r.agent.config.MaxOvertakingDistance
		if index >= 0 && l.conflictsWith(locks[index]) && !r.attempt.hasPriorityOver(locks[index].priority) && !r.isRepeated() {
			return locks[index]
		}
	}
	return nil
}

// mayOvertake lets the conditions and the writes of a field alternate in batches, however they interleave. A waiting request is
// overtaken only by the Prepares that had arrived when the first did. journal/contended-conditions.md has the measurements.
func (l *lock) mayOvertake(older *lock) bool {
	switch {
	case l.prepare == nil:
		return false
	case l.prepare.request.attempt.hasPriorityOver(older.priority): // Q8
		return true
	case older.isGranted():
		return false
	}
	lastSequence := older.getRequest().lastOvertakerSequence
	//mutation:Q1.overtaking false
	return lastSequence == 0 || l.prepare.request.sequence <= lastSequence
}

// markOvertakenLocks must be called when the Prepare of l executes. It skips the locks that are not next in any
// case, so a Prepare waits for one reservation, and not for a queue of them.
func (t *lockTable) markOvertakenLocks(l *lock) {
	var overtaken []*lock
	for locks := range l.key.indexes[headLocks].iterateLists(l.readPart, l.writtenPart) {
		for _, older := range locks[:locks.countOlderLocks(l)] {
			if !older.isIndexed[protectedLocks] && l.conflictsWith(older) {
				overtaken = append(overtaken, older)
			}
		}
	}
	for _, older := range overtaken {
		if !older.isIndexed[protectedLocks] && older.findPredecessor() == nil {
			t.countPath(pathWaiterOvertaken)
			//mutation:Q1.boundedOvertaking skip
			older.getRequest().lastOvertakerSequence = t.lastSequence
			older.updateRequestIndexes()
		}
	}
}

// extendOvertakingBatches must be called when the Prepare of l executes. A younger waiter must then wait for l in any case, so a long queue
// behind it may pass too. The older calls of a backlog would otherwise keep that waiter blocked, and the key nearly idle.
func (t *lockTable) extendOvertakingBatches(l *lock) {
	var passed []*lock
	for locks := range l.key.indexes[protectedLocks].iterateLists(l.readPart, l.writtenPart) {
		for _, younger := range locks[locks.countOlderLocks(l):] {
			if len(younger.successors) >= t.config.MaxOvertakingDistance && younger.prepare != nil && l.conflictsWith(younger) {
				passed = append(passed, younger)
			}
		}
	}
	for _, younger := range passed {
		younger.getRequest().lastOvertakerSequence = t.lastSequence
		younger.resetSuccessors()
		t.cache.markChanged(l.key)
	}
}

// updateRequestIndexes calls updateIndexes for each lock of the Prepare or reservation of l.
func (l *lock) updateRequestIndexes() {
	if l.reservation != nil {
		for _, sibling := range l.reservation.locks {
			sibling.updateIndexes()
		}
		return
	}
	for index := range l.prepare.request.keys {
		l.prepare.request.keys[index].updateIndexes()
	}
}

// reviewLocks wakes the Prepares, and then the reads, whose locks on k are candidates and have no predecessor.
func (t *lockTable) reviewLocks(k *keyState) {
	if k.load != nil {
		t.admission.refuseExcessLocks(k)
	}
	if k.prepareLoad != nil {
		t.admission.refuseExcessPrepares(k)
	}
	k.candidates = slices.DeleteFunc(k.candidates, func(l *lock) bool {
		l.isCandidate = false
		return !l.isQueued || l.isGranted() || l.findPredecessor() != nil || l.awaitsCapacity()
	})
	slices.SortStableFunc(k.candidates, func(x, y *lock) int { return x.compareAge(y.priority) })
	for _, isPrepare := range [...]bool{true, false} {
		for _, l := range k.candidates {
			if isPrepare == (l.prepare != nil) {
				t.wakeTask(&l.getRequest().task)
			}
		}
	}
	k.candidates = resetSlice(k.candidates)
}

// getRequest returns the request that waits for l, which must not be granted.
func (l *lock) getRequest() *keyRequest {
	if l.prepare != nil {
		return &l.prepare.request.keyRequest
	}
	return &l.reservation.reader.keyRequest
}
