// Package recovery decides when a replica whose disk may be empty or old can take part in Raft. It does no I/O.
//
// The invariant is that a shard serves only from a log with every committed entry of its history. Each vote and
// acknowledgment that mattered was part of a quorum. So a replica stays out of Raft until every quorum has a voter
// that has reported, and that has not lost its data. From then on:
//
//   - It takes the highest reported term, and considers its vote in that term spent.
//   - The latest reported log, the floor, has every committed entry. The replica votes only for a candidate that has
//     reached the floor, and campaigns only after it has reached it.
//   - No leader relies on an earlier acknowledgment, because every possible leader has reported, and a replica resets
//     its record of a peer when it accepts a new incarnation. canIgnoreSilentPeers has the exceptions.
//
// A new replica follows the same procedure, since its node may have had one before.
// journal/recovery-decision.md has the argument.
package recovery

import (
	"slices"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// Action is what a replica must do next.
type Action int

const (
	// Wait means that a report or a current placement table is missing.
	Wait Action = iota
	// Join means that the replica adopts Decision.Term and Decision.Floor.
	Join
	// JoinBootstrap is Join for an incarnation that has run since before the first entry, and so has forgotten nothing.
	JoinBootstrap
	// HaltLostQuorum means that a committed entry may be in no voter's log.
	HaltLostQuorum
	// HaltDamaged means that no voter has data, and that one has quarantined a corrupt state.
	HaltDamaged
	// HaltEmpty means that no voter has data, and that no bootstrap permits an empty start.
	HaltEmpty
)

// Decision is the result of DecideRecovery.
type Decision struct {
	Action Action
	Term   uint64
	Floor  Position
	// LostCommit is zero, or a commit that the local replica is proved to have lost. It becomes State.RebuildFloor.
	LostCommit Position
	// AcceptsBootstrap means that an operator's bootstrap may end the halt, since no member has data.
	AcceptsBootstrap bool
	// MayHoldLastCopy means that state which the node has quarantined may have writes that the other voters lack.
	MayHoldLastCopy bool
}

// DecideRecovery is repeated until the replica has caught up. Every result is safe, but a later floor must replace an
// earlier one, which may be an entry that a peer had not synced and has lost in a crash.
func DecideRecovery(in *Input) Decision {
	//mutation:bootstrap.lateReplica false
	if in.isLateForBootstrap() {
		// With a term of this history, its empty log is also intact after a restart.
		return Decision{Action: JoinBootstrap, Term: in.findHighestTerm()}
	}
	//mutation:intact.stalledElection false
	//mutation:intact.keepFloor true 2 of 2
	if in.IsElectionStalled && in.isAssumedIntact(in.Local) {
		return Decision{Action: Join} // The log of the floor may be on a node that has since failed.
	}
	//mutation:decision.reports false
	if len(in.ListMissingReports()) > 0 {
		return Decision{Action: Wait}
	}
	d := Decision{
		Term: max(in.findHighestTerm(), in.Configuration.HistoryId), Floor: in.findFloor(),
		MayHoldLastCopy: in.mayHoldLastCopy(),
	}
	d.LostCommit = in.findLostCommit(d.Floor)
	hasData := d.Floor.Index > 0 || hasEntries(in.Local)
	isAnyDamaged := in.Local.IsDamaged || in.hasOtherVoter((*Report).GetIsDamaged)
	switch {
	//mutation:decision.lostCommit false 1 of 4
	//mutation:copies.differentTimes false 4 of 4
	case d.LostCommit != Position{} || (hasData && in.mayHaveLostCommit(d.Term)) || in.hasCopiesOfDifferentTimes():
		d.Action = HaltLostQuorum
		d.AcceptsBootstrap = !isAnyDamaged && !hasEntries(in.Local) && !in.hasPeer(hasEntries) && !in.mayHaveMovedAway()
	case in.mayHaveMovedAway():
		d.Action = Wait
	case !hasData && isAnyDamaged:
		d.Action = HaltDamaged
	case !hasData && !in.isNamedByBootstrap() && !in.MayStartEmpty:
		d.Action, d.AcceptsBootstrap = HaltEmpty, true
	default:
		d.Action = Join
	}
	return d
}

func hasEntries(report *Report) bool { return report.GetLast().GetIndex() > 0 }

// isNamedByBootstrap limits a bootstrap to the incarnations that it names, so that it has no effect on a later loss.
func (in *Input) isNamedByBootstrap() bool {
	return slices.Contains(in.Configuration.BootstrapIncarnations, in.Incarnation)
}

// isLateForBootstrap reports whether the other replicas have started a history whose bootstrap names this incarnation.
func (in *Input) isLateForBootstrap() bool {
	//mutation:bootstrap.lateIncarnation true 4 of 5
	return !in.HasJoined && !hasEntries(in.Local) && in.Configuration.Position.GetIndex() == 0 &&
		in.isNamedByBootstrap() && in.hasPeer(hasEntries)
}

// mayHaveMovedAway guards an empty voter if as many voters as a quorum has are empty. They look the same at the first start
// as when they were erased after the shard had moved, so only the placement table and its nodes can tell.
func (in *Input) mayHaveMovedAway() bool {
	emptyCount := 1
	for _, peer := range in.Peers {
		if in.Configuration.IsVoter(peer.Node) && !hasEntries(peer.Report) {
			emptyCount++
		}
	}
	//mutation:five.twoEmptyVoters replace in.Configuration.GetMinQuorumSize() => 2
	isQuorumEmpty := emptyCount >= max(in.Configuration.GetMinQuorumSize(), 2)
	return !in.IsPlacementConfirmed && !in.HasJoined && in.isLocalVoter() && !hasEntries(in.Local) && isQuorumEmpty
}

func (in *Input) findHighestTerm() uint64 {
	term := in.Local.Term
	for _, peer := range in.Peers {
		//mutation:decision.term skip
		term = max(term, peer.Report.GetTerm())
	}
	return term
}

// findLatestLog returns the latest of start and the logs of the other voters. A learner's log does not count:
// no commit rests on it alone, and it cannot campaign to pass it on.
func (in *Input) findLatestLog(start *storagepb.LogPosition) Position {
	latest := start.DecodePosition()
	for _, peer := range in.Peers {
		//mutation:decision.floor false
		if in.Configuration.IsVoter(peer.Node) {
			latest = latest.SelectLater(peer.Report.GetLast().DecodePosition())
		}
	}
	return latest
}

func (in *Input) findFloor() Position { return in.findLatestLog(in.Configuration.Position) }

// findLatestVoterLog includes the local log.
func (in *Input) findLatestVoterLog() Position {
	if in.isLocalVoter() {
		return in.findLatestLog(in.Local.Last)
	}
	return in.findLatestLog(nil)
}

func (in *Input) mayHoldLastCopy() bool {
	hasLostData := func(report *Report) bool {
		return !hasEntries(report) || report.IsDamaged || report.IsIncomplete || report.RollbackFloor.GetTerm() > 0
	}
	return in.hasOtherVoter(hasLostData) || (in.Configuration.HasTwoVoters() && !in.hasOtherVoter(isCurrent))
}

// isCurrent reports whether the sender's recovery or sync record has shown that its disk is no old copy.
func isCurrent(report *Report) bool { return report.GetIsCaughtUp() || report.GetIsDiskCurrent() }
