package agent

import (
	"cmp"
	"slices"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// fullStatusScanPeriod is the number of status scans after which one starts from the oldest ID
// again, to find the records that delayed CASes recreated (G8).
const fullStatusScanPeriod = 16

// collector holds the state of garbage collection (G5 to G8).
type collector struct {
	// isScanned reports that every version of an earlier epoch that may be acknowledged is in memory.
	isScanned bool
	// statusCursor is the store key below which the last status scan left no record.
	statusCursor        string
	statusScanCount     int
	isStatusScanRunning bool
}

func (a *Agent) startCollector() {
	a.scanDataRecords()
	a.scheduleAfter(a.config.CollectInterval, a.collectGarbage)
}

func (a *Agent) collectGarbage() {
	// The agents of one host run at the same times, so that the writes of idle shards share a sync.
	a.scheduleAfter(a.config.CollectInterval-a.now%a.config.CollectInterval, a.collectGarbage)
	if a.isScanned {
		a.proposeSettled()
	}
	a.proposeHorizon()
	a.expirePins()
	for k := range a.activeKeys.iterateValues() {
		if k.hasTombstone() && !k.hasWork() && a.canDeleteTombstone(k) {
			a.requestWrite(k)
		}
	}
	a.collectStatusRecords()
}

// proposeSettled implements G5.
func (a *Agent) proposeSettled() {
	previousTs, lag := a.proposedShard.Settled.GetSettledTs(), hlc.ConvertDuration(a.config.HistoryRetention)
	settledTs := max(previousTs, max(a.clock.Read(), lag)-lag)
	var exceptions []*record.Exception
	for k := range a.activeKeys.iterateValues() {
		for _, v := range k.unsettled {
			if v.stored.PrepareTs <= settledTs {
				exceptions = append(exceptions, &record.Exception{Key: k.key, Attempt: v.stored.Attempt, PrepareTs: v.stored.PrepareTs})
			}
		}
	}
	if len(exceptions) > a.config.MaxExceptions {
		a.countPath(pathExceptionsFull)
		slices.SortStableFunc(exceptions, func(x, y *record.Exception) int { return cmp.Compare(x.PrepareTs, y.PrepareTs) })
		settledTs = max(previousTs, exceptions[a.config.MaxExceptions].PrepareTs-1)
		exceptions = slices.DeleteFunc(exceptions, func(exception *record.Exception) bool { return exception.PrepareTs > settledTs })
	}
	if len(exceptions) > 0 {
		a.countPath(pathExceptionsListed)
	}
	a.proposedShard.Settled = &record.Settled{SettledTs: settledTs, Exceptions: exceptions}
	a.proposeCeiling(settledTs) // O2
	a.isShardDirty = true
}

// collectStatusRecords implements G7. It bypasses the status cache: a cached record that was
// deleted behaves as at a deposed agent.
func (a *Agent) collectStatusRecords() {
	if a.isStatusScanRunning {
		return
	}
	if a.statusScanCount%fullStatusScanPeriod == 0 {
		a.statusCursor = record.StatusKeyPrefix
	}
	a.statusScanCount++
	start, end := a.statusCursor, record.GetStatusKey(record.ID{High: uint64(a.storedShard.IdHorizonMs) << 16})
	if start >= end {
		return
	}
	a.statusCursor, a.isStatusScanRunning = end, true
	a.startScan(start, end, 0, a.visitStatusRecord, func() { a.isStatusScanRunning = false })
}

// visitStatusRecord deletes the record of an ID below the stored idHorizon, unless a version needs it.
func (a *Agent) visitStatusRecord(s *scan, entry kv.Entry) bool {
	keepRecord := func() { a.statusCursor = min(a.statusCursor, entry.Key) }
	var status record.Status
	if !a.decodeRecord(entry.Key, entry.Value, &status) {
		return true
	}
	if status.State == record.Status_COMMITTED && !a.isSettledEverywhere(entry.Key, &status) {
		a.countPath(pathStatusKept)
		keepRecord()
		return true
	}
	a.countPath(pathStatusDeleted)
	s.deleteEntry(entry, keepRecord)
	return true
}

// isSettledEverywhere reports whether every version of a committed transaction is durably resolved.
func (a *Agent) isSettledEverywhere(storeKey string, status *record.Status) bool {
	isListed := func(exception *record.Exception) bool {
		attempt := exception.Attempt.Decode()
		return attempt.Nonce == status.AttemptNonce && record.GetStatusKey(attempt.ID) == storeKey
	}
	for _, shard := range status.WrittenShards {
		settled := a.GetSettled()
		if int(shard) != a.config.Shard {
			settled = a.environment.GetSettled(int(shard))
		}
		if settled.GetSettledTs() < status.CommitTs || slices.ContainsFunc(settled.GetExceptions(), isListed) {
			return false
		}
	}
	return true
}
