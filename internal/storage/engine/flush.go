package engine

import (
	"bytes"
	"context"
	"slices"
	"strings"
)

// A flush starts a new file where the first byte of the keys changes, and after a long run of
// deletions. A file of keys that are created, or deleted, in ascending order then overlaps few
// others, and compactions do not rewrite the keys in between.
const (
	minDeletionRunLength = 256
	maxFlushSplitCount   = 8
)

// Flush makes every completed Apply durable. It writes the dirty records as table files and ingests
// them atomically, so Pebble's memtable is not involved.
func (s *Shard) Flush() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if err := s.engine.getFailure(); err != nil {
		return err // A failed flush keeps its records, which the next one would take for clean.
	}
	s.mutex.Lock()
	state, lastKeys := s.state, *s.lastKeys
	if state == nil {
		s.mutex.Unlock()
		return s.engine.getFailure()
	}
	records, previousLastKeys := s.table.startFlush(), s.lastKeys
	s.state, s.newKeys, s.flushingKeys = nil, &keySet{}, s.newKeys
	s.mutex.Unlock()

	writer, err := s.newTableWriter(state, 0)
	if err != nil {
		return s.engine.recordFailure(err)
	}
	defer writer.Discard()
	if err := writer.writeSorted(sortRecords(records), &lastKeys); err != nil {
		return s.engine.recordFailure(err)
	}
	err = s.engine.database.Ingest(context.Background(), writer.paths)
	if writer.paths = nil; s.engine.recordFailure(err) != nil {
		return s.engine.getFailure()
	}

	unlikelyKeys := listUnlikelyReads(records, previousLastKeys) // Apply may reuse records after finishFlush.
	s.finishFlush(&lastKeys)
	for chunk := range slices.Chunk(unlikelyKeys, prefetchCount) {
		s.mutex.Lock()
		for _, key := range chunk {
			s.table.evictIfClean(key)
		}
		s.mutex.Unlock()
	}
	s.evictFlushedRecords()
	return nil
}

func (s *Shard) finishFlush(lastKeys *[256]string) {
	s.generationMutex.Lock()
	defer s.generationMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table.finishFlush()
	s.flushingKeys, s.lastKeys = &keySet{}, lastKeys
	s.generation++
}

// listUnlikelyReads returns the keys of the deletions, and of the small records that were appended to the
// key range. A steady stream of those would fill the table with objects that nobody reads.
func listUnlikelyReads(records []Record, previousLastKeys *[256]string) (keys []string) {
	for _, record := range records {
		if key := record.GetKey(); record.GetVersion() == 0 || (len(record) < recordOverheadBytes && key > previousLastKeys[key[0]]) {
			keys = append(keys, strings.Clone(key))
		}
	}
	return keys
}

// writeSorted writes and syncs records, and raises lastKeys to cover them.
func (w *SnapshotWriter) writeSorted(records []Record, lastKeys *[256]string) error {
	splitCount, deletionRunLength := 0, 0
	for index, record := range records {
		if index%prefetchCount == 0 {
			loadFirstBytes(records[index:min(index+prefetchCount+1, len(records))])
		}
		key, isDeletion := record.GetKey(), record.GetVersion() == 0
		if err := writeRecord(w, dataTag, key, record.getStoredValue(), isDeletion); err != nil {
			return err
		}
		if deletionRunLength++; !isDeletion {
			deletionRunLength = 0
		}
		isLastOfGroup := index+1 == len(records) || records[index+1].GetKey()[0] != key[0]
		if isLastOfGroup && key > lastKeys[key[0]] {
			lastKeys[key[0]] = strings.Clone(key)
		}
		if splitCount < maxFlushSplitCount && (isLastOfGroup || (deletionRunLength >= minDeletionRunLength && records[index+1].GetVersion() != 0)) {
			splitCount++
			if err := w.finishFile(); err != nil {
				return err
			}
		}
	}
	return w.finishFile()
}

// sortRecords sorts by key. It copies the keys into one buffer first, because the records are
// scattered over the heap and each comparison would miss the processor's cache.
func sortRecords(records []Record) []Record {
	type sortKey struct{ start, end, index int }
	var buffer []byte
	keys := make([]sortKey, len(records))
	for index, record := range records {
		if index%prefetchCount == 0 {
			loadFirstBytes(records[index:min(index+prefetchCount, len(records))])
		}
		start := len(buffer)
		buffer = append(buffer, record.GetKey()...)
		keys[index] = sortKey{start: start, end: len(buffer), index: index}
	}
	slices.SortFunc(keys, func(a, b sortKey) int { return bytes.Compare(buffer[a.start:a.end], buffer[b.start:b.end]) })
	sorted := make([]Record, len(records))
	for index, key := range keys {
		sorted[index] = records[key.index]
	}
	return sorted
}
