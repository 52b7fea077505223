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
	l.recordSealSize(sizeBytes, sealed[len(sealed)-1].commitTs)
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

// segment is an unwritten segment. sources has the prepare record of each change.
type segment struct {
	block   record.ChangeBlock
	sources []*prepareRecord
	// endOffset is the feed's EndOffset after it.
	endOffset uint64
}

// writeSegments calls done once for each segment that it adds to segmentCount.
func (l *Log) writeSegments(feed *record.Feed, sealed []*entry, done func()) {
	segments, serviceTimeMs := l.buildSegments(feed.KeyPrefix, sealed), uint64(l.getServiceTime().Milliseconds())
	_, log := findFeed(l.proposed, feed.Id)
	endOffset := log.GetEndOffset()
	for _, s := range segments {
		s.block.ServiceTimeMs = serviceTimeMs
		endOffset += uint64(segmentKeyBytes + 1 + s.block.SizeVT())
		s.endOffset = endOffset
	}
	for index, s := range segments {
		last := index // No part of a transaction counts as later than another (F7).
		//mutation:F7.ownSize false 1 of 2
		for last+1 < len(segments) && segments[last+1].block.Changes[0].Timestamp == getLastTs(&s.block) {
			last++
		}
		l.recordCount++
		key := segmentKey{feed.Id, s.block.Changes[0].Timestamp, l.epoch, l.recordCount, getLastTs(&s.block), segments[last].endOffset}
		l.writeSegment(key, s, done)
	}
	if len(segments) > 0 {
		l.proposeLog(feed.Id, false, func(log *record.FeedLog) { log.EndOffset = endOffset })
	}
}

// buildSegments divides the writes of sealed under keyPrefix.
func (l *Log) buildSegments(keyPrefix string, sealed []*entry) (segments []*segment) {
	changes := make([]record.Change, len(sealed))
	var current *segment
	sizeBytes := 0
	for index, e := range sealed {
		change := &changes[index]
		change.Timestamp, change.Writes = e.commitTs, selectWrites(e.change.Writes, keyPrefix)
		if len(change.Writes) == 0 {
			continue
		}
		// With the nonce, a consumer could retract the attempt's writes of other keys (A5).
		//mutation:A5.nonce replace record.Attempt{ID: e.change.Attempt.Decode().ID}.Encode() => e.change.Attempt
		change.Attempt = record.Attempt{ID: e.change.Attempt.Decode().ID}.Encode()
		//mutation:F4.span false 2 of 3
		if current == nil || e.commitTs-current.block.Changes[0].Timestamp > maxSegmentSpan || sizeBytes+e.sizeBytes > l.config.TargetRecordBytes {
			current, sizeBytes = &segment{}, 0
			segments = append(segments, current)
		}
		current.block.Changes, current.sources = append(current.block.Changes, change), append(current.sources, e.container)
		sizeBytes += e.sizeBytes
	}
	return segments
}

func selectWrites(writes []*record.KeyWrite, keyPrefix string) []*record.KeyWrite {
	isOutside := func(write *record.KeyWrite) bool { return !strings.HasPrefix(write.Key, keyPrefix) }
	if !slices.ContainsFunc(writes, isOutside) {
		return writes
	}
	return slices.DeleteFunc(slices.Clone(writes), isOutside)
}

func (l *Log) writeSegment(key segmentKey, s *segment, done func()) {
	sourceKeys := l.listSourceKeys(s.sources, s.block.SizeVT())
	l.segmentCount++
	//mutation:F4.durable before l.environment.ScheduleAfter(0, done); done = func() {}
	l.environment.CreateRecord(key.formatStoreKey(), &s.block, sourceKeys, l.isBulk, done) // The key is unique, so after a mismatch a duplicate has applied.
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
