package storage

import (
	"slices"

	"jubilee.example/jubilee/internal/storage/raftlog"
)

// A shard stays down if the voters that have lost their data could have committed an entry among themselves. An
// operator ends that, and the wait for a node that never returns, by forcing a configuration (history.go).
// journal/storage-lost-replicas.md has the argument.

// isIncomplete reports whether the replica knows that its log may lack entries that it has acknowledged.
// An old copy of a disk usually does not know.
func (r *replica) isIncomplete() bool {
	c, last := r.configuration, r.log.last
	switch {
	case r.isVoter && hasTwoVoters(c) && comparePositions(last, decodePosition(c.Position)) < 0:
		return true // That entry needed the acknowledgments of both voters.
	case r.recovery.isCaughtUp:
		return false
	case last.Index == 0 && (r.log.term < max(c.HistoryId, 1) || c.Position.GetIndex() > 0):
		return true // An empty log with a term is intact during the first election.
	default:
		return comparePositions(last, r.recovery.rebuildFloor) < 0
	}
}

// mustRebuildBeforeVoting exempts one of two voters, because only a leader can rebuild it, and none is elected without its
// vote. That leader commits and answers nothing until the rebuild is complete.
func (r *replica) mustRebuildBeforeVoting() bool {
	return r.isIncomplete() && !slices.ContainsFunc([][]NodeID{r.configuration.Voters, r.configuration.OutgoingVoters}, func(voters []NodeID) bool {
		return len(voters) == 2 && slices.Contains(voters, r.incarnation.config.NodeID)
	})
}

// hasIncompleteQuorum requires the reports of all voters. In a joint configuration either side counts, since
// it commits alone in the previous or the next generation.
func (r *replica) hasIncompleteQuorum() bool {
	return slices.ContainsFunc([][]NodeID{r.configuration.Voters, r.configuration.OutgoingVoters}, func(voters []NodeID) bool {
		incompleteCount := 0
		for _, id := range voters {
			if peer := r.findPeer(id); (peer == nil && r.isIncomplete()) || (peer != nil && peer.report.GetIsIncomplete()) {
				incompleteCount++
			}
		}
		return incompleteCount > len(voters)/2
	})
}

// detectLostCommit reports whether a learner has applied an entry beyond floor and beyond this voter's log. All
// voters have then lost it, and this one records that it is incomplete. If both may be old copies, any entry of the
// learner counts, since it may not know that the entry is committed.
func (r *replica) detectLostCommit(floor position) bool {
	if !r.isRecoveringVoterOfTwo() {
		return false // The learner may merely have reported later than the voters.
	}
	other := r.getReport(r.findOtherVoter())
	hasCurrentVoter := r.recovery.isDiskCurrent || other.GetIsDiskCurrent() || other.GetIsCaughtUp()
	for _, peer := range r.peers {
		committed := decodePosition(r.getReport(peer).GetLast())
		if hasCurrentVoter {
			committed = decodePosition(r.getReport(peer).GetApplied())
		}
		if comparePositions(committed, floor) > 0 && comparePositions(committed, r.log.last) > 0 {
			r.setRebuildFloor(committed)
			return true
		}
	}
	return false
}

// setRebuildFloor precedes the first entry of a rebuild, so that a restart does not take a partial log for a complete one.
func (r *replica) setRebuildFloor(floor position) {
	if floor != r.recovery.rebuildFloor {
		r.recovery.rebuildFloor = floor
		r.writeUpdate(raftlog.Update{Metadata: r.encodeMetadata()})
	}
}
