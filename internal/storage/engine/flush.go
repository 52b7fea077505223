package engine

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// maxPacedFlushDuration is the time after which a flush stops yielding to requests.
const maxPacedFlushDuration = time.Second

// smallRecordBytes bounds the appended records that a flush evicts.
const smallRecordBytes = 160

// drawFlushFraction keeps shards and nodes with equal write rates from flushing at the same times.
func drawFlushFraction() float64 { return 0.35 + 0.15*rand.Float64() }

// Flush makes every completed Apply durable. It writes the dirty records as a new run.
func (s *Shard) Flush() error { return s.flushRecords(maxPacedFlushDuration) }

// FlushIfFull waits for the flush in progress, and then flushes without pauses if the table is still full.
func (s *Shard) FlushIfFull() error {
	s.lockFiles()()
	if _, isFull := s.GetPressure(); !isFull {
		return nil
	}
	return s.flushWithoutPauses()
}

func (s *Shard) flushWithoutPauses() error { return s.flushRecords(0) }

// flushRecords yields to requests for up to pacedDuration.
func (s *Shard) flushRecords(pacedDuration time.Duration) error {
	defer s.lockFiles()()
	e := s.engine
	if err := e.getFailure(); err != nil {
		return err // A failed flush keeps its records, which the next one would take for clean.
	}
	s.mutex.Lock()
	state, previous := s.state, s.files
	if state == nil {
		s.mutex.Unlock()
		return nil
	}
	listRecords := s.table.startFlush()
	s.state, s.newKeys, s.flushingKeys, s.flushFraction = nil, &keySet{}, s.newKeys, drawFlushFraction()
	s.mutex.Unlock()

	flush := tableFlush{previous: previous, writer: runWriter{shard: s, baseState: previous.state, job: e.startJob(context.Background(), func(job *backgroundJob) bool {
		return e.isFlushUrgent.Load() || time.Since(job.startTime) >= pacedDuration
	})}}
	defer flush.writer.discardFiles()
	if err := flush.writeRecords(sortRecords(listRecords(), flush.writer.job)); err != nil {
		return e.recordFailure(err)
	}
	runs := flush.writer.takeRuns()
	next := manifest{runs: slices.Concat(runs, previous.runs), state: state, purgeTime: previous.purgeTime}
	if err := s.commitManifest(next, func() { s.finishFlush(manifest{runs: runs, state: state}, flush.firstKeys) }); err != nil {
		return err
	}
	e.flushedBytes.Add(sumRunBytes(runs))
	e.isFlushUrgent.Store(false)
	for chunk := range slices.Chunk(flush.unlikelyKeys, prefetchCount) {
		s.mutex.Lock()
		for _, key := range chunk {
			s.table.evictIfClean(key)
		}
		s.mutex.Unlock()
	}
	s.evictFlushedRecords()
	return nil
}

// finishFlush runs under the mutex.
func (s *Shard) finishFlush(output manifest, firstKeys []string) {
	s.table.finishFlush()
	s.flushingKeys = &keySet{}
	for _, key := range firstKeys {
		if key < s.firstKeys[key[0]] {
			s.firstKeys[key[0]] = key
		}
	}
	for _, reader := range s.snapshotReaders {
		reader.flushes = append(reader.flushes, newFileSet(output))
		reader.flushBytes += sumRunBytes(output.runs)
	}
}

// tableFlush is the state of one call of Flush.
type tableFlush struct {
	writer   runWriter
	previous *fileSet
	// firstKeys has the first present key for each first byte.
	firstKeys []string
	// unlikelyKeys are those of the deletions, and of the small records that were appended to the key
	// range. A steady stream of those would fill the table with objects that nobody reads.
	unlikelyKeys []string
	buffer       blockBuffer
}

// writeRecords writes and syncs records, which are sorted.
func (f *tableFlush) writeRecords(records []Record) error {
	for index, record := range records {
		if index%prefetchCount == 0 {
			loadFirstBytes(records[index:min(index+prefetchCount, len(records))])
		}
		if record.IsPatch() {
			var err error
			if record, err = f.completePatch(record); err != nil {
				return err
			}
		}
		if err := f.writer.addRecord(record); err != nil {
			return err
		}
		key, isDeletion := record.GetKey(), record.GetVersion() == 0
		if count := len(f.firstKeys); !isDeletion && (count == 0 || f.firstKeys[count-1][0] != key[0]) {
			f.firstKeys = append(f.firstKeys, strings.Clone(key))
		}
		if isDeletion || (len(record) < smallRecordBytes && f.previous.isAfterLastKey(key)) {
			f.unlikelyKeys = append(f.unlikelyKeys, strings.Clone(key))
		}
	}
	return f.writer.finishFile()
}

// completePatch reads the base of patch. The flush has locked the files, so previous is current.
func (f *tableFlush) completePatch(patch Record) (Record, error) {
	key := patch.GetKey()
	p := probe{lookup: &Lookup{Key: key}, hash: hashForFilter(key), olderRuns: f.previous.runs}
	if err := p.locateNextBlock(); err != nil {
		return nil, err
	}
	stored, err := p.readRecord(&f.buffer)
	if err != nil {
		return nil, err
	}
	return f.writer.shard.completePatch(patch, stored)
}

// sortRecords sorts by key. It copies the keys into one buffer first, because the records are
// scattered over the heap and each comparison would miss the processor's cache.
func sortRecords(records []Record, job *backgroundJob) []Record {
	const stepsPerYield, expectedKeyBytes = 2048, 48
	type sortKey struct{ start, end, index int }
	stepCount := 0
	countStep := func() {
		if stepCount++; stepCount%stepsPerYield == 0 {
			_ = job.yieldToRequests() // The first write returns the same error.
		}
	}
	buffer := make([]byte, 0, expectedKeyBytes*len(records))
	keys := make([]sortKey, len(records))
	for index, record := range records {
		if index%prefetchCount == 0 {
			loadFirstBytes(records[index:min(index+prefetchCount, len(records))])
		}
		countStep()
		start := len(buffer)
		buffer = append(buffer, record.GetKey()...)
		keys[index] = sortKey{start: start, end: len(buffer), index: index}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		countStep()
		return bytes.Compare(buffer[a.start:a.end], buffer[b.start:b.end])
	})
	sorted := make([]Record, len(records))
	for index, key := range keys {
		sorted[index] = records[key.index]
	}
	return sorted
}
