package recovery

import (
	"slices"

	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

type (
	// Position identifies a log entry.
	Position = raftlog.Position
	// Report is what a replica states of itself.
	Report = storagepb.StateReport
)

// Peer is another member of the configuration.
type Peer struct {
	Node uint64
	// Report is nil unless the accepted incarnation of Node has answered in the generation of the configuration.
	Report *Report
}

// Input is everything on which the recovery of one replica depends.
type Input struct {
	Configuration *storagepb.Configuration
	// Node and Incarnation identify the local replica, and Local is the report that it would send.
	Node, Incarnation uint64
	Local             *Report
	Peers             []Peer
	// KnownCommitIndex is zero, or an index that the voters of Configuration have committed according to gossip.
	KnownCommitIndex uint64
	// HasJoined means that the replica has entered Raft by an earlier decision.
	HasJoined bool
	// HasReportTimeoutExpired means that the replica has given all peers time to answer, which may expose an old disk.
	HasReportTimeoutExpired bool
	// IsElectionStalled means that the replica has joined, and has known no leader for several election timeouts.
	IsElectionStalled bool
	// HasLearnerTimeoutExpired means that a running learner would have answered since the last start of a voter.
	HasLearnerTimeoutExpired bool
	// IsPlacementConfirmed means that the nodes of a current placement table know no later configuration.
	IsPlacementConfirmed bool
	// MayStartEmpty means that the cluster is new.
	MayStartEmpty bool
}

func (in *Input) isLocalVoter() bool { return in.Configuration.IsVoter(in.Node) }

func (in *Input) findReport(node uint64) *Report {
	for _, peer := range in.Peers {
		if peer.Node == node {
			return peer.Report
		}
	}
	return in.Local
}

// hasPeer also passes nil reports to isSelected, and so does hasOtherVoter.
func (in *Input) hasPeer(isSelected func(*Report) bool) bool {
	return slices.ContainsFunc(in.Peers, func(peer Peer) bool { return isSelected(peer.Report) })
}

func (in *Input) hasOtherVoter(isSelected func(*Report) bool) bool {
	return slices.ContainsFunc(in.Peers, func(peer Peer) bool {
		return in.Configuration.IsVoter(peer.Node) && isSelected(peer.Report)
	})
}

// mayLead includes a learner whose promotion is in another log, since that entry may be committed.
func (in *Input) mayLead(node uint64) bool {
	return in.Configuration.IsVoter(node) ||
		in.hasPeer(func(report *Report) bool { return slices.Contains(report.GetProposedVoters(), node) })
}

// IsReportUsable requires that the sender had accepted the same incarnations as the local replica. It can then
// receive nothing from an earlier incarnation of that replica or of a possible leader.
func (in *Input) IsReportUsable(report *Report) bool {
	if len(report.GetIncarnations()) != len(in.Configuration.Members) {
		return false
	}
	for index, member := range in.Configuration.Members {
		if report.Incarnations[index] != in.Local.Incarnations[index] && (member.Node == in.Node || in.mayLead(member.Node)) {
			return false
		}
	}
	return true
}

// IsReportNeeded reports whether the decision takes the report of node into account.
func (in *Input) IsReportNeeded(node uint64) bool {
	return in.mayLead(node) || in.needsLearnerReports()
}

// isRecoveringVoterOfTwo reports whether the replica is one of two voters, and has not caught up.
func (in *Input) isRecoveringVoterOfTwo() bool {
	return !in.Local.IsCaughtUp && in.isLocalVoter() && in.Configuration.HasTwoVoters()
}

// needsLearnerReports guards two voters that have both restarted. Both disks may be old copies, and only a learner
// would then know a later generation or entry. The wait has a timeout only if both disks are proved current.
func (in *Input) needsLearnerReports() bool {
	if !in.isRecoveringVoterOfTwo() || in.hasOtherVoter((*Report).GetIsCaughtUp) {
		return false
	}
	mayBeOld := func(report *Report) bool { return report != nil && (!report.IsDiskCurrent || report.IsIncomplete) }
	return !in.HasLearnerTimeoutExpired || mayBeOld(in.Local) || in.hasOtherVoter(mayBeOld)
}

// ListMissingReports returns the nodes that have not answered. Only if there are none does it return those whose
// reports are unusable, because a node that is down makes the reports of all others so.
func (in *Input) ListMissingReports() []uint64 {
	if in.canIgnoreSilentPeers() {
		return nil
	}
	var absent, unusable []uint64
	for _, peer := range in.Peers {
		switch {
		case peer.Report == nil && in.IsReportNeeded(peer.Node):
			absent = append(absent, peer.Node)
		case in.mayLead(peer.Node) && !in.IsReportUsable(peer.Report):
			unusable = append(unusable, peer.Node)
		}
	}
	if absent == nil {
		return unusable
	}
	return absent
}
