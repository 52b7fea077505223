package agent

import (
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// A periodic scan pauses for one ScanPageInterval per recordsPerPageInterval records, and one per bytesPerPageInterval.
// That is at most 1,000 records and 2 MB per second.
const (
	recordsPerPageInterval = 10
	bytesPerPageInterval   = 20_000
)

// keyMaintainer is how the collection acts on cached keys.
type keyMaintainer interface {
	reloadKey(k *keyState)
	requestWrite(k *keyState) uint64
	startSpill(k *keyState, isWhole bool)
	updateResidency(k *keyState)
}

// recordCollector runs at most one periodic scan of the data records, and one of the chunks (G8). Their progress is in
// the shard record. It deletes only chunks that no present or future data record refers to (L3).
type recordCollector struct {
	*executionContext
	shard      *ownership
	cache      *keyCache
	scanner    *scanner
	intentLog  *intentLog
	preImages  *preImageCollector
	maintainer keyMaintainer

	isDataScanRunning, isChunkScanRunning bool
	// cursorGeneration counts the calls of clearScanCursors.
	cursorGeneration uint64
}

// getNextDueTs returns a timestamp that is half of interval to interval ahead.
func (o *ownership) getNextDueTs(interval time.Duration) hlc.Timestamp {
	return o.getWatermark() + hlc.ConvertDuration(interval-o.config.scaleByShard(interval/2))
}

func (c *recordCollector) startPeriodicScans() {
	shard, lastRunNumber := c.shard.proposedShard, c.cache.chunkRunCount
	if !c.isDataScanRunning && shard.DataScan.GetDueTs() <= c.clock.Read() {
		c.isDataScanRunning = true
		c.resumeScan(&shard.DataScan, c.scanner.newScan(record.DataKeyPrefix, record.DataKeyEnd, c.visitDataRecord, func() {
			c.countPath(pathScanCompleted)
			//mutation:G8.data replace false => true
			c.isDataScanRunning, shard.HasIntents = false, true
		}))
	}
	if !c.isChunkScanRunning && shard.ChunkScan.GetDueTs() <= c.clock.Read() {
		c.isChunkScanRunning = true
		//mutation:S6.lateWrites skip
		c.preImages.collectPreImages()
		visit := func(s *scan, entry kv.Entry) bool {
			isVisited := c.visitChunk(s, entry)
			if isVisited && c.err == nil {
				c.compactChunks(s, entry, lastRunNumber)
			}
			return isVisited
		}
		c.resumeScan(&shard.ChunkScan, c.scanner.newScan(record.ChunkKeyPrefix, record.ChunkKeyEnd, visit, func() { c.isChunkScanRunning = false }))
	}
}

// resumeScan runs s from the cursor of progress, which is a field of proposedShard, and updates that after each page.
func (c *recordCollector) resumeScan(progress **record.ScanProgress, s *scan) {
	s.request.Start, s.request.Limit = max(s.request.Start, string((*progress).GetCursor())), c.config.getSmallPageSize()
	pageGeneration := c.cursorGeneration
	s.finishPage = func(entries []kv.Entry) {
		if !s.hasMore {
			*progress = &record.ScanProgress{DueTs: c.shard.getNextDueTs(c.config.ScanInterval)}
		} else if pageGeneration == c.cursorGeneration { // An earlier page may end with a purged key (S11).
			*progress = &record.ScanProgress{Cursor: []byte(s.request.Start)}
		}
		s.pageInterval, pageGeneration = c.getPagePause(entries), c.cursorGeneration
	}
	c.scheduleAfter(c.config.scaleByShard(c.config.CollectInterval/4), s.readPage)
}

// clearScanCursors removes the key names from the progress in proposedShard. A running scan continues, and stores a cursor again
// after a page that it reads later. Until then, a later owner starts that scan from the first key.
func (c *recordCollector) clearScanCursors() {
	c.cursorGeneration++
	c.shard.proposedShard.DataScan = &record.ScanProgress{DueTs: c.shard.proposedShard.DataScan.GetDueTs()}
	c.shard.proposedShard.ChunkScan = &record.ScanProgress{DueTs: c.shard.proposedShard.ChunkScan.GetDueTs()}
}

func (c *recordCollector) getPagePause(entries []kv.Entry) time.Duration {
	if !c.shard.proposedShard.HasIntents { // resolvedTs waits for this scan.
		return c.config.ScanPageInterval / 4
	}
	costBytes := len(entries) * bytesPerPageInterval / recordsPerPageInterval
	for _, entry := range entries {
		costBytes += len(entry.Value)
	}
	return c.config.ScanPageInterval * time.Duration(costBytes) / bytesPerPageInterval
}

// visitDataRecord loads a record that has versions or a tombstone.
func (c *recordCollector) visitDataRecord(s *scan, entry kv.Entry) bool {
	key := entry.Key[len(record.DataKeyPrefix):]
	if s.pins[key] == nil {
		var data record.Data
		if !c.decodeRecord(entry.Key, entry.Value, &data) || data.Exists && len(data.Versions) == 0 {
			return true
		}
		// A key with work finds a delayed CAS when its own CAS fails. One without must be told.
		//mutation:G8.cachedKey false
		if k := c.cache.findKey(key); k != nil && !k.hasWork() && k.storeVersion != entry.Version {
			c.countPath(pathScanFoundDelayedCAS)
			c.maintainer.reloadKey(k)
		}
	}
	return c.intentLog.waitUntilListed(s, key)
}

// compactChunks rewrites the log of a visited chunk if it holds deleted or overwritten entries (L1). It skips the
// runs that this agent wrote after lastRunNumber, so that the scan of a hot item ends.
func (c *recordCollector) compactChunks(s *scan, entry kv.Entry, lastRunNumber uint64) {
	id, _ := record.ParseChunkKey(entry.Key) // visitChunk has reported any error.
	k := s.pins[id.Key]
	if k.chunks == nil || k.chunks.isSpilling() || id.Epoch == c.shard.getEpoch() && id.SerialNumber > lastRunNumber {
		return
	}
	if chunks := k.chunks; containsChunk(chunks.runs, id) && chunks.runBytes+chunks.overlay.sizeBytes > sumEncodedBytes(k.base.GetItem()) {
		c.countPath(pathChunksCompacted)
		//mutation:L1.compaction skip
		c.maintainer.startSpill(k, true)
		c.maintainer.updateResidency(k)
	}
}

// collectRun deletes the chunks of run that the item no longer needs.
func (c *recordCollector) collectRun(key string, run *record.ChunkRun) {
	c.scanner.startScan(getChunkKey(key, run, 0), getChunkKey(key, run, run.ChunkCount), 0, c.visitChunk, nil)
}

// visitChunk deletes a chunk that no present or future data record refers to.
func (c *recordCollector) visitChunk(s *scan, entry kv.Entry) bool {
	id, err := record.ParseChunkKey(entry.Key)
	if err != nil {
		c.stopWithError(fmt.Errorf("scan shard %d: %w", c.config.Shard, err))
	}
	//mutation:L3.epoch replace !c.shard.verifyEpoch(id.Epoch) => c.err != nil
	if !c.shard.verifyEpoch(id.Epoch) {
		return true
	}
	k := s.waitForKey(id.Key)
	switch {
	case k == nil:
		return false
	case k.needsChunk(id):
		return true
	//mutation:L3.fence false
	case k.storeVersion != 0 && k.storedEpoch < c.shard.getEpoch():
		// An earlier owner's CAS that refers to the chunk may still apply, until the record changes.
		c.countPath(pathChunkOwnerFenced)
		if !k.isWriting() {
			c.maintainer.requestWrite(k)
		}
		k.addWaiter(&s.task)
		return false
	}
	c.countPath(pathChunkDeleted)
	//mutation:L3.delete skip
	s.deleteEntry(entry, nil)
	return true
}
