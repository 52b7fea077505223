package agent

import (
	"cmp"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file lets a new agent wait until the clocks of the cluster reach its predecessor's ceilingTs (O9). Moving its clock there moves all others,
// which aborts attempts on every shard. journal/takeover-wait.md has the safety argument and the measurements.

// takeoverJumpDivisor divides GuardWindow into the largest step of the clock that ends the wait. The clock of a message is one transit behind.
const takeoverJumpDivisor = 16

// takeoverWait is the state of an agent that has taken its shard, but whose clock may still be below startTs.
type takeoverWait struct {
	// startTs is above the ceilingTs of every earlier owner.
	startTs           hlc.Timestamp
	isWaitingForClock bool
	waitEndsAt        time.Duration
	// heldTasks count as runnable, so nothing wakes them before endTakeoverWait.
	heldTasks []*task
}

// startTakeoverWait runs when the agent has taken its shard.
func (a *Agent) startTakeoverWait() {
	// A jump costs each commit in progress a second attempt, so its cost grows with the square of the latency.
	// That of the wait grows with the square of its duration. They are equal at about this ratio.
	const roundTripsPerWait = 64
	if shared := a.config.NodeRoundTrip; shared != nil {
		//mutation:O9.nodeRoundTrip skip
		a.queryRoundTrip = time.Duration(shared.Load())
	}
	maxWait := min(cmp.Or(roundTripsPerWait*a.queryRoundTrip, never), a.config.MaxTakeoverWait)
	//mutation:O9.fastCluster false
	if a.queryRoundTrip != 0 && maxWait < a.config.CeilingLookahead {
		maxWait = 0
	}
	a.isWaitingForClock, a.waitEndsAt = true, a.now+maxWait
	a.reviewTakeoverWait()
}

// holdRequest reports whether r, which has not run yet, must wait for the clock.
func (a *Agent) holdRequest(r *request) bool {
	//mutation:O9.hold true
	//mutation:O9.status replace r.message.GetStatus() != nil => false
	if !a.isWaitingForClock || r.message.GetStatus() != nil {
		return false
	}
	a.countPath(pathTakeoverHold)
	r.isRunnable, r.wokenAt, r.hasWaited = true, a.now, true
	a.heldTasks = append(a.heldTasks, &r.task)
	return true
}

// reviewTakeoverWait ends the wait if the clock is near startTs, or if a held request would not see that before waitEndsAt.
// It returns the time at which it must run again.
func (a *Agent) reviewTakeoverWait() time.Duration {
	if !a.isWaitingForClock {
		return never
	}
	reachedAt := a.now + hlc.SubtractTimestamps(a.startTs, a.clock.Read()) - a.config.GuardWindow/takeoverJumpDivisor
	deadline := a.waitEndsAt
	//mutation:O9.distantCeiling false
	if len(a.heldTasks) > 0 && reachedAt > deadline { // The first request may have the old clock of an idle writer.
		deadline = min(deadline, a.heldTasks[0].wokenAt+a.config.RetryInterval)
	}
	if deadline = min(deadline, reachedAt); a.now < deadline {
		return deadline
	}
	a.endTakeoverWait()
	return never
}

// coverExpiredAttempt must precede a reply with outcome. The watermark of a reply "expired" must cover any commitTs of attempt (C3).
func (a *Agent) coverExpiredAttempt(attempt record.Attempt, outcome *message.Outcome) {
	//mutation:O9.expired false 1 of 2
	if outcome.State == message.Outcome_EXPIRED && attempt.Number != record.FinalAttemptNumber { // The final attempt has no guards.
		a.endTakeoverWait()
	}
}

// endTakeoverWait moves the clock to startTs (O1), and starts everything that relies on that.
func (a *Agent) endTakeoverWait() {
	if !a.isWaitingForClock {
		return
	}
	if hlc.SubtractTimestamps(a.startTs, a.clock.Read()) > a.config.GuardWindow/takeoverJumpDivisor {
		a.countPath(pathTakeoverJump)
	}
	//mutation:O1.clock skip
	a.clock.Observe(a.startTs)
	a.isWaitingForClock, a.takeoverAt, a.flushTs = false, a.now, a.clock.Tick()
	for _, held := range a.heldTasks {
		held.wokenAt = a.now
	}
	a.deferredTasks, a.heldTasks = append(a.deferredTasks, a.heldTasks...), nil
	a.collector.startCollector()
	a.exchangeClocks()
}
