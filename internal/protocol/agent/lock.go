package agent

import (
	"cmp"
	"slices"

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
	// successors has every lock whose predecessor is this one.
	successors []*lock
	// depth is the number of grants that the lock waits for, as of the latest review.
	depth                 int32
	isQueued, isCandidate bool
	// isPreempted reports that an older conflicting lock arrived after the grant.
	isPreempted bool
	// isOptional reports that the agent chose to take the lock (Q5).
	isOptional bool
}

// lockQueue is the part of a keyState that orders conflicting transactions.
type lockQueue struct {
	locks []*lock // By priority.
	// candidates has every waiting lock that may have no predecessor, so that a change of the key does not visit all.
	candidates []*lock
	// readLockCount counts the locks that have a readPart.
	readLockCount int
	// capacityWaiterCount counts the locks that await version capacity.
	capacityWaiterCount int
	// load is nil until the key has had a reservation.
	load *queueLoad
}

// emptyFootprint must not be modified.
var emptyFootprint item.Footprint

func (l *lock) isGranted() bool { return l.reservation != nil && l.reservation.reader == nil }

// isUpdate reports whether l is for a read-modify-write.
func (l *lock) isUpdate() bool { return l.readPart.Overlaps(l.writtenPart) }

// conflictsWith is false for two attempts of one ID, because at most one of them commits.
func (l *lock) conflictsWith(other *lock) bool {
	return (l.readPart.Overlaps(other.writtenPart) || l.writtenPart.Overlaps(other.readPart)) && l.id != other.id
}

// countOlderLocks returns the index in the queue of the first lock that is not older than l.
func (l *lock) countOlderLocks() int {
	index, _ := slices.BinarySearchFunc(l.key.locks, l.priority, (*lock).compareAge)
	return index
}

func (l *lock) enqueueLock() {
	if l.isQueued {
		return
	}
	k, index := l.key, l.countOlderLocks()
	if !l.readPart.IsEmpty() {
		k.readLockCount++
	}
	for _, younger := range k.locks[index:] {
		if !l.conflictsWith(younger) {
			continue
		}
		if younger.isPreempted = younger.isGranted(); younger.isPreempted {
			continue
		}
		if younger.resetPredecessor(); younger.reservation != nil && younger.isUpdate() {
			break // The later locks keep valid predecessors, and count l through this one.
		}
	}
	k.pinCount++
	k.locks, l.isQueued = slices.Insert(k.locks, index, l), true
	l.resetPredecessor()
}

func (l *lock) resetPredecessor() {
	if l.predecessor = nil; l.isQueued && !l.isCandidate {
		l.isCandidate, l.key.candidates = true, append(l.key.candidates, l)
	}
}

func (a *Agent) dequeueLock(l *lock) {
	if !l.isQueued {
		return
	}
	k := l.key
	if !l.readPart.IsEmpty() {
		k.readLockCount--
	}
	k.pinCount--
	k.locks, l.isQueued, l.predecessor = removeElement(k.locks, l), false, nil
	for _, successor := range l.successors {
		if successor.predecessor == l {
			successor.resetPredecessor()
		}
	}
	l.successors = nil
	a.markChanged(k)
}

// findPredecessor returns the youngest of the older locks that l must wait for, or nil. For a reservation it prefers
// another reservation, so that depth counts them all.
func (l *lock) findPredecessor() *lock {
	if l.predecessor != nil || !l.mayConflict() {
		return l.predecessor
	}
	for _, older := range slices.Backward(l.key.locks[:l.countOlderLocks()]) {
		if (l.predecessor == nil || older.reservation != nil) && !l.mayOvertake(older) && l.conflictsWith(older) {
			if l.predecessor = older; l.prepare != nil || older.reservation != nil {
				break
			}
		}
	}
	if l.predecessor != nil {
		l.predecessor.successors = append(l.predecessor.successors, l)
	}
	return l.predecessor
}

// mayConflict is false if l conflicts with no lock in the queue. It spares a queue of blind writes all searches.
func (l *lock) mayConflict() bool {
	return l.key.readLockCount > 0 || len(l.key.locks) > 0 && !l.readPart.IsEmpty()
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
	return lastSequence == 0 || l.prepare.request.sequence <= lastSequence
}

// markOvertakenLocks must be called when the Prepare of l executes. It skips the locks that are not next in any
// case, so a Prepare waits for one reservation, and not for a queue of them.
func (a *Agent) markOvertakenLocks(l *lock) {
	if !l.mayConflict() {
		return
	}
	for _, older := range l.key.locks[:l.countOlderLocks()] {
		if !older.isGranted() && older.getRequest().lastOvertakerSequence == 0 && l.conflictsWith(older) && older.findPredecessor() == nil {
			a.countPath(pathWaiterOvertaken)
			older.getRequest().lastOvertakerSequence = a.lastSequence
		}
	}
}

// reviewLocks wakes the Prepares, and then the reads, whose locks on k have no predecessor.
func (a *Agent) reviewLocks(k *keyState) {
	if k.load != nil {
		a.refuseExcessLocks(k)
	}
	if len(k.candidates) == 0 || len(k.locks) > 0 && len(k.locks) == k.capacityWaiterCount && len(k.candidates) < 2*len(k.locks) {
		return
	}
	k.candidates = slices.DeleteFunc(k.candidates, func(l *lock) bool {
		l.isCandidate = l.isQueued && !l.isGranted() && l.findPredecessor() == nil
		return !l.isCandidate
	})
	slices.SortStableFunc(k.candidates, func(x, y *lock) int { return x.compareAge(y.priority) })
	for _, isPrepare := range [...]bool{true, false} {
		for _, l := range k.candidates {
			if isPrepare == (l.prepare != nil) && !l.awaitsCapacity() {
				a.wakeTask(&l.getRequest().task)
			}
		}
	}
}

// getRequest returns the request that waits for l, which must not be granted.
func (l *lock) getRequest() *keyRequest {
	if l.prepare != nil {
		return &l.prepare.request.keyRequest
	}
	return &l.reservation.reader.keyRequest
}
