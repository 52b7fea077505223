package agent

import (
	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// initializeLocks gives the Prepare the priority of its reservations, if those are from an earlier call (Q4).
func (r *prepareRequest) initializeLocks() {
	a, own := r.agent, priority{r.body.StartTimeUs, r.attempt.ID}
	for _, earlier := range a.locks.reservations[own.id] {
		own.startTimeUs = min(own.startTimeUs, earlier.reserver.StartTimeUs)
		earlier.hasPrepare, earlier.waitedForBacklog = true, r.body.WaitedForBacklog
	}
	r.sequence = a.locks.allocateSequence()
	for index := range r.keys {
		p := &r.keys[index]
		p.priority, p.key, p.prepare = own, r.pins[index].key, p
		p.readPart, p.writtenPart = &p.conditionFootprint, &p.write.Footprint
	}
}

func (r *prepareRequest) dequeueLocks() {
	for index := range r.keys {
		r.keys[index].setCapacityState(capacityUnclaimed)
		r.agent.locks.dequeueLock(&r.keys[index].lock)
	}
}

// waitForLocks reports whether nothing blocks the Prepare on any of its keys (C3, Q1). A repeated one waits for no
// lock in the queue, because that may be waiting for its own attempt.
func (r *prepareRequest) waitForLocks() bool {
	if r.fullKey != nil {
		r.refuseLock(r.fullKey)
		return false
	}
	r.updateExistenceParts()
	var wait lockWait
	isRepeated := r.isRepeated()
	for index := range r.keys {
		p := &r.keys[index]
		//mutation:Q3.earlyConflict false
		if r.body.IsClosure && !isRepeated && p.isOverwritten() {
			r.agent.countPath(pathEarlyConflict)
			r.finishWithReply(newConflictReply(p.key))
			return false
		}
		if isRepeated || r.waitForPredecessor(&p.lock, &wait) {
			p.updateEscrow()
			r.waitForHolders(&p.lock, &wait)
		}
		if r.isEnded {
			return false
		}
	}
	if wait.isBlocked {
		r.enqueueLocks()
		if !r.isEnded {
			r.reportWait(wait)
		}
		return false
	}
	//mutation:Q6.stalePrepare false 2 of 2
	if r.reportWait(wait); !r.waitForCapacity() || r.refuseStalePrepare() {
		return false
	}
	for index := range r.keys {
		p := &r.keys[index]
		r.agent.locks.extendOvertakingBatches(&p.lock)
		r.agent.locks.markOvertakenLocks(&p.lock)
		if p.isQueued && p.isUpdatePrepare() {
			p.key.prepareLoad.grantCount++
		}
	}
	return true
}

func (r *prepareRequest) isRepeated() bool {
	return r.attempt.writer != requestKey{} || len(r.attempt.versions) > 0
}

// enqueueLocks also ends the wait for version capacity. It fails the request if a queue is full (Q6).
func (r *prepareRequest) enqueueLocks() {
	r.agent.recordSingleShard(r.attempt)
	for index := range r.keys {
		p := &r.keys[index]
		if !p.isQueued && p.shouldRefuseWait() {
			r.refuseLock(p.key)
			return
		}
		if p.key.prepareLoad == nil && p.isUpdate() {
			p.key.prepareLoad = &queueLoad{}
		}
		r.agent.locks.enqueueLock(&p.lock)
		if p.capacityState == capacityAwaited {
			p.setCapacityState(capacityUnclaimed)
		}
	}
}

// isOverwritten reports whether an older transaction or a blind write is changing what the closure has read (Q3). It ignores
// the conditions that most writes leave true. A reservation does not cover those, so the next run would not wait either.
func (p *prepareKey) isOverwritten() bool {
	k := p.key
	if len(k.undecided)+len(k.locks) == 0 {
		return false
	}
	readPart := item.NewConditionsFootprint(p.body.Conditions,
		record.Condition_KEY_EXISTS, record.Condition_KEY_ABSENT, record.Condition_ENTRY_EXISTS, record.Condition_COUNTER_IN_RANGE)
	if predecessor := p.findPredecessor(); predecessor != nil && predecessor.writtenPart.Overlaps(&readPart) {
		return true
	}
	for v := range k.iterateOverlapping(&readPart) {
		//mutation:Q3.blindWrite false 4 of 4
		if holder := v.attempt; holder != nil && holder.ID != p.id && (p.compareAge(priority{holder.startTimeUs, holder.ID}) > 0 || len(holder.guards) == 0) {
			return true
		}
	}
	return false
}

func newConflictReply(k *keyState) *message.Message {
	return wrapFailure(&message.Failure{Reason: message.Failure_CONFLICT, Key: k.key})
}
