package agent

import (
	"cmp"
	"slices"

	"jubilee.example/jubilee/internal/protocol/record"
)

// This file implements G13. The disks that an operator gives up can have unresolved versions of committed transactions,
// and `node undo` restores them. The resolvedTs of the history in between does not cover those versions.

// recordHistoryChange adds a RetainedRange to shard if its record was written in another history, or is absent from a forced one.
func (a *Agent) recordHistoryChange(shard *record.Shard) {
	historyID := a.config.GetHistoryID()
	if historyID <= shard.HistoryId {
		return
	}
	previous := shard.ResolvedState
	if gossiped := a.environment.GetResolvedState(a.config.Shard); gossiped.GetResolvedTs() > previous.GetResolvedTs() {
		previous = gossiped
	}
	added := &record.RetainedRange{
		MinCommitTs: previous.GetResolvedTs(), MaxCommitTs: a.clock.Read(), MaxIdTimeMs: cmp.Or(a.environment.GetClusterTimeMs(), a.config.GetOwnEstimateMs()),
	}
	for _, unresolved := range previous.GetUnresolvedVersions() {
		added.MinCommitTs = min(added.MinCommitTs, unresolved.PrepareTs)
	}
	for otherShard := range a.config.ShardCount {
		added.MaxCommitTs = max(added.MaxCommitTs, a.environment.GetResolvedState(otherShard).GetResolvedTs())
	}
	shard.HistoryId, shard.ResolvedState = historyID, &record.ResolvedState{
		ResolvedTs: shard.ResolvedState.GetResolvedTs(), UnresolvedVersions: shard.ResolvedState.GetUnresolvedVersions(),
		RetainedRanges: append(slices.Clone(previous.GetRetainedRanges()), added),
	}
}
