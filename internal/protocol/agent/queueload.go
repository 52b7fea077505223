package agent

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// This file decides which reservations a lock queue admits (Q5, Q6). journal/lock-queue.md has the measurements.

const (
	// maxUnusedGrants exclusive reservations in a row that end without an update show that a key is mostly read.
	maxUnusedGrants = 3
	// The first maxInterruptions interrupted ones do not count. The overload of another key interrupts many updates.
	maxInterruptions = 16
	// After updatesPerProbe updates of such a key, one more first run takes its lock.
	updatesPerProbe = 8
	// minMeasuredGrants is the number of samples from which holdTime is used.
	minMeasuredGrants = 16

	// A key is overloaded when its queue, with the waiters that it has shed, has grown by minOverloadGrowth locks plus half its length.
	// Growth by one lock in toleratedGrowthDivisor grants does not count, and the rest must take minGrowthIntervals intervals. So
	// neither a burst nor a fixed number of callers is overload.
	minOverloadGrowth      = 24
	toleratedGrowthDivisor = 10
	minGrowthIntervals     = 6
	// An interval without a grant is extended to stallIntervals, and then counts as a stall.
	stallIntervals = 4
	// recoveryIntervals intervals without a refusal end an overload.
	recoveryIntervals = 40
	// minOverloadedDepth waiters keep an overloaded key busy, however long each holds it.
	minOverloadedDepth = 3
	// locksExaminedPerChange bounds the mean cost of refuseExcessLocks.
	locksExaminedPerChange = 32
)

// queueLoad measures the exclusive reservations of one key, or its waiting Prepares of updates.
type queueLoad struct {
	// holdTime is a moving average of the time from a grant to its release.
	holdTime   time.Duration
	grantCount int

	updatedAt                                              time.Duration
	unusedGrantCount, interruptionCount, updatesUntilProbe int
	// firstRunsOnlyRead lasts from maxUnusedGrants unused grants until an optional lock and the one before it are used.
	firstRunsOnlyRead bool

	// sampledLength, sampledGrantCount and quartileStartTimeUs are from sampledAt, the start of the current interval.
	sampledAt                        time.Duration
	sampledLength, sampledGrantCount int
	quartileStartTimeUs              uint64
	// shedCount counts the waiters that have left without a grant in the current interval.
	shedCount int
	// stalledCount and stalledTime cover the locks of stalled reservations that have ended in the current interval.
	stalledCount int
	stalledTime  time.Duration
	// backlogServedAt is when a call that was parked last released a lock.
	backlogServedAt time.Duration
	// growth is the cumulative sum of the relative growth. Overload begins at minGrowthIntervals.
	growth float64
	// changeCount counts the changes of the key since refuseExcessLocks examined its queue.
	changeCount    int
	overloadEndsAt time.Duration
	// leaseExpiredAt is when the lease of a one-shot read last expired, or 0 if a later grant has ended otherwise (Q7).
	leaseExpiredAt time.Duration
}

func (q *queueLoad) observeUpdate(now time.Duration) {
	if q != nil {
		q.updatedAt, q.updatesUntilProbe = now, max(q.updatesUntilProbe-1, 0)
	}
}

// observeUse learns from the exclusive lock l, which ends, whether the key is mostly read (Q5).
func (q *queueLoad) observeUse(l *lock) {
	switch {
	case q.updatedAt >= l.reservation.grantedAt && (l.isUsed || !l.readPart.HasOnlyNames()):
		if l.isOptional || q.unusedGrantCount < maxUnusedGrants {
			q.unusedGrantCount, q.firstRunsOnlyRead = 0, q.firstRunsOnlyRead && (!l.isOptional || q.unusedGrantCount > 0)
		}
		q.interruptionCount = 0
	case l.reservation.isInterrupted && q.interruptionCount < maxInterruptions:
		q.interruptionCount++
	default:
		//mutation:Q5.contentionEnds skip init
		//mutation:Q5.oneUnusedGrant before q.unusedGrantCount = maxUnusedGrants
		if q.unusedGrantCount++; q.unusedGrantCount >= maxUnusedGrants {
			q.updatesUntilProbe, q.growth, q.firstRunsOnlyRead = updatesPerProbe, 0, true
		}
	}
}

