package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// This file holds the agent's side of slow attempts (Q10).

// setHoldTime must be called for each Prepare of attempt.
func (a *Agent) setHoldTime(attempt *attemptState, holdMs uint32) {
	attempt.holdTime = min(time.Duration(holdMs)*time.Millisecond, a.config.MaxHoldTime)
}

// handleRenewal restarts the timeouts of an attempt that has declared a hold time, until it can no longer commit.
func (a *Agent) handleRenewal(renewal *message.Renewal) {
	attempt := a.findAttempt(renewal.GetAttempt().Decode())
	if attempt == nil || attempt.holdTime == 0 || len(attempt.versions) > 0 && attempt.versions[0].commitsBelow(a.clock.Read()) {
		return
	}
	attempt.repliedAt = a.now
}
