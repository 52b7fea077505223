package storage

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// A handover waits up to drainTicks for the requests in progress, and is abandoned after handoverTicks.
	drainTicks    = 4
	handoverTicks = drainTicks + electionTicks + heartbeatTicks
	// noticeTicks is the time from Config.OnHandoverPlanned to the handover. Config.IsReadyForHandover adds up to maxReadinessTicks.
	noticeTicks, maxReadinessTicks = 15, 45
	// handoverRetryTicks separates the attempts of one leader, since each one interrupts service.
	handoverRetryTicks = 10 * electionTicks
	// stableTicks is how long the preferred replica must be a healthy follower before it asks to lead.
	stableTicks = 2 * electionTicks
	// lossyStableTicks replaces it after repeated stalls, so that the leader has time to find the link unstable.
	lossyStableTicks = 5 * stableTicks
	// stallPenaltyTicks extends that time after its disk has stalled.
	stallPenaltyTicks = 20 * electionTicks
	// maxSuccessorLag is the number of entries that a successor may have left to append or apply.
	maxSuccessorLag = 256
)

// leadership is the state of a replica during one term as leader.
type leadership struct {
	term, startTick uint64
	pipeline
	// configurationIndex is the index of the last configuration that it has proposed.
	configurationIndex uint64
	// revokedPosition is a TrustedPosition that a voter's former disk may have reached.
	revokedPosition position
	progress        []ReplicaProgress
	quorumMonitor   quorumMonitor
	// requestRate is a moving average of Config.TakeRequestCount, per second.
	requestRate     float64
	rateSampleCount int

	// successor is the target of the handover in progress, or zero. No new requests are admitted during one.
	successor         NodeID
	isTransferStarted bool
	// handoverTick is the start of the latest handover, or zero.
	handoverTick uint64
	// plannedSuccessor is the target of the handover that is to start at plannedTick, or zero.
	plannedSuccessor NodeID
	plannedTick      uint64
}

// isReadyLeader requires an applied entry of the leader's own term, which implies all earlier commits.
func (r *replica) isReadyLeader() bool {
	return r.leadership != nil && r.log.applied.Term == r.leadership.term && r.leadership.successor == 0
}

// updateLeadership follows Raft's changes of leader, and advances a handover.
func (r *replica) updateLeadership() {
	status, tick := r.raft.BasicStatus(), r.incarnation.tickCount
	r.commitIndex = status.GetCommit()
	isLeader := status.RaftState == raft.StateLeader
	r.isAwaitingSuccessor = status.Lead == 0 && r.isHandingOver()
	if r.leader != status.Lead {
		r.leader, r.stableSinceTick = status.Lead, max(r.stableSinceTick, tick)
	}
	if r.leadership != nil && (!isLeader || status.GetTerm() != r.leadership.term) {
		r.leadership = nil
		//mutation:quiescence.stepDown skip
		r.quiescence.revokeFlags()
		r.publishStatus()
		r.hosted.requests.failAll("leadership was lost")
		for _, peer := range r.peers {
			peer.cancelTransfer()
		}
	}
	switch l := r.leadership; {
	case l == nil && isLeader && !r.isVoter: // It was demoted during its campaign.
		r.stepDown()
	case l == nil && isLeader:
		r.leadership = &leadership{term: status.GetTerm(), startTick: tick}
		r.conflicts.ledTerm = status.GetTerm()
	case l == nil || l.successor == 0:
	case l.isTransferStarted && status.LeadTransferee == 0:
		l.successor = 0 // Raft has abandoned the transfer.
	case !l.isTransferStarted && (r.hosted.requests.getPendingCount() == 0 || tick >= l.handoverTick+drainTicks):
		l.isTransferStarted = true
		r.raft.TransferLeader(l.successor)
	}
}

// getProgress returns the leader's record of a follower, and whether that follower is answering.
func (r *replica) getProgress(peer *replicaPeer) (progress tracker.Progress, isLive bool) {
	if r.leadership == nil || peer.receiveTick == 0 || r.incarnation.tickCount > r.quiescence.getReceiveTick(peer)+electionTicks {
		return progress, false
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, visited tracker.Progress) {
		if id == peer.session.peer {
			progress = visited
		}
	})
	return progress, true
}

// getSuccessorMatch returns the index that peer has acknowledged, or zero if it is unfit to take over.
func (r *replica) getSuccessorMatch(peer *replicaPeer) uint64 {
	progress, isLive := r.getProgress(peer)
	if !isLive || progress.State != tracker.StateReplicate || progress.Match+maxSuccessorLag < r.log.last.Index {
		return 0
	}
	return progress.Match
}

