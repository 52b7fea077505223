package storage

import (
	"slices"

	"jubilee.example/jubilee/internal/storage/commitgossip"
)

// A replica does not lead while its log lacks a commit that its node has heard of. Unless a quorum has lost that
// commit, Raft would neither elect it nor let it commit. docs/internals/rollback-detection.md has the argument.

// missingCommitWarningTicks exceeds the time of several elections.
const missingCommitWarningTicks = 10 * electionTicks

// commitVerifier publishes the commits of one replica, and compares its log with those of Config.KnownCommits.
type commitVerifier struct {
	replica *replica
	// missingCommitTickCount counts the consecutive ticks with no leader and without the known commit.
	missingCommitTickCount uint64
}

// isBoundBy reports whether every leader of the replica's configuration must have commit. A later history has given it up.
func (v *commitVerifier) isBoundBy(commit commitgossip.Commit) bool {
	r := v.replica
	return commit.CommitIndex > 0 && len(r.peers) > 0 && commit.HistoryID == r.configuration.HistoryId && commit.Generation >= r.configuration.Generation
}

// lacksEntry reports whether the log provably does not have the entry of commit.
func (l *replicaLog) lacksEntry(commit commitgossip.Commit) bool {
	if commit.CommitIndex > l.last.Index || (commit.CommitIndex <= l.truncated.Index && commit.Term > l.truncated.Term) {
		return true
	}
	term, err := l.Term(commit.CommitIndex)
	return err == nil && term != commit.Term
}

// hasOtherData reports whether the log has other data at the position of commit. See logsample.go.
func (l *replicaLog) hasOtherData(commit commitgossip.Commit) bool {
	checksum, isKnown := l.getChecksum(position{Index: commit.CommitIndex, Term: commit.Term})
	return isKnown && commit.Checksum != 0 && checksum != commit.Checksum
}

// getKnownCommit keeps no copy, since an election can precede the first tick.
func (v *commitVerifier) getKnownCommit() commitgossip.Commit {
	return v.replica.incarnation.config.KnownCommits.GetLatestCommit(int(v.replica.shard))
}

// getIndexInGeneration returns the index of the known commit if the replica's present voters have made it, or zero.
func (v *commitVerifier) getIndexInGeneration() uint64 {
	if known := v.getKnownCommit(); v.isBoundBy(known) && known.Generation == v.replica.configuration.Generation {
		return known.CommitIndex
	}
	return 0
}

func (v *commitVerifier) lacksKnownCommit() bool {
	known := v.getKnownCommit()
	return v.isBoundBy(known) && (known.IsForked || v.replica.log.lacksEntry(known))
}

// endsBeforeKnownCommit is lacksKnownCommit for a candidate whose log ends at last.
func (v *commitVerifier) endsBeforeKnownCommit(last position) bool {
	known := v.getKnownCommit()
	return v.isBoundBy(known) && (known.IsForked || last.Index < known.CommitIndex || last.Term < known.Term)
}

// exchangeKnownCommits runs on every tick.
func (v *commitVerifier) exchangeKnownCommits() {
	r := v.replica
	inc, shard := r.incarnation, int(r.shard)
	if r.leadership != nil && inc.tickCount%heartbeatTicks == 0 {
		//mutation:knownCommit.publish skip
		v.publishCommit()
	}
	latest, earlierCommits := inc.config.KnownCommits.TakeEarlierCommits(shard)
	isMissing := func(commit commitgossip.Commit) bool { return r.log.lacksEntry(commit) || r.log.hasOtherData(commit) }
	// An uncommitted entry may be from a leader that has resumed from a snapshot of its memory, and proves nothing.
	// A commit of an earlier generation can be beyond latest, if its leader had yet to apply the next configuration.
	//mutation:knownCommit.laterIndex true 1 of 2
	isLost := func(commit commitgossip.Commit) bool {
		return commit.CommitIndex <= r.getCommitIndex() && isMissing(commit)
	}
	if latest.Generation == r.configuration.Generation && latest.CommitIndex <= r.getCommitIndex() && slices.ContainsFunc(earlierCommits, isLost) && !isMissing(latest) {
		//mutation:knownCommit.log skip
		latest.IsForked = true
		inc.config.KnownCommits.AddCommit(shard, latest)
	}
	if r.leadership != nil && v.lacksKnownCommit() {
		//mutation:knownCommit.stepDown skip
		r.stepDown()
	}
	v.missingCommitTickCount++
	if r.raft == nil || r.leader != 0 || !v.lacksKnownCommit() {
		v.missingCommitTickCount = 0
	} else if v.missingCommitTickCount == missingCommitWarningTicks {
		inc.config.Logger.Warn("the shard has no leader, and this replica lacks a commit that another node knows; `jubilee status` names the remedy",
			"shard_id", r.shard, "commit_term", latest.Term, "commit_index", latest.CommitIndex, "last_index", r.log.last.Index, "is_forked", latest.IsForked)
	}
}

// publishCommit requires that the replica leads.
func (v *commitVerifier) publishCommit() {
	r := v.replica
	inc := r.incarnation
	served := inc.node.GetServedPosition(int(r.shard))
	if served.Term != r.leadership.term || served.LeaderID != uint32(inc.id) {
		return
	}
	checksum, _ := r.log.getChecksum(position{Index: served.CommitIndex, Term: served.Term})
	commit := commitgossip.Commit{Position: served, Checksum: checksum}
	//mutation:knownCommit.generations skip
	copy(commit.Voters[:], r.configuration.Voters)
	inc.config.KnownCommits.AddCommit(int(r.shard), commit)
}
