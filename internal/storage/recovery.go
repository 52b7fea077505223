package storage

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// bootstrapWarningTicks exceeds the time that `jubilee up` needs to bootstrap a new cluster.
const bootstrapWarningTicks = 20 * electionTicks

// recovery is the state of the procedure that makes a replica safe whatever its disk holds. The
// disk may lack votes and acknowledgments of earlier incarnations, but each of them involved another
// replica. So the replica stays out of Raft until every other voter has reported its term and the
// end of its log. From then on:
//
//   - It takes the highest reported term, and considers its vote in that term spent.
//   - It treats the highest reported log position, the floor, as a lower bound of its own: it votes
//     only for a candidate that has reached the floor, and campaigns only after it has reached it.
//   - No leader relies on an earlier acknowledgment, because a replica resets its record of a peer
//     when it accepts a new incarnation, which precedes its report.
//
// A new replica follows the same procedure, since the node may have had one before. isLateForBootstrap is the exception.
// journal/storage-recovery.md and journal/storage-membership.md have the argument.
type recovery struct {
	floor position
	// joinTick is the tick at which the replica entered Raft.
	joinTick uint64
	// isCaughtUp means that the log on disk has reached the floor.
	isCaughtUp bool
	// isDiskCurrent means that a sync record has proved that the disk has everything that the replica has acknowledged.
	isDiskCurrent bool
	// blockTick is the first tick at which the reports called for an operator, or zero.
	blockTick     uint64
	isBlockLogged bool
	// isAwaitingBootstrap means that the latest reports show no data, and that mayStartEmpty is false.
	isAwaitingBootstrap bool
	// isQuorumIncomplete means that the latest reports show data, but that a majority of the voters has lost its own.
	isQuorumIncomplete bool
	// rebuildFloor is the floor of a replica that had lost its data. Only it, rollbackFloor and isUnconfirmedCopy are stored.
	rebuildFloor position
	// rollbackFloor is set if a sync record has proved the disk old. No committed entry that the replica has acknowledged is beyond it.
	rollbackFloor position
	// recordedCommitIndex is the commitIndex of that record.
	recordedCommitIndex uint64
	// previousCommitIndex is the commitIndex of a sync record that matches the log.
	previousCommitIndex uint64
	// copiedHistoryID is the history of a replica that was opened from copied files without a complete sync record, and otherwise nil.
	copiedHistoryID *uint64
	// consultedNodes lists the non-members that have reported to know no later configuration.
	consultedNodes []NodeID
}

func (r *replica) canVoteFor(candidate *replicaPeer, candidateLast position) bool {
	return r.recovery.isCaughtUp || (!r.mustWithholdVote(candidate) && comparePositions(candidateLast, r.recovery.floor) >= 0)
}

func (r *replica) canCampaign() bool {
	return r.recovery.isCaughtUp && r.isVoter && r.incarnation.closeDeadlineTick == 0
}

func (r *replica) isDamaged() bool { return r.incarnation.hasDamagedState && !r.recovery.isCaughtUp }

// listIncarnations returns the incarnation of each member that this node has accepted.
func (r *replica) listIncarnations() []uint64 {
	incarnations := make([]uint64, len(r.configuration.Members))
	for index, member := range r.configuration.Members {
		incarnations[index] = r.incarnation.id
		if peer := r.findPeer(member.Node); peer != nil {
			incarnations[index] = peer.session.peerIncarnation
		}
	}
	return incarnations
}

func (r *replica) requestReport(s *peerSession) {
	request := &storagepb.ConfigurationNotice{
		Shard: r.shard, Configuration: r.configuration, IsReportRequest: true, Incarnations: r.listIncarnations(), CommitIndex: r.getCommitIndex(),
		AwaitedNode: r.getAwaitedNode(), LastSample: r.newSample(r.log.last),
	}
	if peer := r.findPeer(s.peer); peer != nil && r.raft == nil {
		request.LedTermSample = peer.ledTermSample
	}
	frame := s.getFrame(messageOverheadBytes)
	frame.Notices = append(frame.Notices, request)
}

