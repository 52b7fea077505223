package storage

import (
	"slices"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A restarted replica needs the reports of all other voters. So a leader demotes a voter whose node is down,
// and the other two can restart without it. journal/storage-lost-replicas.md has the argument and the costs.

// learnerReportTimeoutTicks is how long two restarted voters wait for the reports of their learners.
const learnerReportTimeoutTicks = 4 * electionTicks

// isNodeDown reports whether neither this leader nor a follower has had a message from the node for DemotionTimeout.
func (r *replica) isNodeDown(id NodeID) bool {
	peer, config := r.findPeer(id), r.incarnation.config
	timeoutTicks := uint64(config.DemotionTimeout / config.TickInterval)
	return r.isUnresponsive(id) && r.incarnation.tickCount > max(peer.session.receiveTick, peer.indirectReceiveTick)+timeoutTicks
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
	return !report.GetIsCaughtUp() && (r.isIncomplete() || report.GetIsIncomplete() || r.incarnation.tickCount <= other.startTick+learnerReportTimeoutTicks)
}
