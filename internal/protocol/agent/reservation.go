package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// minWideReadKeys is the number of keys on one shard from which a first run locks all of them or none (Q5).
const minWideReadKeys = 16

// reservation holds the locks that one Read takes for a later commit (Q4). Younger transactions wait for them, and older
// ones do not. Conditions still validate the read.
type reservation struct {
	id       record.ID
	reserver *message.Reserver
	// writer is set by the grant.
	writer Address
	// reader is nil once the reservation is granted or released.
	reader *readRequest
	// locks is empty before the keys are loaded, and after the release.
	locks                  []*readLock
	requestedAt, grantedAt time.Duration
	// expiresAt is the end of the lease.
	expiresAt time.Duration
	// fullKey is set if its queue has refused the reservation (Q6).
	fullKey *keyState
	// isInterrupted reports that the reservation ended by its lease, or by a failed read of its transaction.
	isInterrupted bool
	// hasPrepare reports that a Prepare of the transaction has arrived since the read.
	hasPrepare bool
	// waitedForBacklog is that of the latest such Prepare.
	waitedForBacklog bool
}

// readLock is the lock of one selection.
type readLock struct {
	lock
	selection *message.KeyRead
	footprint item.Footprint
	// rangeEnd is the end of footprint, for a RANGE selection.
	rangeEnd string
}

func (r *reservation) hasWaiters() bool {
	return slices.ContainsFunc(r.locks, func(l *readLock) bool { return len(l.successors) > 0 })
}

func (t *lockTable) addReservation(r *readRequest) *reservation {
	reserver := r.body.Reserver
	added := &reservation{id: reserver.Attempt.Decode().ID, reserver: reserver, reader: r, requestedAt: t.now}
	r.lockDeadline = t.now + time.Duration(reserver.TimeoutMs)*time.Millisecond
	t.reservations[added.id] = append(t.reservations[added.id], added)
	return added
}

// waitForReservation reports whether the read holds its locks, or needs none.
func (r *readRequest) waitForReservation() bool {
	a, own := r.agent, r.reservation
	switch {
	case own == nil || own.reader == nil:
		return true
	case own.fullKey != nil:
		r.refuseLock(own.fullKey)
		return false
	case own.locks == nil && r.enqueueLocks():
		r.waitForKey(own.locks[0].key, nil) // reviewLocks may refuse them first.
		return false
	}
	var wait lockWait
	own.locks = slices.DeleteFunc(own.locks, a.locks.dequeueIfUncontended)
	for _, l := range own.locks {
		if l.findPredecessor() == nil {
			a.locks.updateRange(l)
		}
		if r.waitForPredecessor(&l.lock, &wait) {
			r.waitForHolders(&l.lock, &wait)
		}
		if r.isEnded {
			return false
		}
	}
	if wait.isBlocked && !r.hasWaited {
		a.countPath(pathReservationWait)
	}
	r.reportWait(wait)
	if !wait.isBlocked {
		a.locks.grantReservation(own)
	}
	return !wait.isBlocked
}

// enqueueLocks reports whether the read needs a lock.
func (r *readRequest) enqueueLocks() bool {
	a, own := r.agent, r.reservation
	if _, isCommitted := a.locks.committedHolders.findValue(own.id); isCommitted {
		return false
	}
	locksAll := own.reserver.LocksContendedKeys && r.isWideAndContended()
	for index, selection := range r.body.Keys {
		k := r.pins[index].key
		isOptional := selection.LockMode == message.KeyRead_NO_LOCK
		if isOptional && !locksAll && (!own.reserver.LocksContendedKeys || len(k.locks)+len(k.guards)+len(k.undecided) == 0) {
			continue
		}
		l := &readLock{selection: selection, footprint: r.footprints[index]}
		l.lock = lock{priority: priority{own.reserver.StartTimeUs, own.id}, key: k, readPart: &l.footprint, writtenPart: &l.footprint, reservation: own, isOptional: isOptional}
		if selection.Selection != message.KeyRead_NAMES {
			l.footprint = item.NewWholeFootprint()
			a.locks.updateRange(l)
		}
		switch {
		case selection.LockMode == message.KeyRead_SHARED:
			l.writtenPart = &emptyFootprint
		//mutation:Q5.contended true 3 of 3
		case isOptional && !locksAll && !l.isContended():
			continue
		case isOptional:
			a.countPath(pathContendedKeyLocked)
		}
		if k.load == nil {
			k.load = &queueLoad{}
		}
		own.locks = append(own.locks, l)
		a.locks.enqueueLock(&l.lock)
		a.markChanged(k)
	}
	return own.locks != nil
}

