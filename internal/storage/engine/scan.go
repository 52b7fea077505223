package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"

	"jubilee.example/jubilee/kv"
)

const (
	// maxPageBytes ends a scan page early.
	maxPageBytes = 4 << 20
	// keyOverheadBytes is what a member of a keySet counts in addition to its length.
	keyOverheadBytes = 32
	// newKeyBatchCount is the number of keys that a scan takes from a keySet at a time.
	newKeyBatchCount = 256
)

// keySet is an ordered set that sorts its keys only when a scan needs them.
type keySet struct {
	// unsorted holds keys like the starts of records, so that the garbage collector sees one object.
	unsorted  []byte
	sorted    btree.Set[string]
	sizeBytes int
}

func (k *keySet) addKey(key string) {
	k.unsorted = append(binary.LittleEndian.AppendUint16(k.unsorted, uint16(len(key))), key...)
	k.sizeBytes += keyOverheadBytes + len(key)
}

// appendRange appends the first newKeyBatchCount keys in [start, end).
func (k *keySet) appendRange(keys []string, start, end string) []string {
	for rest := Record(k.unsorted); len(rest) > 0; rest = rest.getStoredValue() {
		k.sorted.Insert(rest.GetKey())
	}
	k.unsorted = nil
	maxLength := len(keys) + newKeyBatchCount
	k.sorted.Ascend(start, func(key string) bool {
		if end != "" && key >= end {
			return false
		}
		keys = append(keys, key)
		return len(keys) < maxLength
	})
	return keys
}

// listNewKeys returns the first keys in [start, end) that the files may lack.
func (s *Shard) listNewKeys(start, end string) []string {
	s.mutex.Lock()
	keys := s.flushingKeys.appendRange(s.newKeys.appendRange(nil, start, end), start, end)
	s.mutex.Unlock()
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), newKeyBatchCount)]
}

// newDataIterator iterates over the keys in [start, end) in the files. An empty end means no upper bound.
func (s *Shard) newDataIterator(start, end string) (*pebble.Iterator, error) {
	options := &pebble.IterOptions{LowerBound: appendKey(nil, s.number, dataTag, start), UpperBound: appendKey(nil, s.number, endTag, "")}
	if end != "" {
		options.UpperBound = appendKey(nil, s.number, dataTag, end)
	}
	iterator, err := s.engine.database.NewIter(options)
	if err != nil {
		return nil, s.engine.recordFailure(err)
	}
	return iterator, nil
}

// Scan returns one page of the applied keys.
func (s *Shard) Scan(request kv.ScanRequest) (kv.ScanResult, error) {
	if request.End != "" && request.End <= request.Start {
		return kv.ScanResult{}, nil
	}
	s.generationMutex.RLock()
	defer s.generationMutex.RUnlock()
	iterator, err := s.newDataIterator(request.Start, request.End)
	if err != nil {
		return kv.ScanResult{}, err
	}
	page, err := s.mergePage(iterator, request)
	return page, s.engine.recordCorruption(errors.Join(err, iterator.Close()))
}

// mergePage visits the keys of the files and the new keys in order. The table overrides the files.
func (s *Shard) mergePage(iterator *pebble.Iterator, request kv.ScanRequest) (page kv.ScanResult, err error) {
	newKeys, pageBytes := s.listNewKeys(request.Start, request.End), 0
	for iterator.First(); (iterator.Valid() || len(newKeys) > 0) && iterator.Error() == nil; {
		var key string
		var found kv.Result
		if iterator.Valid() && (len(newKeys) == 0 || string(iterator.Key()[prefixBytes:]) <= newKeys[0]) {
			if found, err = s.decodeValue(iterator); err != nil {
				return page, err
			}
			key, found.Value = string(iterator.Key()[prefixBytes:]), bytes.Clone(found.Value)
			iterator.Next()
		} else {
			key = newKeys[0]
		}
		if len(newKeys) > 0 && newKeys[0] == key {
			if newKeys = newKeys[1:]; len(newKeys) == 0 {
				newKeys = s.listNewKeys(key+"\x00", request.End)
			}
		}
		s.mutex.Lock()
		if cached := s.table.findSlot(key, hashKey(key)); cached.record != nil {
			found, cached.isPrivate = cached.record.GetResult(), false
		}
		s.mutex.Unlock()
		if found.Version == 0 {
			continue
		}
		if page.HasMore = len(page.Entries) >= request.Limit || pageBytes >= maxPageBytes; page.HasMore {
			break
		}
		page.Entries = append(page.Entries, kv.Entry{Key: key, Value: found.Value, Version: found.Version})
		pageBytes += len(key) + versionBytes + len(found.Value)
	}
	return page, nil
}
