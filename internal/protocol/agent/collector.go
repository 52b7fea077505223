package agent

import (
	"cmp"
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

// collector holds the state of garbage collection (G5 to G10).
type collector struct {
	purgeState
}

// isScanned reports whether every unresolved version of an earlier epoch that may be acknowledged is in memory.
func (a *Agent) isScanned() bool {
	//mutation:G5.scan true 1 of 2
	//mutation:G10.noDataScan replace a.proposedShard.HasIntents => !a.recordCollector.isDataScanRunning
	return a.intentLog.hasLoadedIntents && a.proposedShard.HasIntents
}

func (a *Agent) startCollector() {
	a.intentLog.rotateIntents()
	a.preImageCollector.collectPreImages()
	a.recordCollector.startPeriodicScans()
	a.statusCollector.restoreCursor()
	a.scheduleAfter(a.config.CollectInterval, a.collectGarbage)
	a.intentLog.scheduleIntentRotation()
}

func (a *Agent) collectGarbage() {
	// The agents of one host run at the same times, so that the writes of idle shards share a sync.
	a.scheduleAfter(a.config.CollectInterval-a.now%a.config.CollectInterval, a.collectGarbage)
	if a.isShardDirty = true; a.isScanned() { // The shard record also stores the progress of the scans.
		a.proposeResolvedState()
	}
	//mutation:G12.forward skip
	a.forwarder.forwardOutcomes()
	a.proposeHorizon()
	a.pins.expirePins()
	a.preImageCollector.reclaimSpace()
	a.intentLog.unlistDeletedKeys()
	for k := range a.activeKeys.iterateValues() {
		if k.hasTombstone() && !k.hasWork() && a.canDeleteTombstone(k) {
			a.requestWrite(k)
		}
	}
	a.statusCollector.collectStatusRecords()
	a.recordCollector.startPeriodicScans()
}

// proposeResolvedState implements G5.
func (a *Agent) proposeResolvedState() {
	previousTs, lag := a.proposedShard.ResolvedState.GetResolvedTs(), hlc.ConvertDuration(a.config.HistoryRetention)
	//mutation:G5.clock replace max(a.clock.Read(), lag)-lag => a.clock.Read()+lag
	resolvedTs := max(previousTs, max(a.clock.Read(), lag)-lag)
	var unresolvedVersions []*record.UnresolvedVersion
	marked := newMarkedAttempts()
	for k := range a.activeKeys.iterateValues() {
		for _, v := range k.unsettled {
			//mutation:G11.durable replace isMarkStored => stored.IsMarked
			if v.isMarkStored {
				//mutation:G11.listed skip
				marked.addVersion(v.stored)
				//mutation:G5.inFlight and v.isStored
				//mutation:G5.durable and v.state == versionUndecided
			} else if v.stored.PrepareTs <= resolvedTs {
				unresolvedVersions = append(unresolvedVersions, &record.UnresolvedVersion{Key: k.key, Attempt: v.stored.Attempt, PrepareTs: v.stored.PrepareTs})
			}
		}
	}
	//mutation:G5.exceptions before a.config.MaxUnresolvedVersions = 0
	if len(unresolvedVersions) > a.config.MaxUnresolvedVersions {
		a.countPath(pathUnresolvedVersionsFull)
		//mutation:G5.exceptions skip
		//mutation:G11.mark skip
		a.startMarking(resolvedTs, len(marked.entries))
		slices.SortStableFunc(unresolvedVersions, func(x, y *record.UnresolvedVersion) int { return cmp.Compare(x.PrepareTs, y.PrepareTs) })
		//mutation:G5.bound skip
		//mutation:G5.bound before unresolvedVersions = unresolvedVersions[:a.config.MaxUnresolvedVersions]
		resolvedTs = max(previousTs, unresolvedVersions[a.config.MaxUnresolvedVersions].PrepareTs-1)
		unresolvedVersions = slices.DeleteFunc(unresolvedVersions, func(unresolved *record.UnresolvedVersion) bool { return unresolved.PrepareTs > resolvedTs })
	}
	if unresolvedVersions = append(unresolvedVersions, marked.entries...); len(unresolvedVersions) > 0 {
		a.countPath(pathUnresolvedVersionsListed)
	}
	a.proposedShard.ResolvedState = &record.ResolvedState{ResolvedTs: resolvedTs, UnresolvedVersions: unresolvedVersions}
	//mutation:O2.resolvedState skip
	a.proposeCeiling(resolvedTs) // O2
}