// isWideAndContended reports whether the read has many keys, and another transaction is writing one or has a lock on it.
// A run that locked only those would probably lose one of the others before its Prepare (Q5).
func (r *readRequest) isWideAndContended() bool {
	//mutation:Q5.wide false
	for index := 0; index < len(r.pins) && len(r.pins) >= minWideReadKeys; index++ {
		if k := r.pins[index].key; (k.isBeingWritten(&r.footprints[index]) || len(k.locks) > 0) && !k.load.isReadMostly() {
			return true
		}
	}
	return false
}

func (k *keyState) isBeingWritten(footprint *item.Footprint) bool {
	for range k.iterateOverlapping(footprint) {
		return true
	}
	return false
}

// updateRange makes the lock of a page cover the entries that the page has now, and the next one.
func (t *lockTable) updateRange(l *readLock) {
	page := l.selection
	if page.Selection != message.KeyRead_RANGE || page.IsDescending { // The latter depends on the whole item (R6).
		return
	}
	unbounded := item.NewRangeFootprint(page.StartAfter, "")
	_, end := l.key.getStateAt(hlc.Infinity, &unbounded).Item.ListRange(page.StartAfter, int(page.Limit))
	if l.isQueued && end != l.rangeEnd {
		l.resetPredecessor()
		l.resetSuccessors()
		t.cache.markChanged(l.key)
	}
	l.footprint, l.rangeEnd = item.NewRangeFootprint(page.StartAfter, end), end
}

// isContended reports whether another transaction is writing or updating what l reads, so that a run without the lock would fail (Q5).
func (l *lock) isContended() bool {
	k := l.key
	//mutation:Q5.blindWrite false 2 of 4
	return !k.load.isReadMostly() && (k.isBeingWritten(l.readPart) ||
		k.indexes[reservationLocks].hasConflictingUpdate(l) || k.indexes[prepareLocks].hasConflictingUpdate(l))
}

// hasConflictingUpdate reports whether the update of another transaction writes what l reads.
func (x lockIndex) hasConflictingUpdate(l *lock) bool {
	isConflicting := func(other *lock) bool {
		return other.id != l.id && other.writtenPart.Overlaps(l.readPart) && other.isUpdate()
	}
	for locks := range x.iterateLists(l.readPart, &emptyFootprint) {
		if slices.ContainsFunc(locks, isConflicting) {
			return true
		}
	}
	return false
}

// markUsedLocks sets isUsed in the reservations of the transaction of p, which executes.
func (p *prepareKey) markUsedLocks() {
	readsWrittenPart := func(l *lock) bool { return l.readPart.Overlaps(p.writtenPart) }
	for _, own := range p.request.agent.locks.reservations[p.id] {
		for _, l := range own.locks {
			if l.key == p.key && readsWrittenPart(&l.lock) {
				l.isUsed = len(l.successors) == 0 || slices.ContainsFunc(l.successors, readsWrittenPart)
			}
		}
	}
}

// dequeueIfUncontended keeps the transactions that only read a key from holding each other in its queue (Q5).
func (t *lockTable) dequeueIfUncontended(l *readLock) (isDequeued bool) {
	if l.isOptional && l.key.load.isReadMostly() {
		t.dequeueLock(&l.lock)
	}
	return !l.isQueued
}

func (t *lockTable) grantReservation(own *reservation) {
	if len(own.locks) == 0 {
		t.releaseReservation(own)
		return
	}
	own.expiresAt = t.getLeaseEnd(own)
	own.writer, own.reader, own.grantedAt = own.reader.from, nil, t.now
	own.locks[0].updateRequestIndexes()
	t.scheduleAfter(own.expiresAt-t.now, func() {
		//mutation:Q4.lease false
		if len(own.locks) > 0 {
			t.expireLease(own)
		}
	})
}

// releaseReservation lets the reader, if it still waits, continue without locks.
func (t *lockTable) releaseReservation(released *reservation) {
	for _, l := range released.locks {
		if !l.isGranted() {
			l.key.load.shedCount++
		} else if l.isUpdate() && !l.isPreempted {
			l.key.load.observeRelease(&l.lock, t.now)
		}
		t.dequeueLock(&l.lock)
	}
	if released.reader != nil && released.locks != nil {
		t.wakeTask(&released.reader.task)
	}
	released.reader, released.locks = nil, nil
	t.reservations[released.id] = removeElement(t.reservations[released.id], released)
	if len(t.reservations[released.id]) == 0 {
		delete(t.reservations, released.id)
	}
}

func (t *lockTable) releaseReservations(id record.ID) {
	for len(t.reservations[id]) > 0 {
		t.releaseReservation(t.reservations[id][0])
	}
}