// observeRelease counts the exclusive lock l.
func (q *queueLoad) observeRelease(l *lock, now time.Duration) {
	q.observeUse(l)
	q.leaseExpiredAt = 0
	grantedAt := l.reservation.grantedAt
	if l.reservation.isStalled() {
		q.stalledCount, q.stalledTime = q.stalledCount+1, q.stalledTime+now-grantedAt
	}
	if l.reservation.reserver.WasParked {
		q.backlogServedAt = now
	}
	q.grantCount++
	if q.grantCount <= minMeasuredGrants { // A mean would keep the effect of one stall for long.
		q.holdTime = min(cmp.Or(q.holdTime, never), now-grantedAt)
	} else {
		addLatencySample(&q.holdTime, now-grantedAt, 2*q.holdTime+time.Millisecond)
	}
}

// isStalled reports whether a fault, or the backlog of one, accounts for the time in which r has held its locks.
func (r *reservation) isStalled() bool {
	//mutation:Q6.interruptedLock false 1 of 3
	//mutation:Q6.backlog false 2,3 of 3
	//mutation:Q6.behindBacklog false 3 of 3
	return r.isInterrupted || r.reserver.WasParked || r.waitedForBacklog
}

// isBehindBacklog reports whether a key of r has served a call that was parked, since r was requested.
func (r *reservation) isBehindBacklog() bool {
	return slices.ContainsFunc(r.locks, func(l *readLock) bool { return l.key.load.backlogServedAt > r.requestedAt })
}

func (q *queueLoad) isReadMostly() bool { return q != nil && q.updatesUntilProbe > 0 }

// needsExclusiveGrant is false for the optional locks that will probably be dequeued without a grant (Q5). They are no load.
func (l *lock) needsExclusiveGrant() bool {
	//mutation:Q6.readers true 3 of 4
	return l.reservation != nil && l.isUpdate() && (!l.isOptional || !l.key.load.firstRunsOnlyRead)
}

// observeLength detects overload from the number of locks that isCounted selects, by a cumulative sum.
func (q *queueLoad) observeLength(locks []*lock, isCounted func(*lock) bool, now, interval time.Duration) {
	grantCount := q.grantCount - q.sampledGrantCount
	elapsed := now - q.sampledAt
	if elapsed < interval || grantCount == 0 && elapsed < stallIntervals*interval {
		return
	}
	length := 0
	q.changeCount = len(locks) // The queue is examined at least once per interval.
	for _, l := range locks {
		if isCounted(l) {
			length++
		}
	}
	growth := float64(length+q.shedCount-q.sampledLength) - float64(grantCount)/toleratedGrowthDivisor
	isStalled := grantCount == q.stalledCount || q.stalledTime > elapsed/2
	//mutation:Q6.delayedBurst false 2 of 2
	if hasNewCalls := q.observeStartTimes(locks, interval); isStalled || !hasNewCalls { // A stall says nothing about the capacity.
		//mutation:Q6.stall skip
		growth = min(growth, 0)
	}
	intervalCount := 1.0
	if q.sampledLength > 0 && elapsed < stallIntervals*interval { // The key has been busy, and its next grant was late.
		intervalCount = float64(elapsed) / float64(interval)
	}
	//mutation:Q6.burst replace intervalCount => minGrowthIntervals*intervalCount
	//mutation:Q6.relativeGrowth replace minOverloadGrowth+length/2 => minOverloadGrowth
	growth = min(minGrowthIntervals*growth/float64(minOverloadGrowth+length/2), intervalCount)
	isLong := time.Duration(length)*q.holdTime >= minGrowthIntervals*interval || q.shedCount > 0
	q.sampledAt, q.sampledLength, q.sampledGrantCount, q.shedCount = now, length, q.grantCount, 0
	q.stalledCount, q.stalledTime = 0, 0
	q.growth = min(max(0, q.growth+growth), minGrowthIntervals)
	if isLong && q.growth == minGrowthIntervals {
		q.overloadEndsAt = now + recoveryIntervals*interval
	}
}

// observeStartTimes reports whether the upper quartile of the start times of locks has advanced by a quarter of interval. If not, the
// arrivals are the rest of a burst or a backlog, which a busy client or a first run has delayed.
func (q *queueLoad) observeStartTimes(locks []*lock, interval time.Duration) bool {
	previous := q.quartileStartTimeUs
	if len(locks) > 0 {
		q.quartileStartTimeUs = locks[len(locks)*3/4].startTimeUs
	}
	return q.quartileStartTimeUs >= previous+uint64(interval.Microseconds()/4)
}

