package storage

import (
	"slices"

	"jubilee.example/jubilee/internal/storage/raftlog"
)

// A shard stays down if the voters that have lost their data could have committed an entry among themselves. An
// operator ends that, and the wait for a node that never returns, by forcing a configuration (history.go).
// journal/storage-lost-replicas.md has the argument.

// isIncomplete reports whether the replica knows that its log may lack entries that it has acknowledged, other than
// by a sync record.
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

// getRollbackFloor returns recovery.rollbackFloor while the log ends before it, and otherwise zero. A later history voids it.
func (r *replica) getRollbackFloor() position {
	floor := r.recovery.rollbackFloor
	if r.recovery.isCaughtUp || floor.Term < r.configuration.HistoryId || comparePositions(r.log.last, floor) >= 0 {
		return position{}
	}
	return floor
}

func (r *replica) isRolledBack() bool { return r.getRollbackFloor() != position{} }

// getLostCommitIndex returns the commit index of the sync record that has proved the disk old, or zero.
func (r *replica) getLostCommitIndex() uint64 {
	if !r.isRolledBack() {
		return 0
	}
	return r.recovery.recordedCommitIndex
}

// isRecordedCommitMissing reports whether a sync record has a commit that no voter's log reaches. It requires the reports of all voters.
// Each is later than that commit, because its sender has accepted the incarnation that read the record.
func (r *replica) isRecordedCommitMissing() bool {
	lastIndex := r.getLatestVoterLog().Index
	return r.getLostCommitIndex() > lastIndex ||
		slices.ContainsFunc(r.peers, func(peer *replicaPeer) bool { return peer.isVoter && peer.report.GetLostCommitIndex() > lastIndex })
}

// hasLostLaterHistory reports whether the replica has synced an entry of a history that no voter knows, given their highest term.
// A history raises the term by at least minForcedGenerationStep, and recordMemoryRollback by half of that.
func (r *replica) hasLostLaterHistory(highestTerm uint64) bool {
	return r.getRollbackFloor().Term > highestTerm+minForcedGenerationStep*3/4
}

func (r *replica) hasLostData() bool { return r.isIncomplete() || r.isRolledBack() }

// countLostVoters returns how many of voters are known to have lost entries that may be beyond coveredLast.
func (r *replica) countLostVoters(voters []NodeID, coveredLast position) (lostCount int) {
	for _, id := range voters {
		isIncomplete, floor := r.isIncomplete(), r.getRollbackFloor()
		if peer := r.findPeer(id); peer != nil {
			isIncomplete, floor = peer.report.GetIsIncomplete(), decodePosition(peer.report.GetRollbackFloor())
		}
		if isIncomplete || comparePositions(floor, coveredLast) > 0 {
			lostCount++
		}
	}
	return lostCount
}

// mustWithholdVote reports whether the replica must be rebuilt before it votes for candidate. Only a leader rebuilds it, so it
// votes for one that has begun to, and for any candidate if the intact voters are no quorum. That leader commits and
// answers nothing until a quorum has its log.
func (r *replica) mustWithholdVote(candidate *replicaPeer) bool {
	return r.hasLostData() && !candidate.hasLed && !slices.ContainsFunc(listVoterSets(r.configuration), func(voters []NodeID) bool {
		return slices.Contains(voters, r.incarnation.config.NodeID) && len(voters)-r.countLostVoters(voters, position{}) <= len(voters)/2
	})
}

func listVoterSets(c *configuration) [][]NodeID { return [][]NodeID{c.Voters, c.OutgoingVoters} }

// getLatestVoterLog returns the end of the most recent log among the voters. It requires their reports.
func (r *replica) getLatestVoterLog() (latest position) {
	if r.isVoter {
		latest = r.log.last
	}
	for _, peer := range r.peers {
		if last := decodePosition(peer.report.GetLast()); peer.isVoter && comparePositions(last, latest) > 0 {
			latest = last
		}
	}
	return latest
}

// hasIncompleteQuorum requires the reports of all voters. In a joint configuration either side counts, since
// it commits alone in the previous or the next generation.
func (r *replica) hasIncompleteQuorum() bool {
	return slices.ContainsFunc(listVoterSets(r.configuration), func(voters []NodeID) bool {
		return r.countLostVoters(voters, r.getLatestVoterLog()) > len(voters)/2 || r.reliesOnCopy(voters)
	})
}

// mayHoldLastCopy reports whether state that the node has quarantined may have writes that the other voters lack. It requires their reports.
func (r *replica) mayHoldLastCopy() bool {
	hasCurrentVoter := false
	for _, peer := range r.peers {
		if report := peer.report; peer.isVoter {
			if report.GetIsDamaged() || report.GetIsIncomplete() || report.GetLast().GetIndex() == 0 || report.GetRollbackFloor().GetTerm() > 0 {
				return true
			}
			hasCurrentVoter = hasCurrentVoter || report.GetIsCaughtUp() || report.GetIsDiskCurrent()
		}
	}
	return hasTwoVoters(r.configuration) && !hasCurrentVoter
}

// detectAnnouncedLoss reports whether a lagging peer has heard of a commit beyond the logs of all voters. This voter then records
// that it is incomplete. Every quorum includes it or that peer, so the commit is not merely later than the third report.
func (r *replica) detectAnnouncedLoss() bool {
	c := r.configuration
	if !r.isVoter || isJoint(c) || r.raft != nil {
		return false
	}
	for _, peer := range r.peers {
		announced := decodePosition(r.getReport(peer).GetAnnouncedCommit())
		if (peer.isVoter || hasTwoVoters(c)) && announced.Term >= c.HistoryId && announced.Index > r.getLatestVoterLog().Index {
			r.setRebuildFloor(announced)
			return true
		}
	}
	return false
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

// limitRollbackFloor drops the entries that the reports have shown to be uncommitted, which no leader may ever send.
func (r *replica) limitRollbackFloor(floor position) {
	if comparePositions(floor, r.recovery.rollbackFloor) < 0 {
		r.recovery.rollbackFloor = floor
		r.writeUpdate(raftlog.Update{Metadata: r.encodeMetadata()})
	}
}
