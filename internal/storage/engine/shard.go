package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"jubilee.example/jubilee/kv"
)

// A Pebble key is a big-endian shard number, one of these tags and, for dataTag, the key. The value
// of a data key is its version followed by its value.
const (
	stateTag = iota
	dataTag
	endTag

	prefixBytes  = 5
	versionBytes = 8
)

// maxPageBytes ends a scan page early.
const maxPageBytes = 4 << 20

func appendKey[K string | []byte](buffer []byte, shard uint32, tag byte, key K) []byte {
	return append(append(binary.BigEndian.AppendUint32(buffer, shard), tag), key...)
}

func appendValue(buffer []byte, version kv.Version, value []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(buffer, uint64(version)), value...)
}

// Shard reads and writes the keys of one shard. GetCached, Scan and the snapshot constructors are
// safe for concurrent use. One goroutine calls the other methods, and calls Commit before it becomes idle.
type Shard struct {
	engine *Engine
	number uint32
	cache  keyCache

	// batch and uncommitted hold the writes since the last Commit, which iterator does not see.
	batch       *pebble.Batch
	uncommitted map[string]record
	iterator    *pebble.Iterator
	keyBuffer   []byte
}

// OpenShard returns the handle of a shard, with a key cache of at most cacheBytes. A shard must
// have only one handle.
func (e *Engine) OpenShard(number uint32, cacheBytes int) *Shard {
	return &Shard{
		engine:      e,
		number:      number,
		cache:       keyCache{generationBytes: cacheBytes / 2},
		batch:       e.database.NewBatch(),
		uncommitted: map[string]record{},
	}
}

// GetState returns the state that Commit or InstallSnapshot stored last, or nil.
func (s *Shard) GetState() ([]byte, error) {
	reader, err := s.NewSnapshotReader()
	if err != nil {
		return nil, err
	}
	return reader.State, reader.Close()
}

// GetCached returns the current state of key if that needs no I/O.
func (s *Shard) GetCached(key string) (kv.Result, bool) {
	found, _ := s.cache.getRecord(key)
	return kv.Result{Value: found.value, Version: found.version}, found.hasValue
}

// Get returns the current value and version of key.
func (s *Shard) Get(key string) (kv.Result, error) {
	found, err := s.findRecord(key, true)
	return kv.Result{Value: found.value, Version: found.version}, err
}

// CompareAndSwap gives key the value and version if it has expectedVersion. Version 0 deletes it.
// shouldCacheValue predicts a read of the value. The shard retains value.
func (s *Shard) CompareAndSwap(key string, expectedVersion, version kv.Version, value []byte, shouldCacheValue bool) (isSwapped bool, err error) {
	found, err := s.findRecord(key, false)
	if err != nil || found.version != expectedVersion {
		return false, err
	}
	if version == 0 {
		value = nil
	}
	state := record{version: version, value: value, hasValue: true}
	s.uncommitted[key] = state
	if !shouldCacheValue {
		state = record{version: version}
	}
	s.cache.putRecord(key, state)
	return true, nil
}

func (s *Shard) findRecord(key string, needsValue bool) (record, error) {
	if found, ok := s.cache.getRecord(key); ok && (found.hasValue || !needsValue) {
		return found, nil
	}
	if found, ok := s.uncommitted[key]; ok {
		return found, nil
	}
	found, err := s.readRecord(key, needsValue)
	if err == nil {
		s.cache.putRecord(key, found)
	}
	return found, err
}

// readRecord uses an iterator, because pebble.DB.Get ignores the bloom filters of the last level.
func (s *Shard) readRecord(key string, needsValue bool) (record, error) {
	if s.iterator == nil {
		var err error
		if s.iterator, err = s.engine.database.NewIter(&pebble.IterOptions{UseL6Filters: true}); err != nil {
			return record{}, s.engine.recordFailure(err)
		}
	}
	s.keyBuffer = appendKey(s.keyBuffer[:0], s.number, dataTag, key)
	if !s.iterator.SeekPrefixGE(s.keyBuffer) {
		return record{hasValue: true}, s.engine.recordCorruption(s.iterator.Error())
	}
	version, value, err := s.decodeValue(s.iterator)
	if !needsValue {
		return record{version: version}, err
	}
	return record{version: version, value: bytes.Clone(value), hasValue: true}, err
}

