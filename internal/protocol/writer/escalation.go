package writer

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file bounds the runs of a read whose keys depend on what it has read: a read-only closure, or a read that follows references (R9).

const (
	// minRefreshConflictCount is the number of conflicts from which a closure refreshes the watermarks. After one, the prefetch of R5 usually suffices.
	minRefreshConflictCount = 2
	// synchronizedRunCount is the number of runs that start with a synchronized round of all shards before one takes locks.
	synchronizedRunCount = 2
	// minRemainingRunCount is the number of runs that must fit before the deadline for one to try without locks.
	minRemainingRunCount = 3
	// referenceRoundFactor, times MaxOrdinaryRounds, is the number of rounds within which an ordinary run follows the changes of an index.
	referenceRoundFactor = 3
	// maxLockedRunTime is a little below the longest lease (Q4). A longer run would delay the writers of its keys, and then lose its locks.
	maxLockedRunTime = 4 * time.Second
	// maxOrdinaryPhaseRounds ends the further ordinary runs of a one-shot read, so that a synchronized and a locked one fit into 50 rounds.
	maxOrdinaryPhaseRounds = 20
	// minLockWait is the lowest interval of checkLockWait. It exceeds most waits for a commit, also on a lossy network.
	minLockWait = 750 * time.Millisecond
	// The locks of a closure are older than most commits that are in flight at their request, which would otherwise pass them.
	// That age adds to the wait of a writer, so it is maxLockPriorityAge less the run time, and at least minLockPriorityAge.
	minLockPriorityAge, maxLockPriorityAge = 100 * time.Millisecond, 2 * time.Second
)

// runMode is how a run protects what it has read from changes.
type runMode uint8

const (
	runOrdinary runMode = iota
	// runRefreshed starts with new watermarks of all shards (V3).
	runRefreshed
	// runSynchronized starts with a synchronized round of all shards, and reads later keys at its snapshot (V3).
	runSynchronized
	// runLocked takes shared locks (Q4): a closure on all that it reads, and a one-shot read on its indexes.
	runLocked
)

// escalation is the state of a call across its runs.
type escalation struct {
	// conflictCount counts the runs that a change of a key has ended. A change of an index counts as at least MaxOrdinaryRounds.
	conflictCount int
	mode          runMode
	// wasLockRefused means that a full lock queue has ended the latest run (Q6).
	wasLockRefused bool
	// longestRunTime extends the lease of later locks.
	longestRunTime time.Duration
}

func (r *Read) getEscalation() *escalation {
	if r.transaction != nil {
		return &r.transaction.escalation
	}
	return &r.ownEscalation
}

// isForUpdate reports whether a commit may follow r. Such a read has the locks of Q4 and Q5, and does not escalate.
func (r *Read) isForUpdate() bool {
	if r.transaction != nil {
		return !r.transaction.isReadOnly
	}
	return r.reservesKeys
}

// selectRunMode must precede the first round of a run.
func (r *Read) selectRunMode() {
	w, e := r.writer, r.getEscalation()
	// Each step of a round of all shards waits for its slowest message. That leaves time for the writes that then restart the run.
	//mutation:R9.lateShards true 1 of 2
	areShardsTimely := w.now >= w.hasLateShardsUntil && !w.config.LossDetector.isLossy(w.now)
	isWithinRateLimit := w.nextRefreshAt < w.now+maxRefreshBacklog
	maySynchronize := isWithinRateLimit && areShardsTimely
	//mutation:R9.locks false 1 of 2
	//mutation:R9.rateLimit false 2 of 2
	needsLocks := e.conflictCount >= w.config.MaxOrdinaryRounds+synchronizedRunCount || !maySynchronize
	// The locks of a one-shot read would stall the writers of its index for each retransmission, and frequent synchronized runs delay them too.
	// Further ordinary runs end most such reads, and one synchronized run nearly all others.
	//mutation:R9.furtherRuns false 1 of 4
	if r.transaction == nil && isWithinRateLimit && !areShardsTimely && e.mode < runSynchronized {
		maySynchronize, needsLocks = r.Result.RoundCount >= maxOrdinaryPhaseRounds, false
	}
	isEscalated := e.conflictCount >= w.config.MaxOrdinaryRounds
	//mutation:R9.deadline false
	isNearDeadline := r.call.Deadline-w.now < minRemainingRunCount*e.longestRunTime
	//mutation:R9.longRun true 2 of 2
	mayLock := !e.wasLockRefused && e.longestRunTime <= maxLockedRunTime
	switch {
	case r.isForUpdate() || !isEscalated && e.conflictCount < minRefreshConflictCount:
		e.mode = runOrdinary
	case mayLock && (isEscalated && needsLocks || isNearDeadline):
		w.countPath("R9 run with shared locks")
		e.mode = runLocked
	case isEscalated && maySynchronize:
		w.chargeRefresh()
		e.mode, r.synchronizesAllShards = runSynchronized, true
	default:
		e.mode = runRefreshed
	}
	e.wasLockRefused = false
}

