package engine

import (
	"errors"
	"slices"
	"time"
)

// trimIntervalDivisor is the ratio of the free space above the margin to the flushes between two trims of a shard.
const trimIntervalDivisor = 4

// trimState describes the start of a shard's latest trim of its newer runs. The merger owns it.
type trimState struct {
	shardState []byte
	// flushedBytes is that of the engine.
	flushedBytes int64
}

// isTrimDue reports whether the flushes since the latest trim may have replaced a significant amount in the newer runs.
func (s *Shard) isTrimDue() bool {
	contents, e := s.getManifest(), s.engine
	//mutation:engine.trimNewerRuns false 1 of 3
	return len(contents.runs) > 2 && !slices.Equal(contents.state, s.lastTrim.shardState) &&
		e.flushedBytes.Load()-s.lastTrim.flushedBytes > e.options.Space.MeasureMergeBytes()/trimIntervalDivisor
}

// trimNewerRuns trims all runs but the oldest.
func (s *Shard) trimNewerRuns(job *backgroundJob) error {
	contents := s.getManifest()
	s.lastTrim = trimState{contents.state, s.engine.flushedBytes.Load()}
	for index := 1; index < len(contents.runs)-1; index++ {
		if err := s.trimRun(job, contents.runs[index]); err != nil {
			return err
		}
	}
	return nil
}

// trimRun drops the records of run whose keys are in a newer run, so the contents stay the same. It needs the space
// of one file, frees that of deleted and replaced values, and removes the copies of an unfinished fullMerge.
func (s *Shard) trimRun(job *backgroundJob, run *sortedRun) error {
	runs := s.getManifest().runs
	newer := runs[:max(slices.Index(runs, run), 0)]
	for t := (runTrimmer{Shard: s, job: job, run: run, isOldest: len(newer) == len(runs)-1}); len(newer) > 0 && t.run != nil; newer = newer[:len(newer)-len(t.newer)] {
		if err := t.runWithFiles(func() (err error) { t.newer, err = selectMergeInputs(newer); return err }); err != nil || t.run == nil {
			return err
		}
		for _, file := range t.run.files {
			if err := t.runWithFiles(func() error { return t.trimFile(file) }); err != nil && !errors.Is(err, ErrInsufficientSpace) {
				return err
			}
		}
	}
	return nil
}

// runTrimmer is the state of trimRun.
type runTrimmer struct {
	*Shard
	job *backgroundJob
	// run is nil once the manifest lacks it. newer is a group of the newer runs that one merge may read.
	run      *sortedRun
	newer    []*sortedRun
	isOldest bool
}

// runWithFiles calls step with a reference to the files, unless the run has been removed.
func (t *runTrimmer) runWithFiles(step func() error) error {
	files := t.acquireFiles()
	defer files.releaseFiles()
	if !slices.Contains(files.runs, t.run) {
		t.run = nil
		return nil
	}
	t.job.startSlice()
	return step()
}

// trimFile reads file first, to write nothing if it has no record to drop.
func (t *runTrimmer) trimFile(file *tableFile) error {
	droppedCount, err := t.visitCurrentRecords(file, func(Record) error { return nil })
	if droppedCount == 0 || err != nil {
		return err
	}
	index := slices.Index(t.run.files, file)
	writer := &runWriter{shard: t.Shard, job: t.job, isOldest: t.isOldest, level: t.run.level, baseState: t.run.baseState}
	writer.files = slices.Clone(t.run.files[:index])
	defer writer.discardFiles()
	if _, err := t.visitCurrentRecords(file, writer.addRecord); err != nil {
		return err
	}
	if err := writer.finishFile(); err != nil {
		return err
	}
	writer.files = append(writer.files, t.run.files[index+1:]...)
	_, err = t.commitMerge([]*sortedRun{t.run}, writer, time.Time{})
	t.run = writer.run
	return err
}

// visitCurrentRecords visits the records of file whose keys are not in t.newer, and counts the others.
func (t *runTrimmer) visitCurrentRecords(file *tableFile, visit func(Record) error) (droppedCount int, err error) {
	newer := newMergingIterator(t.newer, file.firstKey, "", t.job)
	defer newer.closeFiles()
	source := &runIterator{files: []*tableFile{file}, job: t.job, consumedBytes: maxReadBytes}
	defer source.closeFile()
	for newer.err == nil {
		if err := source.advanceTo(""); source.record == nil {
			return droppedCount, err
		}
		for newer.record != nil && newer.record.GetKey() < source.key {
			newer.advanceToNextKey()
		}
		if newer.record != nil && newer.record.GetKey() == source.key {
			droppedCount++
		} else if err := visit(source.record); err != nil {
			return 0, err
		}
	}
	return 0, newer.err
}
