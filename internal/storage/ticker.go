package storage

import "time"

// maxIdleOperationRate is the rate, per second, below which a node counts as idle.
const maxIdleOperationRate = 200

// planTicks returns the delay of the next ticks, and their number. Waking the process is most of an
// idle node's cost. Such a node takes the ticks of one heartbeat interval together, at a multiple of
// the interval on the wall clock, when the heartbeats of its idle peers arrive too.
func (inc *incarnation) planTicks(now time.Time) (delay time.Duration, tickCount int) {
	tickCount = 1
	if inc.isIdle() {
		tickCount = heartbeatTicks
	}
	interval := time.Duration(tickCount) * inc.config.TickInterval
	now = now.Round(0) // Strips the monotonic reading.
	// Whatever the wall clock does, the delay is between 0.5 and 1.5 intervals.
	return now.Add(interval).Round(interval).Sub(now), tickCount
}

// isIdle is false as soon as any replica needs the precision of single ticks, as for an election.
func (inc *incarnation) isIdle() bool {
	if inc.pacer.operationRate > maxIdleOperationRate {
		return false
	}
	for _, r := range inc.replicas {
		leader := r.findPeer(r.leader)
		isFollowing := leader != nil && inc.tickCount <= leader.heardTick+2*heartbeatTicks
		if !r.recovery.isCaughtUp || (!isFollowing && !r.isReadyLeader()) {
			return false
		}
	}
	return true
}
