package storage

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// bootstrapWarningTicks exceeds the time that `jubilee up` needs to bootstrap a new cluster.
const bootstrapWarningTicks = 20 * electionTicks

// recoveryDriver exchanges the reports of one replica, and carries out the results of recovery.DecideRecovery.
type recoveryDriver struct {
	recovery.State
	replica *replica
	// startTick is the tick at which the replica was opened, and joinTick that at which it entered Raft.
	startTick, joinTick uint64
	// leaderTick is the last tick of the recovery at which it knew a leader.
	leaderTick uint64
	// isAssumptionStored means that the configuration on the disk has a TrustedPosition.
	isAssumptionStored bool
	// mayAcknowledge means that the replica has entered Raft, or has stored the disk claim of a peer.
	mayAcknowledge bool
	// haltTick is the first tick at which the reports called for an operator, or zero.
	haltTick     uint64
	isHaltLogged bool
	// isAwaitingBootstrap and isQuorumIncomplete describe the latest decision for the ShardStatus.
	isAwaitingBootstrap, isQuorumIncomplete bool
	// announcedCommit is the commit index in the last append that the replica has received, with the term of that append.
	announcedCommit position
	// consultedNodes lists the non-members that have reported to know no later configuration.
	consultedNodes []NodeID
}

func (r *replica) describeLog() recovery.Log {
	return recovery.Log{Configuration: r.configuration, IsVoter: r.isVoter, Term: r.log.term, Last: r.log.last}
}

func (r *replica) canCampaign() bool {
	return r.recovery.IsCaughtUp && r.isVoter && r.incarnation.closeDeadlineTick == 0
}

// canVoteFor lets a replica that has lost its data vote only for a leader that has begun to rebuild it, unless no leader
// can be elected otherwise. That leader commits and answers nothing until a quorum has its log.
func (d *recoveryDriver) canVoteFor(candidate *replicaPeer, candidateLast position) bool {
	if d.IsCaughtUp {
		return true
	}
	return !candidateLast.IsBefore(d.Floor) &&
		(!d.HasLostData(d.replica.describeLog()) || candidate.hasLed || d.collectInput().IsVoteIndispensable())
}

// listIncarnations returns the incarnation of each member that this node has accepted.
func (d *recoveryDriver) listIncarnations() []uint64 {
	r := d.replica
	incarnations := make([]uint64, len(r.configuration.Members))
	for index, member := range r.configuration.Members {
		incarnations[index] = r.incarnation.id
		if peer := r.findPeer(member.Node); peer != nil {
			incarnations[index] = peer.session.peerIncarnation
		}
	}
	return incarnations
}

// newLocalReport returns the fields of a report that the replica's own decision reads.
func (d *recoveryDriver) newLocalReport() *recovery.Report {
	r := d.replica
	report := d.NewReport(r.describeLog())
	report.Incarnations, report.IsDamaged = d.listIncarnations(), r.incarnation.hasDamagedState && !d.IsCaughtUp
	report.Applied = storagepb.EncodePosition(r.log.applied)
	return report
}

// getReport returns nil unless peer has reported in the current generation.
func (d *recoveryDriver) getReport(peer *replicaPeer) *recovery.Report {
	if peer.report.GetGeneration() != d.replica.configuration.Generation {
		return nil
	}
	return peer.report
}

func (d *recoveryDriver) collectInput() *recovery.Input {
	r, inc := d.replica, d.replica.incarnation
	input := &recovery.Input{
		Configuration: r.configuration, Node: inc.config.NodeID, Incarnation: inc.id, Local: d.newLocalReport(),
		HasJoined: r.raft != nil, HasLearnerTimeoutExpired: true, Peers: make([]recovery.Peer, len(r.peers)),
		HasReportTimeoutExpired: inc.tickCount > d.startTick+electionTicks,
		KnownCommitIndex:        r.knownCommits.getIndexInGeneration(),
		IsElectionStalled:       r.raft != nil && inc.tickCount > max(d.joinTick, d.leaderTick)+contactTicks,
	}
	for index, peer := range r.peers {
		input.Peers[index] = recovery.Peer{Node: peer.session.peer, Report: d.getReport(peer)}
		if peer.isVoter && inc.tickCount <= peer.startTick+contactTicks {
			input.HasLearnerTimeoutExpired = false
		}
		// A move must not end with two of three voters that cannot reach each other. Five must replace either of two dead ones.
		isAssignedVoter := peer.isVoter && slices.Contains(r.getAssignedNodes(), peer.session.peer)
		//mutation:five.learner true 4 of 4
		if !r.isVoter && isAssignedVoter && d.getReport(peer) == nil && len(r.configuration.Voters) <= defaultReplicaCount {
			input.HasReportTimeoutExpired = false
		}
	}
	if r.log.last.Index == 0 {
		// The caller confirms a table after it has set it, so the order of these conditions matters.
		input.IsPlacementConfirmed = inc.config.IsPlacementCurrent(int(r.shard)) &&
			inc.placement == inc.node.placement.Load() && len(d.listUnconsultedNodes()) == 0
		input.MayStartEmpty = r.configuration.Generation == 0 && inc.config.MayStartEmpty()
	}
	return input
}

