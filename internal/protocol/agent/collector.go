package agent

import (
	"cmp"
	"slices"

	"jubilee.example/jubilee/internal/protocol/feedlog"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

// idleCollectionCount collections after the last request take resolvedTs past the commits of that request.
const idleCollectionCount = 4

// collector runs the garbage collection once per CollectInterval (G5 to G12), and proposes the resolved state.
// resolvedTs never decreases, and advances only after the versions of earlier owners are loaded.
type collector struct {
	*executionContext
	shard      *ownership
	horizon    *horizonTracker
	store      *storeQueue
	cache      *keyCache
	intentLog  *intentLog
	pins       *pinSet
	forwarder  *outcomeForwarder
	feeds      *feedlog.Log
	maintainer keyMaintainer

	serviceClock *serviceClock

	statuses  statusCollector
	preImages preImageCollector
	records   recordCollector
}

// isScanned reports whether every unresolved version of an earlier epoch that may be acknowledged is in memory.
func (c *collector) isScanned() bool {
	//mutation:G5.scan true 1 of 2
	//mutation:G10.noDataScan replace c.shard.proposedShard.HasIntents => !c.records.isDataScanRunning
	return c.intentLog.hasLoadedIntents && c.shard.proposedShard.HasIntents
}

func (c *collector) startCollector() {
	c.feeds.Start()
	c.intentLog.rotateIntents()
	c.preImages.markInheritedPins()
	c.preImages.collectPreImages()
	c.records.startPeriodicScans()
	c.statuses.restoreCursor()
	c.scheduleAfter(c.config.CollectInterval, c.collectGarbage)
	c.intentLog.scheduleIntentRotation()
}

func (c *collector) collectGarbage() {
	// The agents of one host run at the same times, so that the writes of idle shards share a sync.
	c.scheduleAfter(c.config.CollectInterval-c.now%c.config.CollectInterval, c.collectGarbage)
	step := c.serviceClock.advanceClock()
	if c.isIdle() && int(c.now/c.config.CollectInterval)%(c.config.MaxSkippedCollections+1) != 0 {
		return
	}
	c.shard.isShardDirty = true // The shard record also stores the progress of the scans.
	//mutation:F5.resolvedTs true 2 of 2
	if c.isScanned() && c.feeds.IsRecovered() {
		c.proposeResolvedState()
	}
	//mutation:G12.forward skip
	c.forwarder.forwardOutcomes()
	c.horizon.proposeHorizon()
	c.pins.expirePins(step)
	isRefusing, isFull := c.store.assessSpace(c.serviceClock.getElapsed())
	c.feeds.SetLowOnSpace(isFull, c.store.getHeadroomBytes())
	c.preImages.reclaimSpace(isRefusing, isFull)
	c.intentLog.unlistDeletedKeys()
	for k := range c.cache.activeKeys.iterateValues() {
		if k.hasTombstone() && !k.hasWork() && c.canDeleteTombstone(k) {
			c.maintainer.requestWrite(k)
		}
	}
	c.statuses.collectStatusRecords()
	c.records.startPeriodicScans()
}

// isIdle reports whether a collection would probably only advance resolvedTs and idHorizon. Only the time of deletions depends on that.
func (c *collector) isIdle() bool {
	shard := c.shard.proposedShard
	hasState := len(shard.SnapshotPins)+len(shard.ResolvedState.GetUnresolvedVersions()) > 0 || c.feeds.IsLogging() || c.cache.activeKeys.length > 0
	hasGarbage := c.statuses.hasFoundStatus || c.intentLog.mayListDeletedKey() || c.preImages.hasSkippedPreImage || len(c.forwarder.recentOutcomes) > 0
	return c.now-c.shard.lastRequestAt > idleCollectionCount*c.config.CollectInterval && c.isScanned() && !hasState && !hasGarbage
}

// proposeResolvedState implements G5.
func (c *collector) proposeResolvedState() {
	previousTs, lag := c.shard.proposedShard.ResolvedState.GetResolvedTs(), hlc.ConvertDuration(c.config.HistoryRetention)
	//mutation:G5.clock replace max(c.clock.Read(), lag)-lag => c.clock.Read()+lag
	resolvedTs := max(previousTs, max(c.clock.Read(), lag)-lag)
	var unresolvedVersions []*record.UnresolvedVersion
	marked := newMarkedAttempts()
	for k := range c.cache.activeKeys.iterateValues() {
		for _, v := range k.unresolved {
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
	//mutation:G5.exceptions before c.config.MaxUnresolvedVersions = 0
	if len(unresolvedVersions) > c.config.MaxUnresolvedVersions {
		c.countPath(pathUnresolvedVersionsFull)
		//mutation:G5.exceptions skip
		//mutation:G11.mark skip
		c.startMarking(resolvedTs, len(marked.entries))
		slices.SortStableFunc(unresolvedVersions, func(x, y *record.UnresolvedVersion) int { return cmp.Compare(x.PrepareTs, y.PrepareTs) })
		//mutation:G5.bound skip
		//mutation:G5.bound before unresolvedVersions = unresolvedVersions[:c.config.MaxUnresolvedVersions]
		resolvedTs = max(previousTs, unresolvedVersions[c.config.MaxUnresolvedVersions].PrepareTs-1)
		unresolvedVersions = slices.DeleteFunc(unresolvedVersions, func(unresolved *record.UnresolvedVersion) bool { return unresolved.PrepareTs > resolvedTs })
	}
	resolvedTs = marked.listFeedEntries(c.feeds, previousTs, resolvedTs, c.config.MaxMarkedAttempts)
	unresolvedVersions = append(unresolvedVersions, marked.entries...)
	if len(unresolvedVersions) > 0 {
		c.countPath(pathUnresolvedVersionsListed)
	}
	c.shard.proposedShard.ResolvedState = &record.ResolvedState{ResolvedTs: resolvedTs, UnresolvedVersions: unresolvedVersions}
	//mutation:O2.resolvedState skip
	c.shard.proposeCeiling(resolvedTs) // O2
}

// canDeleteTombstone implements G6 for an absent key without versions.
func (c *collector) canDeleteTombstone(k *keyState) bool {
	if c.pins.isTombstonePinned(k) || k.restoreCount > 0 {
		return false
	}
	resolvedState := c.shard.GetResolvedState()
	//mutation:G6.listedKey false predicate
	isListed := slices.ContainsFunc(resolvedState.GetUnresolvedVersions(), func(unresolved *record.UnresolvedVersion) bool { return unresolved.Key == k.key })
	//mutation:G6.tombstone true 1 of 2
	return k.base.GetTs() <= resolvedState.GetResolvedTs() && !isListed
}
