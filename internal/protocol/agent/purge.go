package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// purgeRequest waits for a purge, which outlasts it. Its retransmission then continues the wait.
type purgeRequest struct {
	request
	purgeTs hlc.Timestamp
}

func (r *purgeRequest) releaseResources() {}

func (r *purgeRequest) makeProgress() {
	a := r.agent
	if a.purger.purgedTs < r.purgeTs {
		r.hasWaited = true
		a.purger.startPurge(r.purgeTs)
		a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval)
	} else if a.waitForOwnershipCheck(&r.task) {
		r.finishWithReply(a.wrapSnapshotReply(&message.SnapshotReply{}))
	}
}

// purger implements S11, with at most one purge in progress. It deletes nothing by rules of its own, but runs those of
// the collection early, and waits for them.
type purger struct {
	*executionContext
	shard     *ownership
	cache     *keyCache
	scanner   *scanner
	intentLog *intentLog
	collector *collector

	isPurging bool
	// purgeTs belongs to the latest purge that has started, and purgedTs to the latest that has ended.
	purgeTs, purgedTs hlc.Timestamp
	// steps have not started. Each calls startNextStep when it has ended.
	steps []func()
}

// startPurge has no effect while a purge is in progress.
func (p *purger) startPurge(purgeTs hlc.Timestamp) {
	if p.isPurging {
		return
	}
	p.clock.Observe(purgeTs)
	p.purgeTs = purgeTs
	p.steps = []func(){
		p.waitForPins,
		//mutation:F8.purge replace p.collector.feeds.PurgeChanges(purgeTs) => p.collector.feeds.IsRecovered()
		func() { p.waitUntil(func() bool { return p.collector.feeds.PurgeChanges(purgeTs) }) },
		//mutation:F8.feedPins replace p.waitForPins() => p.startNextStep()
		func() { p.waitForPins() },
		func() { p.scanRange(record.DataKeyPrefix, record.DataKeyEnd, p.collector.records.visitDataRecord) },
		p.waitForKeys,
		func() {
			p.scanRange(record.PreImageKeyPrefix, record.GetPreImageKey(purgeTs+1, ""), p.collector.preImages.visitPreImage)
		},
		p.rewriteChunks,
		p.waitForIntentScan,
		func() {
			p.intentLog.rotateIntents()
			p.waitForIntentScan()
		},
		func() { p.waitUntil(p.collector.isScanned) },
		p.rewriteShardRecord,
		func() { p.isPurging, p.purgedTs = false, purgeTs },
	}
	p.isPurging = true
	p.startNextStep()
}

func (p *purger) startNextStep() {
	step := p.steps[0]
	p.steps = p.steps[1:]
	step()
}

func (p *purger) waitUntil(isDone func() bool) {
	if isDone() {
		p.startNextStep()
	} else {
		p.scheduleAfter(p.config.RetryInterval, func() { p.waitUntil(isDone) })
	}
}

func (p *purger) scanRange(start, end string, visit func(*scan, kv.Entry) bool) {
	p.scanner.startScan(start, end, p.config.ScanPageInterval, visit, p.startNextStep)
}

// waitForPins skips the pin of a consumer unless the feed has deleted a later change. Once the feeds are purged, any other
// such pin keeps only states that were still current at purgeTs (F8).
func (p *purger) waitForPins() {
	isEarlier := func(pin *record.SnapshotPin) bool {
		return pin.SnapshotTs <= p.purgeTs && (pin.FeedId == 0 || p.collector.pins.isBehindFeed(pin))
	}
	p.waitUntil(func() bool {
		return !slices.ContainsFunc(p.shard.storedShard.SnapshotPins, isEarlier) && !slices.ContainsFunc(p.shard.proposedShard.SnapshotPins, isEarlier)
	})
}

func (p *purger) waitForIntentScan() {
	p.waitUntil(func() bool { return !p.intentLog.isIntentScanRunning })
}

// rewriteShardRecord replaces the key names in the shard record, which are in the scan cursors and in the unresolved list.
func (p *purger) rewriteShardRecord() {
	p.collector.records.clearScanCursors()
	p.collector.proposeResolvedState()
	p.shard.isShardDirty = true
	earlierShards := []*record.Shard{p.shard.storedShard, p.shard.writingShard}
	p.waitUntil(func() bool { return !slices.Contains(earlierShards, p.shard.storedShard) })
}

// purgedKey is a key whose stored record may have a state that was replaced at or below purgeTs.
type purgedKey struct {
	keyPin
	// isFolded reports that the key's generation had no such state. The CAS with the number writeCount stores that.
	isFolded   bool
	writeCount uint64
}

func (p *purger) waitForKeys() {
	var pendingKeys []*purgedKey
	for k := range p.cache.activeKeys.iterateValues() {
		k.pinCount++
		pendingKeys = append(pendingKeys, &purgedKey{keyPin: keyPin{key: k}})
	}
	p.waitUntil(func() bool {
		pendingKeys = slices.DeleteFunc(pendingKeys, p.unpinIfRewritten)
		return len(pendingKeys) == 0
	})
}

func (p *purger) unpinIfRewritten(pending *purgedKey) bool {
	k := pending.key
	if !pending.isFolded || pending.generation != k.generation {
		// A version at or below floorTs may have replaced an earlier one, whose deletions the base then lacks (G4, G9).
		hasEarlierVersion := k.findUnresolved(p.purgeTs) != nil || len(k.committed) > 0 && k.committed[0].CommitTs <= max(p.purgeTs, k.base.GetFloorTs())
		pending.isFolded, pending.generation = k.isLoaded && !hasEarlierVersion && !k.chunks.isSpilling(), k.generation
		pending.writeCount = k.startedWrites
		if k.isDirty {
			pending.writeCount++
		}
	}
	if !pending.isFolded || k.completedWrites < pending.writeCount || k.isPreserving || k.hasTombstone() && k.base.GetTs() <= p.purgeTs {
		return false
	}
	k.pinCount--
	return true
}

// rewriteChunks visits each chunk until it is deleted, or its item's log has no deleted or overwritten entry (L1).
func (p *purger) rewriteChunks() {
	lastRunNumber := p.cache.chunkRunCount
	p.scanRange(record.ChunkKeyPrefix, record.ChunkKeyEnd, func(s *scan, entry kv.Entry) bool {
		if isVisited := p.collector.records.visitChunk(s, entry); !isVisited || p.err != nil {
			return isVisited
		}
		id, _ := record.ParseChunkKey(entry.Key) // visitChunk has reported any error.
		k := s.pins[id.Key]
		if !k.needsChunk(id) || id.Epoch == p.shard.getEpoch() && id.SerialNumber > lastRunNumber {
			return true
		}
		p.collector.records.compactChunks(s, entry, lastRunNumber)
		if k.chunks != nil && !k.chunks.isSpilling() && containsChunk(k.chunks.runs, id) {
			return true
		}
		k.addWaiter(&s.task)
		return false
	})
}