// sendReport also contacts each member of which the requester has accepted another incarnation.
// Followers have no other reason to renew their sessions with each other.
func (r *replica) sendReport(peer *replicaPeer, request *storagepb.ConfigurationNotice) {
	if r.isDirty {
		r.processReady() // Brings r.log up to date with the messages that Raft has accepted.
	}
	if r.isDeleted {
		return
	}
	r.compareSample(peer, request.LastSample)
	if r.compareSample(peer, request.LedTermSample); r.incarnation.lifetime.Err() != nil {
		return
	}
	incarnations := r.listIncarnations()
	for index, member := range r.configuration.Members {
		if other := r.findPeer(member.Node); other != nil && index < len(request.Incarnations) && request.Incarnations[index] != incarnations[index] {
			other.session.getFrame(0)
		}
	}
	requestedIndex := max(request.CommitIndex, r.log.truncated.Index)
	requestedTerm, _ := r.log.Term(requestedIndex) // It is 0 beyond the log.
	frame := peer.session.getFrame(messageOverheadBytes)
	frame.Reports = append(frame.Reports, &storagepb.StateReport{
		Shard: r.shard, Term: r.log.term, Last: encodePosition(r.log.last), Incarnations: incarnations, IsDamaged: r.isDamaged(),
		Generation: r.configuration.Generation, ProposedVoters: r.getProposedConfiguration().GetVoters(), IsUnconfirmedCopy: r.isUnconfirmedCopy(),
		IsIncomplete: r.isIncomplete(), IsCaughtUp: r.recovery.isCaughtUp, IsDiskCurrent: r.recovery.isDiskCurrent, Applied: encodePosition(r.log.applied),
		RequestedEntry: encodePosition(position{Index: requestedIndex, Term: requestedTerm}),
		RollbackFloor:  encodePosition(r.getRollbackFloor()), AnnouncedCommit: encodePosition(r.announcedCommit),
		LedTerm: r.ledTerm, VerifiedSample: cmp.Or(request.LedTermSample, request.LastSample).GetPosition(), LostCommitIndex: r.getLostCommitIndex(),
		LastSample: r.newSample(r.log.last), CommonSample: r.newCommonSample(decodePosition(request.LastSample.GetPosition())),
	})
}

// handleReport keeps the first usable report of a peer once the floor is set, so that the floor does not follow a growing log.
func (r *replica) handleReport(from NodeID, report *storagepb.StateReport) {
	peer := r.findPeer(from)
	if peer != nil && peer.isLost {
		r.readmitLostPeer(peer, report.GetLast().GetIndex())
	}
	if report.Generation != r.configuration.Generation || (peer != nil && r.isLogUnverified(peer) && !r.verifyLog(peer, report)) {
		return
	}
	if peer != nil && !peer.isLost {
		r.compareSample(peer, report.CommonSample)
	}
	switch {
	case r.recovery.isCaughtUp || r.incarnation.lifetime.Err() != nil:
		return
	case peer == nil:
		if !slices.Contains(r.recovery.consultedNodes, from) {
			r.recovery.consultedNodes = append(r.recovery.consultedNodes, from)
		}
	case peer.isLost || (r.raft != nil && r.hasUsableReport(peer)):
		return
	default:
		peer.report = report
	}
	r.evaluateReports()
}

// getReport returns nil unless peer has reported in the current generation.
func (r *replica) getReport(peer *replicaPeer) *storagepb.StateReport {
	if peer.report.GetGeneration() != r.configuration.Generation {
		return nil
	}
	return peer.report
}

// isReportRequired reports whether recovery needs the report of peer. A learner whose promotion is in another log
// may already be a candidate or a leader.
func (r *replica) isReportRequired(peer *replicaPeer) bool {
	id := peer.session.peer
	return peer.isVoter || slices.ContainsFunc(r.peers, func(other *replicaPeer) bool {
		return slices.Contains(r.getReport(other).GetProposedVoters(), id)
	})
}

// hasUsableReport requires that the peer had the same configuration, and had accepted the same incarnations,
// as this replica when it reported. It can then receive nothing from an earlier incarnation of another replica whose report is required.
func (r *replica) hasUsableReport(peer *replicaPeer) bool {
	if len(r.getReport(peer).GetIncarnations()) != len(r.configuration.Members) {
		return false
	}
	for index, incarnation := range r.listIncarnations() {
		other := r.findPeer(r.configuration.Members[index].Node)
		if peer.report.Incarnations[index] != incarnation && (other == nil || r.isReportRequired(other)) {
			return false
		}
	}
	return true
}

