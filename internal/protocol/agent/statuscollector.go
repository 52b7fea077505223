package agent

import (
	"cmp"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const (
	// statusRescanPeriod, in units of CollectInterval, is the longest pause between two visits of a kept status
	// record, and twice the shortest between two scans from the oldest ID.
	statusRescanPeriod = 16
	// keptAgeDivisor is the ratio of the time for which a record has been kept to the pause before its next visit.
	keptAgeDivisor = 8
	// maxStatusSpeedup bounds the rate of deletions in a backlog, relative to the rate at which the records were created.
	maxStatusSpeedup = 4
)

// statusCollector runs the scans of G7, one at a time. It deletes only records below the stored idHorizon, and a
// committed one only when the resolved state of each written shard covers it.
type statusCollector struct {
	*executionContext
	shard   *ownership
	scanner *scanner

	// statusCursor is the store key below which the records have been visited.
	statusCursor string
	// keptCursor is the key of the oldest record that a visit has kept, or empty. The next visit is due at keptVisitAt.
	keptCursor  string
	keptVisitAt time.Duration
	// pageDeletionCount counts the deletions of the current page.
	pageDeletionCount                   int
	isStatusScanRunning, hasFoundStatus bool
}

// restoreCursor continues the scan of the previous owner.
func (c *statusCollector) restoreCursor() {
	c.statusCursor = string(c.shard.proposedShard.StatusScan.GetCursor())
}

// collectStatusRecords implements G7. It bypasses the status cache: a cached record that was
// deleted behaves as at a deposed agent.
func (c *statusCollector) collectStatusRecords() {
	if c.isStatusScanRunning {
		return
	}
	dueTs := c.shard.proposedShard.StatusScan.GetDueTs()
	switch {
	//mutation:G8.status and dueTs == 0
	case dueTs <= c.clock.Read(): // G8
		interval := max(statusRescanPeriod*c.config.CollectInterval, min(c.config.IDRetention, c.config.ScanInterval))
		c.statusCursor, c.keptCursor, dueTs = "", "", c.shard.getNextDueTs(interval)
	//mutation:G7.keptRecords false
	case c.keptCursor != "" && c.keptVisitAt <= c.now:
		c.statusCursor, c.keptCursor = c.keptCursor, ""
	}
	//mutation:G7.horizon replace c.shard.storedShard.IdHorizonMs => c.shard.storedShard.IdHorizonMs+c.config.IDRetention.Milliseconds()
	//mutation:G7.durableHorizon replace storedShard => proposedShard
	start, end := cmp.Or(c.statusCursor, record.StatusKeyPrefix), record.GetStatusKey(record.ID{High: uint64(c.shard.storedShard.IdHorizonMs) << 16})
	if start >= end {
		return
	}
	s := c.scanner.newScan(start, end, c.visitStatusRecord, func() { c.isStatusScanRunning = false })
	s.request.Limit, c.isStatusScanRunning = c.config.getSmallPageSize(), true
	s.request.IsRelaxed = true // Every idle shard repeats this scan. A later one visits a record that it omits (G8).
	s.finishPage = func(entries []kv.Entry) {
		c.statusCursor = end
		if s.hasMore {
			//mutation:G7.pacing replace c.getStatusPause(entries) => 0
			c.statusCursor, s.pageInterval = s.request.Start, c.getStatusPause(entries)
		}
		c.pageDeletionCount, c.hasFoundStatus = 0, len(entries) > 0
		c.shard.proposedShard.StatusScan = &record.ScanProgress{Cursor: []byte(cmp.Or(c.keptCursor, c.statusCursor)), DueTs: dueTs}
	}
	if c.hasFoundStatus {
		c.scheduleAfter(c.config.scaleByShard(c.config.CollectInterval/4), s.readPage)
	} else { // Idle shards share their wake-ups.
		s.readPage()
	}
}

// getStatusPause paces the deletions by the times in the IDs of a page, so that they are spread as the commits were.
// They are 1.5 times as fast, and faster the further the page trails idHorizon.
func (c *statusCollector) getStatusPause(entries []kv.Entry) time.Duration {
	interval, lag := c.config.CollectInterval, c.getStatusLag(entries[len(entries)-1].Key)
	span := (c.getStatusLag(entries[0].Key) - lag) / time.Duration(len(entries)) * time.Duration(c.pageDeletionCount)
	speedup := min(max(1.5, float64(lag)/float64(interval)), maxStatusSpeedup)
	return min(time.Duration(float64(span)/speedup), interval/4)
}

// getStatusLag returns how far the ID of a status key is below the stored idHorizon.
func (c *statusCollector) getStatusLag(storeKey string) time.Duration {
	return time.Duration(c.shard.storedShard.IdHorizonMs-record.GetStatusKeyTimeMs(storeKey)) * time.Millisecond
}

// visitStatusRecord deletes the record of an ID below the stored idHorizon, unless a version needs it.
func (c *statusCollector) visitStatusRecord(s *scan, entry kv.Entry) bool {
	var status record.Status
	if !c.decodeRecord(entry.Key, entry.Value, &status) {
		return true
	}
	if status.State == record.Status_COMMITTED && !c.isResolvedEverywhere(entry.Key, &status) {
		c.countPath(pathStatusKept)
		c.keepStatusRecord(entry.Key)
		return true
	}
	c.countPath(pathStatusDeleted)
	c.pageDeletionCount++
	s.deleteEntry(entry, func() { c.keepStatusRecord(entry.Key) })
	return true
}

func (c *statusCollector) keepStatusRecord(storeKey string) {
	if c.keptCursor == "" || storeKey < c.keptCursor {
		c.keptCursor, c.keptVisitAt = storeKey, c.now+min(c.getStatusLag(storeKey)/keptAgeDivisor, statusRescanPeriod*c.config.CollectInterval)
	}
}

// isResolvedEverywhere reports whether every version of a committed transaction is durably resolved.
func (c *statusCollector) isResolvedEverywhere(storeKey string, status *record.Status) bool {
	isListed := func(unresolved *record.UnresolvedVersion) bool {
		attempt := unresolved.Attempt.Decode()
		//mutation:G7.listed false
		return attempt.Nonce == status.AttemptNonce && record.GetStatusKey(attempt.ID) == storeKey
	}
	//mutation:G7.writtenShards replace WrittenShards => WrittenShards[:min(len(status.WrittenShards), 1)]
	//mutation:G7.onlyWrittenShards before for shard := range c.config.ShardCount { status.WrittenShards = append(status.WrittenShards, uint32(shard)) }
	for _, shard := range status.WrittenShards {
		resolvedState := c.findResolvedState(int(shard))
		//mutation:G7.settled false 1 of 2
		//mutation:G7.sameCopy replace resolvedState.GetUnresolvedVersions => c.environment.GetResolvedState(int(shard)).GetUnresolvedVersions
		if resolvedState.GetResolvedTs() < status.CommitTs || slices.ContainsFunc(resolvedState.GetUnresolvedVersions(), isListed) {
			return false
		}
	}
	return true
}

// findResolvedState returns the newest known copy for shard, or nil.
func (c *statusCollector) findResolvedState(shard int) *record.ResolvedState {
	if shard == c.config.Shard {
		return c.shard.GetResolvedState()
	}
	return c.environment.GetResolvedState(shard)
}
