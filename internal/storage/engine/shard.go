package engine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"jubilee.example/jubilee/kv"
)

// A Pebble key is a big-endian shard number, one of these tags and, for dataTag, the key. The value
// of a data key is its version followed by its value.
const (
	stateTag = iota
	dataTag
	endTag

	prefixBytes = 5
)

func appendKey[K string | []byte](buffer []byte, shard uint32, tag byte, key K) []byte {
	return append(append(binary.BigEndian.AppendUint32(buffer, shard), tag), key...)
}

// Shard holds the keys of one shard. Its methods are safe for concurrent use, except that calls of
// Apply and InstallSnapshot must not overlap. Apply, FindCached and GetPressure perform no I/O.
type Shard struct {
	engine *Engine
	number uint32

	// pool belongs to the caller of Apply.
	pool recordPool

	// flushMutex serializes the changes to the files.
	flushMutex sync.Mutex
	// generationMutex is held shared by a reader of the files, and exclusively to start a generation.
	generationMutex sync.RWMutex

	// mutex guards the remaining fields. It is never held during I/O.
	mutex sync.Mutex
	table recordTable
	// generation changes whenever written records become clean. So a key that is not in the table has
	// not been written in this generation.
	generation uint64
	// state is the argument of the last Apply, or nil if a flush has taken it.
	state []byte
	// The files may lack the keys in newKeys and flushingKeys. They have every other present key.
	newKeys, flushingKeys *keySet
	// lastKeys maps a first byte to an upper bound of the keys in the files that start with it. Keys that
	// are created in ascending order exceed it, so their absence is known without I/O.
	lastKeys *[256]string
}

// OpenShard returns the handle of a shard, with a table of about capacityBytes. A shard must have only one handle.
func (e *Engine) OpenShard(number uint32, capacityBytes int) (*Shard, error) {
	s := &Shard{engine: e, number: number, table: newRecordTable(TableLimits{capacityBytes, capacityBytes, capacityBytes})}
	return s, s.resetMemory()
}

// resetMemory discards everything that is not in the files.
func (s *Shard) resetMemory() error {
	iterator, err := s.newDataIterator("", "")
	if err != nil {
		return err
	}
	lastKeys := &[256]string{}
	for isValid := iterator.Last(); isValid; {
		key := string(iterator.Key()[prefixBytes:])
		lastKeys[key[0]] = key
		isValid = iterator.SeekLT(appendKey(nil, s.number, dataTag, key[:1]))
	}
	if err := s.engine.recordCorruption(iterator.Close()); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table, s.state, s.lastKeys = newRecordTable(s.table.TableLimits), nil, lastKeys
	s.newKeys, s.flushingKeys = &keySet{}, &keySet{}
	s.generation++
	return nil
}

// Lookup is the search for one key.
type Lookup struct {
	Key string
	// Record is nil until the state of the key is known.
	Record Record
	// IsRecentWrite reports that the other replicas probably have Record in memory.
	IsRecentWrite bool
	hash          uint32
}

// LookupSet is a batch of lookups. It remembers what Load has read, so that a later FindCached
// succeeds even if the table has evicted those records.
type LookupSet struct {
	Lookups []Lookup
	// IsBorrowed declares that the set belongs to the caller of Apply, and is not used after its next call.
	IsBorrowed bool
	// IsForWrite keeps the lookups from counting as reads. The read that preceded the write has counted.
	IsForWrite bool
	generation uint64
}

// AddKey adds a lookup. The key must not be empty.
func (l *LookupSet) AddKey(key string) {
	l.Lookups = append(l.Lookups, Lookup{Key: key, hash: hashKey(key)})
}

// FindCached sets each lookup to the current state of its key, and returns false if any needs Load.
func (s *Shard) FindCached(set *LookupSet) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for chunk := range slices.Chunk(set.Lookups, prefetchCount) {
		s.table.prefetchRecords(chunk)
	}
	isComplete := true
	for index := range set.Lookups {
		lookup := &set.Lookups[index]
		switch found := s.table.findSlot(lookup.Key, lookup.hash); {
		case found.record != nil:
			lookup.Record, lookup.IsRecentWrite = found.record, s.table.isRecentWrite(found)
			if !set.IsForWrite && found.readCount < maxReadCount {
				found.readCount++
			}
			found.isPrivate = found.isPrivate && set.IsBorrowed
		case lookup.Key > s.lastKeys[lookup.Key[0]]:
			lookup.Record, lookup.IsRecentWrite = absentRecord, false
		case lookup.Record == nil || set.generation != s.generation:
			lookup.Record, isComplete = nil, false
		}
	}
	set.generation = s.generation
	return isComplete
}

// decodeValue returns a value that is valid until the iterator moves.
func (s *Shard) decodeValue(iterator *pebble.Iterator) (kv.Result, error) {
	encoded, err := iterator.ValueAndErr()
	if err != nil {
		return kv.Result{}, s.engine.recordCorruption(err)
	}
	return s.parseValue(encoded)
}

func (s *Shard) parseValue(encoded []byte) (kv.Result, error) {
	if len(encoded) < versionBytes {
		return kv.Result{}, s.engine.recordCorruption(fmt.Errorf("value in shard %d has %d bytes, expected at least %d", s.number, len(encoded), versionBytes))
	}
	return kv.Result{Version: kv.Version(binary.LittleEndian.Uint64(encoded)), Value: encoded[versionBytes:]}, nil
}

// Apply atomically stores records, in order, together with state, which must not be nil.
func (s *Shard) Apply(records []Record, state []byte) { s.applyRecords(records, state, false) }

// AllocateRecord is NewRecord for ApplyPrivate. It must not overlap a call of Apply.
func (s *Shard) AllocateRecord(key string, version kv.Version, valueBytes int) Record {
	return startRecord(s.pool.takeBuffer(keyLengthBytes+len(key)+versionBytes+valueBytes), key, version)
}

// ApplyPrivate is Apply for records to which the caller keeps no reference. AllocateRecord reuses the
// memory of those that are replaced before anything reads them, as most records of a follower are.
func (s *Shard) ApplyPrivate(records []Record, state []byte) { s.applyRecords(records, state, true) }

func (s *Shard) applyRecords(records []Record, state []byte, isPrivate bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for chunk := range slices.Chunk(records, prefetchCount) {
		s.applyChunk(chunk, isPrivate)
	}
	s.state = state
}

// prefetchCount is the number of writes whose cache misses overlap.
const prefetchCount = 32

func (s *Shard) applyChunk(records []Record, isPrivate bool) {
	var lookups [prefetchCount]Lookup
	for index, record := range records {
		lookups[index].hash = hashKey(record.GetKey())
	}
	s.table.prefetchRecords(lookups[:len(records)])
	for index, record := range records {
		previous, isUnused := s.table.putDirty(record, lookups[index].hash, isPrivate)
		if (previous == nil || previous.GetVersion() == 0) && record.GetVersion() != 0 {
			s.newKeys.addKey(record.GetKey())
		}
		if isUnused {
			s.pool.releaseRecord(previous, s.table.ShareBytes)
		}
	}
}

// GetPressure reports whether a Flush should start, and whether one must complete before the next Apply.
func (s *Shard) GetPressure() (shouldFlush, isFull bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := &s.table
	dirtyBytes := t.dirtyBytes + s.newKeys.sizeBytes
	return dirtyBytes > t.ShareBytes/2, dirtyBytes+t.flushingBytes > t.ShareBytes
}
