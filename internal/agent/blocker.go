package agent

import (
	"jubilee.example/jubilee/internal/hlc"
	"jubilee.example/jubilee/internal/message"
	"jubilee.example/jubilee/internal/record"
)

// youngerWaiterTimeouts is how much longer a waiter gives an older blocker than a younger one. In a
// deadlock the oldest transaction therefore aborts the others first (wound-wait).
const youngerWaiterTimeouts = 4

// joinQueues gives the Prepare its position among the waiters of its keys, and places its guards (C3).
func (r *prepareRequest) joinQueues() {
	a := r.agent
	a.lastSequence++
	r.sequence, r.isQueued = a.lastSequence, true
	for index := range r.keys {
		key := &r.keys[index]
		key.key.waiters = append(key.key.waiters, key)
		if !key.conditionFootprint.IsEmpty() {
			key.guard = &guard{key: key.key, attempt: r.attempt, footprint: &key.conditionFootprint, sequence: r.sequence, maxCommitTs: hlc.Infinity}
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
		r.agent.removeGuards(r.attempt, func(g *guard) bool { return g.sequence == r.sequence })
	}
}

// waitForBlockers reports whether nothing blocks the Prepare on any of its keys (C3).
func (r *prepareRequest) waitForBlockers() bool {
	for index := range r.keys {
		key := &r.keys[index]
		blocker, isBlocked := key.findConditionBlocker()
		if !isBlocked {
			blocker, isBlocked = key.findWriteBlocker()
		}
		if isBlocked {
			r.hasWaited = r.hasWaited || len(key.key.guards)+len(key.key.reservations) > 0 // Otherwise the record is full.
			r.waitForKey(key.key, blocker)
			r.superviseBlocker(r.attempt.ID, blocker)
			return false
		}
	}
	return true
}

// findConditionBlocker looks for an undecided or queued write that overlaps the conditions. An
// expired version blocks with no attempt (G3).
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
	for _, earlier := range p.key.waiters {
		if earlier == p {
			break
		}
		if earlier.request.attempt != r.attempt && earlier.write.Footprint.Overlaps(&p.conditionFootprint) {
			r.agent.countPath(pathConditionWaitedForWaiter)
			return earlier.request.attempt, true
		}
	}
	return nil, false
}

// findWriteBlocker looks for an earlier guard that overlaps the write, or a lack of room in the record.
func (p *prepareKey) findWriteBlocker() (*attemptState, bool) {
	if p.write.Footprint.IsEmpty() {
		return nil, false
	}
	r, k := p.request, p.key
	for _, g := range k.guards {
		if g.sequence < r.sequence && g.attempt != r.attempt && g.footprint.Overlaps(&p.write.Footprint) && r.agent.clock.Read() <= g.maxCommitTs {
			r.agent.countPath(pathGuardBlockedWrite)
			return g.attempt, true
		}
	}
	if len(k.undecided) == 0 || p.hasRoom() || k.findVersion(r.attempt) != nil {
		return nil, false
	}
	r.agent.countPath(pathRecordFull)
	return k.undecided[0].attempt, true
}

func (p *prepareKey) hasRoom() bool {
	k := p.key
	return len(k.undecided)+len(k.committed) < p.request.agent.config.MaxKeyVersions && k.versionBytes+p.sizeBytes <= maxVersionBytes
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
		r.fail(r.describeWait(message.Failure_BLOCKED))
		return
	}
	timeout := a.getBlockerTimeout()
	if blocker.ID.Compare(waiterID) < 0 {
		timeout *= youngerWaiterTimeouts
	}
	abortAt := blocker.repliedAt + scaleTimeout(timeout, blocker.Number)
	if abortAt > a.now {
		a.wakeTaskAt(&r.task, abortAt)
		return
	}
	a.countPath(pathBlockerAborted)
	a.requestAbort(blocker)
	a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval) // A guard can end by the clock.
}
