package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
)

// lockWait sums up the blockers of the locks of one request.
type lockWait struct {
	isBlocked, waitsForOlder bool
	// blocksOlder reports a wait for an older holder that may itself wait for the read whose priority the Prepare has inherited (Q8).
	blocksOlder bool
}

// waitForPredecessor adds the lock that precedes l to wait, and reports whether there is none.
func (r *keyRequest) waitForPredecessor(l *lock, wait *lockWait) bool {
	if l.findPredecessor() == nil {
		return true
	}
	r.agent.countPath(pathLockQueued)
	r.addBlocker(l, nil, nil, false, wait)
	wait.waitsForOlder = true
	return false
}

// waitForHolders adds the versions and guards that conflict with l to wait (C3). An expired version blocks
// with no attempt (G3).
func (r *keyRequest) waitForHolders(l *lock, wait *lockWait) {
	a := r.agent
	l.awaitedHolder = nil
	if readPart := l.getExactReadPart(); !readPart.IsEmpty() {
		for v := range l.key.iterateOverlapping(readPart) {
			//mutation:C3.wait false
			//mutation:C3.inFlight replace v.attempt.ID != l.id => v.isStored && v.attempt.ID != l.id
			//mutation:C3.sameID or l.prepare != nil && v.attempt != l.prepare.request.attempt
			if v.attempt == nil || v.attempt.ID != l.id {
				a.countPath(pathConditionWaitedForVersion)
				r.addBlocker(l, v.attempt, &v.Footprint, l.reservation != nil && l.reservation.reserver.IsFirstRead, wait)
			}
		}
	}
	if l.writtenPart.IsEmpty() {
		return
	}
	for _, g := range l.key.guards {
		//mutation:C3.guard false
		if g.blocksLock(l, a.clock.Read()) {
			a.countPath(pathGuardBlockedWrite)
			r.addBlocker(l, g.attempt, g.footprint, false, wait)
		}
	}
}

// addBlocker notes that l waits, for heldPart of holder unless that is nil. A younger holder inherits the priority of l if
// passesPriority is set, and is otherwise wounded. It may fail the request.
func (r *keyRequest) addBlocker(l *lock, holder *attemptState, heldPart *item.Footprint, passesPriority bool, wait *lockWait) {
	l.awaitedHolder = holder
	if !wait.isBlocked || holder.hasLateQuery() {
		r.setBlocker(l.key, holder)
		r.isLockWait = !holder.hasLateQuery()
	}
	wait.isBlocked = true
	if holder == nil || r.isEnded {
		return
	}
	switch held := (priority{holder.startTimeUs, holder.ID}); {
	case l.compareAge(held) > 0:
		wait.waitsForOlder = true
		//mutation:Q8.yield false
		wait.blocksOlder = wait.blocksOlder || l.prepare != nil && l.prepare.request.attempt.hasPriorityOver(held)
	case passesPriority:
		r.agent.locks.passPriority(l, holder)
	default:
		//mutation:Q2.wound skip
		r.agent.locks.woundHolder(holder)
	}
	r.superviseBlocker(holder, r.agent.locks.getHolderTimeout(l, holder, heldPart))
}

// notifyWaiters must be called when the Prepare of p has replied. It wakes the requests that must start the blocker timeout
// of its attempt (Q7), or send a report about it (Q2, Q8).
func (p *prepareKey) notifyWaiters() {
	holder := p.request.attempt
	if len(p.key.locks) == 0 || len(holder.versions)+len(holder.guards) == 0 {
		return
	}
	p.key.markSelectedWaiters(p.readPart, p.writtenPart, func(l *lock) bool {
		switch {
		case l.mayAwaitHolder(holder) || l.prepare == nil || l.prepare.request.body.IsClosure:
			return true
		case l.compareAge(p.priority) < 0:
			return !holder.isWounded
		}
		return !l.getRequest().waitsForOlder || l.prepare.request.attempt.inheritedStartTimeUs != 0
	})
	p.request.agent.markChanged(p.key)
}

// woundHolder implements Q2. Only the writer knows whether holder waits on another shard.
func (t *lockTable) woundHolder(holder *attemptState) {
	if !holder.isWounded && holder.writer != (requestKey{}) {
		t.countPath(pathHolderWounded)
		holder.isWounded = true
		t.sendFailure(holder.writer, &message.Failure{Reason: message.Failure_IN_PROGRESS, BlocksOlder: true})
	}
}

// reportWait tells the writer when the request first waits, and when it starts to wait for an older transaction (Q2).
func (r *keyRequest) reportWait(wait lockWait) {
	isNew := wait.isBlocked && !r.hasWaited || wait.waitsForOlder && !r.waitsForOlder || wait.blocksOlder && !r.blocksOlder
	r.hasWaited, r.isLockWait = r.hasWaited || wait.isBlocked, r.isLockWait && wait.isBlocked
	r.waitsForOlder, r.blocksOlder = wait.waitsForOlder, wait.blocksOlder
	if isNew {
		report := r.describeWait(message.Failure_IN_PROGRESS)
		report.ClusterTimeMs = r.agent.getIDTimeMs()
		r.agent.sendFailure(r.requestKey, report)
	}
}

// superviseBlocker aborts a blocker whose writer is dead or stalled (Q7). The timeout starts with this agent's reply to it.
func (r *keyRequest) superviseBlocker(blocker *attemptState, stallTimeout time.Duration) {
	a := r.agent
	if blocker == nil || !blocker.hasReplied {
		return
	}
	queryAt := blocker.repliedAt + min(a.locks.getBlockerTimeout(), stallTimeout)
	abortAt := blocker.repliedAt + scaleTimeout(stallTimeout, blocker.Number)
	switch {
	case a.isStatusUnreachable(blocker):
		a.countPath(pathStatusUnreachable)
		r.hasWaited = true
		r.finishWithFailure(r.describeWait(message.Failure_BLOCKED))
	case a.now < queryAt:
		if len(blocker.guards) == 0 && blocker.requiredTs == 0 && a.now > blocker.repliedAt { // Its writer delays the Resolve.
			a.requestRefresh(blocker, a.clock.Tick())
		}
		a.wakeTaskAt(&r.task, queryAt)
	case a.now < abortAt:
		if !blocker.isOverdue { // Its Resolve may be lost, or its Prepare a late duplicate.
			blocker.isOverdue = true
			a.requestRefresh(blocker, a.clock.Tick())
		}
		a.wakeTaskAt(&r.task, abortAt)
	default:
		a.countPath(pathBlockerAborted)
		//mutation:Q7.abort skip
		//mutation:G1.blocker replace a.requestAbort(blocker) => a.learnOutcome(blocker.Attempt, 0, nil)
		a.requestAbort(blocker)
		a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval) // A guard can end by the clock.
	}
}