// decodeValue returns a value that is valid until the iterator moves.
func (s *Shard) decodeValue(iterator *pebble.Iterator) (kv.Version, []byte, error) {
	encoded, err := iterator.ValueAndErr()
	if err == nil && len(encoded) < versionBytes {
		err = fmt.Errorf("value in shard %d has %d bytes, expected at least %d", s.number, len(encoded), versionBytes)
	}
	if err != nil {
		return 0, nil, s.engine.recordCorruption(err)
	}
	return kv.Version(binary.LittleEndian.Uint64(encoded)), encoded[versionBytes:], nil
}

// Commit atomically stores the writes since the last Commit together with state. A nil state means
// that there were only reads.
func (s *Shard) Commit(state []byte) error {
	if err := s.closeIterator(); err != nil || state == nil {
		return s.engine.recordCorruption(err)
	}
	for key, written := range s.uncommitted {
		var operation *pebble.DeferredBatchOp
		if written.version == 0 {
			operation = s.batch.DeleteDeferred(prefixBytes + len(key))
		} else {
			operation = s.batch.SetDeferred(prefixBytes+len(key), versionBytes+len(written.value))
			appendValue(operation.Value[:0], written.version, written.value)
		}
		appendKey(operation.Key[:0], s.number, dataTag, key)
		if err := operation.Finish(); err != nil {
			return s.engine.recordFailure(err)
		}
	}
	clear(s.uncommitted)
	s.keyBuffer = appendKey(s.keyBuffer[:0], s.number, stateTag, "")
	err := errors.Join(s.batch.Set(s.keyBuffer, state, nil), s.batch.Commit(pebble.NoSync))
	s.batch.Reset()
	return s.engine.recordFailure(err)
}

// Scan returns one page of the committed keys.
func (s *Shard) Scan(request kv.ScanRequest) (kv.ScanResult, error) {
	options := &pebble.IterOptions{
		LowerBound: appendKey(nil, s.number, dataTag, request.Start),
		UpperBound: appendKey(nil, s.number, endTag, ""),
	}
	if request.End != "" {
		if request.End <= request.Start {
			return kv.ScanResult{}, nil
		}
		options.UpperBound = appendKey(nil, s.number, dataTag, request.End)
	}
	iterator, err := s.engine.database.NewIter(options)
	if err != nil {
		return kv.ScanResult{}, s.engine.recordFailure(err)
	}
	iterator.First()
	page, err := s.readPage(iterator, request.Limit, maxPageBytes)
	return page, s.engine.recordCorruption(errors.Join(err, iterator.Close()))
}

// readPage reads from the iterator's position until it has maxCount entries or maxBytes.
func (s *Shard) readPage(iterator *pebble.Iterator, maxCount, maxBytes int) (kv.ScanResult, error) {
	var page kv.ScanResult
	for pageBytes := 0; iterator.Valid() && len(page.Entries) < maxCount && pageBytes < maxBytes; iterator.Next() {
		version, value, err := s.decodeValue(iterator)
		if err != nil {
			return kv.ScanResult{}, err
		}
		key := iterator.Key()
		page.Entries = append(page.Entries, kv.Entry{Key: string(key[prefixBytes:]), Value: bytes.Clone(value), Version: version})
		pageBytes += len(key) + versionBytes + len(value)
	}
	page.HasMore = iterator.Valid()
	return page, s.engine.recordCorruption(iterator.Error())
}

func (s *Shard) closeIterator() error {
	iterator := s.iterator
	if s.iterator = nil; iterator == nil {
		return nil
	}
	return iterator.Close()
}

// Close discards the uncommitted writes.
func (s *Shard) Close() error { return errors.Join(s.closeIterator(), s.batch.Close()) }
