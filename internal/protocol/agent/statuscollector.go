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

// statusCollector holds the state of the scans of G7.
type statusCollector struct {
	// statusCursor is the store key below which the records have been visited.
	statusCursor string
	// keptCursor is the key of the oldest record that a visit has kept, or empty. The next visit is due at keptVisitAt.
	keptCursor  string
	keptVisitAt time.Duration
	// pageDeletionCount counts the deletions of the current page.
	pageDeletionCount                   int
	isStatusScanRunning, hasFoundStatus bool
}

// collectStatusRecords implements G7. It bypasses the status cache: a cached record that was
// deleted behaves as at a deposed agent.
func (a *Agent) collectStatusRecords() {
	if a.isStatusScanRunning {
		return
	}
	dueTs := a.proposedShard.StatusScan.GetDueTs()
	//mutation:G8.status replace dueTs <= a.clock.Read() => dueTs == 0
	if dueTs <= a.clock.Read() { // G8
		interval := max(statusRescanPeriod*a.config.CollectInterval, min(a.config.IDRetention, a.config.ScanInterval))
		a.statusCursor, a.keptCursor, dueTs = "", "", a.getNextDueTs(interval)
		//mutation:G7.keptRecords false
	} else if a.keptCursor != "" && a.keptVisitAt <= a.now {
		a.statusCursor, a.keptCursor = a.keptCursor, ""
	}
	//mutation:G7.horizon replace a.storedShard.IdHorizonMs => a.storedShard.IdHorizonMs+a.config.IDRetention.Milliseconds()
	//mutation:G7.durableHorizon replace storedShard => proposedShard
	start, end := cmp.Or(a.statusCursor, record.StatusKeyPrefix), record.GetStatusKey(record.ID{High: uint64(a.storedShard.IdHorizonMs) << 16})
	if start >= end {
		return
	}
	s := a.scanner.newScan(start, end, a.visitStatusRecord, func() { a.isStatusScanRunning = false })
	s.request.Limit, a.isStatusScanRunning = a.config.getSmallPageSize(), true
	s.request.IsRelaxed = true // Every idle shard repeats this scan. A later one visits a record that it omits (G8).
	s.finishPage = func(entries []kv.Entry) {
		if a.statusCursor = end; s.hasMore {
			//mutation:G7.pacing replace a.getStatusPause(entries) => 0
			a.statusCursor, s.pageInterval = s.request.Start, a.getStatusPause(entries)
		}
		a.pageDeletionCount, a.hasFoundStatus = 0, len(entries) > 0
		a.proposedShard.StatusScan = &record.ScanProgress{Cursor: []byte(cmp.Or(a.keptCursor, a.statusCursor)), DueTs: dueTs}
	}
	if a.hasFoundStatus {
		a.scheduleAfter(a.config.scaleByShard(a.config.CollectInterval/4), s.readPage)
	} else { // Idle shards share their wake-ups.
		s.readPage()
	}
}

// getStatusPause paces the deletions by the times in the IDs of a page, so that they are spread as the commits were.
// They are 1.5 times as fast, and faster the further the page trails idHorizon.
func (a *Agent) getStatusPause(entries []kv.Entry) time.Duration {
	interval, lag := a.config.CollectInterval, a.getStatusLag(entries[len(entries)-1].Key)
	span := (a.getStatusLag(entries[0].Key) - lag) / time.Duration(len(entries)) * time.Duration(a.pageDeletionCount)
	speedup := min(max(1.5, float64(lag)/float64(interval)), maxStatusSpeedup)
	return min(time.Duration(float64(span)/speedup), interval/4)
}

// getStatusLag returns how far the ID of a status key is below the stored idHorizon.
func (a *Agent) getStatusLag(storeKey string) time.Duration {
	return time.Duration(a.storedShard.IdHorizonMs-record.GetStatusKeyTimeMs(storeKey)) * time.Millisecond
}

// visitStatusRecord deletes the record of an ID below the stored idHorizon, unless a version needs it.
func (a *Agent) visitStatusRecord(s *scan, entry kv.Entry) bool {
	var status record.Status
	if !a.decodeRecord(entry.Key, entry.Value, &status) {
		return true
	}
	if status.State == record.Status_COMMITTED && !a.isResolvedEverywhere(entry.Key, &status) {
		a.countPath(pathStatusKept)
		a.keepStatusRecord(entry.Key)
		return true
	}
	a.countPath(pathStatusDeleted)
	a.pageDeletionCount++
	s.deleteEntry(entry, func() { a.keepStatusRecord(entry.Key) })
	return true
}

func (a *Agent) keepStatusRecord(storeKey string) {
	if a.keptCursor == "" || storeKey < a.keptCursor {
		a.keptCursor, a.keptVisitAt = storeKey, a.now+min(a.getStatusLag(storeKey)/keptAgeDivisor, statusRescanPeriod*a.config.CollectInterval)
	}
}

// isResolvedEverywhere reports whether every version of a committed transaction is durably resolved.
func (a *Agent) isResolvedEverywhere(storeKey string, status *record.Status) bool {
	isListed := func(unresolved *record.UnresolvedVersion) bool {
		attempt := unresolved.Attempt.Decode()
		//mutation:G7.listed false
		return attempt.Nonce == status.AttemptNonce && record.GetStatusKey(attempt.ID) == storeKey
	}
	//mutation:G7.writtenShards replace WrittenShards => WrittenShards[:min(len(status.WrittenShards), 1)]
	//mutation:G7.onlyWrittenShards before for shard := range a.config.ShardCount { status.WrittenShards = append(status.WrittenShards, uint32(shard)) }
	for _, shard := range status.WrittenShards {
		resolvedState := a.findResolvedState(int(shard))
		//mutation:G7.settled false 1 of 2
		//mutation:G7.sameCopy replace resolvedState.GetUnresolvedVersions => a.environment.GetResolvedState(int(shard)).GetUnresolvedVersions
		if resolvedState.GetResolvedTs() < status.CommitTs || slices.ContainsFunc(resolvedState.GetUnresolvedVersions(), isListed) {
			return false
		}
	}
	return true
}

// findResolvedState returns the newest known copy for shard, or nil.
func (a *Agent) findResolvedState(shard int) *record.ResolvedState {
	if shard == a.config.Shard {
		return a.GetResolvedState()
	}
	return a.environment.GetResolvedState(shard)
}