// listMissingReports returns the nodes that have not answered. Only if there are none does it return those
// whose reports are unusable, because a node that is down makes the reports of all others so.
func (r *replica) listMissingReports() []NodeID {
	var absent, unusable []NodeID
	for _, peer := range r.peers {
		switch {
		case r.getReport(peer) == nil && (r.isReportRequired(peer) || r.needsLearnerReports()):
			absent = append(absent, peer.session.peer)
		case r.isReportRequired(peer) && !r.hasUsableReport(peer):
			unusable = append(unusable, peer.session.peer)
		}
	}
	if absent == nil {
		return unusable
	}
	return absent
}

// advanceRecovery requests reports. It runs on every tick until the replica has caught up.
func (r *replica) advanceRecovery() {
	for _, peer := range r.peers {
		if r.raft == nil || ((r.isReportRequired(peer) || r.needsLearnerReports()) && !r.hasUsableReport(peer)) {
			r.requestReport(peer.session)
		}
	}
	if r.raft == nil && r.isVoter && r.log.last.Index == 0 {
		for _, id := range subtractNodes(r.listAssignedNonMembers(), r.recovery.consultedNodes) {
			r.requestReport(r.incarnation.getSession(id))
		}
	}
	r.evaluateReports()
}

// mayHaveMovedAway guards an empty voter of which another voter is empty too. They look the same at the first
// start as when they were wiped after the shard had moved, so only the table and its nodes can tell.
func (r *replica) mayHaveMovedAway() bool {
	if r.raft != nil || !r.isVoter || r.log.last.Index > 0 {
		return false
	}
	if !slices.ContainsFunc(r.peers, func(peer *replicaPeer) bool { return peer.isVoter && peer.report.GetLast().GetIndex() == 0 }) {
		return false
	}
	// The caller confirms a table after it has set it, so the order of these conditions matters.
	inc := r.incarnation
	return !inc.config.IsPlacementCurrent(int(r.shard)) || inc.placement != inc.node.placement.Load() ||
		len(subtractNodes(r.listAssignedNonMembers(), r.recovery.consultedNodes)) > 0
}

// evaluateReports sets the floor if the reports are complete. Any complete set yields a safe floor.
// A later set replaces an earlier one, whose floor may be an entry that a peer had not yet synced and
// lost in a crash.
func (r *replica) evaluateReports() {
	r.recovery.isAwaitingBootstrap, r.recovery.isQuorumIncomplete = false, false
	//mutation:bootstrap.lateReplica false
	if r.isLateForBootstrap() {
		// With a term of this history, its empty log is also intact after a restart.
		term := r.log.term
		for _, peer := range r.peers {
			term = max(term, r.getReport(peer).GetTerm())
		}
		r.adoptFloor(term, position{})
		return
	}
	if len(r.listMissingReports()) > 0 {
		return
	}
	term, floor := max(r.log.term, r.configuration.HistoryId), decodePosition(r.configuration.Position)
	isAnyDamaged := r.isDamaged()
	for _, peer := range r.peers {
		// A learner's log sets no floor: no commit rests on it alone, and it cannot campaign to pass it on.
		if term = max(term, peer.report.GetTerm()); !peer.isVoter {
			continue
		}
		last := decodePosition(peer.report.GetLast())
		if comparePositions(last, floor) > 0 {
			floor = last
		}
		isAnyDamaged = isAnyDamaged || peer.report.GetIsDamaged()
	}
	if r.mayHoldLastCopy() {
		r.incarnation.shouldRetainDamagedState = true
	}
	hasData := floor.Index > 0 || r.log.last.Index > 0
	if r.detectLostCommit(floor) || r.detectAnnouncedLoss() || (hasData && (r.hasIncompleteQuorum() || r.isRecordedCommitMissing() || r.hasLostLaterHistory(term))) {
		// A replica that has joined keeps its floor. It requests no further reports, so its result would go stale.
		r.recovery.isQuorumIncomplete = r.raft == nil
		r.recovery.isAwaitingBootstrap = r.raft == nil && !isAnyDamaged && r.areAllLogsEmpty() && !r.mayHaveMovedAway()
		r.logBlock("a majority of the replicas has lost its data; restore a data directory, or run `jubilee node accept-loss` to continue without it")
		return
	}
	if r.mayHaveMovedAway() {
		return
	}
	if !hasData {
		if isAnyDamaged {
			r.logBlock("no replica has intact data; restore a data directory, or delete the damaged-* directories and bootstrap the shard to start it empty")
			return
		}
		if r.recovery.isAwaitingBootstrap = !r.mayStartEmpty(); r.recovery.isAwaitingBootstrap {
			if r.raft == nil && !r.incarnation.isBootstrapWaitLogged && r.incarnation.tickCount > bootstrapWarningTicks {
				r.incarnation.isBootstrapWaitLogged = true
				r.incarnation.config.Logger.Warn("no replica has data; restore the data directories, or run `jubilee node bootstrap` to start empty", "shard_id", r.shard)
			}
			return
		}
	}
	if r.raft == nil && r.requestSampleVerification() {
		return
	}
	if r.isIncomplete() {
		r.setRebuildFloor(floor)
	}
	r.adoptFloor(term, floor)
}

