package feedlog

import (
	"cmp"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// Waiter is told when the entries of an Attempt are stored.
type Waiter interface{ WakePrepares() }

// Attempt holds the entries of one undecided attempt.
type Attempt struct {
	Waiter  Waiter
	entries []*entry
	// catalog is the one for which this agent has logged the attempt, or nil.
	catalog       *record.FeedCatalog
	unstoredCount int
	// These save allocations: most attempts have one entry, with one write.
	firstEntry    entry
	inlineEntries [1]*entry
	firstWrite    record.KeyWrite
	inlineWrites  [1]*record.KeyWrite
}

// IsStored reports whether a Prepare of a may be acknowledged (F3). a may be nil.
func (a *Attempt) IsStored() bool { return a == nil || a.unstoredCount == 0 }

// entry is a change in a prepare record. It is finished once it has aborted, or is in the segments.
type entry struct {
	// change has the prepareTs.
	change     record.Change
	attempt    *Attempt
	container  *prepareRecord
	commitTs   hlc.Timestamp
	sizeBytes  int
	isFinished bool
}

// prepareRecord is overwritten or deleted only when all its entries are finished.
type prepareRecord struct {
	storeKey     string
	storeVersion kv.Version
	// sizeBytes is about that of the last write.
	sizeBytes int
	// lastSegmentNumber identifies the last segment that has listed the record as a source.
	lastSegmentNumber uint64
	// useCount counts the unfinished entries, and a write in flight.
	useCount int
	// firstTs is at or below each prepareTs that the store may have in the record.
	firstTs hlc.Timestamp
	// isInherited reports that an earlier owner has written the record. Its key is not written again.
	isInherited bool
	// unwritten holds the entries of the next write, or of the one in flight.
	unwritten []*entry
}

type prepareRecords struct {
	// openRecord collects the entries of the current Flush, which have openBytes.
	openRecord *prepareRecord
	openBytes  int
	// recordsByKey holds every record that is in use or free.
	recordsByKey map[string]*prepareRecord
	// freeRecords is a stack. Its first staleCount elements have not been used since the last pass of F7.
	freeRecords  []*prepareRecord
	staleCount   int
	scratchBlock record.ChangeBlock
}

// IsLogging reports whether the shard has a feed.
func (l *Log) IsLogging() bool { return len(l.stored.GetLogs()) > 0 }

// LogPrepare implements F3 for a Prepare that has executed. A large one gets records of its own.
func (l *Log) LogPrepare(prepare *message.PrepareRequest, getAttempt func() *Attempt) {
	if !slices.ContainsFunc(prepare.Keys, l.isLoggedWrite) {
		return
	}
	attempt := getAttempt()
	//mutation:F3.logAgain replace attempt.catalog == l.stored.Catalog => len(attempt.entries) > 0
	if attempt.catalog == l.stored.Catalog {
		return
	}
	attempt.catalog = l.stored.Catalog
	writes, sizeBytes := l.selectLoggedWrites(prepare, attempt)
	if l.openBytes+sizeBytes > l.config.TargetRecordBytes {
		l.WriteOpenRecord()
	}
	if sizeBytes <= l.config.TargetRecordBytes {
		l.addOpenEntry(attempt, prepare.Attempt, writes, sizeBytes)
		return
	}
	for len(writes) > 0 {
		count, entryBytes := 1, writes[0].SizeVT()
		for ; count < len(writes) && entryBytes+writes[count].SizeVT() <= l.config.TargetRecordBytes; count++ {
			entryBytes += writes[count].SizeVT()
		}
		l.addOpenEntry(attempt, prepare.Attempt, writes[:count], entryBytes)
		l.writeRecord(true)
		writes = writes[count:]
	}
}

func (l *Log) isLoggedWrite(key *message.KeyPrepare) bool {
	hasKey := func(feed *record.Feed) bool { return strings.HasPrefix(key.Key, feed.KeyPrefix) }
	return len(key.Operations) > 0 && slices.ContainsFunc(l.stored.Catalog.Feeds, hasKey)
}

func (l *Log) selectLoggedWrites(prepare *message.PrepareRequest, attempt *Attempt) (writes []*record.KeyWrite, sizeBytes int) {
	for _, key := range prepare.Keys {
		if !l.isLoggedWrite(key) {
			continue
		}
		write := &attempt.firstWrite
		if write.Key == "" {
			writes = attempt.inlineWrites[:0]
		} else {
			write = &record.KeyWrite{}
		}
		write.Key, write.Operations = key.Key, key.Operations
		writes, sizeBytes = append(writes, write), sizeBytes+write.SizeVT()
	}
	return writes, sizeBytes
}

func (l *Log) addOpenEntry(attempt *Attempt, encoded *record.AttemptRef, writes []*record.KeyWrite, sizeBytes int) {
	if l.openRecord == nil {
		l.openRecord = l.allocateRecord()
		l.openRecord.useCount++
	}
	added := l.addEntry(attempt, l.openRecord, encoded, l.clock.Tick())
	added.change.Writes, added.sizeBytes = writes, sizeBytes
	l.openRecord.unwritten, l.openBytes = append(l.openRecord.unwritten, added), l.openBytes+sizeBytes
	attempt.unstoredCount++
}

func (l *Log) addEntry(attempt *Attempt, container *prepareRecord, encoded *record.AttemptRef, prepareTs hlc.Timestamp) *entry {
	added := &attempt.firstEntry
	if attempt.entries == nil {
		attempt.entries = attempt.inlineEntries[:0]
	} else {
		added = &entry{}
	}
	added.attempt, added.container = attempt, container
	added.change.Attempt, added.change.Timestamp = encoded, prepareTs
	attempt.entries, l.unfinished = append(attempt.entries, added), append(l.unfinished, added)
	container.useCount++
	return added
}

// allocateRecord prefers the record that was freed last. Overwriting it needs no deletion.
func (l *Log) allocateRecord() (allocated *prepareRecord) {
	if last := len(l.freeRecords) - 1; last >= 0 {
		allocated, l.freeRecords, l.staleCount = l.freeRecords[last], l.freeRecords[:last], min(l.staleCount, last)
		return allocated
	}
	l.recordCount++
	return l.addRecord(&prepareRecord{storeKey: formatKey(PrepareKeyPrefix, l.epoch, l.recordCount), firstTs: l.clock.Read()})
}

func (l *Log) addRecord(added *prepareRecord) *prepareRecord {
	if l.recordsByKey == nil {
		l.recordsByKey = map[string]*prepareRecord{}
	}
	l.recordsByKey[added.storeKey] = added
	return added
}

// WriteOpenRecord stores the entries of the current Flush.
func (l *Log) WriteOpenRecord() {
	if l.openRecord != nil {
		l.writeRecord(false)
	}
}

func (l *Log) writeRecord(isBulk bool) {
	written, block := l.openRecord, &l.scratchBlock
	written.sizeBytes = l.openBytes
	for _, e := range written.unwritten {
		block.Changes = append(block.Changes, &e.change)
	}
	l.environment.ReplaceRecord(written.storeKey, written.storeVersion, block, isBulk, func(version kv.Version) {
		written.storeVersion, written.firstTs = version, written.unwritten[0].change.Timestamp
		l.endWrite(written)
	}, func() bool {
		//mutation:O8.abandonEntries true
		//mutation:O8.unfinishedEntry false
		if slices.ContainsFunc(written.unwritten, func(e *entry) bool { return !e.isFinished }) {
			return false
		}
		l.endWrite(written)
		return true
	})
	clear(block.Changes)
	l.openRecord, l.openBytes, block.Changes = nil, 0, block.Changes[:0]
}

func (l *Log) endWrite(written *prepareRecord) {
	for _, e := range written.unwritten {
		e.attempt.unstoredCount--
		if waiter := e.attempt.Waiter; waiter != nil {
			waiter.WakePrepares()
		}
	}
	clear(written.unwritten)
	written.unwritten = written.unwritten[:0]
	//mutation:F3.overwrite before written.useCount += 1 << 20; l.freeRecords = append(l.freeRecords, written)
	l.releaseRecord(written)
}

func (l *Log) releaseRecord(released *prepareRecord) {
	released.useCount--
	switch {
	case released.useCount > 0:
	case released.isInherited:
		l.deletePrepareRecord(released)
	default:
		l.freeRecords = append(l.freeRecords, released)
	}
}

func (l *Log) deletePrepareRecord(deleted *prepareRecord) {
	l.environment.DeleteRecord(deleted.storeKey, deleted.storeVersion, func() { delete(l.recordsByKey, deleted.storeKey) })
}

func (l *Log) finishEntry(finished *entry) {
	finished.isFinished = true
	l.releaseRecord(finished.container)
}

// ResolveAttempt applies the outcome of attempt. commitTs is 0 if it has aborted or expired (F4).
func (l *Log) ResolveAttempt(attempt *Attempt, commitTs hlc.Timestamp) {
	attempt.Waiter = nil // The entries would keep its memory until they are sealed.
	for _, e := range attempt.entries {
		if commitTs < e.change.Timestamp { // Or else the attempt has committed without this copy, as in G2.
			l.finishEntry(e)
		} else {
			e.commitTs = commitTs
			l.addCommittedEntry(e)
		}
	}
}

// recoverEntries loads the prepare records of earlier owners (F5).
func (l *Log) recoverEntries() {
	l.scanRecords(PrepareKeyPrefix, formatKey(PrepareKeyPrefix, l.epoch), func(entries []kv.Entry, next func()) {
		for _, stored := range entries {
			block := l.decodeBlock(stored)
			if block == nil {
				return
			}
			l.recoverRecord(stored, block)
		}
		next()
	}, func() {
		slices.SortStableFunc(l.unfinished, func(x, y *entry) int { return cmp.Compare(x.change.Timestamp, y.change.Timestamp) })
		l.isRecovered = true
		l.scheduleTrim(0)
	})
}

func (l *Log) recoverRecord(stored kv.Entry, block *record.ChangeBlock) {
	container := l.addRecord(&prepareRecord{
		storeKey: stored.Key, storeVersion: stored.Version, useCount: 1, firstTs: block.Changes[0].Timestamp, isInherited: true,
		sizeBytes: len(stored.Value),
	})
	for _, change := range block.Changes {
		//mutation:F5.recoverEntries false
		if change.Timestamp > l.stored.LoggedTs {
			l.clock.Observe(change.Timestamp) // T1
			attempt := l.environment.TrackAttempt(change.Attempt)
			recovered := l.addEntry(attempt, container, change.Attempt, change.Timestamp)
			recovered.change.Writes, recovered.sizeBytes = change.Writes, change.SizeVT()
		}
	}
	l.releaseRecord(container)
}

// collectPrepareRecords deletes the unused records, and those that delayed CASes have created, and then calls done.
func (l *Log) collectPrepareRecords(done func()) {
	for _, stale := range l.freeRecords[:l.staleCount] {
		l.deletePrepareRecord(stale)
	}
	l.freeRecords = slices.Delete(l.freeRecords, 0, l.staleCount)
	l.staleCount = len(l.freeRecords)
	if len(l.recordsByKey) > 0 && l.trimCount%busyScanPeriod != 0 && l.purgeTs <= l.purgedTs {
		done()
		return
	}
	//mutation:F7.laterEpoch replace l.epoch+1 => l.epoch+1000
	l.scanRecords(PrepareKeyPrefix, formatKey(PrepareKeyPrefix, l.epoch+1), func(entries []kv.Entry, next func()) {
		//mutation:F7.recordInUse false predicate
		unknown := slices.DeleteFunc(slices.Clone(entries), func(stored kv.Entry) bool { return l.recordsByKey[stored.Key] != nil })
		l.deleteRecords(unknown, next)
	}, done)
}

// busyScanPeriod is the number of passes of F7 per scan of the prepare records, while some are in use.
const busyScanPeriod = 16
