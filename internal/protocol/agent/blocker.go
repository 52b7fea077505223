package agent

import (
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// youngerWaiterTimeouts is how much longer a waiter gives an older blocker than a younger one. In a
// deadlock the oldest transaction therefore aborts the others first (wound-wait).
const youngerWaiterTimeouts = 4

// joinQueues gives the Prepare its position among the waiters of its keys, and places its guards (C3).
func (r *prepareRequest) joinQueues() {
	a := r.agent
	a.lastSequence++
	r.sequence, r.lastOvertakerSequence, r.isQueued = a.lastSequence, 0, true
	for index := range r.keys {
		key := &r.keys[index]
		key.key.waiters = append(key.key.waiters, key)
		if !key.conditionFootprint.IsEmpty() {
			key.guard = &guard{key: key.key, attempt: r.attempt, request: r, footprint: &key.conditionFootprint, maxCommitTs: hlc.Infinity}
			a.addGuard(key.guard)
		}
	}
}

func (r *prepareRequest) leaveQueues() {
	if !r.isQueued {
		return
	}
	r.isQueued = false
	for index := range r.keys {
		k := r.keys[index].key
		r.keys[index].setRoomState(roomUnclaimed)
		if k.waiters = removeElement(k.waiters, &r.keys[index]); len(k.waiters)+len(k.reservations) > 0 {
			r.agent.markChanged(k)
		}
	}
}

// removeGuards removes the guards of this request, which no reply has promised.
func (r *prepareRequest) removeGuards() {
	hasGuard := false
	for index := range r.keys {
		hasGuard = hasGuard || r.keys[index].guard != nil
		r.keys[index].guard = nil
	}
	if hasGuard {
		r.agent.removeGuards(r.attempt, func(g *guard) bool { return g.request == r })
	}
}

// wakeConditions runs the waiting conditions of k before its other watchers. A false condition holds off
// no write, so in arrival order the write after it would end the batch.
func (a *Agent) wakeConditions(k *keyState) {
	for _, g := range k.guards {
		if !g.isEvaluated() {
			a.wakeTask(&g.request.task)
		}
	}
}

// waitForBlockers reports whether nothing blocks the Prepare on any of its keys (C3). Safety needs only
// the first two searches. The last keeps earlier waiters from starving. A validation skips it,
// because they may be waiting for its own attempt.
func (r *prepareRequest) waitForBlockers() bool {
	return r.waitForBlocker((*prepareKey).findConditionBlocker) && r.waitForBlocker((*prepareKey).findWriteBlocker) &&
		r.waitForRoom() && (r.body.IsValidation || r.waitForBlocker((*prepareKey).findEarlierWaiter))
}

func (r *prepareRequest) waitForBlocker(findBlocker func(*prepareKey) (*attemptState, bool)) bool {
	for index := range r.keys {
		key := &r.keys[index]
		if blocker, isBlocked := findBlocker(key); isBlocked {
			r.hasWaited = true
			r.waitForKey(key.key, blocker)
			r.superviseBlocker(r.attempt.ID, blocker)
			return false
		}
	}
	return true
}

// findConditionBlocker looks for an undecided write that overlaps the conditions. An expired version
// blocks with no attempt (G3).
func (p *prepareKey) findConditionBlocker() (*attemptState, bool) {
	if p.conditionFootprint.IsEmpty() {
		return nil, false
	}
	r := p.request
	for v := range p.key.iterateOverlapping(&p.conditionFootprint) {
		if v.attempt != r.attempt {
			r.agent.countPath(pathConditionWaitedForVersion)
			return v.attempt, true
		}
	}
	return nil, false
}

// findWriteBlocker looks for an evaluated condition that overlaps the write.
func (p *prepareKey) findWriteBlocker() (*attemptState, bool) {
	if p.write.Footprint.IsEmpty() {
		return nil, false
	}
	r, k := p.request, p.key
	for _, g := range k.guards {
		if g.isEvaluated() && g.attempt != r.attempt && g.footprint.Overlaps(&p.write.Footprint) && r.agent.clock.Read() <= g.maxCommitTs {
			r.agent.countPath(pathGuardBlockedWrite)
			return g.attempt, true
		}
	}
	return nil, false
}

// findEarlierWaiter looks for a conflicting Prepare that queued before this one, and may not be overtaken.
func (p *prepareKey) findEarlierWaiter() (*attemptState, bool) {
	r := p.request
	for _, g := range p.key.guards {
		if !g.isEvaluated() && g.footprint.Overlaps(&p.write.Footprint) && !r.tryOvertake(g.request) {
			r.agent.countPath(pathWriteWaitedForWaiter)
			return g.attempt, true
		}
	}
	if p.conditionFootprint.IsEmpty() {
		return nil, false
	}
	for _, other := range p.key.waiters {
		if other == p {
			break
		}
		if other.write.Footprint.Overlaps(&p.conditionFootprint) && !r.tryOvertake(other.request) {
			r.agent.countPath(pathConditionWaitedForWaiter)
			return other.request.attempt, true
		}
	}
	return nil, false
}

// tryOvertake reports whether r may execute before other, a waiter that conflicts with it. A waiter is
// overtaken only by the Prepares that were queued when it was first overtaken. So the conditions and the
// writes of a field alternate in batches, however they interleave. journal/contended-conditions.md has the measurements.
func (r *prepareRequest) tryOvertake(other *prepareRequest) bool {
	if other.attempt == r.attempt || other.sequence > r.sequence {
		return true
	}
	if other.lastOvertakerSequence == 0 {
		r.agent.countPath(pathWaiterOvertaken)
		other.lastOvertakerSequence = r.agent.lastSequence
	}
	return r.sequence <= other.lastOvertakerSequence
}

// superviseBlocker aborts a blocker that stays undecided for too long (G1). A blocker that itself
// waits for this agent is left alone: every such chain ends at an attempt that has its reply.
func (r *keyRequest) superviseBlocker(waiterID record.ID, blocker *attemptState) {
	a := r.agent
	if blocker == nil || !blocker.hasReplied {
		return
	}
	if a.isStatusUnreachable(blocker) {
		a.countPath(pathStatusUnreachable)
		r.finishWithFailure(r.describeWait(message.Failure_BLOCKED))
		return
	}
	timeout := a.getBlockerTimeout()
	if queryAt := blocker.repliedAt + timeout; queryAt > a.now {
		a.wakeTaskAt(&r.task, queryAt)
		return
	}
	if blocker.ID.Compare(waiterID) < 0 {
		timeout *= youngerWaiterTimeouts
	}
	if abortAt := blocker.repliedAt + scaleTimeout(timeout, blocker.Number); abortAt > a.now {
		if !blocker.isOverdue { // Its Resolve may be lost, or its Prepare a late duplicate.
			blocker.isOverdue = true
			a.requestRefresh(blocker, a.clock.Tick())
		}
		a.wakeTaskAt(&r.task, abortAt)
		return
	}
	a.countPath(pathBlockerAborted)
	a.requestAbort(blocker)
	a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval) // A guard can end by the clock.
}
