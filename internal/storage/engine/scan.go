package engine

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"slices"
	"strings"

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
	maxCursorCount   = 4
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

// sortSomeKeys moves up to newKeyBatchCount keys from unsorted to sorted, and reports whether any remain.
func (k *keySet) sortSomeKeys() (hasMore bool) {
	for count := 0; count < newKeyBatchCount && len(k.unsorted) > 0; count++ {
		k.sorted.Insert(Record(k.unsorted).GetKey())
		k.unsorted = Record(k.unsorted).getStoredValue()
	}
	return len(k.unsorted) > 0
}

// appendRange appends the first newKeyBatchCount sorted keys in [start, end).
func (k *keySet) appendRange(keys []string, start, end string) []string {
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
	// A new leader can have 100,000 unsorted keys, and Apply must not wait for all of them.
	for s.newKeys.sortSomeKeys() || s.flushingKeys.sortSomeKeys() {
		s.mutex.Unlock()
		runtime.Gosched()
		s.mutex.Lock()
	}
	keys := s.flushingKeys.appendRange(s.newKeys.appendRange(nil, start, end), start, end)
	s.mutex.Unlock()
	slices.Sort(keys)
	keys = slices.Compact(keys)
	return keys[:min(len(keys), newKeyBatchCount)]
}

// Scan returns one page of the applied keys.
func (s *Shard) Scan(request kv.ScanRequest) (kv.ScanResult, error) {
	if request.End != "" && request.End <= request.Start {
		return kv.ScanResult{}, nil
	}
	s.generationMutex.RLock()
	defer s.generationMutex.RUnlock()
	files := s.acquireFiles()
	defer files.releaseFiles()
	iterator := s.takeCursor(files, request)
	if iterator == nil {
		iterator = s.seekFirstPresentKey(files, request.Start, request.End)
	}
	page := s.mergePage(iterator, request)
	err := iterator.err
	hasLargeBuffer := slices.ContainsFunc(iterator.inputs, func(input *runIterator) bool { return input.buffer.isLarge() })
	if page.HasMore && err == nil && !hasLargeBuffer {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.cursors = slices.Insert(s.cursors[:min(len(s.cursors), maxCursorCount-1)], 0,
			scanCursor{files, page.Entries[len(page.Entries)-1].Key + "\x00", request.End, iterator})
	}
	return page, err
}

// scanCursor is the position of a scan in files after one page. It saves the next page a seek in every run. It has no
// reference to the files, and is used only while they are current.
type scanCursor struct {
	files      *fileSet
	start, end string
	iterator   *mergingIterator
}

// takeCursor returns nil unless request continues an earlier one.
func (s *Shard) takeCursor(files *fileSet, request kv.ScanRequest) *mergingIterator {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, cursor := range s.cursors {
		if cursor.files == files && cursor.start == request.Start && cursor.end == request.End {
			s.cursors = slices.Delete(s.cursors, index, index+1)
			return cursor.iterator
		}
	}
	return nil
}

// seekFirstPresentKey uses and raises firstKeys. The caller holds generationMutex.
func (s *Shard) seekFirstPresentKey(files *fileSet, start, end string) *mergingIterator {
	start = max(start, "\x00")
	s.mutex.Lock()
	bound := max(s.firstKeys[start[0]], start[:1])
	s.mutex.Unlock()
	iterator := newMergingIterator(files.runs, max(start, bound), end, nil)
	var lastDeleted []byte
	for ; iterator.record != nil && iterator.record.GetVersion() == 0; iterator.advanceToNextKey() {
		if key := iterator.record.GetKey(); key[0] == start[0] {
			lastDeleted = append(lastDeleted[:0], key...)
		}
	}
	if start <= bound && lastDeleted != nil {
		s.mutex.Lock()
		s.firstKeys[start[0]] = string(lastDeleted) + "\x00"
		s.mutex.Unlock()
	}
	return iterator
}

// mergePage visits the keys of the files and the new keys in order. The table overrides the files. It leaves iterator at
// the first key that the page lacks, except for deleted keys, which become new keys if they are created again.
func (s *Shard) mergePage(iterator *mergingIterator, request kv.ScanRequest) (page kv.ScanResult) {
	newKeys, pageBytes := s.listNewKeys(request.Start, request.End), 0
	for (iterator.record != nil || len(newKeys) > 0) && iterator.err == nil {
		record := iterator.record
		isStored := record != nil && (len(newKeys) == 0 || record.GetKey() <= newKeys[0])
		if !isStored {
			record = NewRecord(newKeys[0], 0, 0)
		}
		key := strings.Clone(record.GetKey())
		current, err := s.copyCurrentRecord(record)
		if iterator.err = err; err != nil {
			break
		}
		found := current.GetResult()
		if found.Version != 0 {
			if page.HasMore = len(page.Entries) >= request.Limit || pageBytes >= maxPageBytes; page.HasMore {
				break
			}
			page.Entries = append(page.Entries, kv.Entry{Key: key, Value: found.Value, Version: found.Version})
			pageBytes += len(key) + versionBytes + len(found.Value)
		}
		if len(newKeys) > 0 && newKeys[0] == key {
			if newKeys = newKeys[1:]; len(newKeys) == 0 {
				newKeys = s.listNewKeys(key+"\x00", request.End)
			}
		}
		if isStored {
			iterator.advanceToNextKey()
			iterator.skipDeletions()
		}
	}
	return page
}

// copyCurrentRecord returns the table's record for the key of stored, or else stored.
func (s *Shard) copyCurrentRecord(stored Record) (Record, error) {
	key := stored.GetKey()
	var cached Record
	s.mutex.Lock()
	if found := s.table.findSlot(key, hashKey(key)); found.isUsed() {
		cached = copyRecord(s.table.arena.getRecord(found.cell), nil)
	}
	s.mutex.Unlock()
	switch {
	case cached == nil:
		return bytes.Clone(stored), nil
	case cached.IsPatch():
		return s.completePatch(cached, bytes.Clone(stored))
	default:
		return cached, nil
	}
}
