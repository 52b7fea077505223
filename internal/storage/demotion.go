package storage

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/replication"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A restarted replica needs the reports of all other voters. So a leader demotes a voter whose node is down or receives
// nothing, and the others can restart without it. journal/storage-lost-replicas.md has the argument and the costs.

const (
	// contactTicks is the time within which a running node answers a replica that has just started or been elected.
	contactTicks = 4 * electionTicks
	// leavingTimeoutTicks is the time without a Raft message after which a move demotes the voter that it replaces, even if
	// its node sends other messages. It equals the default DemotionTimeout.
	leavingTimeoutTicks = 12 * electionTicks
)

// canDemote reports whether the timeout of a silent or blocking voter has expired, and a quorum has answered since then.
// The next configuration needs that quorum, and the silent voter may return and commit the change.
func (m *movePlanner) canDemote(id NodeID, isLeaving bool) bool {
	r := m.replica
	peer, config := r.findPeer(id), r.incarnation.config
	//mutation:intact.noDemotion false 2 of 2
	if peer == nil || r.configuration.TrustedPosition != nil { // A trusted voter restarts without the silent one.
		return false
	}
	raftTick := max(min(peer.receiveTick, peer.session.contactTick), peer.startTick, r.leadership.startTick)
	//mutation:demotion.oneWay replace peer.session.contactTick => peer.session.receiveTick
	nodeTick := max(peer.session.contactTick, peer.indirectReceiveTick)
	expiryTick := max(raftTick+contactTicks, nodeTick+uint64(config.DemotionTimeout/config.TickInterval))
	if isLeaving {
		expiryTick = min(expiryTick, raftTick+leavingTimeoutTicks)
	}
	if isLeaving && m.isBlockingMove(peer) {
		expiryTick = min(expiryTick, peer.blockedInterval.startTick+leavingTimeoutTicks)
	}
	liveCount := 1
	for _, other := range r.peers {
		if other != peer && other.isVoter && other.receiveTick > expiryTick {
			liveCount++
		}
	}
	return liveCount >= r.configuration.GetVoterSet().GetQuorumSize()
}

// reportLiveCandidate tells the leader that a voter which does not hear it is running. If only their link is
// cut, that voter must keep its vote, to elect a successor should the leader fail.
func (m *movePlanner) reportLiveCandidate(candidate *replicaPeer) {
	r := m.replica
	hasContact := r.incarnation.tickCount <= candidate.session.contactTick+contactTicks
	//mutation:demotion.oneWayCandidate true 3 of 3
	if leader := r.findPeer(r.leader); leader != nil && leader != candidate && hasContact {
		frame := leader.session.getFrame(messageOverheadBytes)
		frame.Notices = append(frame.Notices, &storagepb.ConfigurationNotice{Shard: r.shard, Configuration: r.configuration, LiveNode: candidate.session.peer})
	}
}

// holdUncommittedAppend reports whether an append must wait, because it would give the learner of two voters an entry that one of them
// may lack. detectLostCommit would take that entry for proof that both voters have old disks. It sends the committed entries at once.
// The rule starts with the joint configuration of a demotion, whose quorums need no other node than those two either.
func (r *replica) holdUncommittedAppend(peer *replicaPeer, message *raftpb.Message) bool {
	voters := r.configuration.Voters
	//mutation:learner.uncommittedEntries replace commitIndex => synced.Index
	//mutation:learner.jointDemotion replace len(voters) != 2 => !r.configuration.HasTwoVoters()
	if len(voters) != 2 || slices.Contains(voters, peer.session.peer) || message.GetIndex()+uint64(len(message.Entries)) <= r.commitIndex {
		return false
	}
	//mutation:learner.committedPrefix false
	if message.GetIndex() < r.commitIndex {
		var committed *raftpb.Message
		message.Commit = new(r.commitIndex)
		committed, message = replication.SplitAppend(message, r.commitIndex)
		r.routeMessage(committed)
	}
	peer.uncommittedAppends.AddAppend(message, 2*maxInflightBytes)
	return true
}

// releaseCommittedAppends follows updateLeadership. It routes the held appends whose first entry is committed.
func (r *replica) releaseCommittedAppends() {
	isReady := func(message *raftpb.Message) bool {
		return r.leadership == nil || min(message.GetIndex()+1, replication.GetLastIndex(message)) <= r.commitIndex
	}
	for _, peer := range r.peers {
		for range peer.uncommittedAppends.GetLength() {
			message := peer.uncommittedAppends.TakeAppend(isReady)
			if message == nil {
				break
			}
			if r.leadership != nil && r.leadership.term == message.GetTerm() {
				r.routeMessage(message)
			}
		}
	}
}
