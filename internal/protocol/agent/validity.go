package agent

import (
	"time"

	clusterversion "jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

// This file extends the validUntilTs of a Read (R3). The keys of a read are served at different times, and this saves
// the second round at those that were early. journal/validity-lookahead.md has the safety argument and the measurements.

var commitBoundFeature = clusterversion.Feature{Name: "the bound of an undecided attempt", Version: 5}

// maxExtendedVersions bounds the versions of a key whose validity is extended. With more, its next commit is near anyway.
const maxExtendedVersions = 32

// extendValidity raises validUntilTs as far as the states are known to hold.
func (r *readRequest) extendValidity() {
	reply := r.reply.GetReadReply()
	//mutation:O6.extension false 4 of 4
	if reply == nil || r.snapshotTs != 0 || r.wasReloaded() || r.hasUnverifiedStatus() {
		return
	}
	a := r.agent
	//mutation:R3.leadCeiling replace a.storedShard.CeilingTs => hlc.Infinity
	untilTs := min(a.clock.Read()+hlc.ConvertDuration(r.getValidityLookahead()), a.storedShard.CeilingTs)
	for _, pin := range r.pins {
		if untilTs = min(untilTs, r.findValidityEnd(pin.key)); untilTs <= r.refreshTs {
			return
		}
	}
	reply.ValidUntilTs = max(reply.ValidUntilTs, untilTs)
	for _, pin := range r.pins {
		pin.key.validUntilTs = max(pin.key.validUntilTs, untilTs)
	}
}

// findValidityEnd returns a timestamp up to which none of the versions of k commits above the read timestamp.
func (r *readRequest) findValidityEnd(k *keyState) hlc.Timestamp {
	//mutation:R3.extendPastTrimmed false 1 of 2
	if k.base.GetFloorTs() > r.refreshTs || len(k.undecided)+len(k.committed) > maxExtendedVersions {
		return 0
	}
	//mutation:R3.extendPastFolded replace k.base.FindNextCommitTs(r.refreshTs) => hlc.Infinity
	endTs := k.base.FindNextCommitTs(r.refreshTs) - 1
	for _, v := range k.committed {
		if v.CommitTs > r.refreshTs {
			//mutation:R3.extendPastCommitted skip
			endTs = min(endTs, v.CommitTs-1)
		}
	}
	for _, v := range k.undecided {
		boundTs := max(v.getLowerBound(), 1) - 1
		if v.state == versionUndecided {
			boundTs = max(boundTs, v.attempt.commitsAboveTs, r.findCommitBound(v.attempt.Attempt))
		}
		// A Prepare may be waiting for the clock to pass validUntilTs.
		//mutation:R3.extendPastUndecided drop 2 of 3
		//mutation:R3.leadStarvation drop 3 of 3
		endTs = min(endTs, boundTs, r.agent.clock.Read())
	}
	return endTs
}

// findCommitBound returns the highest timestamp above which the agent can say that attempt commits, or 0 (R2).
func (r *request) findCommitBound(attempt record.Attempt) hlc.Timestamp {
	a := r.agent
	status := a.findStatus(attempt.ID)
	if status == nil {
		return 0
	}
	if status.record.GetCommitTs() != 0 { // No other attempt of the ID commits.
		return status.record.CommitTs - 1
	}
	boundTs := min(a.clock.Read(), a.storedShard.CeilingTs, hlc.MinBound(status.inFlightCommitTs, hlc.Infinity)-1)
	//mutation:R2.bound true
	if a.isLocallyUndecided(attempt, boundTs) {
		return boundTs
	}
	return 0
}

// getValidityLookahead returns how far validUntilTs may exceed the clock. A write that follows the read spends about
// one CAS anyway. A round trip is added, because the shards of a read answer up to that far apart.
// A closure would only delay its own write with it.
func (r *readRequest) getValidityLookahead() time.Duration {
	a := r.agent
	lookahead := a.writeLatency
	//mutation:R3.leadOfClosure true
	if r.body.Reserver == nil {
		//mutation:R3.leadRoundTrip skip
		lookahead += min(a.queryRoundTrip, a.writeLatency) // The bound keeps a slow status shard from delaying other writes.
	}
	return min(lookahead*time.Duration(a.config.ValidityLookaheadPercent)/100, a.config.MaxValidityLookahead)
}
