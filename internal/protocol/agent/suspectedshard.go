package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
)

const minSuspicionTimeouts = 2

// waitForSuspectedShard reports whether the request may add its versions and guards (C16). Those of an attempt whose status shard is
// cut off delay every other request of their keys, until a retraction that a crashed writer never sends.
func (r *prepareRequest) waitForSuspectedShard() bool {
	a := r.agent
	//mutation:C2.suspectedShard true
	//mutation:C16.confirmed false 2 of 3
	if !r.suspectsStatusShard() || r.attempt.isBegun || r.isRepeated() {
		return true
	}
	a.requestRefresh(r.attempt, a.clock.Read())
	r.setBlocker(r.pins[0].key, r.attempt)
	if !r.hasWaited {
		a.sendFailure(r.requestKey, r.describeWait(message.Failure_IN_PROGRESS))
	}
	r.hasWaited = true
	a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval/4)
	return false
}

// suspectsStatusShard ignores a single timeout unless a key is busy, because the wait would add a round after each lost query.
// A writer without ConfirmsBegin may reach the status shard although this agent cannot, so its wait is bounded.
func (r *prepareRequest) suspectsStatusShard() bool {
	a := r.agent
	timeoutCount := a.getTimeoutCount(r.attempt.statusShard)
	if timeoutCount == 0 || r.attempt.statusShard == a.config.Shard {
		return false
	}
	isBusy := slices.ContainsFunc(r.pins, func(pin keyPin) bool { return a.hasManyVersions(pin.key) })
	if !r.body.ConfirmsBegin {
		return isBusy && a.now < r.arrivedAt+a.config.RequestTimeout*3/4
	}
	//mutation:C16.anyKey false 2 of 2
	return isBusy || timeoutCount >= minSuspicionTimeouts
}

// recordBegin lets the Prepares of attempt proceed although its status shard is suspected.
func (a *Agent) recordBegin(attempt *attemptState) {
	attempt.isBegun = true
	for _, r := range attempt.prepares {
		a.wakeTask(&r.task)
	}
}
