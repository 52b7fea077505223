package storage

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A handover waits up to drainTicks for the requests in progress, and is abandoned after handoverTicks.
	drainTicks    = 4
	handoverTicks = drainTicks + electionTicks + heartbeatTicks
	// noticeTicks is the time from Config.OnHandoverPlanned to the handover. Config.IsReadyForHandover adds up to maxReadinessTicks.
	// Both count elapsed time, because a saturated node takes fewer ticks.
	noticeTicks, maxReadinessTicks = 15, 45
	// handoverRetryTicks separates the attempts of one leader, since each one interrupts service.
	handoverRetryTicks = 10 * electionTicks
	// stableTicks is how long the preferred replica must be a healthy follower before it asks to lead.
	stableTicks = 2 * electionTicks
	// lossyStableTicks replaces it after repeated stalls, so that the leader has time to find the link unstable.
	lossyStableTicks = 5 * stableTicks
	// stallPenaltyTicks extends that time after its disk has stalled.
	stallPenaltyTicks = 20 * electionTicks
	// minSyncTimeRatio exceeds the ratio between equal disks, of which one first finishes other syncs.
	minSyncTimeRatio = 6
)

// handoverDriver decides when one replica gives up the leadership, or asks for it.
type handoverDriver struct {
	replica *replica
	// isAwaitingSuccessor means that a handover has ended the leadership, and that no leader is known yet.
	isAwaitingSuccessor bool
	// stableSinceTick is the last tick at which the leader changed or this replica was unfit to lead.
	stableSinceTick uint64
	// isLagging means that an append since the last tick has shown the replica far behind its leader.
	isLagging bool
	// applyProgressTick is the last tick at which the applier was idle or completed a task.
	applyProgressTick uint64
}

// findSuccessor returns the follower that is best suited to take over, or zero. That is the preferred
// leader, if it is fit, and an avoided one only if no other is.
func (d *handoverDriver) findSuccessor() NodeID {
	return d.findSuccessorAmong(func(*replicaPeer) bool { return true })
}

func (d *handoverDriver) findSuccessorAmong(isEligible func(*replicaPeer) bool) (successor NodeID) {
	r := d.replica
	var bestMatch uint64
	for _, peer := range r.peers {
		switch id, match := peer.session.peer, r.getSuccessorMatch(peer); {
		case match == 0 || !slices.Contains(r.configuration.Voters, id) || !isEligible(peer):
		//mutation:slowReads.stalledSuccessor false
		case peer.session.peerHasSlowReads && r.incarnation.node.hasStalledRead(): // It would stall too, and hand back.
		case id == r.preference.preferred:
			return id
		//mutation:leaders.avoidedSuccessor false
		case r.preference.isAvoided(id):
			successor = cmp.Or(successor, id)
		case match > bestMatch:
			successor, bestMatch = id, match
		}
	}
	return successor
}

// planHandover announces a handover to successor. It starts it at once if no request has reached the shard.
func (d *handoverDriver) planHandover(successor NodeID) {
	r := d.replica
	l, announce := r.leadership, r.incarnation.config.OnHandoverPlanned
	if announce == nil || l.requestRate.average == 0 {
		d.startHandover(successor)
	} else if successor != 0 {
		l.plannedSuccessor, l.plannedTime = successor, time.Now().Add(noticeTicks*r.incarnation.config.TickInterval)
		r.quiescence.resumeTicks()
		announce(int(r.shard))
	}
}

// startPlannedHandover starts a handover that is due, or cancels it if the successor is no longer fit.
func (d *handoverDriver) startPlannedHandover() {
	r := d.replica
	l := r.leadership
	if l.plannedSuccessor == 0 || time.Now().Before(l.plannedTime) {
		return
	}
	isReady := r.incarnation.config.IsReadyForHandover
	if isReady != nil && time.Since(l.plannedTime) < maxReadinessTicks*r.incarnation.config.TickInterval && !isReady(int(r.shard)) {
		return
	}
	if peer := r.findPeer(l.plannedSuccessor); peer != nil && peer.isVoter && r.getSuccessorMatch(peer) > 0 && !d.isSendingSnapshot() {
		d.startHandover(l.plannedSuccessor)
		r.incarnation.balancer.restartMoveInterval()
	}
	l.plannedSuccessor = 0
}

func (d *handoverDriver) startHandover(successor NodeID) {
	r := d.replica
	if l := r.leadership; l != nil && l.successor == 0 && successor != 0 {
		l.successor, l.isTransferStarted, l.handoverTick = successor, false, r.incarnation.tickCount
		r.publishStatus()
		r.markDirty()
	}
}

// isHandingOver is true from the start of a handover until requests can be redirected to the next leader.
func (d *handoverDriver) isHandingOver() bool {
	r := d.replica
	return d.isAwaitingSuccessor || r.leadership != nil && r.leadership.successor != 0
}

func (d *handoverDriver) isHandoverAllowed() bool {
	r := d.replica
	l := r.leadership
	return l != nil && l.plannedSuccessor == 0 && (l.handoverTick == 0 || r.incarnation.tickCount >= l.handoverTick+handoverRetryTicks)
}