// isLateForBootstrap reports whether the other replicas have started a history whose bootstrap names this incarnation,
// which has not joined yet. It has run since before that history, so it has lost no vote or acknowledgment.
func (r *replica) isLateForBootstrap() bool {
	c := r.configuration
	//mutation:bootstrap.lateIncarnation true 4 of 5
	return r.raft == nil && r.log.last.Index == 0 && c.Position.GetIndex() == 0 && slices.Contains(c.BootstrapIncarnations, r.incarnation.id) &&
		slices.ContainsFunc(r.peers, func(peer *replicaPeer) bool { return r.getReport(peer).GetLast().GetIndex() > 0 })
}

// adoptFloor also enters Raft, with the vote of term spent, unless the replica has done so.
func (r *replica) adoptFloor(term uint64, floor position) {
	r.limitRollbackFloor(floor)
	r.recovery.floor = floor
	if r.raft == nil {
		state := &raftpb.HardState{Term: &term}
		if term > 0 {
			state.Vote = new(r.incarnation.config.NodeID)
		}
		r.writeUpdate(raftlog.Update{HardState: state})
		r.startRaft()
		r.recovery.joinTick = r.incarnation.tickCount
	}
	r.updateCaughtUp()
	r.markDirty()
}

func (r *replica) areAllLogsEmpty() bool {
	return r.log.last.Index == 0 && !slices.ContainsFunc(r.peers, func(peer *replicaPeer) bool { return peer.report.GetLast().GetIndex() > 0 })
}

// logBlock reports once why the replica stays out of Raft until an operator acts. It allows for reports that are
// out of date by a few ticks, as during the first election.
func (r *replica) logBlock(message string) {
	tick := r.incarnation.tickCount
	r.recovery.blockTick = cmp.Or(r.recovery.blockTick, tick)
	if !r.recovery.isBlockLogged && r.raft == nil && tick >= r.recovery.blockTick+electionTicks {
		r.recovery.isBlockLogged = true
		r.incarnation.config.Logger.Error(message, "shard_id", r.shard)
	}
}

func (r *replica) updateCaughtUp() {
	if !r.recovery.isCaughtUp && r.raft != nil && comparePositions(r.synced, r.recovery.floor) >= 0 {
		r.recovery.isCaughtUp = true
		r.stableSinceTick = r.incarnation.tickCount
		r.confirmCopy()
		r.campaignIfPreferred()
	}
}

// handlePeerRestart discards everything that this replica knows of the peer's earlier incarnation.
func (r *replica) handlePeerRestart(id NodeID) {
	peer := r.findPeer(id)
	if peer == nil {
		return
	}
	peer.cancelTransfer()
	*peer = replicaPeer{session: peer.session, joinGeneration: peer.joinGeneration, isVoter: peer.isVoter, startTick: r.incarnation.tickCount, isLost: peer.isLost}
	if r.leadership != nil {
		r.resetProgress(peer)
	} else if r.leader == id {
		_ = r.raft.ForgetLeader()
	}
	if !r.recovery.isCaughtUp {
		r.advanceRecovery()
	}
	r.markDirty()
}
