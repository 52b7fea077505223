package storage

import (
	"slices"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A restarted replica needs the reports of all other voters. So a leader demotes a voter whose node is down,
// and the other two can restart without it. journal/storage-lost-replicas.md has the argument and the costs.

const (
	// contactTicks is the time within which a running node answers a replica that has just started or been elected.
	contactTicks = 4 * electionTicks
	// leavingTimeoutTicks is the time without a Raft message after which a move demotes the voter that it replaces, even if
	// its node sends other messages. It equals the default DemotionTimeout.
	leavingTimeoutTicks = 12 * electionTicks
)

// canDemote reports whether the timeout of a silent voter has expired, and the other follower has answered since then.
// Every quorum of the next configuration needs that follower, and the silent voter may return and commit the change.
func (r *replica) canDemote(id NodeID, isLeaving bool) bool {
	peer, config := r.findPeer(id), r.incarnation.config
	if peer == nil {
		return false
	}
	raftTick, nodeTick := max(peer.receiveTick, peer.startTick, r.leadership.startTick), max(peer.session.receiveTick, peer.indirectReceiveTick)
	expiryTick := max(raftTick+contactTicks, nodeTick+uint64(config.DemotionTimeout/config.TickInterval))
	if isLeaving {
		expiryTick = min(expiryTick, raftTick+leavingTimeoutTicks)
	}
	return slices.ContainsFunc(r.peers, func(other *replicaPeer) bool { return other.isVoter && other.receiveTick > expiryTick })
}

// reportLiveCandidate tells the leader that a voter which does not hear it is running. If only their link is
// cut, that voter must keep its vote, to elect a successor should the leader fail.
func (r *replica) reportLiveCandidate(candidate *replicaPeer) {
	if leader := r.findPeer(r.leader); leader != nil && leader != candidate {
		frame := leader.session.getFrame(messageOverheadBytes)
		frame.Notices = append(frame.Notices, &storagepb.ConfigurationNotice{Shard: r.shard, Configuration: r.configuration, LiveNode: candidate.session.peer})
	}
}

// isBlockingAllCommits reports whether the replica is one of two voters, and has not joined Raft.
func (r *replica) isBlockingAllCommits() bool {
	return r.raft == nil && r.isVoter && hasTwoVoters(r.configuration)
}

// needsLearnerReports guards two voters that have both restarted. Both disks may be copies from before the promotion of
// a learner, which then knows a later generation. They give up on that report after a timeout, unless one has lost data.
func (r *replica) needsLearnerReports() bool {
	if !r.isBlockingAllCommits() {
		return false
	}
	other := r.peers[slices.IndexFunc(r.peers, func(peer *replicaPeer) bool { return peer.isVoter })]
	report := r.getReport(other)
	return !report.GetIsCaughtUp() && (r.isIncomplete() || report.GetIsIncomplete() || r.incarnation.tickCount <= other.startTick+contactTicks)
}
