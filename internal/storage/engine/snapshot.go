package engine

import (
	"bytes"
	"context"
	"math"
	"slices"
	"time"

	"jubilee.example/jubilee/kv"
)

// SnapshotReader reads a shard in rounds. The first has all keys as of one Apply. Each later one has the changes up
// to a later Apply, where version 0 is a deletion.
type SnapshotReader struct {
	// State is the state stored by the Apply of the current round, or nil if there was none.
	State []byte

	shard    *Shard
	job      *backgroundJob
	iterator *mergingIterator
	// files holds what the current round has yet to read.
	files            []*fileSet
	isReadingChanges bool
	hasReadPage      bool
	// The receiver has every present key whose version is at most knownVersion.
	knownVersion kv.Version
	// flushes holds the output of each later flush, from the oldest to the newest. The shard's mutex guards it.
	flushes []*fileSet
	// flushBytes is the size of flushes, and has the same guard.
	flushBytes int64
}

// startSnapshotJob returns a job that never pauses, because a transfer has its own rate limit.
func (e *Engine) startSnapshotJob() *backgroundJob {
	return e.startJob(context.Background(), isLateAfter(0))
}

// NewSnapshotReader flushes the shard and starts the first round.
func (s *Shard) NewSnapshotReader() (*SnapshotReader, error) {
	if err := s.flushWithoutPauses(); err != nil {
		return nil, err
	}
	r := &SnapshotReader{shard: s, job: s.engine.startSnapshotJob()}
	s.mutex.Lock()
	s.files.referenceCount.Add(1)
	r.files, s.snapshotReaders = []*fileSet{s.files}, append(s.snapshotReaders, r)
	s.mutex.Unlock()
	r.startIterator()
	return r, nil
}

func (r *SnapshotReader) startIterator() {
	var runs []*sortedRun
	for _, files := range r.files {
		runs, r.State = slices.Concat(files.runs, runs), files.state
	}
	r.iterator = newMergingIterator(runs, "", "", r.job)
}

// RestartFromKnownState replaces the first round by the changes since the latest state that isKnown accepts, except for the
// writes through knownVersion. They lead to State from any state that follows both. It returns false and has no effect if the runs
// do not reach back that far. It must precede the second call of ReadPage.
func (r *SnapshotReader) RestartFromKnownState(isKnown func(state []byte) bool, knownVersion kv.Version) bool {
	if r.isReadingChanges {
		return false
	}
	runs := r.files[0].runs
	oldest := slices.IndexFunc(runs, func(run *sortedRun) bool { return run.baseState != nil && isKnown(run.baseState) })
	if r.isReadingChanges = oldest >= 0; r.isReadingChanges {
		r.iterator.closeFiles()
		r.iterator, r.knownVersion = newMergingIterator(runs[:oldest+1], "", "", r.job), knownVersion
	}
	return r.isReadingChanges
}

// StartNextRound flushes the shard, and continues with what has changed since the current round, which must have been read
// to its end. A round covers at most maxMergeInputCount flushes, and ends in the state of the last.
// It returns false if nothing has, or if the shard has been replaced or deleted before any change.
func (r *SnapshotReader) StartNextRound() (hasChanges bool, err error) {
	if err := r.shard.flushWithoutPauses(); err != nil {
		return false, err
	}
	r.takeFlushes(maxMergeInputCount)
	r.isReadingChanges, r.job.readBytes = true, 0
	r.startIterator()
	return len(r.files) > 0, nil
}

// IsLate reports whether the current round has read less than twice the size of the flushes that await a later round.
// A reader that keeps pace pins flushes of at most half the size of each round.
func (r *SnapshotReader) IsLate() bool {
	r.shard.mutex.Lock()
	defer r.shard.mutex.Unlock()
	return r.job.readBytes < 2*r.flushBytes
}

// takeFlushes replaces the files of the current round by those of the next maxCount flushes.
func (r *SnapshotReader) takeFlushes(maxCount int) {
	r.iterator.closeFiles()
	r.releaseFiles()
	r.shard.mutex.Lock()
	defer r.shard.mutex.Unlock()
	count := min(len(r.flushes), maxCount)
	r.files, r.flushes = r.flushes[:count], r.flushes[count:]
	for _, files := range r.files {
		r.flushBytes -= sumRunBytes(files.runs)
	}
}

func (r *SnapshotReader) releaseFiles() {
	for _, files := range r.files {
		files.releaseFiles()
	}
	r.files = nil
}

