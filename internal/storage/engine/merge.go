package engine

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// Purge returns once no file holds a value that an earlier Apply has deleted or replaced. It waits for the snapshot
// readers that use such a file.
func (s *Shard) Purge(ctx context.Context) error {
	if err := s.runMerge(ctx, s.mergeAllRuns); err != nil {
		return err
	}
	return s.waitForRemovals(ctx)
}

// runMerge lets the engine run one merge at a time, so that the disk needs room for only one more copy of a shard.
func (s *Shard) runMerge(ctx context.Context, merge func(*backgroundJob) error) error {
	select {
	case s.engine.mergePermit <- struct{}{}:
		defer func() { <-s.engine.mergePermit }()
		return merge(s.engine.startMergeJob(ctx))
	case <-ctx.Done():
		return ctx.Err()
	}
}

// mergeAllRuns flushes the shard, and replaces its runs by one that has only the present keys.
func (s *Shard) mergeAllRuns(job *backgroundJob) error {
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

func (s *Shard) mergeFlushedRuns(job *backgroundJob, purgeTime time.Time) (isCommitted bool, err error) {
	files, writer := s.acquireFiles(), &runWriter{shard: s, job: job, isOldest: true}
	defer files.releaseFiles()
	defer writer.discardFiles()
	if !files.mayHaveObsoleteRecords() {
		return s.commitMerge(nil, writer, purgeTime)
	}
	job.startSlice()
	newer := newMergingIterator(files.runs[:len(files.runs)-1], "", "", job)
	defer newer.closeFiles()
	for _, file := range files.runs[len(files.runs)-1].files {
		if err := writer.mergeFile(file, newer); err != nil {
			return false, err
		}
	}
	if err := writer.copyRemainingRecords(newer); err != nil {
		return false, err
	}
	return s.commitMerge(files.runs, writer, purgeTime)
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

// copyRemainingRecords also finishes the last file.
func (w *runWriter) copyRemainingRecords(source *mergingIterator) error {
	if err := w.copyRecordsBefore(source, ""); err != nil {
		return err
	}
	return w.finishFile()
}

// mergeLargestLevel replaces the longest sequence of newer runs that have one level by a run of the next level.
func (s *Shard) mergeLargestLevel(job *backgroundJob) error {
	files, writer := s.acquireFiles(), &runWriter{shard: s, job: job}
	defer files.releaseFiles()
	defer writer.discardFiles()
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
	writer.level, writer.baseState = inputs[0].level+1, inputs[len(inputs)-1].baseState
	source := newMergingIterator(inputs, "", "", job)
	defer source.closeFiles()
	if err := writer.copyRemainingRecords(source); err != nil {
		return err
	}
	_, err := s.commitMerge(inputs, writer, time.Time{})
	return err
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
