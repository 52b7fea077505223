package storage

import "time"

// maxIdleOperationRate is the rate, per second, below which a node counts as idle.
const maxIdleOperationRate = 200

// minStallDuration is the least delay of a tick that GetStalledDuration counts.
const minStallDuration = 500 * time.Millisecond

// tickSchedule is the next expiry of the Raft clock.
type tickSchedule struct {
	dueTime time.Time
	// tickCount is the number of ticks that the expiry stands for.
	tickCount int
}

// handleDueTicks takes the ticks that are due. Waking the process is most of an idle node's cost, so
// such a node takes the ticks of one heartbeat interval together.
func (inc *incarnation) handleDueTicks() {
	if delay := time.Since(inc.ticks.dueTime); inc.tickCount > 0 {
		if inc.processorTimer.addTickDelay(delay); delay >= minStallDuration {
			inc.stalledDuration.Add(int64(delay))
		}
	}
	for range inc.ticks.tickCount {
		inc.handleTick()
		inc.refillCatchUpLimiters()
	}
	if inc.isIdle() {
		inc.scheduleTicks(heartbeatTicks)
	} else {
		inc.scheduleTicks(1)
	}
}

// getCurrentTick adds the elapsed ticks of a pending group to tickCount, so that they do not count as silence after a message.
func (inc *incarnation) getCurrentTick() uint64 {
	if inc.ticks.tickCount <= 1 {
		return inc.tickCount
	}
	remainingCount := int(max(time.Until(inc.ticks.dueTime)-1, 0)/inc.config.TickInterval) + 1
	return inc.tickCount + uint64(max(inc.ticks.tickCount-remainingCount, 0))
}

// GetStalledDuration returns the sum of the long delays of ticks since the disk was opened, as by pauses of the process.
func (n *Node) GetStalledDuration() time.Duration {
	if current := n.current.Load(); current != nil {
		return time.Duration(current.stalledDuration.Load())
	}
	return 0
}

func (inc *incarnation) scheduleTicks(tickCount int) {
	now := time.Now()
	delay := inc.getTickDelay(now, tickCount)
	inc.ticks = tickSchedule{dueTime: now.Add(delay), tickCount: tickCount}
	inc.links.ExpectTick(inc.balancer.getTimestamp() + uint64(delay.Microseconds()))
}

// getTickDelay returns between 0.5 and 1.5 times the duration of tickCount ticks. Grouped ticks fall
// on the same wall clock times on all nodes, so one wake-up also receives the heartbeats of the peers.
// Single ticks have a random phase, or two followers with the same election timeout would split the vote.
func (inc *incarnation) getTickDelay(now time.Time, tickCount int) time.Duration {
	interval := time.Duration(tickCount) * inc.config.TickInterval
	if now = now.Round(0); tickCount == 1 { // Round(0) strips the monotonic reading.
		now = now.Add(time.Duration(inc.id % uint64(interval)))
	}
	return now.Add(interval).Round(interval).Sub(now)
}

// isIdle is false as soon as any replica needs the precision of single ticks, as for an election.
func (inc *incarnation) isIdle() bool {
	if inc.meter.operationRate > maxIdleOperationRate {
		return false
	}
	for _, s := range inc.sessions {
		if s.window.IsBusy() { // The change to grouped ticks would delay a heartbeat that already waits behind appends.
			return false
		}
	}
	for _, r := range inc.replicas {
		if r.quiescence.isSuspended {
			continue
		}
		leader := r.findPeer(r.leader)
		isFollowing := leader != nil && inc.tickCount <= leader.receiveTick+2*heartbeatTicks
		if !r.recovery.IsCaughtUp || (!isFollowing && !r.isReadyLeader()) {
			return false
		}
	}
	return true
}
