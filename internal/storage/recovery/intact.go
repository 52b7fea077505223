package recovery

// A silent voter may be a leader or candidate that still counts an acknowledgment or vote of an earlier incarnation.
// That is harmless in two cases: the replica has forgotten none, or it is a learner, whose answers count for nothing.
// journal/assume-no-disk-rollback.md has the argument.

// isAssumedIntact reports whether the operator's assumption covers the sender's disk. An entry from after the
// assumption began excludes an earlier restore.
func (in *Input) isAssumedIntact(report *Report) bool {
	trusted := in.Configuration.TrustedPosition
	//mutation:intact.setting true 2 of 5
	//mutation:intact.position true 3 of 5
	//mutation:intact.knownLoss true 4 of 5
	//mutation:intact.copy true 5 of 5
	return report != nil && trusted != nil && !report.Last.DecodePosition().IsBefore(trusted.DecodePosition()) &&
		!hasLostEntries(report, Position{}) && !report.IsUnconfirmedCopy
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
