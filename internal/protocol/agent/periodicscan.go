package agent

import (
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

// periodicScans holds the state of the scans of G8. Their progress is in the shard record.
type periodicScans struct {
	isDataScanRunning, isChunkScanRunning bool
	// cursorGeneration counts the calls of clearScanCursors.
	cursorGeneration uint64
}

// getNextDueTs returns a timestamp that is half of interval to interval ahead.
func (o *ownership) getNextDueTs(interval time.Duration) hlc.Timestamp {
	return o.getWatermark() + hlc.ConvertDuration(interval-o.config.scaleByShard(interval/2))
}

func (a *Agent) startPeriodicScans() {
	shard, lastRunNumber := a.proposedShard, a.chunkRunCount
	if !a.isDataScanRunning && shard.DataScan.GetDueTs() <= a.clock.Read() {
		a.isDataScanRunning = true
		a.resumeScan(&shard.DataScan, a.scanner.newScan(record.DataKeyPrefix, record.DataKeyEnd, a.visitDataRecord, func() {
			a.countPath(pathScanCompleted)
			//mutation:G8.data replace false => true
			a.isDataScanRunning, shard.HasIntents = false, true
		}))
	}
	if !a.isChunkScanRunning && shard.ChunkScan.GetDueTs() <= a.clock.Read() {
		a.isChunkScanRunning = true
		//mutation:S6.lateWrites skip
		a.collectPreImages()
		visit := func(s *scan, entry kv.Entry) bool {
			isVisited := a.visitChunk(s, entry)
			if isVisited && a.err == nil {
				a.compactChunks(s, entry, lastRunNumber)
			}
			return isVisited
		}
		a.resumeScan(&shard.ChunkScan, a.scanner.newScan(record.ChunkKeyPrefix, record.ChunkKeyEnd, visit, func() { a.isChunkScanRunning = false }))
	}
}

// resumeScan runs s from the cursor of progress, which is a field of proposedShard, and updates that after each page.
func (a *Agent) resumeScan(progress **record.ScanProgress, s *scan) {
	s.request.Start, s.request.Limit = max(s.request.Start, string((*progress).GetCursor())), a.config.getSmallPageSize()
	pageGeneration := a.cursorGeneration
	s.finishPage = func(entries []kv.Entry) {
		if !s.hasMore {
			*progress = &record.ScanProgress{DueTs: a.getNextDueTs(a.config.ScanInterval)}
		} else if pageGeneration == a.cursorGeneration { // An earlier page may end with a purged key (S11).
			*progress = &record.ScanProgress{Cursor: []byte(s.request.Start)}
		}
		s.pageInterval, pageGeneration = a.getPagePause(entries), a.cursorGeneration
	}
	a.scheduleAfter(a.config.scaleByShard(a.config.CollectInterval/4), s.readPage)
}

// clearScanCursors removes the key names from the progress in proposedShard. A running scan continues, and stores a cursor again
// after a page that it reads later. Until then, a later owner starts that scan from the first key.
func (a *Agent) clearScanCursors() {
	a.cursorGeneration++
	a.proposedShard.DataScan = &record.ScanProgress{DueTs: a.proposedShard.DataScan.GetDueTs()}
	a.proposedShard.ChunkScan = &record.ScanProgress{DueTs: a.proposedShard.ChunkScan.GetDueTs()}
}

func (a *Agent) getPagePause(entries []kv.Entry) time.Duration {
	if !a.proposedShard.HasIntents { // resolvedTs waits for this scan.
		return a.config.ScanPageInterval / 4
	}
	costBytes := len(entries) * bytesPerPageInterval / recordsPerPageInterval
	for _, entry := range entries {
		costBytes += len(entry.Value)
	}
	return a.config.ScanPageInterval * time.Duration(costBytes) / bytesPerPageInterval
}

// visitDataRecord loads a record that has versions or a tombstone.
func (a *Agent) visitDataRecord(s *scan, entry kv.Entry) bool {
	key := entry.Key[len(record.DataKeyPrefix):]
	if s.pins[key] == nil {
		var data record.Data
		if !a.decodeRecord(entry.Key, entry.Value, &data) || data.Exists && len(data.Versions) == 0 {
			return true
		}
		// A key with work finds a delayed CAS when its own CAS fails. One without must be told.
		//mutation:G8.cachedKey false
		if k := a.findKey(key); k != nil && !k.hasWork() && k.storeVersion != entry.Version {
			a.countPath(pathScanFoundDelayedCAS)
			a.reloadKey(k)
		}
	}
	return a.intentLog.waitUntilListed(s, key)
}

// compactChunks rewrites the log of a visited chunk if it holds deleted or overwritten entries (L1). It skips the
// runs that this agent wrote after lastRunNumber, so that the scan of a hot item ends.
func (a *Agent) compactChunks(s *scan, entry kv.Entry, lastRunNumber uint64) {
	id, _ := record.ParseChunkKey(entry.Key) // visitChunk has reported any error.
	k := s.pins[id.Key]
	if k.chunks == nil || k.chunks.isSpilling() || id.Epoch == a.getEpoch() && id.SerialNumber > lastRunNumber {
		return
	}
	if c := k.chunks; containsChunk(c.runs, id) && c.runBytes+c.overlay.sizeBytes > sumEncodedBytes(k.base.GetItem()) {
		a.countPath(pathChunksCompacted)
		//mutation:L1.compaction skip
		a.startSpill(k, true)
		a.updateResidency(k)
	}
}