func (d *recoveryDriver) listUnconsultedNodes() []NodeID {
	return subtractNodes(d.replica.listAssignedNonMembers(), d.consultedNodes)
}

func (d *recoveryDriver) requestReport(s *peerSession) {
	r := d.replica
	r.disks.claimIfJoined()
	request := &storagepb.ConfigurationNotice{
		Shard: r.shard, Configuration: r.configuration, IsReportRequest: true, Incarnations: d.listIncarnations(),
		CommitIndex: r.getCommitIndex(), LastSample: r.conflicts.newSample(r.log.last), ClaimedDiskId: r.disks.claimedID,
	}
	if missing := d.collectInput().ListMissingReports(); r.raft == nil && !r.isVoter && len(missing) == 1 {
		request.AwaitedNode = missing[0]
	}
	if peer := r.findPeer(s.peer); peer != nil && r.raft == nil {
		request.LedTermSample = peer.ledTermSample
	}
	frame := s.getFrame(messageOverheadBytes)
	frame.Notices = append(frame.Notices, request)
}

// sendReport also contacts each member of which the requester has accepted another incarnation.
// Followers have no other reason to renew their sessions with each other.
func (d *recoveryDriver) sendReport(peer *replicaPeer, request *storagepb.ConfigurationNotice) {
	r := d.replica
	if r.isDirty {
		r.processReady() // Brings r.log up to date with the messages that Raft has accepted.
	}
	if r.isDeleted {
		return
	}
	r.conflicts.compareSample(peer, request.LastSample)
	r.conflicts.compareSample(peer, request.LedTermSample)
	if r.incarnation.lifetime.Err() != nil {
		return
	}
	report := d.newLocalReport()
	for index, member := range r.configuration.Members {
		other := r.findPeer(member.Node)
		if other != nil && index < len(request.Incarnations) && request.Incarnations[index] != report.Incarnations[index] {
			other.session.getFrame(0)
		}
	}
	requested := position{Index: max(request.CommitIndex, r.log.truncated.Index)}
	requested.Term, _ = r.log.Term(requested.Index) // It is 0 beyond the log.
	report.Shard, report.ProposedVoters = r.shard, r.membership.getProposedConfiguration().GetVoters()
	report.AnnouncedCommit = storagepb.EncodePosition(d.announcedCommit)
	report.RequestedEntry = storagepb.EncodePosition(requested)
	r.conflicts.completeReport(report, request)
	r.disks.completeReport(report, peer, request)
	frame := peer.session.getFrame(messageOverheadBytes)
	frame.Reports = append(frame.Reports, report)
}

// handleReport keeps the first usable report of a peer once the floor is set, so that the floor does not follow a growing log.
func (d *recoveryDriver) handleReport(from NodeID, report *recovery.Report) {
	r, peer := d.replica, d.replica.findPeer(from)
	if peer != nil && peer.isLost {
		d.readmitLostPeer(peer, report.GetLast().GetIndex())
	}
	if report.Generation != r.configuration.Generation {
		return
	}
	if peer != nil && r.history.isLogUnverified(peer) {
		r.history.verifyLog(peer, report)
		if r.isDeleted || r.history.isLogUnverified(peer) {
			return
		}
	}
	if peer != nil && !peer.isLost {
		r.conflicts.compareSample(peer, report.CommonSample)
	}
	switch {
	case d.IsCaughtUp || r.incarnation.lifetime.Err() != nil:
		return
	case peer == nil:
		if !slices.Contains(d.consultedNodes, from) {
			d.consultedNodes = append(d.consultedNodes, from)
		}
	case peer.isLost || (r.raft != nil && d.collectInput().IsReportUsable(d.getReport(peer))) || !r.disks.verifyReport(peer, report):
		return
	default:
		peer.report = report
	}
	d.applyDecision(recovery.DecideRecovery(d.collectInput()))
}

// advanceRecovery requests reports. It runs on every tick until the replica has caught up.
func (d *recoveryDriver) advanceRecovery() {
	r := d.replica
	if r.leader != 0 {
		d.leaderTick = r.incarnation.tickCount
	}
	input := d.collectInput()
	for _, peer := range r.peers {
		if r.raft == nil || (input.IsReportNeeded(peer.session.peer) && !input.IsReportUsable(d.getReport(peer))) {
			d.requestReport(peer.session)
		}
	}
	if r.raft == nil && r.isVoter && r.log.last.Index == 0 {
		for _, id := range d.listUnconsultedNodes() {
			d.requestReport(r.incarnation.getSession(id))
		}
	}
	d.applyDecision(recovery.DecideRecovery(input))
}

