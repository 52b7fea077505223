package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// This file decides which Prepares a lock queue admits (Q6). journal/bug-hot-list-hangs-node.md has the measurements.

// prepareWaitFactor is the longest expected wait of a Prepare on an overloaded key, in units of OverloadedLockWait.
const prepareWaitFactor = 6

// getMaxPrepareWait returns the wait after which the other shards of attempt would probably abort it before its commit (G1).
func (a *Agent) getMaxPrepareWait(attempt *attemptState) time.Duration {
	return attempt.scaleOrphanTimeout(a.config.OrphanTimeout) * 3 / 5
}

// refuseStalePrepare fails a request that could execute now, but has waited too long and would delay other Prepares. Its writer
// starts another attempt, with the same priority. It reports whether it did.
func (r *prepareRequest) refuseStalePrepare() bool {
	a := r.agent
	if a.now-r.arrivedAt <= a.getMaxPrepareWait(r.attempt) || r.attempt.isSingleShard || a.isOnlyWrittenShard(r.attempt) {
		return false
	}
	for index := range r.keys {
		p, k := &r.keys[index], r.keys[index].key
		yieldsCapacity := p.capacityState == capacityOffered && len(k.capacityWaiters) > 0
		if p.isQueued && (yieldsCapacity || p.isUpdate() && k.indexes[prepareLocks].hasConflictingUpdate(&p.lock)) {
			a.countPath(pathRequestTimeout)
			k.backlogEndsAt = a.locks.admission.getRecoveryTime()
			r.finishWithFailure(r.describeWait(message.Failure_BLOCKED))
			return true
		}
	}
	return false
}

// isOnlyWrittenShard reports whether the status record is here, and shows that attempt has no version on another shard.
func (a *Agent) isOnlyWrittenShard(attempt *attemptState) bool {
	status := a.findStatus(attempt.ID)
	return status != nil && slices.Equal(status.record.GetWrittenShards(), []uint32{uint32(a.config.Shard)})
}

// recordSingleShard keeps the result of isOnlyWrittenShard beyond the eviction of the status record. attempt may be nil.
func (a *Agent) recordSingleShard(attempt *attemptState) {
	if attempt != nil && a.isOnlyWrittenShard(attempt) {
		attempt.isSingleShard = true
	}
}

// shouldRefuseWait reports whether the queue of the key is closed to p. It is open to a transaction
// with a reservation, since it probably waits for that.
func (p *prepareKey) shouldRefuseWait() bool {
	a, k := p.request.agent, p.key
	if len(a.locks.reservations[p.id]) > 0 {
		return false
	}
	if attempt := p.request.attempt; a.now < k.backlogEndsAt && attempt.Number == 1 && len(k.locks) > p.getMinQueueLength() {
		expectedWait := time.Duration(len(k.locks)) * time.Second / time.Duration(max(k.writeRate.getRate(a.now), 1))
		if expectedWait > a.getMaxPrepareWait(attempt)/3 {
			k.backlogEndsAt = a.locks.admission.getRecoveryTime()
			return true
		}
	}
	return a.locks.admission.exceedsQueueLimit(k, len(k.locks))
}

// getMinQueueLength returns the number of waiters that keep the key busy with Prepares like p. Bounded
// additions execute in batches, which are as large as the queue permits.
func (p *prepareKey) getMinQueueLength() int {
	if slices.ContainsFunc(p.body.Conditions, isCounterBound) {
		return 2 * p.request.agent.config.MaxOvertakingDistance
	}
	return minOverloadedDepth
}

func (l *lock) isUpdatePrepare() bool { return l.prepare != nil && l.isUpdate() }

// countShedLocks must be called when the request ends.
func (r *prepareRequest) countShedLocks() {
	for index := 0; index < len(r.keys) && r.phase == prepareLoaded && !r.body.IsClosure; index++ {
		if p := &r.keys[index]; p.key.prepareLoad != nil && p.isUpdate() && !r.attempt.isEnded {
			p.key.prepareLoad.shedCount++
		}
	}
}

// refuseExcessPrepares refuses the Prepares that are too far behind in the queue of an overloaded key.
// It counts only those of updates, which execute in turn.
func (a *lockAdmission) refuseExcessPrepares(k *keyState) {
	q, previous := k.prepareLoad, *k.prepareLoad
	q.observeLength(k.locks, (*lock).isUpdatePrepare, a.now, a.config.QueueSampleInterval)
	if grantCount := q.sampledGrantCount - previous.sampledGrantCount; grantCount > 0 && previous.sampledLength > 0 {
		q.observeGrantInterval((q.sampledAt - previous.sampledAt) / time.Duration(grantCount))
	}
	if a.now >= q.overloadEndsAt || !q.isExaminationDue(len(k.locks)) {
		return
	}
	updateCount := 0
	for _, l := range k.locks {
		if !l.isUpdatePrepare() {
			continue
		}
		depth := min(updateCount, l.countOlderWrites())
		if depth > l.prepare.getMinQueueLength() && a.exceedsOverloadedWait(q, depth, prepareWaitFactor*a.config.OverloadedLockWait) {
			l.prepare.request.fullKey = k
			a.wakeTask(&l.getRequest().task)
		} else {
			updateCount++
		}
	}
}

// observeGrantInterval adds the mean of one sampling interval to holdTime. One stall at most doubles that.
func (q *queueLoad) observeGrantInterval(mean time.Duration) {
	const weightDivisor = 4
	if q.holdTime == 0 {
		q.holdTime = mean
	}
	q.holdTime += min((mean-q.holdTime)/weightDivisor, q.holdTime)
}

// countOlderWrites estimates the number of older waiting Prepares that write what l reads.
func (l *lock) countOlderWrites() (writeCount int) {
	for locks := range l.key.indexes[prepareLocks].iterateLists(l.readPart, &emptyFootprint) {
		writeCount = max(writeCount, locks.countOlderLocks(l))
	}
	return writeCount
}
