package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
)

// Purge returns once no file holds a value that an earlier Apply has deleted or replaced. It waits for the snapshot
// readers that use such a file. It returns ErrInsufficientSpace if the merge does not fit.
func (s *Shard) Purge(ctx context.Context) error {
	if err := s.runMerge(ctx, s.mergeAllRuns); err != nil {
		return err
	}
	return s.waitForRemovals(ctx)
}

// runMerge lets the engine run one merge at a time.
func (s *Shard) runMerge(ctx context.Context, merge func(*backgroundJob) error) error {
	select {
	case s.engine.mergePermit <- struct{}{}:
		defer func() { <-s.engine.mergePermit }()
		return merge(s.engine.startMergeJob(ctx))
	case <-ctx.Done():
		return ctx.Err()
	}
}

// flushAndMergeRuns flushes the shard, and replaces its runs by one that has only the present keys.
func (s *Shard) flushAndMergeRuns(job *backgroundJob) error {
	for {
		purgeTime := time.Now()
		if err := s.Flush(); err != nil {
			return err
		}
		// A snapshot that replaces the runs during the merge can hold obsolete records too.
		if isCommitted, err := s.mergeFlushedRuns(job, purgeTime); isCommitted || err != nil {
			return err
		}
	}
}

// mergeFlushedRuns replaces the oldest run in steps, so that the disk needs no room for a second copy of it. The newer
// runs stay until the last step, and give the same contents over either form of the oldest.
func (s *Shard) mergeFlushedRuns(job *backgroundJob, purgeTime time.Time) (isCommitted bool, err error) {
	contents := s.getManifest()
	if !contents.mayHaveObsoleteRecords() {
		return s.commitMerge(nil, &runWriter{job: job}, purgeTime)
	}
	merge := fullMerge{Shard: s, job: job, runs: slices.Clone(contents.runs), purgeTime: purgeTime}
	for isCommitted, err = merge.reduceInputs(); isCommitted && err == nil && merge.runs != nil; {
		isCommitted, err = merge.mergeNextFiles()
	}
	return isCommitted, err
}

// mergeStepFileCount is the highest number of files of the oldest run that one step of a fullMerge covers.
const mergeStepFileCount = 16

// GetMaxMergeStepBytes returns the free space that the next merge of any shard may need before it releases a file.
func (e *Engine) GetMaxMergeStepBytes() (maxBytes int64) {
	for _, shard := range e.listShards() {
		if runs := shard.getManifest().runs; len(runs) > 0 {
			last := len(runs) - 1
			maxBytes = max(maxBytes, sumRunBytes(runs[:last])+min(runs[last].sizeBytes, mergeStepFileCount*e.options.fileBytes))
		}
	}
	return maxBytes
}

// fullMerge is a merge of all runs of a shard.
type fullMerge struct {
	*Shard
	job       *backgroundJob
	purgeTime time.Time
	// runs is nil after the last step. The first mergedFileCount files of its last element hold the keys before nextKey.
	runs            []*sortedRun
	mergedFileCount int
	nextKey         string
}

func (m *fullMerge) mergeNextFiles() (isCommitted bool, err error) {
	files, writer, last := m.acquireFiles(), &runWriter{shard: m.Shard, job: m.job, isOldest: true}, len(m.runs)-1
	defer files.releaseFiles()
	defer writer.discardFiles()
	if !slices.Contains(files.runs, m.runs[last]) {
		return false, nil
	}
	m.job.startSlice()
	newer := newMergingIterator(m.runs[:last], m.nextKey, "", m.job)
	defer newer.closeFiles()
	remaining := m.runs[last].files[m.mergedFileCount:]
	writer.files = slices.Clone(m.runs[last].files[:m.mergedFileCount])
	for range min(len(remaining), mergeStepFileCount) {
		if err := writer.mergeFile(remaining[0], newer); err != nil {
			return false, err
		}
		m.nextKey, remaining = remaining[0].lastKey+"\x00", remaining[1:]
		if writer.shouldEndStep() {
			break
		}
	}
	if len(remaining) == 0 {
		defer func() { m.runs = nil }()
		if err := writer.finishBefore(newer, ""); err != nil {
			return false, err
		}
		return m.commitMerge(m.runs, writer, m.purgeTime)
	}
	if err := writer.finishBefore(newer, m.nextKey); err != nil {
		return false, err
	}
	m.mergedFileCount, writer.files = len(writer.files), append(writer.files, remaining...)
	isCommitted, err = m.commitMerge(m.runs[last:], writer, time.Time{})
	m.runs[last] = writer.run
	return isCommitted, err
}

