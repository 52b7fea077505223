package engine

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Shard holds the keys of one shard. Its methods are safe for concurrent use, except that calls of
// Apply and InstallSnapshot must not overlap. Apply, FindCached and GetPressure perform no I/O.
type Shard struct {
	engine *Engine
	number uint32

	// These belong to the engine's merger.
	mergeRatio float64
	lastTrim   trimState

	// filePermit has an element while a goroutine changes the files. See lockFiles.
	filePermit chan struct{}
	// manifestMutex serializes the writes of the manifest file, and hasManifest reports that it exists.
	manifestMutex sync.Mutex
	hasManifest   atomic.Bool
	// generationMutex is held shared by a scan, and exclusively to start a generation.
	generationMutex sync.RWMutex

	// mutex guards the remaining fields. It is never held during I/O.
	mutex sync.Mutex
	table recordTable
	files *fileSet
	// generation changes whenever written records become clean. So a key that is not in the table has
	// not been written in this generation.
	generation uint64
	// state is the argument of the last Apply, or nil if a flush has taken it.
	state []byte
	// flushFraction is the dirty part of the share at which the next flush is due.
	flushFraction float64
	// The files may lack the keys in newKeys and flushingKeys. They have every other present key.
	newKeys, flushingKeys *keySet
	// firstKeys maps a first byte to a lower bound of the present keys in the files that start with it. A scan
	// thus passes the keys that are deleted in ascending order only once.
	firstKeys map[byte]string
	// cursors starts with the newest.
	cursors []scanCursor
	// snapshotReaders receive the output of each flush.
	snapshotReaders []*SnapshotReader
}

// lockFiles excludes other changes to the files until unlock is called.
func (s *Shard) lockFiles() (unlock func()) {
	s.filePermit <- struct{}{}
	return func() { <-s.filePermit }
}

// Lookup is the search for one key.
type Lookup struct {
	Key string
	// Record is nil until the state of the key is known.
	Record Record
	// IsRecentWrite reports that the other replicas probably have Record in memory.
	IsRecentWrite bool
	// isInArena marks, within findCached, a Record that is not yet a copy.
	isInArena bool
	hash      uint32
	// patch is the patch that the table had for a key that needs Load.
	patch Record
}

// LookupSet is a batch of lookups. It remembers what Load has read, so that a later FindCached
// succeeds even if the table has evicted those records.
type LookupSet struct {
	Lookups []Lookup
	// IsForWrite keeps the lookups from counting as reads. The read that preceded the write has counted.
	IsForWrite bool
	// AcceptsPatches lets FindCached return patches. Otherwise their keys need Load.
	AcceptsPatches bool
	generation     uint64
}

// AddKey adds a lookup. The key must not be empty.
func (l *LookupSet) AddKey(key string) {
	l.Lookups = append(l.Lookups, Lookup{Key: key, hash: hashKey(key)})
}

// FindCached sets each lookup to the current state of its key, and returns false if any needs Load.
func (s *Shard) FindCached(set *LookupSet) bool {
	return s.findCached(set, nil)
}

// BorrowCached is FindCached without allocations. If it returns true, set is valid only until the next use of buffer.
func (s *Shard) BorrowCached(set *LookupSet, buffer *RecordBuffer) bool {
	buffer.ReleaseRecords()
	return s.findCached(set, buffer)
}

func (s *Shard) findCached(set *LookupSet, buffer *RecordBuffer) bool {
	s.engine.budget.countRequest()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.searchTable(set, buffer)
}

// searchTable runs under the mutex.
func (s *Shard) searchTable(set *LookupSet, buffer *RecordBuffer) bool {
	for chunk := range slices.Chunk(set.Lookups, prefetchCount) {
		s.table.prefetchRecords(chunk)
	}
	isComplete := true
	for index := range set.Lookups {
		lookup := &set.Lookups[index]
		lookup.patch = nil
		switch found := s.table.findSlot(lookup.Key, lookup.hash); {
		case found.isPatch && !set.AcceptsPatches:
			if patch := s.table.arena.getRecord(found.cell); lookup.Record == nil || lookup.Record.IsPatch() || lookup.Record.GetVersion() != patch.GetVersion() {
				lookup.Record, lookup.patch, isComplete = nil, copyRecord(patch, nil), false
			}
			lookup.IsRecentWrite = false
		case found.isUsed():
			lookup.Record, lookup.IsRecentWrite, lookup.isInArena = s.table.arena.getRecord(found.cell), s.table.isRecentWrite(found), true
			if !set.IsForWrite && found.readCount < maxReadCount {
				found.readCount++
			}
		case s.files.isAfterLastKey(lookup.Key):
			lookup.Record, lookup.IsRecentWrite = absentRecord, false
		case lookup.Record == nil || lookup.Record.IsPatch() || set.generation != s.generation:
			lookup.Record, lookup.IsRecentWrite, isComplete = nil, false, false
		}
	}
	if set.generation = s.generation; !isComplete {
		buffer = nil
	}
	for index := range set.Lookups {
		if lookup := &set.Lookups[index]; lookup.isInArena {
			lookup.Record, lookup.isInArena = copyRecord(lookup.Record, buffer), false
		}
	}
	return isComplete
}

// Apply atomically stores records, in order, together with state, which must not be nil.
func (s *Shard) Apply(records []Record, state []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for chunk := range slices.Chunk(records, prefetchCount) {
		s.applyChunk(chunk)
	}
	s.state = state
}

// prefetchCount is the number of writes whose cache misses overlap.
const prefetchCount = 32

func (s *Shard) applyChunk(records []Record) {
	var lookups [prefetchCount]Lookup
	for index, record := range records {
		lookups[index].hash = hashKey(record.GetKey())
	}
	s.table.prefetchRecords(lookups[:len(records)])
	for index, record := range records {
		if wasPresent := s.table.putDirty(record, lookups[index].hash); !wasPresent && record.GetVersion() != 0 && !record.IsPatch() {
			s.newKeys.addKey(record.GetKey())
		}
	}
}

// GetPressure reports whether a Flush should start, and whether one must complete before the next Apply.
func (s *Shard) GetPressure() (shouldFlush, isFull bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := &s.table
	dirtyBytes := t.dirtyBytes + s.newKeys.sizeBytes
	if dirtyBytes+t.flushingBytes > t.ShareBytes/4*3 {
		s.engine.isFlushUrgent.Store(true)
	}
	return float64(dirtyBytes) > s.flushFraction*float64(t.ShareBytes), dirtyBytes+t.flushingBytes > t.ShareBytes
}
