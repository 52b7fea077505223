package recovery

import (
	"slices"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// listVoterSets returns both sides of the configuration. A quorum of either one is a quorum of this generation,
// the previous one or the next one.
func (in *Input) listVoterSets() []storagepb.VoterSet {
	return []storagepb.VoterSet{in.Configuration.GetVoterSet(), in.Configuration.GetOutgoingVoterSet()}
}

// selectByReport turns a predicate of reports into one of nodes.
func (in *Input) selectByReport(isSelected func(*Report) bool) func(node uint64) bool {
	return func(node uint64) bool { return isSelected(in.findReport(node)) }
}

// hasLostEntries reports whether the sender knows that it has lost entries, which may be beyond covered.
func hasLostEntries(report *Report, covered Position) bool {
	//mutation:decision.incomplete false 1 of 2
	//mutation:decision.rollbackFloor false 2 of 2
	return report.GetIsIncomplete() || covered.IsBefore(report.GetRollbackFloor().DecodePosition())
}

// mayHaveLostCommit reports whether the reports allow a commit that no voter's log has.
func (in *Input) mayHaveLostCommit(highestTerm uint64) bool {
	latest := in.findLatestVoterLog()
	isLost := func(report *Report) bool { return hasLostEntries(report, latest) }
	//mutation:decision.copies false 2 of 2
	mayBeLost := func(report *Report) bool { return isLost(report) || report.GetIsUnconfirmedCopy() }
	// Copies alone are what remains after a move of all data directories.
	hasLostQuorum := func(voters storagepb.VoterSet) bool {
		return slices.ContainsFunc(voters.Nodes, in.selectByReport(isLost)) && voters.HasQuorum(in.selectByReport(mayBeLost))
	}
	// Each report is later than a recorded commit, because its sender has accepted the incarnation that read the record.
	hasLostRecordedCommit := func(report *Report) bool { return report.GetLostCommitIndex() > latest.Index }
	hasLostLaterHistory := isOfLaterHistory(in.Local.RollbackFloor.DecodePosition(), highestTerm)
	//mutation:decision.recordedCommit false 2,3 of 4
	return slices.ContainsFunc(in.listVoterSets(), hasLostQuorum) ||
		hasLostRecordedCommit(in.Local) || in.hasOtherVoter(hasLostRecordedCommit) || hasLostLaterHistory
}

// hasCopiesOfDifferentTimes reports whether a quorum of copies lacks an entry that is known to be committed. One of them has
// acknowledged it, so the latest copy may lack later commits too, and other shards may have returned to another instant.
func (in *Input) hasCopiesOfDifferentTimes() bool {
	// After a kill, the applied index is only that of the engine's last flush.
	//mutation:copies.knownCommit replace in.KnownCommitIndex => 0
	commitIndex := max(in.Local.Applied.GetIndex(), in.KnownCommitIndex)
	for _, peer := range in.Peers {
		commitIndex = max(commitIndex, peer.Report.GetApplied().GetIndex())
	}
	//mutation:copies.original true 1 of 2
	isOldCopy := func(report *Report) bool {
		return report.GetIsUnconfirmedCopy() && report.GetLast().GetIndex() < commitIndex
	}
	// Other voters may have committed the entries through the configuration's own.
	//mutation:copies.earlierVoters true 1 of 2
	return commitIndex > in.Configuration.Position.GetIndex() && in.Configuration.HasQuorum(in.selectByReport(isOldCopy))
}

// findLostCommit returns a commit that a peer knows and that no voter's log reaches, or zero. Reports are not
// simultaneous, so it considers only commits that cannot be later than the reports of all their quorum.
func (in *Input) findLostCommit(floor Position) Position {
	if in.isRecoveringVoterOfTwo() {
		// A learner of two voters receives only committed entries, but may not know that after its restart.
		getCommitted := (*Report).GetLast
		if isCurrent(in.Local) || in.hasOtherVoter(isCurrent) {
			getCommitted = (*Report).GetApplied
		}
		for _, peer := range in.Peers {
			if committed := getCommitted(peer.Report).DecodePosition(); floor.SelectLater(in.findLatestVoterLog()).IsBefore(committed) {
				return committed
			}
		}
	}
	c := in.Configuration
	if !in.isLocalVoter() || c.IsJoint() || in.HasJoined {
		return Position{}
	}
	for _, peer := range in.Peers {
		announced := peer.Report.GetAnnouncedCommit().DecodePosition()
		isThirdVoter := func(node uint64) bool { return node != in.Node && node != peer.Node }
		if announced.Term >= c.HistoryId && announced.Index > in.findLatestVoterLog().Index && !c.HasQuorum(isThirdVoter) {
			return announced
		}
	}
	return Position{}
}

// IsVoteIndispensable reports whether the voters that have their data are no quorum, so that no leader can be elected
// to rebuild the local replica unless that votes.
func (in *Input) IsVoteIndispensable() bool {
	hasItsData := func(report *Report) bool { return !hasLostEntries(report, Position{}) }
	return slices.ContainsFunc(in.listVoterSets(), func(voters storagepb.VoterSet) bool {
		return slices.Contains(voters.Nodes, in.Node) && !voters.HasQuorum(in.selectByReport(hasItsData))
	})
}