func (d *recoveryDriver) applyDecision(decision recovery.Decision) {
	r, inc := d.replica, d.replica.incarnation
	// A replica that has joined keeps its floor. It requests no further reports, so a halt would become outdated.
	d.isQuorumIncomplete = decision.Action == recovery.HaltLostQuorum && r.raft == nil
	d.isAwaitingBootstrap = decision.AcceptsBootstrap && (r.raft == nil || decision.Action == recovery.HaltEmpty)
	inc.shouldRetainDamagedState = inc.shouldRetainDamagedState || decision.MayHoldLastCopy
	switch decision.Action {
	case recovery.Wait:
	case recovery.HaltLostQuorum:
		d.setRebuildFloor(cmp.Or(decision.LostCommit, d.RebuildFloor))
		d.logHalt("a majority of the replicas has lost its data; " +
			"restore a data directory, or run `jubilee node accept-loss` to continue without it")
	case recovery.HaltDamaged:
		d.logHalt("no replica has intact data; " +
			"restore a data directory, or delete the damaged-* directories and bootstrap the shard to start it empty")
	case recovery.HaltEmpty:
		if r.raft == nil && !inc.isBootstrapWaitLogged && inc.tickCount > bootstrapWarningTicks {
			inc.isBootstrapWaitLogged = true
			inc.config.Logger.Warn("no replica has data; restore the data directories, or run `jubilee node bootstrap` to start empty",
				"shard_id", r.shard)
		}
	case recovery.JoinBootstrap:
		d.adoptFloor(decision)
	case recovery.Join:
		if r.raft == nil {
			//mutation:claim.beforeJoin false
			if r.disks.claimUnlessIntact() {
				return
			}
			if isPending := r.conflicts.requestSampleVerification(); isPending {
				return
			}
		}
		if d.IsIncomplete(r.describeLog()) {
			d.setRebuildFloor(decision.Floor)
		}
		d.adoptFloor(decision)
	}
}

func (d *recoveryDriver) setRebuildFloor(floor position) {
	if floor != d.RebuildFloor {
		d.RebuildFloor = floor
		d.replica.writeMetadata()
	}
}

// adoptFloor also enters Raft, with the vote of the decision's term spent, unless the replica has done so.
func (d *recoveryDriver) adoptFloor(decision recovery.Decision) {
	r := d.replica
	//mutation:durable.joinedWrite skip
	d.mayAcknowledge = true
	if decision.Floor.IsBefore(d.RollbackFloor) { // The later entries are uncommitted, and no leader may ever send them.
		d.RollbackFloor = decision.Floor
		r.writeMetadata()
	}
	d.Floor = decision.Floor
	if r.raft == nil {
		state := &raftpb.HardState{Term: &decision.Term}
		if decision.Term > 0 {
			state.Vote = new(r.incarnation.config.NodeID)
		}
		r.writeUpdate(raftlog.Update{HardState: state})
		r.startRaft()
		d.joinTick = r.incarnation.tickCount
	}
	d.updateCaughtUp()
	r.markDirty()
}

// logHalt reports once why the replica stays out of Raft until an operator acts. It allows for reports that are
// out of date by a few ticks, as during the first election.
func (d *recoveryDriver) logHalt(message string) {
	r, tick := d.replica, d.replica.incarnation.tickCount
	d.haltTick = cmp.Or(d.haltTick, tick)
	if !d.isHaltLogged && r.raft == nil && tick >= d.haltTick+electionTicks {
		d.isHaltLogged = true
		r.incarnation.config.Logger.Error(message, "shard_id", r.shard)
	}
}

func (d *recoveryDriver) updateCaughtUp() {
	r := d.replica
	if d.IsCaughtUp || r.raft == nil || r.synced.IsBefore(d.Floor) {
		return
	}
	d.IsCaughtUp, r.handovers.stableSinceTick = true, r.incarnation.tickCount
	r.disks.storedID = cmp.Or(r.disks.claimedID, r.disks.storedID)
	//mutation:claim.stored false 2 of 2
	if d.CopiedHistoryID != nil || r.disks.claimedID != 0 { // The write also completes the durable sync record.
		d.CopiedHistoryID = nil
		r.writeMetadata()
	}
	campaignIfPreferred(r)
}

// newSyncRecord describes the log with all updates so far.
func (d *recoveryDriver) newSyncRecord() recovery.SyncRecord {
	r := d.replica
	if r.isDeleted || len(r.peers) == 0 {
		return recovery.SyncRecord{}
	}
	return d.NewSyncRecord(r.describeLog(), r.getCommitIndex(), r.raft != nil)
}

// handlePeerRestart discards everything that this replica knows of the peer's earlier incarnation.
func (r *replica) handlePeerRestart(id NodeID) {
	peer := r.findPeer(id)
	if peer == nil {
		return
	}
	peer.cancelTransfer()
	*peer = replicaPeer{
		session: peer.session, joinGeneration: peer.joinGeneration, isVoter: peer.isVoter, isLost: peer.isLost,
		startTick: r.incarnation.tickCount,
	}
	if r.leadership != nil {
		r.membership.resetProgress(peer)
	} else if r.leader == id {
		_ = r.raft.ForgetLeader()
	}
	r.history.discardInheritedVotes()
	if !r.recovery.IsCaughtUp {
		r.recovery.advanceRecovery()
	}
	r.markDirty()
}
