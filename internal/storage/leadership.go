package storage

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// maxSuccessorLag is the number of entries that a successor may have left to append or apply.
const maxSuccessorLag = 256

// leadership is the state of a replica during one term as leader.
type leadership struct {
	term, startTick uint64
	pipeline
	// configurationIndex is the index of the last configuration that it has proposed.
	configurationIndex uint64
	// revokedPosition is a TrustedPosition that a voter's former disk may have reached.
	revokedPosition position
	// unclaimedPosition is the same for GetTrustedPositionWithClaims, if that voter has claimed no disk ID.
	unclaimedPosition position
	progress          []ReplicaProgress
	quorumMonitor     quorumMonitor
	// requestRate follows Config.TakeRequestCount.
	requestRate shardRate

	// successor is the target of the handover in progress, or zero. No new requests are admitted during one.
	successor         NodeID
	isTransferStarted bool
	// handoverTick is the start of the latest handover, or zero.
	handoverTick uint64
	// plannedSuccessor is the target of the handover that is to start at plannedTime, or zero.
	plannedSuccessor NodeID
	plannedTime      time.Time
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
	r.handovers.isAwaitingSuccessor = status.Lead == 0 && r.handovers.isHandingOver()
	if r.leader != status.Lead {
		r.leader, r.handovers.stableSinceTick = status.Lead, max(r.handovers.stableSinceTick, tick)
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
