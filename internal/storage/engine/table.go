package engine

import (
	"bytes"
	"hash/maphash"
)

const (
	// recordOverheadBytes approximates the slots and the allocation padding of one record.
	recordOverheadBytes = 96
	minSlotCount        = 16
	maxReadCount        = 3
	// maxMoveCount bounds the records that one call of releaseMemory moves.
	maxMoveCount = 256
	// maxExtraEvictedBytes bounds what an insertion evicts in addition to its own size.
	maxExtraEvictedBytes = 32 << 10
	// clockStride is odd, so the clock hand visits every slot. A hand that moved to the adjacent slot
	// would leave the slots ahead of it much fuller than the average, and make probes long.
	clockStride    = 0x9E3779B1
	epochsPerShare = 16
	// A record is a recent write for recentEpochCount epochs after its own. A follower's epochs do not
	// coincide with its leader's, so it retains the record for one more.
	recentEpochCount = 1
)

var hashSeed = maphash.MakeSeed()

func hashKey(key string) uint32 { return uint32(maphash.String(hashSeed, key)) }

func getRecordBytes(record Record) int { return recordOverheadBytes + len(record) }

// slot has no pointer, so the garbage collector does not scan the table.
type slot struct {
	cell // Unused in an empty slot.
	// sequence numbers the records in the order in which they became dirty. It is 0 for a record that
	// was read from the files.
	sequence uint64
	hash     uint32
	// writeEpoch is the table's writeEpoch at the last write of the record.
	writeEpoch uint16
	// readCount is the number of passes of the clock hand that the record survives.
	readCount uint8
	isPatch   bool
}

// recordTable is a write-back cache: a hash table with linear probing and CLOCK eviction. A record is
// dirty until a flush takes it, then flushing, then clean. Only clean records are evicted.
//
// It is not a Go map because a lookup is bound by memory latency: a slot takes one cache miss, and
// the misses of a batch overlap.
type recordTable struct {
	TableLimits

	arena                   arena
	slots                   []slot
	recordCount, totalBytes int
	clockHand               uint32
	// writeEpoch advances each time that ShareBytes/epochsPerShare have become dirty, but only while
	// a follower cannot hold all records. epochBytes is the progress of the current epoch.
	writeEpoch uint16
	epochBytes int

	// dirty holds the records with the sequences after flushingSequence. Those through cleanSequence are clean.
	dirty []cell
	// replacedCells are free once the flush in progress has read them.
	replacedCells                   []cell
	flushingSequence, cleanSequence uint64
	dirtyBytes, flushingBytes       int

	// prefetchSum keeps the compiler from removing the loads of prefetchRecords.
	prefetchSum byte
}

func newRecordTable(limits TableLimits) recordTable {
	return recordTable{TableLimits: limits, slots: make([]slot, minSlotCount)}
}

func (t *recordTable) getMask() uint32 { return uint32(len(t.slots) - 1) }

// findIndex returns the index of the slot of key, or of the empty slot in which to insert it.
func (t *recordTable) findIndex(key string, hash uint32) uint32 {
	for index, mask := hash, t.getMask(); ; index++ {
		if s := &t.slots[index&mask]; !s.isUsed() || (s.hash == hash && t.arena.getRecord(s.cell).GetKey() == key) {
			return index & mask
		}
	}
}

func (t *recordTable) findSlot(key string, hash uint32) *slot {
	return &t.slots[t.findIndex(key, hash)]
}

func (t *recordTable) evictIfClean(key string) {
	if index := t.findIndex(key, hashKey(key)); t.slots[index].isUsed() && t.slots[index].sequence <= t.cleanSequence {
		t.removeSlot(index)
	}
}

