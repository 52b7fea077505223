package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// purgeState keeps at most one purge in progress.
type purgeState struct {
	isPurging bool
	// purgedTs is the purgeTs of the last purge that has ended.
	purgedTs hlc.Timestamp
}

// purgeRequest waits for a purge, which outlasts it. Its retransmission then continues the wait.
type purgeRequest struct {
	request
	purgeTs hlc.Timestamp
}

func (r *purgeRequest) releaseResources() {}

func (r *purgeRequest) makeProgress() {
	a := r.agent
	if a.purgedTs < r.purgeTs {
		if r.hasWaited = true; !a.isPurging {
			a.startPurge(r.purgeTs)
		}
		a.wakeTaskAt(&r.task, a.now+a.config.RetryInterval)
	} else if a.waitForOwnershipCheck(&r.task) {
		r.finishWithReply(a.wrapSnapshotReply(&message.SnapshotReply{}))
	}
}

// purge implements S11. It deletes nothing by rules of its own, but runs those of the collection early, and waits for them.
type purge struct {
	agent   *Agent
	purgeTs hlc.Timestamp
	// steps have not started. Each calls startNextStep when it has ended.
	steps []func()
}

func (a *Agent) startPurge(purgeTs hlc.Timestamp) {
	a.clock.Observe(purgeTs)
	p := &purge{agent: a, purgeTs: purgeTs}
	p.steps = []func(){
		p.waitForPins,
		func() { p.scanRange(record.DataKeyPrefix, record.DataKeyEnd, a.recordCollector.visitDataRecord) },
		p.waitForKeys,
		func() {
			p.scanRange(record.PreImageKeyPrefix, record.GetPreImageKey(purgeTs+1, ""), a.preImageCollector.visitPreImage)
		},
		p.rewriteChunks,
		p.waitForIntentScan,
		func() {
			a.intentLog.rotateIntents()
			p.waitForIntentScan()
		},
		func() { p.waitUntil(a.isScanned) },
		p.rewriteShardRecord,
		func() { a.isPurging, a.purgedTs = false, purgeTs },
	}
	a.isPurging = true
	p.startNextStep()
}

func (p *purge) startNextStep() {
	step := p.steps[0]
	p.steps = p.steps[1:]
	step()
}

func (p *purge) waitUntil(isDone func() bool) {
	if isDone() {
		p.startNextStep()
	} else {
		p.agent.scheduleAfter(p.agent.config.RetryInterval, func() { p.waitUntil(isDone) })
	}
}

func (p *purge) scanRange(start, end string, visit func(*scan, kv.Entry) bool) {
	p.agent.scanner.startScan(start, end, p.agent.config.ScanPageInterval, visit, p.startNextStep)
}

func (p *purge) waitForPins() {
	a := p.agent
	isEarlier := func(pin *record.SnapshotPin) bool { return pin.SnapshotTs <= p.purgeTs }
	p.waitUntil(func() bool {
		return !slices.ContainsFunc(a.storedShard.SnapshotPins, isEarlier) && !slices.ContainsFunc(a.proposedShard.SnapshotPins, isEarlier)
	})
}

func (p *purge) waitForIntentScan() {
	p.waitUntil(func() bool { return !p.agent.intentLog.isIntentScanRunning })
}

// rewriteShardRecord replaces the key names in the shard record, which are in the scan cursors and in the unresolved list.
func (p *purge) rewriteShardRecord() {
	a := p.agent
	a.recordCollector.clearScanCursors()
	a.proposeResolvedState()
	a.isShardDirty = true
	earlierShards := []*record.Shard{a.storedShard, a.writingShard}
	p.waitUntil(func() bool { return !slices.Contains(earlierShards, a.storedShard) })
}

// purgedKey is a key whose stored record may have a state that was replaced at or below purgeTs.
type purgedKey struct {
	keyPin
	// isFolded reports that the key's generation had no such state. The CAS with the number writeCount stores that.
	isFolded   bool
	writeCount uint64
}

func (p *purge) waitForKeys() {
	var pendingKeys []*purgedKey
	for k := range p.agent.activeKeys.iterateValues() {
		k.pinCount++
		pendingKeys = append(pendingKeys, &purgedKey{keyPin: keyPin{key: k}})
	}
	p.waitUntil(func() bool {
		pendingKeys = slices.DeleteFunc(pendingKeys, p.unpinIfRewritten)
		return len(pendingKeys) == 0
	})
}

func (p *purge) unpinIfRewritten(pending *purgedKey) bool {
	k := pending.key
	if !pending.isFolded || pending.generation != k.generation {
		// A version at or below floorTs may have replaced an earlier one, whose deletions the base then lacks (G4, G9).
		hasEarlierVersion := k.findUnsettled(p.purgeTs) != nil || len(k.committed) > 0 && k.committed[0].CommitTs <= max(p.purgeTs, k.base.GetFloorTs())
		pending.isFolded, pending.generation = k.isLoaded && !hasEarlierVersion && !k.chunks.isSpilling(), k.generation
		if pending.writeCount = k.startedWrites; k.isDirty {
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
func (p *purge) rewriteChunks() {
	a, lastRunNumber := p.agent, p.agent.chunkRunCount
	p.scanRange(record.ChunkKeyPrefix, record.ChunkKeyEnd, func(s *scan, entry kv.Entry) bool {
		if isVisited := a.recordCollector.visitChunk(s, entry); !isVisited || a.err != nil {
			return isVisited
		}
		id, _ := record.ParseChunkKey(entry.Key) // visitChunk has reported any error.
		k := s.pins[id.Key]
		if !k.needsChunk(id) || id.Epoch == a.getEpoch() && id.SerialNumber > lastRunNumber {
			return true
		}
		if a.recordCollector.compactChunks(s, entry, lastRunNumber); k.chunks != nil && !k.chunks.isSpilling() && containsChunk(k.chunks.runs, id) {
			return true
		}
		k.watchKey(&s.task)
		return false
	})
}