// mergeFile adds the records of file, and those of newer through its last key. It keeps the file if no newer record
// falls in its range, unless it is small enough to join its neighbors.
func (w *runWriter) mergeFile(file *tableFile, newer *mergingIterator) error {
	if err := w.copyRecordsBefore(newer, file.firstKey); err != nil {
		return err
	}
	hasOverlap := newer.record != nil && newer.record.GetKey() <= file.lastKey
	if !hasOverlap && !file.HasDeletions && file.BlockBytes >= w.shard.engine.options.fileBytes/2 {
		return w.keepFile(file)
	}
	oldest := &runIterator{files: []*tableFile{file}, job: w.job, consumedBytes: maxReadBytes}
	defer oldest.closeFile()
	for {
		if err := oldest.advanceTo(""); oldest.record == nil {
			return err
		}
		if err := w.copyRecordsBefore(newer, oldest.key); err != nil {
			return err
		}
		if oldest.record.GetVersion() == 0 || (newer.record != nil && newer.record.GetKey() == oldest.key) {
			continue
		}
		if err := w.addRecord(oldest.record); err != nil {
			return err
		}
	}
}

// copyRecordsBefore advances source to end, where an empty end means no bound. The oldest run needs no deletions.
func (w *runWriter) copyRecordsBefore(source *mergingIterator, end string) error {
	for ; source.record != nil && (end == "" || source.record.GetKey() < end); source.advanceToNextKey() {
		if w.isOldest && source.record.GetVersion() == 0 {
			continue
		}
		if err := w.addRecord(source.record); err != nil {
			return err
		}
	}
	return source.err
}

// finishBefore is copyRecordsBefore followed by finishFile.
func (w *runWriter) finishBefore(source *mergingIterator, end string) error {
	if err := w.copyRecordsBefore(source, end); err != nil {
		return err
	}
	return w.finishFile()
}

// mergeLargestLevel finds the longest sequence of newer runs that have one level, and replaces its oldest by a run of the next level.
// It takes fewer of them if the output does not fit.
func (s *Shard) mergeLargestLevel(job *backgroundJob) error {
	files := s.acquireFiles()
	defer files.releaseFiles()
	var inputs []*sortedRun
	for start, end := 0, 1; end < len(files.runs); end++ {
		if files.runs[end-1].level != files.runs[start].level {
			start = end - 1
		}
		if end-start > len(inputs) {
			inputs = files.runs[start:end]
		}
	}
	if len(inputs) == 0 {
		return nil
	}
	inputs, err := selectMergeInputs(inputs[max(len(inputs)-maxPartialMergeRunCount, 0):])
	if err != nil {
		return err
	}
	for ; ; inputs = selectSmallerHalf(inputs) {
		if _, err := s.mergeAdjacentRuns(job, inputs); len(inputs) <= 2 || !errors.Is(err, ErrInsufficientSpace) {
			return err
		}
	}
}

// selectSmallerHalf returns at least two of three or more runs.
func selectSmallerHalf(runs []*sortedRun) []*sortedRun {
	newer, older := runs[:(len(runs)+1)/2], runs[len(runs)/2:]
	if sumRunBytes(newer) < sumRunBytes(older) {
		return newer
	}
	return older
}

// commitMerge replaces the adjacent runs inputs by the files of writer, unless a snapshot or a deletion has removed
// them. A zero purgeTime keeps the present one.
func (s *Shard) commitMerge(inputs []*sortedRun, writer *runWriter, purgeTime time.Time) (isCommitted bool, err error) {
	defer s.lockFiles()()
	next := s.getManifest()
	if len(inputs) > 0 {
		start := slices.Index(next.runs, inputs[0])
		if start < 0 {
			return false, nil
		}
		next.runs = slices.Concat(next.runs[:start], writer.takeRuns(), next.runs[start+len(inputs):])
	}
	s.engine.options.Logger.Debug("merged sorted runs", "shard_id", s.number, "run_count", len(inputs), "is_full_merge", writer.isOldest,
		"read_bytes", writer.job.readBytes, "duration", time.Since(writer.job.startTime))
	next.purgeTime = cmp.Or(purgeTime, next.purgeTime)
	return true, s.commitManifest(next, nil)
}