// selectReservations lets the reads of a run take locks only in runLocked, and releases those of earlier runs in the other modes.
func (r *Read) selectReservations() {
	if r.isForUpdate() {
		return
	}
	own := cmp.Or(r.reservations, &reservations{})
	if r.transaction != nil {
		own = &r.transaction.reservations
	}
	e, nowUs := r.getEscalation(), r.writer.getTimeUs()
	// A closure keeps the locks and the priority of its previous run only if both runs end within one lease.
	isTooOld := r.transaction != nil && own.startTimeUs+uint64(maxPriorityAge.Microseconds()) < nowUs+uint64(2*e.longestRunTime.Microseconds())
	if r.reservations = nil; e.mode != runLocked || isTooOld {
		r.writer.releaseSharedLocks(own)
	}
	if e.mode != runLocked {
		return
	}
	if r.reservations = own; own.reservedID == (record.ID{}) {
		own.reservedID, own.startTimeUs = r.writer.NewID(), limitPriorityAge(1, nowUs, max(minLockPriorityAge, maxLockPriorityAge-e.longestRunTime))
	}
}

func (r *Read) scheduleLockWaitCheck() {
	r.sleepUntil(r.writer.now + max(minLockWait, r.transaction.longestRunTime/4))
}

// checkLockWait repeats the first read of a locked run with new locks, if it holds some and still waits for another.
// The writers of the held keys would otherwise wait for a chain of runs.
func (r *Read) checkLockWait() {
	isWaiting := slices.ContainsFunc(r.requests, func(pending *request) bool { return pending.isLive && pending.lockedKey != "" })
	//mutation:R9.lockWait true 1 of 2
	if !isWaiting || !r.transaction.hasReservations() {
		r.scheduleLockWaitCheck()
		return
	}
	r.recordPendingReservations()
	r.writer.releaseSharedLocks(r.reservations)
	r.discardStates()
	r.selectReservations()
	r.startRound()
}

// hasExhaustedRun reports whether the run should end instead of following a further change of an index.
func (r *Read) hasExhaustedRun() bool {
	isOrdinary := r.getEscalation().mode < runSynchronized
	endRoundCount := r.earlierRoundCount + referenceRoundFactor*r.writer.config.MaxOrdinaryRounds
	if r.earlierRoundCount < maxOrdinaryPhaseRounds {
		endRoundCount = min(endRoundCount, maxOrdinaryPhaseRounds)
	}
	//mutation:R9.references false
	return r.hasFollowedReferences && (!isOrdinary || r.Result.RoundCount >= endRoundCount)
}

// restartForIndex ends a run whose indexes change faster than it reads their references.
func (r *Read) restartForIndex() {
	r.writer.countPath("R9 restart: index changed")
	e := r.getEscalation()
	e.conflictCount = max(e.conflictCount+1, r.writer.config.MaxOrdinaryRounds)
	r.restartRun()
}

// isSharedLockRefusal reports whether failure refuses the locks of runLocked (Q6).
func (r *Read) isSharedLockRefusal(failure *message.Failure) bool {
	return failure.Reason == message.Failure_LOCK_QUEUE_FULL && !r.isForUpdate()
}

// restartWithoutLocks inserts a run without locks, since a read that its caller has not asked to lock must not fail for a full queue.
func (r *Read) restartWithoutLocks() {
	r.writer.countPath("R9 restart: lock refused")
	r.getEscalation().wasLockRefused = true
	r.restartRun()
}

// restartRun restarts the closure, or else repeats the one-shot read without the keys that its indexes have referred to.
func (r *Read) restartRun() {
	e := r.getEscalation()
	//mutation:R9.lease skip
	e.longestRunTime = max(e.longestRunTime, r.writer.now-r.startedAt)
	if r.transaction != nil {
		r.finishOperation(ErrRestart)
		return
	}
	if r.reservations != nil {
		r.recordPendingReservations()
	}
	r.retireRequests()
	lookups := r.snapshot.lookups[:1+slices.Max(slices.Concat(r.keyLookups, r.conditionLookups))]
	for index, previous := range lookups {
		lookups[index] = lookup{selection: previous.selection, shard: previous.shard, isRequested: true}
	}
	*r.snapshot = snapshot{lookups: lookups, timestamp: r.snapshot.timestamp}
	for index, previous := range r.indexReads {
		r.indexReads[index] = indexRead{keyIndex: previous.keyIndex, Reference: previous.Reference}
	}
	_ = r.setReplyBytes(0) // A decrease cannot fail.
	r.hasFollowedReferences, r.hasOrderingShard = false, false
	r.earlierRoundCount, r.lastSyncRound, r.ticketRound, r.startedAt = r.Result.RoundCount, r.Result.RoundCount, 0, r.writer.now
	r.selectRunMode()
	r.selectReservations()
	r.startRound()
}
