package feedlog

import (
	"cmp"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/protocol/record"
)

// sealer copies the committed entries to the segments of their feeds (F4), in one round of writes at a time.
type sealer struct {
	committed      []*entry
	committedBytes int
	// sealTimerNumber identifies the only timer that may start a round. isSealDue reports that it has no delay, or has fired.
	sealTimerNumber uint64
	isSealDue       bool
	// isSealing reports that a round is scheduled or in progress.
	isSealing bool
	// segmentCount counts the writes in flight.
	segmentCount int
	// isBulk is that of their calls of CreateRecord.
	isBulk bool
}

// maxBulkRecords is the size of a round, in units of TargetRecordBytes, from which its batches are concurrent. One at a
// time, they have evidently fallen behind the Prepares.
const maxBulkRecords = 256

func (l *Log) addCommittedEntry(e *entry) {
	l.committed, l.committedBytes = append(l.committed, e), l.committedBytes+e.sizeBytes
	l.scheduleSeal()
}

func (l *Log) scheduleSeal() {
	isDue, delay := l.committedBytes >= l.config.TargetRecordBytes/2, l.config.SealDelay
	if len(l.committed) == 0 || l.isSealing && (l.isSealDue || !isDue) {
		return
	}
	if isDue { // Small rounds delay other writes less, and free the prepare records sooner.
		delay = 0
	}
	l.isSealing, l.isSealDue, l.sealTimerNumber = true, isDue, l.sealTimerNumber+1
	number := l.sealTimerNumber
	l.environment.ScheduleAfter(delay, func() {
		if number == l.sealTimerNumber {
			l.sealEntries()
		}
	})
}

func (l *Log) sealEntries() {
	sealed, sizeBytes := l.committed, l.committedBytes
	l.committed, l.committedBytes, l.segmentCount, l.isSealDue = make([]*entry, 0, len(sealed)), 0, 1, true
	slices.SortFunc(sealed, func(x, y *entry) int { return cmp.Compare(x.commitTs, y.commitTs) })
	l.isBulk = sizeBytes > l.config.TargetRecordBytes && sizeBytes < maxBulkRecords*l.config.TargetRecordBytes
	countSegment := func() {
		l.segmentCount--
		if l.segmentCount == 0 {
			l.finishSeal(sealed)
		}
	}
	for _, feed := range l.stored.Catalog.Feeds {
		l.writeSegments(feed, sealed, countSegment)
	}
	countSegment()
}

func (l *Log) finishSeal(sealed []*entry) {
	for _, e := range sealed {
		l.finishEntry(e)
	}
	l.unfinished = slices.DeleteFunc(l.unfinished, func(e *entry) bool { return e.isFinished })
	l.proposeLoggedTs()
	l.isSealing = false
	l.scheduleSeal()
}

// writeSegments calls done once for each segment that it adds to segmentCount.
func (l *Log) writeSegments(feed *record.Feed, sealed []*entry, done func()) {
	changes, block, sizeBytes := make([]record.Change, len(sealed)), &record.ChangeBlock{}, 0
	var sources []*prepareRecord
	for index, e := range sealed {
		change := &changes[index]
		change.Timestamp, change.Writes = e.commitTs, selectWrites(e.change.Writes, feed.KeyPrefix)
		if len(change.Writes) == 0 {
			continue
		}
		// With the nonce, a consumer could retract the attempt's writes of other keys (A5).
		//mutation:A5.nonce replace record.Attempt{ID: e.change.Attempt.Decode().ID}.Encode() => e.change.Attempt
		change.Attempt = record.Attempt{ID: e.change.Attempt.Decode().ID}.Encode()
		//mutation:F4.span false 2 of 3
		if sizeBytes > 0 && (e.commitTs-block.Changes[0].Timestamp > maxSegmentSpan || sizeBytes+e.sizeBytes > l.config.TargetRecordBytes) {
			l.writeSegment(feed.Id, block, sources, done)
			block.Changes, sources, sizeBytes = block.Changes[:0], sources[:0], 0
		}
		block.Changes, sources, sizeBytes = append(block.Changes, change), append(sources, e.container), sizeBytes+e.sizeBytes
	}
	if sizeBytes > 0 {
		l.writeSegment(feed.Id, block, sources, done)
	}
}

func selectWrites(writes []*record.KeyWrite, keyPrefix string) []*record.KeyWrite {
	isOutside := func(write *record.KeyWrite) bool { return !strings.HasPrefix(write.Key, keyPrefix) }
	if !slices.ContainsFunc(writes, isOutside) {
		return writes
	}
	return slices.DeleteFunc(slices.Clone(writes), isOutside)
}

func (l *Log) writeSegment(feedID uint64, block *record.ChangeBlock, sources []*prepareRecord, done func()) {
	_, log := findFeed(l.proposed, feedID)
	l.recordCount++
	storeKey := segmentKey{feedID, block.Changes[0].Timestamp, l.epoch, l.recordCount, getLastTs(block), log.GetEndOffset()}.formatStoreKey()
	sizeBytes := block.SizeVT()
	l.proposeLog(feedID, false, func(log *record.FeedLog) { log.EndOffset += uint64(len(storeKey) + 1 + sizeBytes) })
	sourceKeys := l.listSourceKeys(sources, sizeBytes)
	l.segmentCount++
	//mutation:F4.durable before l.environment.ScheduleAfter(0, done); done = func() {}
	l.environment.CreateRecord(storeKey, block, sourceKeys, l.isBulk, done) // The key is unique, so after a mismatch a duplicate has applied.
}

// listSourceKeys returns the distinct keys of the prepare records from which the latest segment is copied. It returns
// nil if reading them would cost the store's replicas more than receiving the segment.
func (l *Log) listSourceKeys(sources []*prepareRecord, segmentBytes int) (keys []string) {
	const minSegmentBytes, maxSourceFactor = 1 << 10, 4
	sourceBytes := 0
	for _, source := range sources {
		if source.lastSegmentNumber != l.recordCount {
			source.lastSegmentNumber, keys, sourceBytes = l.recordCount, append(keys, source.storeKey), sourceBytes+source.sizeBytes
		}
	}
	if segmentBytes < minSegmentBytes || sourceBytes > maxSourceFactor*segmentBytes {
		return nil
	}
	return keys
}
