package storage

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// lostNodeGraceTicks is how long a replica still waits for a node in Config.LostNodes, so that a
// setting that was left behind does not bypass a healthy replacement.
const lostNodeGraceTicks = 4 * electionTicks

// recovery is the state of the procedure that makes a replica safe whatever its disk holds. The
// disk may lack votes and acknowledgments of earlier incarnations, but each of them involved another
// replica. So the replica stays out of Raft until every other replica has reported its term and the
// end of its log. From then on:
//
//   - It takes the highest reported term, and considers its vote in that term spent.
//   - It treats the highest reported log position, the floor, as a lower bound of its own: it votes
//     only for a candidate that has reached the floor, and campaigns only after it has reached it.
//   - No leader relies on an earlier acknowledgment, because a replica resets its record of a peer
//     when it accepts a new incarnation, which precedes its report.
//
// journal/storage-recovery.md has the argument.
type recovery struct {
	floor position
	// joinTick is the tick at which the replica entered Raft.
	joinTick uint64
	// isCaughtUp means that the log on disk has reached the floor.
	isCaughtUp bool
	// hasIncompletePeer means that the floor was set without the data of some peer.
	hasIncompletePeer bool
	isBlockLogged     bool
}

func (r *replica) canVoteFor(candidateLast position) bool {
	return r.recovery.isCaughtUp || comparePositions(candidateLast, r.recovery.floor) >= 0
}

func (r *replica) canCampaign() bool {
	return r.recovery.isCaughtUp && r.incarnation.closeDeadlineTick == 0
}

func (r *replica) isDamaged() bool { return r.incarnation.hasDamagedState && !r.recovery.isCaughtUp }

// listIncarnations returns the incarnation of each voter that this node has accepted.
func (r *replica) listIncarnations() []uint64 {
	incarnations := make([]uint64, len(r.log.voters))
	for index, id := range r.log.voters {
		incarnations[index] = r.incarnation.id
		if peer := r.findPeer(id); peer != nil {
			incarnations[index] = peer.session.peerIncarnation
		}
	}
	return incarnations
}

func (r *replica) requestReport(peer *replicaPeer) {
	frame := peer.session.getFrame(messageOverheadBytes)
	frame.ReportRequests = append(frame.ReportRequests, r.shard)
}

func (r *replica) sendReport(peer *replicaPeer) {
	if r.isDirty {
		r.processReady() // Brings r.log up to date with the messages that Raft has accepted.
	}
	frame := peer.session.getFrame(messageOverheadBytes)
	frame.Reports = append(frame.Reports, &storagepb.StateReport{
		Shard: r.shard, Term: r.log.term, Last: encodePosition(r.log.last), Incarnations: r.listIncarnations(), IsDamaged: r.isDamaged(),
	})
}

// handleReport keeps the first usable report of a peer, so that the floor does not follow a growing log.
func (r *replica) handleReport(peer *replicaPeer, report *storagepb.StateReport) {
	if peer.isLost {
		r.readmitLostPeer(peer, report.GetLast().GetIndex())
	}
	if peer.isLost || r.recovery.isCaughtUp || r.hasUsableReport(peer) {
		return
	}
	peer.report = report
	r.evaluateReports()
}

// hasUsableReport requires that the peer had accepted the same incarnations as this replica when it
// reported. It can then receive nothing from an earlier incarnation of the third replica.
func (r *replica) hasUsableReport(peer *replicaPeer) bool {
	if len(peer.report.GetIncarnations()) != len(r.log.voters) {
		return false
	}
	for index, incarnation := range r.listIncarnations() {
		if peer.report.Incarnations[index] != incarnation && !r.isExcused(r.findPeer(r.log.voters[index])) {
			return false
		}
	}
	return true
}

// isExcused reports whether the operator has declared peer lost and it has not answered.
func (r *replica) isExcused(peer *replicaPeer) bool {
	inc := r.incarnation
	return peer != nil && peer.report == nil && inc.tickCount > lostNodeGraceTicks && slices.Contains(inc.config.LostNodes, peer.session.peer)
}

func (r *replica) listMissingReports() []NodeID {
	var missing []NodeID
	for _, peer := range r.peers {
		if !r.hasUsableReport(peer) && !r.isExcused(peer) {
			missing = append(missing, peer.session.peer)
		}
	}
	return missing
}

// advanceRecovery requests the missing reports. It runs on every tick until the replica has caught up.
func (r *replica) advanceRecovery() {
	for _, peer := range r.peers {
		if !r.hasUsableReport(peer) {
			r.requestReport(peer)
		}
	}
	r.evaluateReports()
}

// evaluateReports sets the floor if the reports are complete. Any complete set yields a safe floor.
// A later set replaces an earlier one, whose floor may be an entry that a peer had not yet synced and
// lost in a crash.
func (r *replica) evaluateReports() {
	if len(r.listMissingReports()) > 0 {
		return
	}
	term, floor := r.log.term, position{}
	isAnyDamaged, hasIncompletePeer := r.isDamaged(), false
	for _, peer := range r.peers {
		last := decodePosition(peer.report.GetLast())
		term = max(term, peer.report.GetTerm())
		if comparePositions(last, floor) > 0 {
			floor = last
		}
		isAnyDamaged = isAnyDamaged || peer.report.GetIsDamaged()
		hasIncompletePeer = hasIncompletePeer || peer.report.GetIsDamaged() || last.Index == 0
	}
	if isAnyDamaged && floor.Index == 0 && r.log.last.Index == 0 {
		r.blockEmptyRestart()
		return
	}
	if err := r.markExcusedPeers(); err != nil {
		r.incarnation.stop(err)
		return
	}
	r.recovery.floor, r.recovery.hasIncompletePeer = floor, hasIncompletePeer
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

// blockEmptyRestart keeps a shard whose every copy is corrupt or missing from starting anew as empty.
func (r *replica) blockEmptyRestart() {
	if !r.recovery.isBlockLogged {
		r.recovery.isBlockLogged = true
		r.incarnation.config.Logger.Error("no replica has intact data; restore a data directory, or delete the damaged-* directories to start empty", "shard_id", r.shard)
	}
}

func (r *replica) updateCaughtUp() {
	if !r.recovery.isCaughtUp && r.raft != nil && comparePositions(r.synced, r.recovery.floor) >= 0 {
		r.recovery.isCaughtUp = true
		r.stableSinceTick = r.incarnation.tickCount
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
	*peer = replicaPeer{session: peer.session, isLost: peer.isLost}
	r.revokeLease() // The peer has forgotten its promise not to vote.
	if r.leadership != nil {
		// Raft never lowers the index that a follower has acknowledged. Removing the follower and adding
		// it again, on this leader only, resets it. In between the quorum is all other voters, so nothing
		// commits that a majority does not hold.
		for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
			r.raft.ApplyConfChange(&raftpb.ConfChange{Type: &change, NodeId: &id})
		}
	} else if r.leader == id {
		_ = r.raft.ForgetLeader()
	}
	if !r.recovery.isCaughtUp {
		r.advanceRecovery()
	}
	r.markDirty()
}
