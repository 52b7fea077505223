package storage

import "go.etcd.io/raft/v3"

const (
	campaignRetryTicks = 2
	// In a group of pairwiseVoterCount, a candidate needs the pre-vote of the one other follower, so the two can agree on their order.
	pairwiseVoterCount = 3
)

// failover replaces a lost leader sooner than Raft's random timeout, and without a split vote. It only starts and drops
// pre-votes, so only progress depends on it. journal/immediate-elections.md has the measurements.
//
// The followers campaign on different ticks, in the order of their ranks. The two of a group of three also campaign at once. The
// one with the longer log, or else the lower rank, answers the other's request with its own, whichever noticed the loss first.
type failover struct {
	// campaignTick is the next tick at which to replace the leader of lostTerm.
	campaignTick, lostTerm uint64
	isFirstInOrder         bool
	// mayRepeatCampaign permits one such answer, because followers with different tables may both be first.
	mayRepeatCampaign bool
}

// tickFollower replaces Raft's random timeout, of up to twice electionTicks.
func (f *failover) tickFollower(r *replica) {
	leader := r.findPeer(r.leader)
	r.quiescence.observeLeaderFrames(leader)
	//mutation:electionGrace.follower true 2 of 3
	if (leader == nil || !leader.isWithinGrace()) && !r.candidacy.awaitVotes(r) {
		r.raft.Tick()
	}
	if leader != nil && r.incarnation.tickCount == leader.receiveTick+leader.session.grace.tickCount+electionTicks {
		f.handlePeerLoss(r, r.leader)
	}
}

// handlePeerLoss lets r grant pre-votes if peer is its leader.
func (f *failover) handlePeerLoss(r *replica, peer NodeID) {
	if r.raft == nil || r.leader != peer {
		return
	}
	inc := r.incarnation
	nodes := r.getAssignedNodes()
	if len(subtractNodes(r.description.Voters, nodes)) > 0 {
		nodes = r.description.Voters
	}
	rank := r.preference.getCampaignRank(nodes, peer, inc.config.NodeID)
	*f = failover{campaignTick: inc.tickCount + rank, lostTerm: r.log.term, isFirstInOrder: rank == 1}
	_ = r.raft.ForgetLeader()
	//mutation:failover.immediateCampaign false
	if r.description.IsStable && len(r.description.Voters) == pairwiseVoterCount && r.canCampaign() {
		f.mayRepeatCampaign = true
		_ = r.raft.Campaign()
	}
	r.markDirty()
}

// precedesCandidate reports whether r answers the pre-vote request of a log that ends at candidateLast with repeatCampaign.
func (f *failover) precedesCandidate(r *replica, candidateLast position) bool {
	status := r.raft.BasicStatus()
	isCampaigning := status.RaftState == raft.StatePreCandidate && status.GetTerm() == f.lostTerm
	//mutation:failover.longerLog replace candidateLast.IsBefore(r.log.last) => false
	isPreferable := candidateLast.IsBefore(r.log.last) || candidateLast == r.log.last && f.isFirstInOrder
	//mutation:failover.order replace isPreferable => isPreferable && candidateLast != r.log.last
	return f.mayRepeatCampaign && isCampaigning && isPreferable && !r.knownCommits.lacksKnownCommit()
}

func (f *failover) repeatCampaign(r *replica) {
	f.mayRepeatCampaign = false
	_ = r.raft.Campaign()
	r.markDirty()
}

// campaignIfDue runs on each tick without a leader. It repeats the campaign, because a message may be lost, and another
// follower may learn of the loss later, or have the longer log. It stops once an election has raised the term.
func (f *failover) campaignIfDue(r *replica) {
	if r.incarnation.tickCount == f.campaignTick && r.log.term == f.lostTerm && r.canCampaign() {
		if f.campaignTick < r.handovers.stableSinceTick+electionTicks {
			f.campaignTick += campaignRetryTicks
		}
		_ = r.raft.Campaign()
	}
}

// forgetCampaigningLeader precedes a vote request for term. One from the leader shows that it has stepped down. Raft would
// ignore its requests until an election timeout, which each of them postpones by the leader's electionGrace.
func forgetCampaigningLeader(r *replica, candidate *replicaPeer, term uint64) {
	//mutation:failover.campaigningLeader false
	if r.leader == candidate.session.peer && term > r.log.term {
		_ = r.raft.ForgetLeader()
		r.markDirty()
	}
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
func campaignIfPreferred(r *replica) {
	if !r.isPreferred || !r.canCampaign() || r.incarnation.tickCount > r.recovery.joinTick+electionTicks {
		return
	}
	if status := r.raft.BasicStatus(); status.Lead == 0 && status.RaftState != raft.StateCandidate {
		_ = r.raft.Campaign()
		r.markDirty()
	}
}
