package storage

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A replica uses the latest committed configuration that its node has heard of, from any source, even
// if its log has not reached that entry. To Raft such entries are ordinary ones.
// journal/storage-membership.md has the rules and the argument.

// membershipDriver takes one replica from each configuration to the next, and fences the messages of other generations.
type membershipDriver struct {
	replica *replica
	// proposed is the last configuration that was appended to the log. That entry may have been overwritten since.
	proposed *configuration
}

// learnConfiguration adopts committed if it is later than what the node knows.
func (inc *incarnation) learnConfiguration(hosted *hostedShard, committed *configuration) {
	if committed.GetGeneration() > hosted.configuration.Generation {
		hosted.configuration = committed
		inc.reconcileReplica(hosted)
	}
}

// sendNotice tells the peer the configuration that this node knows. One that knows a later one answers with that.
func (s *peerSession) sendNotice(hosted *hostedShard) {
	frame, shard := s.getFrame(messageOverheadBytes), uint32(hosted.requests.shard)
	if count := len(frame.Notices); count == 0 || frame.Notices[count-1].Shard != shard || frame.Notices[count-1].Configuration != hosted.configuration ||
		frame.Notices[count-1].HasHistoryData != hosted.hasHistoryData() {
		frame.Notices = append(frame.Notices, &storagepb.ConfigurationNotice{Shard: shard, Configuration: hosted.configuration, HasHistoryData: hosted.hasHistoryData()})
	}
}

func (inc *incarnation) handleNotice(s *peerSession, hosted *hostedShard, notice *storagepb.ConfigurationNotice) {
	_, peer := inc.findReplicaPeer(s, notice.Shard)
	if peer == nil || !peer.isLost {
		inc.learnConfiguration(hosted, notice.Configuration)
		if notice.HasHistoryData {
			inc.confirmHistory(hosted, notice.Configuration.HistoryId)
		}
	}
	switch r, peer := inc.findReplicaPeer(s, notice.Shard); {
	case peer != nil && r.findPeer(notice.LiveNode) != nil:
		r.findPeer(notice.LiveNode).indirectReceiveTick = inc.tickCount
	case notice.Configuration.Generation < hosted.configuration.Generation:
		s.sendNotice(hosted)
	case !notice.IsReportRequest || (peer != nil && r.history.isSuperseded()):
	case peer != nil && !peer.isLost:
		r.moves.recordAwaitedNode(peer, notice.AwaitedNode)
		r.recovery.sendReport(peer, notice)
	case findMember(hosted.configuration, inc.config.NodeID) == nil:
		frame := s.getFrame(messageOverheadBytes)
		frame.Reports = append(frame.Reports, &storagepb.StateReport{Shard: notice.Shard, Generation: hosted.configuration.Generation})
	}
}

// acceptsGeneration reports whether a message that peer sent in generation may be used. An earlier one
// than either joined in is from or for a replica that has been deleted, and one before HistoryId is from another history.
func (m *membershipDriver) acceptsGeneration(peer *replicaPeer, generation uint64) bool {
	r := m.replica
	return generation <= r.configuration.Generation && generation >= max(r.joinGeneration, peer.joinGeneration, r.configuration.HistoryId)
}

// isVoterOnly reports whether only a candidate or a leader sends messages of this type.
func isVoterOnly(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgVote, raftpb.MsgPreVote, raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow, raftpb.MsgTransferLeader:
		return true
	default:
		return false
	}
}

// searchForGroup lets a replica that hears no leader find out that it has been removed, or that the
// other members have changed.
func (m *membershipDriver) searchForGroup() {
	r := m.replica
	inc := r.incarnation
	leader := r.findPeer(r.leader)
	if inc.tickCount%electionTicks != 0 || r.leadership != nil || (leader != nil && inc.tickCount <= leader.receiveTick+electionTicks) {
		return
	}
	for _, peer := range r.peers {
		peer.session.sendNotice(r.hosted)
	}
	for _, id := range r.listAssignedNonMembers() {
		inc.getSession(id).sendNotice(r.hosted)
	}
}

// getProposedConfiguration returns the next configuration if the log holds one, which may be committed.
func (m *membershipDriver) getProposedConfiguration() *configuration {
	r := m.replica
	if m.proposed.GetGeneration() != r.configuration.Generation+1 {
		return nil
	}
	if term, err := r.log.Term(m.proposed.Position.GetIndex()); err != nil || term != m.proposed.Position.GetTerm() {
		return nil
	}
	return m.proposed
}

// recordProposedConfiguration adds metadata to an update that appends a configuration.
func (m *membershipDriver) recordProposedConfiguration(update *raftlog.Update) {
	r := m.replica
	for _, entry := range update.Entries {
		if isConfigurationEntry(entry) {
			// The applier reports an entry that cannot be decoded.
			if proposed, err := decodeConfiguration(entry.Data); err == nil {
				m.proposed = proposed
				update.Metadata = r.encodeMetadata()
			}
		}
	}
}