// releaseFinishedFiles keeps only the files that the iterator has not passed.
func (r *SnapshotReader) releaseFinishedFiles() {
	finishedCount := 0
	for _, files := range r.files {
		for _, run := range files.runs {
			finishedCount += len(run.files)
		}
	}
	for _, input := range r.iterator.inputs {
		finishedCount -= 1 + len(input.files)
	}
	if finishedCount == 0 || r.iterator.err != nil {
		return
	}
	var remaining manifest
	for _, input := range r.iterator.inputs {
		remaining.runs = append(remaining.runs, newSortedRun(0, nil, append([]*tableFile{input.reader.tableFile}, input.files...)))
	}
	files := newFileSet(remaining)
	r.releaseFiles()
	r.files = []*fileSet{files}
}

// EstimateSize returns the range of the disk space that the receiver needs for the current round. The newer runs may
// replace or add keys, so minBytes counts only the oldest. It must precede the second call of ReadPage.
func (r *SnapshotReader) EstimateSize() (minBytes, maxBytes int64) {
	for _, input := range r.iterator.inputs {
		runBytes := input.reader.getSizeBytes() + sumFileBytes(input.files)
		if maxBytes += runBytes; !r.isReadingChanges && input.age == len(r.files[0].runs)-1 {
			minBytes = runBytes
		}
	}
	return minBytes, maxBytes
}

// ReadPage returns the next entries of the round, and stops after the entry that reaches maxBytes.
func (r *SnapshotReader) ReadPage(maxBytes int) (page kv.ScanResult, err error) {
	if r.job.startSlice(); r.hasReadPage {
		r.releaseFinishedFiles()
	}
	r.hasReadPage = true
	for pageBytes := 0; ; r.iterator.advanceToNextKey() {
		if !r.isReadingChanges {
			r.iterator.skipDeletions()
		}
		if page.HasMore = r.iterator.record != nil; !page.HasMore || pageBytes >= maxBytes {
			return page, r.iterator.err
		}
		if version := r.iterator.record.GetVersion(); version != 0 && version <= r.knownVersion {
			continue
		}
		record := Record(bytes.Clone(r.iterator.record))
		page.Entries = append(page.Entries, kv.Entry{Key: record.GetKey(), Value: record.GetResult().Value, Version: record.GetVersion()})
		pageBytes += len(record)
	}
}

// Close releases the files that the reader pins.
func (r *SnapshotReader) Close() {
	s := r.shard
	s.mutex.Lock()
	s.snapshotReaders = slices.DeleteFunc(s.snapshotReaders, func(other *SnapshotReader) bool { return other == r })
	s.mutex.Unlock()
	r.takeFlushes(math.MaxInt)
	r.releaseFiles()
}

// SnapshotWriter writes one round of a SnapshotReader as a run that no manifest lists yet.
type SnapshotWriter struct {
	state     []byte
	startTime time.Time
	// run is the oldest of its shard, unless it has only changes.
	run    *runWriter
	record Record
}

// NewSnapshotWriter starts a first round, whose state is state.
func (s *Shard) NewSnapshotWriter(state []byte) *SnapshotWriter {
	return &SnapshotWriter{state: state, startTime: time.Now(), run: &runWriter{shard: s, job: s.engine.startSnapshotJob(), isOldest: true}}
}

// NewIncrementalWriter is NewSnapshotWriter for the changes that a reader returns after RestartFromKnownState or StartNextRound.
func (s *Shard) NewIncrementalWriter(state []byte) *SnapshotWriter {
	return &SnapshotWriter{state: state, run: &runWriter{shard: s, job: s.engine.startSnapshotJob()}}
}

// AddEntry adds one key. The keys must be added in ascending order.
func (w *SnapshotWriter) AddEntry(key []byte, version kv.Version, value []byte) error {
	w.record = append(startRecord(w.record[:0], key, version), value...)
	return w.run.addRecord(w.record)
}

// GetSize returns the size of the files so far, and of the data that awaits the next write.
func (w *SnapshotWriter) GetSize() (writtenBytes, bufferedBytes int64) {
	return sumFileBytes(w.run.files) + w.run.current.GetBlockBytes(), int64(len(w.run.buffer))
}

// Discard deletes the files unless they were installed.
func (w *SnapshotWriter) Discard() { w.run.discardFiles() }

// InstallSnapshot durably replaces the contents and the state of the shard by those that writer
// has received. A crash leaves either all of the old contents or all of the new.
func (s *Shard) InstallSnapshot(writer *SnapshotWriter) error {
	if err := writer.run.finishFile(); err != nil {
		return err
	}
	isIncremental := !writer.run.isOldest
	if isIncremental {
		if err := s.flushWithoutPauses(); err != nil {
			return err
		}
	}
	defer s.lockFiles()()
	next := s.engine.newEmptyManifest()
	if next.state, next.runs = writer.state, writer.run.takeRuns(); writer.startTime.Before(next.purgeTime) {
		next.purgeTime = writer.startTime
	}
	if isIncremental {
		current := s.getManifest()
		next.runs, next.purgeTime = append(next.runs, current.runs...), current.purgeTime
	}
	return s.commitManifest(next, s.resetMemory)
}