// findSuccessor returns the follower that is best suited to take over, or zero. That is the preferred
// leader, if it is fit, and an avoided one only if no other is.
func (r *replica) findSuccessor() (successor NodeID) {
	var bestMatch uint64
	for _, peer := range r.peers {
		switch id, match := peer.session.peer, r.getSuccessorMatch(peer); {
		case match == 0 || !slices.Contains(r.configuration.Voters, id):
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
func (r *replica) planHandover(successor NodeID) {
	l, announce := r.leadership, r.incarnation.config.OnHandoverPlanned
	if announce == nil || l.requestRate == 0 {
		r.startHandover(successor)
	} else if successor != 0 {
		l.plannedSuccessor, l.plannedTick = successor, r.incarnation.tickCount+noticeTicks
		r.quiescence.resumeTicks()
		announce(int(r.shard))
	}
}

// startPlannedHandover starts a handover that is due, or cancels it if the successor is no longer fit.
func (r *replica) startPlannedHandover() {
	l := r.leadership
	if l.plannedSuccessor == 0 || r.incarnation.tickCount < l.plannedTick {
		return
	}
	isReady := r.incarnation.config.IsReadyForHandover
	if isReady != nil && r.incarnation.tickCount < l.plannedTick+maxReadinessTicks && !isReady(int(r.shard)) {
		return
	}
	if peer := r.findPeer(l.plannedSuccessor); peer != nil && peer.isVoter && r.getSuccessorMatch(peer) > 0 && !r.isSendingSnapshot() {
		r.startHandover(l.plannedSuccessor)
		r.incarnation.balancer.restartMoveInterval()
	}
	l.plannedSuccessor = 0
}

func (r *replica) startHandover(successor NodeID) {
	if l := r.leadership; l != nil && l.successor == 0 && successor != 0 {
		l.successor, l.isTransferStarted, l.handoverTick = successor, false, r.incarnation.tickCount
		r.publishStatus()
		r.markDirty()
	}
}

// isHandingOver is true from the start of a handover until requests can be redirected to the next leader.
func (r *replica) isHandingOver() bool {
	return r.isAwaitingSuccessor || r.leadership != nil && r.leadership.successor != 0
}

func (r *replica) isHandoverAllowed() bool {
	l := r.leadership
	return l != nil && l.plannedSuccessor == 0 && (l.handoverTick == 0 || r.incarnation.tickCount >= l.handoverTick+handoverRetryTicks)
}

// handleLeadershipRequest refuses if both replicas consider themselves preferred. One has an old table, and
// they would pass the leadership back and forth. It also refuses during a snapshot, which would start again.
func (r *replica) handleLeadershipRequest(peer *replicaPeer, term uint64) {
	//mutation:leaders.avoidedRequest false
	if r.preference.isAvoided(peer.session.peer) {
		return // It has an old table.
	}
	if !r.isPreferred && !r.isSendingSnapshot() && r.isHandoverAllowed() && term == r.leadership.term && r.getSuccessorMatch(peer) > 0 {
		r.incarnation.balancer.returnLeader(r, peer)
	}
}

func (r *replica) isSendingSnapshot() bool {
	return slices.ContainsFunc(r.peers, func(peer *replicaPeer) bool { return peer.transfer != nil })
}

// isDiskStalled reports whether a read, a log write or an apply has taken half of the request timeout, not
// counting the time that large entries may take.
func (r *replica) isDiskStalled() bool {
	inc := r.incarnation
	if r.dispatchedIndex == r.log.applied.Index {
		r.applyProgressTick = inc.tickCount
	}
	startTick := r.applyProgressTick
	if len(r.unsynced) > 0 {
		startTick = min(startTick, r.unsynced[0].startTick)
	}
	startTick = max(startTick, min(inc.largeWriteEndTick, inc.tickCount))
	return inc.node.trackedFS.Reads.GetStalledCheckCount() >= handoverCheckCount ||
		inc.tickCount-startTick > max(electionTicks, uint64(inc.config.RequestTimeout/2/inc.config.TickInterval))
}

// balanceLeadership moves leadership away from a stalled disk and toward the preferred replica. That
// replica asks for it, because only it knows that its node has recovered and applied its logs. While
// any replica of the node catches up, a leader's messages would queue behind that traffic.
func (r *replica) balanceLeadership() {
	tick := r.incarnation.tickCount
	if r.isLagging || r.isVoter && (r.leader != 0 && !r.recovery.IsCaughtUp || r.log.last.Index > r.log.applied.Index+maxSuccessorLag) {
		r.incarnation.catchUpTick, r.isLagging = tick, false
	}
	switch {
	case r.isDiskStalled():
		r.stableSinceTick = tick + stallPenaltyTicks
		if r.isHandoverAllowed() {
			r.startHandover(r.findSuccessor())
		}
	case r.leader == 0:
		r.campaignIfPreferred()
		r.failover.campaignIfDue(r)
	case r.isPreferred && r.leadership == nil && r.canCampaign() && tick%heartbeatTicks == 0 && r.getRole() == RoleFollower &&
		isStableFollower(r):
		r.raft.TransferLeader(r.incarnation.config.NodeID)
	}
}

// isStableFollower reports whether r has followed its leader for long enough to ask for the leadership.
func isStableFollower(r *replica) bool {
	inc, minTicks := r.incarnation, uint64(stableTicks)
	if leader := r.findPeer(r.leader); leader != nil && leader.session.link.HasRepeatedStalls() {
		minTicks = lossyStableTicks
	}
	return !inc.links.IsDegraded() && !inc.balancer.readHealth.isUnfit && inc.tickCount >= max(r.stableSinceTick+minTicks, inc.catchUpTick+stableTicks)
}

// abandonUnstableLeader precedes a vote request of candidate, which no longer hears the leader. If the link of r to the
// leader is unstable too, r does not wait until both stall at once. It campaigns itself if it has the longer log.
func abandonUnstableLeader(r *replica, candidate *replicaPeer, candidateLastIndex uint64) {
	leader := r.findPeer(r.leader)
	//mutation:leaders.unstableLeader true
	if leader == nil || leader == candidate || !leader.session.link.IsUnstable() {
		return
	}
	_ = r.raft.ForgetLeader()
	if candidateLastIndex < r.log.last.Index && r.canCampaign() {
		_ = r.raft.Campaign()
	}
	r.markDirty()
}

// campaignIfPreferred spares a group that has just started the election timeout. Its pre-votes do
// not disturb an existing leader.
func (r *replica) campaignIfPreferred() {
	if !r.isPreferred || !r.canCampaign() || r.incarnation.tickCount > r.recovery.joinTick+electionTicks {
		return
	}
	if status := r.raft.BasicStatus(); status.Lead == 0 && status.RaftState != raft.StateCandidate {
		_ = r.raft.Campaign()
		r.markDirty()
	}
}