func (r *replica) encodeMetadata() []byte {
	metadata := r.recovery.EncodeMetadata(r.describeLog())
	metadata.Proposed, metadata.AuthoredTerm, metadata.TruncatedSample = r.membership.proposed, r.conflicts.authoredTerm, r.log.truncatedSample
	metadata.DiskId, metadata.DiskClaims = r.disks.storedID, r.disks.claims
	return encodeMessage(metadata)
}

func (r *replica) writeMetadata() { r.writeUpdate(raftlog.Update{Metadata: r.encodeMetadata()}) }

// adoptProposedConfiguration switches to a configuration that Raft has handed out as committed. It returns false if
// the replica has been deleted, or must wait for the control task to do so.
func (m *membershipDriver) adoptProposedConfiguration() bool {
	r := m.replica
	proposed, inc := m.getProposedConfiguration(), r.incarnation
	if proposed == nil || proposed.Position.GetIndex() > r.dispatchedIndex {
		return true
	}
	inc.runExclusively(func() {
		inc.learnConfiguration(r.hosted, proposed)
		r.markDirty()
	})
	return inc.isExclusive && r.raft != nil
}

// switchConfiguration requires that next has this replica as a member.
func (m *membershipDriver) switchConfiguration(next *configuration) {
	r := m.replica
	previous, previousPeers := r.configuration, r.peers
	if r.raft != nil {
		status := r.raft.BasicStatus()
		isOwnCommit := next.Generation == previous.Generation+1 && next.Position.GetTerm() <= status.GetTerm() && next.Position.GetIndex() <= status.GetCommit()
		if !isOwnCommit {
			r.stepDown()
			r.raiseTerm(next.HistoryId)
		}
		reconfigureRaft(r.raft, previous, next)
	}
	r.setConfiguration(next)
	r.publishServedPosition(nil)
	r.recovery.isQuorumIncomplete, r.recovery.isAwaitingBootstrap = false, false
	r.writeMetadata()
	if r.leadership != nil {
		r.incarnation.config.Logger.Info("shard configuration changed", "shard_id", r.shard, "generation", next.Generation,
			"voters", next.Voters, "outgoing_voters", next.OutgoingVoters, "learners", r.description.Learners)
		for _, peer := range slices.Concat(previousPeers, r.peers) {
			peer.session.sendNotice(r.hosted)
		}
	}
	r.incarnation.releaseLostMarkers(previousPeers)
	r.markDirty()
}

// setConfiguration updates everything but Raft and the disk.
func (r *replica) setConfiguration(next *configuration) {
	inc := r.incarnation
	for _, peer := range r.peers {
		//mutation:batch.generation skip
		peer.flushAppends(r) // An append carries the generation in which it was routed.
	}
	var peers []*replicaPeer
	for _, member := range next.Members {
		if member.Node == inc.config.NodeID {
			r.joinGeneration = member.JoinGeneration
			continue
		}
		peer := r.findPeer(member.Node)
		if peer == nil || peer.joinGeneration != member.JoinGeneration {
			peer = &replicaPeer{session: inc.getSession(member.Node), joinGeneration: member.JoinGeneration, startTick: inc.tickCount}
		}
		peer.isVoter = next.IsVoter(member.Node)
		peers = append(peers, peer)
	}
	for _, peer := range r.peers {
		if !slices.Contains(peers, peer) {
			peer.cancelTransfer()
		}
	}
	r.configuration, r.description, r.log.configuration = next, describeConfiguration(next), next
	r.peers, r.isVoter = peers, next.IsVoter(inc.config.NodeID)
}

// stepDown makes a leader a follower. Raft does that only on hearing of a later term.
func (r *replica) stepDown() {
	if status := r.raft.BasicStatus(); status.RaftState == raft.StateLeader {
		r.raiseTerm(status.GetTerm() + 1)
	}
	r.updateLeadership()
}

// raiseTerm makes the replica a follower in term, unless it has reached that term.
func (r *replica) raiseTerm(term uint64) {
	if status := r.raft.BasicStatus(); status.GetTerm() < term {
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &status.ID, To: &status.ID, Term: &term})
	}
}

// resetProgress makes a leader forget what peer has acknowledged, which Raft never does by itself.
// Removing the peer and adding it again, on this leader only, has that effect. In between, a quorum
// keeps its size if no voter was demoted. Otherwise it would be smaller.
func (m *membershipDriver) resetProgress(peer *replicaPeer) {
	r := m.replica
	c, id := r.configuration, peer.session.peer
	//mutation:five.resetProgress replace !c.GetVoterSet().IsComplete() => len(c.Voters)%2 == 0
	if c.IsJoint() || (peer.isVoter && !c.GetVoterSet().IsComplete()) {
		r.stepDown()
		return
	}
	changeRaftMember(r.raft, raftpb.ConfChangeRemoveNode, id)
	if peer.isVoter {
		changeRaftMember(r.raft, raftpb.ConfChangeAddNode, id)
	} else {
		changeRaftMember(r.raft, raftpb.ConfChangeAddLearnerNode, id)
	}
}
