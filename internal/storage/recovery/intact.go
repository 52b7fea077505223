package recovery

import "jubilee.example/jubilee/internal/storage/storagepb"

// A silent voter may be a leader or candidate that still counts an acknowledgment or vote of an earlier incarnation.
// That is harmless in two cases: the replica has forgotten none, or it is a learner, whose answers count for nothing.
// journal/assume-no-disk-rollback.md has the argument.

func (in *Input) isAssumedIntact(report *Report) bool {
	// A report without an expected ID is from release 0.5.0, which does not check its own.
	//mutation:claim.earlierRelease false
	if report != nil && report != in.Local && report.ExpectedDiskId == nil && report.Last.DecodePosition().IsBefore(in.Configuration.TrustedPosition.DecodePosition()) {
		return false
	}
	return IsAssumedIntact(in.Configuration, report)
}

// IsAssumedIntact reports whether the operator's assumption covers the sender's disk. An entry from after the
// assumption began excludes an earlier restore of its machine, and a sync record excludes damage and other directories.
func IsAssumedIntact(c *storagepb.Configuration, report *Report) bool {
	trusted := c.GetTrustedPositionWithClaims()
	//mutation:intact.setting true 2 of 6
	//mutation:intact.position true 3 of 6
	//mutation:intact.knownLoss true 4 of 6
	//mutation:intact.copy true 5 of 6
	//mutation:intact.record true 6 of 6
	return report != nil && trusted != nil && !report.Last.DecodePosition().IsBefore(trusted.DecodePosition()) &&
		!hasLostEntries(report, Position{}) && !report.IsUnconfirmedCopy && !report.IsDiskUnverified
}

// canIgnoreSilentPeers requires a quorum of intact voters, which intersects every other quorum.
func (in *Input) canIgnoreSilentPeers() bool {
	if in.Configuration.TrustedPosition == nil {
		return false
	}
	//mutation:intact.peer replace report.GetIsCaughtUp() => (report != nil)
	isIntact := func(report *Report) bool { return report.GetIsCaughtUp() || in.isAssumedIntact(report) }
	//mutation:intact.local true 1 of 2
	//mutation:intact.learner false 2 of 2
	//mutation:intact.promotion replace in.mayLead(in.Node) => in.isLocalVoter()
	needsNoFencing := in.isAssumedIntact(in.Local) || !in.mayLead(in.Node)
	return in.HasReportTimeoutExpired && needsNoFencing && in.Configuration.HasQuorum(in.selectByReport(isIntact))
}