// prefetchRecords loads the first slot of each lookup and then its record. The loads of one loop
// are independent, so the processor waits for them together. There are at most prefetchCount lookups.
func (t *recordTable) prefetchRecords(lookups []Lookup) {
	mask, sum := t.getMask(), byte(0)
	for index := range lookups {
		sum += byte(t.slots[lookups[index].hash&mask].hash)
	}
	var records [prefetchCount]Record
	for index := range lookups {
		hash := lookups[index].hash
		probe := hash
		for t.slots[probe&mask].isUsed() && t.slots[probe&mask].hash != hash {
			probe++
		}
		if s := &t.slots[probe&mask]; s.isUsed() {
			records[index] = t.arena.getRecord(s.cell)
		}
	}
	t.prefetchSum = sum + loadFirstBytes(records[:len(lookups)])
}

// loadFirstBytes brings the start of each record into the processor's cache. Loading more gained nothing.
//
//go:noinline
func loadFirstBytes(records []Record) (sum byte) {
	for _, record := range records {
		if len(record) > 0 {
			sum += record[0]
		}
	}
	return sum
}

// isRecentWrite reports whether the table of a follower probably still has the record of s.
func (t *recordTable) isRecentWrite(s *slot) bool {
	return s.sequence != 0 && t.writeEpoch-s.writeEpoch <= recentEpochCount
}

// copyRecord returns a record that stays valid while the table changes. buffer may be nil.
func copyRecord(stored Record, buffer *RecordBuffer) Record {
	switch {
	case len(stored) > maxCellBytes:
		return stored
	case buffer == nil:
		return bytes.Clone(stored)
	default:
		return append(buffer.takeBytes(len(stored)), stored...)
	}
}

// putClean caches a record from the files unless the table has its whole state or an unflushed patch, and returns the key's record.
func (t *recordTable) putClean(record Record, hash uint32) Record {
	s := t.findSlot(record.GetKey(), hash)
	switch {
	case s.isPatch && s.sequence > t.cleanSequence:
		return record
	case s.isPatch:
		t.evictIfClean(record.GetKey())
		s = t.findSlot(record.GetKey(), hash)
	case s.isUsed():
		return copyRecord(t.arena.getRecord(s.cell), nil)
	}
	*s = slot{cell: t.arena.storeRecord(record, t.ShareBytes), hash: hash}
	t.recordCount++
	t.totalBytes += getRecordBytes(record)
	t.enforceLimits(getRecordBytes(record) + maxExtraEvictedBytes)
	return record
}

// putDirty stores a written record, and reports whether it replaces one of a present key.
func (t *recordTable) putDirty(record Record, hash uint32) (wasPresent bool) {
	s, previousBytes := t.findSlot(record.GetKey(), hash), 0
	if s.isUsed() {
		previous := t.arena.getRecord(s.cell)
		previousBytes, wasPresent = getRecordBytes(previous), previous.GetVersion() != 0
	}
	switch {
	case !s.isUsed():
		t.recordCount++
	case s.sequence > t.cleanSequence && s.sequence <= t.flushingSequence:
		t.replacedCells = append(t.replacedCells, s.cell)
	default:
		t.arena.freeCell(s.cell)
	}
	s.cell = t.arena.storeRecord(record, t.ShareBytes)
	if t.totalBytes -= previousBytes; s.sequence > t.flushingSequence {
		t.dirty[s.sequence-t.flushingSequence-1] = s.cell
		t.dirtyBytes -= previousBytes
	} else {
		t.dirty = append(t.dirty, s.cell)
		s.sequence = t.flushingSequence + uint64(len(t.dirty))
		t.advanceEpoch(getRecordBytes(record))
	}
	s.hash, s.writeEpoch, s.isPatch = hash, t.writeEpoch, record.IsPatch()
	t.totalBytes += getRecordBytes(record)
	t.dirtyBytes += getRecordBytes(record)
	t.enforceLimits(getRecordBytes(record) + maxExtraEvictedBytes)
	return wasPresent
}