// getRetryAfterUs is 0 unless the key is overloaded, because a later deadline may otherwise be admitted.
func (q *queueLoad) getRetryAfterUs(now time.Duration) uint32 {
	if q == nil || now >= q.overloadEndsAt {
		return 0
	}
	return uint32(q.holdTime.Microseconds() / 2)
}

// isExaminationDue counts a change of the key, and reports whether the changes since the last examination of its lockCount locks justify another.
func (q *queueLoad) isExaminationDue(lockCount int) bool {
	q.changeCount++
	if q.changeCount*locksExaminedPerChange < lockCount {
		return false
	}
	q.changeCount = 0
	return true
}

// lockAdmission refuses the waiters that a lock queue cannot serve in time (Q6). It never refuses a granted lock.
// Its measurements are in the queueLoad of each key.
type lockAdmission struct {
	*executionContext
	requests *hashTable[request] // Only its length is read.

}

// exceedsQueueLimit reports whether index is beyond the end of a lock queue. One key leaves as many of
// MaxPendingRequests free as it has taken, since the holder's Prepare and other keys need requests too.
func (a *lockAdmission) exceedsQueueLimit(k *keyState, index int) bool {
	otherRequestCount := max(a.requests.length-len(k.locks)-1, 0)
	//mutation:Q6.queueLimit replace a.config.MaxPendingRequests/2 => a.config.MaxPendingRequests
	return index+otherRequestCount/2 >= a.config.MaxPendingRequests/2
}

// exceedsOverloadedWait reports whether q is overloaded, and depth grants take longer than maxWait. That prolongs the overload.
func (a *lockAdmission) exceedsOverloadedWait(q *queueLoad, depth int, maxWait time.Duration) bool {
	//mutation:Q6.overload false
	isExcess := a.now < q.overloadEndsAt && depth > minOverloadedDepth && time.Duration(depth)*q.holdTime > maxWait
	if isExcess {
		q.overloadEndsAt = a.getRecoveryTime()
	}
	return isExcess
}

// getRecoveryTime returns when an overload ends, unless another refusal follows.
func (a *lockAdmission) getRecoveryTime() time.Duration {
	return a.now + recoveryIntervals*a.config.QueueSampleInterval
}

// refuseLock fails the request, because of the queue of k.
func (r *keyRequest) refuseLock(k *keyState) {
	r.agent.countPath(pathLockQueueFull)
	r.hasWaited = true
	r.finishWithFailure(&message.Failure{Reason: message.Failure_LOCK_QUEUE_FULL, Key: k.key, RetryAfterUs: k.load.getRetryAfterUs(r.agent.now)})
}

// refuseExcessLocks refuses the reservations that are too far behind in the queue of k (Q6).
func (a *lockAdmission) refuseExcessLocks(k *keyState) {
	q := k.load
	q.observeLength(k.locks, (*lock).needsExclusiveGrant, a.now, a.config.QueueSampleInterval)
	if !q.isExaminationDue(len(k.locks)) {
		return
	}
	for index, l := range k.locks {
		l.depth = 0
		if l.isGranted() || l.findPredecessor() == nil {
			continue
		}
		l.depth = l.predecessor.depth
		if l.needsExclusiveGrant() {
			l.depth++
		}
		if l.reservation != nil && a.shouldRefuseLock(l, index) {
			l.depth, l.reservation.fullKey = l.predecessor.depth, k
			a.wakeTask(&l.getRequest().task)
		}
	}
}

// shouldRefuseLock implements Q6 for the lock of a waiting reservation, which is at index in its queue.
func (a *lockAdmission) shouldRefuseLock(l *lock, index int) bool {
	q := l.key.load
	expectedWait := time.Duration(l.depth) * q.holdTime
	if a.exceedsQueueLimit(l.key, index) || a.exceedsOverloadedWait(q, int(l.depth), a.config.OverloadedLockWait) {
		return true
	}
	// Without a margin, each lock of a long queue would go to a call that times out before it commits.
	margin := expectedWait/4 + 3*q.holdTime
	//mutation:Q6.deadline false
	return q.grantCount >= minMeasuredGrants && expectedWait+margin > l.getRequest().lockDeadline-a.now
}