// handleLeadershipRequest refuses if both replicas consider themselves preferred. One has an old table, and
// they would pass the leadership back and forth. It also refuses during a snapshot, which would start again.
func (d *handoverDriver) handleLeadershipRequest(peer *replicaPeer, term uint64) {
	r := d.replica
	//mutation:leaders.avoidedRequest false
	if r.preference.isAvoided(peer.session.peer) {
		return // It has an old table.
	}
	if !r.isPreferred && !d.isSendingSnapshot() && d.isHandoverAllowed() && term == r.leadership.term && r.getSuccessorMatch(peer) > 0 {
		r.incarnation.balancer.returnLeader(r, peer)
	}
}

func (d *handoverDriver) isSendingSnapshot() bool {
	return slices.ContainsFunc(d.replica.peers, func(peer *replicaPeer) bool { return peer.transfer != nil })
}

// isStalledSince reports whether an operation has taken half of the request timeout, not counting the time that large entries may take.
func (inc *incarnation) isStalledSince(startTick uint64) bool {
	startTick = max(startTick, min(inc.largeWriteEndTick, inc.tickCount))
	return inc.tickCount-startTick > max(electionTicks, uint64(inc.config.RequestTimeout/2/inc.config.TickInterval))
}

// isReadStalled includes the reads of an apply.
func (d *handoverDriver) isReadStalled() bool {
	r := d.replica
	inc := r.incarnation
	if r.dispatchedIndex == r.log.applied.Index {
		d.applyProgressTick = inc.tickCount
	}
	return inc.node.hasStalledRead() || inc.isStalledSince(d.applyProgressTick)
}

func (d *handoverDriver) isLogStalled() bool {
	r := d.replica
	return len(r.unsynced) > 0 && r.incarnation.isStalledSince(r.unsynced[0].startTick)
}

// findUnsyncedAppend returns the oldest unsynced write with entries, or nil.
func (r *replica) findUnsyncedAppend() *unsyncedWrite {
	if index := slices.IndexFunc(r.unsynced, func(write unsyncedWrite) bool { return write.firstIndex <= write.last.Index }); index >= 0 {
		return &r.unsynced[index]
	}
	return nil
}

// recordFasterPeers runs on each tick of a leader.
func (d *handoverDriver) recordFasterPeers() {
	r := d.replica
	write, tick := r.findUnsyncedAppend(), r.incarnation.tickCount
	if write == nil || tick <= write.startTick+heartbeatTicks {
		return
	}
	for _, peer := range r.peers {
		if peer.aheadIndex != write.firstIndex && r.getSuccessorMatch(peer) >= write.firstIndex {
			peer.aheadIndex, peer.aheadTick = write.firstIndex, tick
		}
	}
}

// hasFasterLog reports whether peer has synced the leader's oldest unsynced entry in a fraction of its age. Otherwise it
// would stall too, after an election that takes further syncs.
func (d *handoverDriver) hasFasterLog(peer *replicaPeer) bool {
	r := d.replica
	write := r.findUnsyncedAppend()
	//mutation:election.slowSuccessor true 1 of 3
	return write == nil || (peer.aheadIndex == write.firstIndex &&
		r.incarnation.tickCount-write.startTick >= minSyncTimeRatio*(peer.aheadTick-write.startTick))
}

// balanceLeadership moves leadership away from a stalled disk and toward the preferred replica. That
// replica asks for it, because only it knows that its node has recovered and applied its logs. While
// any replica of the node catches up, a leader's messages would queue behind that traffic.
func (d *handoverDriver) balanceLeadership() {
	r := d.replica
	tick := r.incarnation.tickCount
	if d.isLagging || r.isVoter && (r.leader != 0 && !r.recovery.IsCaughtUp || r.log.last.Index > r.log.applied.Index+maxSuccessorLag) {
		r.incarnation.catchUpTick, d.isLagging = tick, false
	}
	switch isReadStalled := d.isReadStalled(); {
	case isReadStalled || d.isLogStalled():
		d.stableSinceTick = tick + stallPenaltyTicks
		if d.isHandoverAllowed() {
			d.startHandover(d.findSuccessorAmong(func(peer *replicaPeer) bool { return isReadStalled || d.hasFasterLog(peer) }))
		}
	case r.leader == 0:
		campaignIfPreferred(r)
		r.failover.campaignIfDue(r)
	case r.isPreferred && r.leadership == nil && r.canCampaign() && tick%heartbeatTicks == 0 && r.getRole() == RoleFollower &&
		d.isStableFollower():
		r.raft.TransferLeader(r.incarnation.config.NodeID)
	}
}

// isStableFollower reports whether the replica has followed its leader for long enough to ask for the leadership.
func (d *handoverDriver) isStableFollower() bool {
	r := d.replica
	inc, minTicks := r.incarnation, uint64(stableTicks)
	if leader := r.findPeer(r.leader); leader != nil && leader.session.link.HasRepeatedStalls() {
		minTicks = lossyStableTicks
	}
	return !inc.links.IsDegraded() && !inc.balancer.isUnfit() && inc.tickCount >= max(d.stableSinceTick+minTicks, inc.catchUpTick+stableTicks)
}