// releaseMemory moves some records so that the arena shrinks. No record may move while a flush reads them.
func (t *recordTable) releaseMemory() {
	if t.flushingSequence != t.cleanSequence {
		return
	}
	t.arena.releaseChunks(maxMoveCount, func(key string) {
		s := t.findSlot(key, hashKey(key))
		previous := s.cell
		s.cell = t.arena.storeRecord(t.arena.getRecord(previous), t.ShareBytes)
		if t.arena.freeCell(previous); s.sequence > t.flushingSequence {
			t.dirty[s.sequence-t.flushingSequence-1] = s.cell
		}
	})
}

func (t *recordTable) advanceEpoch(writtenBytes int) {
	if t.totalBytes < t.FollowerCapacityBytes/8*7 {
		return
	}
	if t.epochBytes += writtenBytes; t.epochBytes > t.ShareBytes/epochsPerShare {
		t.writeEpoch, t.epochBytes = t.writeEpoch+1, 0
	}
}

// startFlush returns a function that lists the dirty records without access to the table. They are valid until finishFlush.
func (t *recordTable) startFlush() (listRecords func() []Record) {
	cells, arena := t.dirty, t.arena
	t.flushingSequence += uint64(len(cells))
	t.dirty, t.dirtyBytes, t.flushingBytes = nil, 0, t.dirtyBytes
	return func() []Record {
		records := make([]Record, len(cells))
		for index, c := range cells {
			records[index] = arena.getRecord(c)
		}
		return records
	}
}

func (t *recordTable) finishFlush() {
	for _, replaced := range t.replacedCells {
		t.arena.freeCell(replaced)
	}
	overflowBytes := max(t.flushingBytes-t.ShareBytes, 0)
	t.cleanSequence, t.flushingBytes, t.replacedCells = t.flushingSequence, 0, nil
	t.enforceLimits(overflowBytes)
}

// enforceLimits grows the table, and evicts until it fits or maxEvictedBytes are free. Clean records
// always get a quarter of the share, so that the clock hand finds one soon.
func (t *recordTable) enforceLimits(maxEvictedBytes int) {
	targetBytes := max(t.CapacityBytes, t.dirtyBytes+t.flushingBytes+t.ShareBytes/4, t.totalBytes-maxEvictedBytes)
	for t.totalBytes > targetBytes {
		t.clockHand += clockStride
		switch s := &t.slots[t.clockHand&t.getMask()]; {
		case !s.isUsed() || s.sequence > t.cleanSequence:
		case s.readCount > 0:
			s.readCount--
		default:
			t.removeSlot(t.clockHand & t.getMask())
		}
	}
	if 3*t.recordCount > 2*len(t.slots) {
		t.growSlots()
	}
}

// evictOldRecords evicts the clean records in the slots [start, end) that are not recent writes. It reads
// no record, so it is much faster than the clock hand.
func (t *recordTable) evictOldRecords(start, end int) {
	for index := start; index < min(end, len(t.slots)); {
		s := &t.slots[index]
		if s.isUsed() && s.sequence <= t.cleanSequence && (s.sequence == 0 || t.writeEpoch-s.writeEpoch > recentEpochCount+1) {
			t.removeSlot(uint32(index)) // Another record may take the slot.
		} else {
			index++
		}
	}
}

// removeSlot moves later slots back, so that no probe sequence contains an empty slot.
func (t *recordTable) removeSlot(hole uint32) {
	t.recordCount--
	t.totalBytes -= recordOverheadBytes + t.arena.getLength(t.slots[hole].cell)
	t.arena.freeCell(t.slots[hole].cell)
	mask := t.getMask()
	for index := (hole + 1) & mask; t.slots[index].isUsed(); index = (index + 1) & mask {
		if (index-t.slots[index].hash)&mask >= (index-hole)&mask {
			t.slots[hole], hole = t.slots[index], index
		}
	}
	t.slots[hole] = slot{}
}

func (t *recordTable) growSlots() {
	previous := t.slots
	t.slots = make([]slot, 2*len(previous))
	mask := t.getMask()
	for _, moved := range previous {
		if !moved.isUsed() {
			continue
		}
		index := moved.hash & mask
		for t.slots[index].isUsed() {
			index = (index + 1) & mask
		}
		t.slots[index] = moved
	}
}
