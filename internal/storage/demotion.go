package storage

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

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

// canDemote reports whether the timeout of a silent or blocking voter has expired, and the other follower has answered since then.
// Every quorum of the next configuration needs that follower, and the silent voter may return and commit the change.
func (m *movePlanner) canDemote(id NodeID, isLeaving bool) bool {
	r := m.replica
	peer, config := r.findPeer(id), r.incarnation.config
	if peer == nil {
		return false
	}
	raftTick, nodeTick := max(peer.receiveTick, peer.startTick, r.leadership.startTick), max(peer.session.receiveTick, peer.indirectReceiveTick)
	expiryTick := max(raftTick+contactTicks, nodeTick+uint64(config.DemotionTimeout/config.TickInterval))
	if isLeaving {
		expiryTick = min(expiryTick, raftTick+leavingTimeoutTicks)
	}
	if isLeaving && m.isBlockingMove(peer) {
		expiryTick = min(expiryTick, peer.blockedInterval.startTick+leavingTimeoutTicks)
	}
	return slices.ContainsFunc(r.peers, func(other *replicaPeer) bool { return other != peer && other.isVoter && other.receiveTick > expiryTick })
}

// reportLiveCandidate tells the leader that a voter which does not hear it is running. If only their link is
// cut, that voter must keep its vote, to elect a successor should the leader fail.
func (m *movePlanner) reportLiveCandidate(candidate *replicaPeer) {
	r := m.replica
	if leader := r.findPeer(r.leader); leader != nil && leader != candidate {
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
		committed, message = splitAppend(message, r.commitIndex)
		r.routeMessage(committed)
	}
	if len(peer.uncommittedAppends) < maxHeldResponses {
		peer.uncommittedAppends = append(peer.uncommittedAppends, message)
	}
	return true
}

// splitAppend returns the appends of the entries up to index and after it. message must have the entry at index.
func splitAppend(message *raftpb.Message, index uint64) (prefix, suffix *raftpb.Message) {
	newAppend := func(previous position, entries []*raftpb.Entry) *raftpb.Message {
		return &raftpb.Message{
			Type: message.Type, To: message.To, Term: message.Term, Commit: &index, Index: &previous.Index, LogTerm: &previous.Term, Entries: entries,
		}
	}
	entryCount := index - message.GetIndex()
	return newAppend(position{Index: message.GetIndex(), Term: message.GetLogTerm()}, message.Entries[:entryCount]),
		newAppend(getEntryPosition(message.Entries[entryCount-1]), message.Entries[entryCount:])
}

// releaseCommittedAppends follows updateLeadership. It sends the held appends in order, and holds those again that need a later commit.
func (r *replica) releaseCommittedAppends() {
	for _, peer := range r.peers {
		held := peer.uncommittedAppends
		peer.uncommittedAppends = nil
		for _, message := range held {
			if r.leadership != nil && r.leadership.term == message.GetTerm() {
				r.routeMessage(message)
			}
		}
	}
}
