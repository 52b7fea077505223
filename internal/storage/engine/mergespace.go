package engine

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

// ErrInsufficientSpace means that a merge has ended to keep its margin of free space. The engine has not failed.
var ErrInsufficientSpace = errors.New("not enough free disk space for a merge")

const (
	// With less than shortSpaceFileCount files of free space above the margin, a merge ends its steps early and does not pause.
	shortSpaceFileCount = 4
	// The delay between two retries doubles from minRetryDelay to maxRetryDelay, and is at least retryDelayFactor times the failed merge.
	minRetryDelay    = time.Second
	maxRetryDelay    = time.Minute
	retryDelayFactor = 3
)

func (e *Engine) chooseMergeMargin() int64 {
	pinnedFiles := e.listObsoleteFiles(func(file *tableFile) bool { return file.referenceCount.Load() > 0 })
	return e.options.Space.ChooseMergeMargin(len(pinnedFiles) > 0)
}

// checkFreeSpace returns ErrInsufficientSpace if a write of sizeBytes would violate the margin of a merge, even after the pending removals.
func (j *backgroundJob) checkFreeSpace(sizeBytes int64) error {
	for e := j.engine; j.isMerge; {
		hasRemovals := len(e.listObsoleteFiles(func(file *tableFile) bool { return file.referenceCount.Load() == 0 })) > 0
		if e.options.Space.MeasureFreeBytes()-sizeBytes >= j.marginBytes {
			break
		}
		if !hasRemovals {
			return fmt.Errorf("%w, which must leave %d MiB free", ErrInsufficientSpace, j.marginBytes>>20)
		}
		if err := errors.Join(wait.ForDuration(j.ctx, removalPollInterval), e.lifetime.Err()); err != nil {
			return err
		}
		j.startSlice()
	}
	return nil
}

// shouldEndStep reports whether the next file may not fit unless the replaced ones are released first.
func (w *runWriter) shouldEndStep() bool {
	return w.addedBytes >= w.shard.engine.options.fileBytes/2 && w.job.isSpaceShort()
}

func (j *backgroundJob) isSpaceShort() bool {
	options := &j.engine.options
	return options.Space.MeasureMergeBytes() < shortSpaceFileCount*options.fileBytes
}

// mergeAllRuns is flushAndMergeRuns, with a second attempt if trimOldestRun has made room for it.
func (s *Shard) mergeAllRuns(job *backgroundJob) error {
	for isRetry := false; ; isRetry = true {
		initialBytes := s.getOldestRunBytes()
		mergeErr := s.flushAndMergeRuns(job)
		if !errors.Is(mergeErr, ErrInsufficientSpace) {
			return mergeErr
		}
		if err := s.trimOldestRun(job); err != nil {
			return err
		}
		if isRetry || s.getOldestRunBytes() >= initialBytes {
			return mergeErr
		}
	}
}

// selectNewestRuns returns no runs, or two or more of the newest that fit the free space, without the oldest run of the
// shard. The last of them has at most twice the size of the others, which limits how often a record is rewritten.
func (e *Engine) selectNewestRuns(runs []*sortedRun) (inputs []*sortedRun) {
	maxBytes := e.options.Space.MeasureFreeBytes() - e.chooseMergeMargin()
	for count := 2; count < len(runs) && count <= maxPartialMergeRunCount && sumRunBytes(runs[:count]) <= maxBytes; count++ {
		if runs[count-1].sizeBytes <= 2*sumRunBytes(runs[:count-1]) {
			inputs = runs[:count]
		}
	}
	return inputs
}

// mergeNewestRuns frees the values that the newest runs replace in each other, while the merge of all is postponed.
func (s *Shard) mergeNewestRuns(job *backgroundJob) error {
	files := s.acquireFiles()
	defer files.releaseFiles()
	inputs, err := selectMergeInputs(s.engine.selectNewestRuns(files.runs))
	if len(inputs) > 0 {
		_, err = s.mergeAdjacentRuns(job, inputs)
	}
	return err
}

func (s *Shard) getOldestRunBytes() int64 {
	runs := s.getManifest().runs
	return sumRunBytes(runs[max(len(runs)-1, 0):])
}

// trimOldestRun drops the records of the oldest run whose keys are in a newer run, so the contents stay the same. It
// needs the space of one file, frees that of deleted and replaced values, and removes the copies of an unfinished fullMerge.
func (s *Shard) trimOldestRun(job *backgroundJob) error {
	runs := s.getManifest().runs
	if len(runs) < 2 {
		return nil
	}
	t := runTrimmer{Shard: s, job: job, oldest: runs[len(runs)-1]}
	for newer := runs[:len(runs)-1]; len(newer) > 0 && t.oldest != nil; newer = newer[:len(newer)-len(t.newer)] {
		if err := t.runWithFiles(func() (err error) { t.newer, err = selectMergeInputs(newer); return err }); err != nil || t.oldest == nil {
			return err
		}
		for _, file := range t.oldest.files {
			if err := t.runWithFiles(func() error { return t.trimFile(file) }); err != nil && !errors.Is(err, ErrInsufficientSpace) {
				return err
			}
		}
	}
	return nil
}

// runTrimmer is the state of trimOldestRun.
type runTrimmer struct {
	*Shard
	job *backgroundJob
	// oldest is nil once the manifest lacks it. newer is a group of the other runs that one merge may read.
	oldest *sortedRun
	newer  []*sortedRun
}

// runWithFiles calls step with a reference to the files, unless the oldest run has been removed.
func (t *runTrimmer) runWithFiles(step func() error) error {
	files := t.acquireFiles()
	defer files.releaseFiles()
	if !slices.Contains(files.runs, t.oldest) {
		t.oldest = nil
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
	index := slices.Index(t.oldest.files, file)
	writer := &runWriter{shard: t.Shard, job: t.job, isOldest: true, files: slices.Clone(t.oldest.files[:index])}
	defer writer.discardFiles()
	if _, err := t.visitCurrentRecords(file, writer.addRecord); err != nil {
		return err
	}
	if err := writer.finishFile(); err != nil {
		return err
	}
	writer.files = append(writer.files, t.oldest.files[index+1:]...)
	_, err = t.commitMerge([]*sortedRun{t.oldest}, writer, time.Time{})
	t.oldest = writer.run
	return err
}

// visitCurrentRecords visits the records of file whose keys are not in t.newer, and counts the others.
func (t *runTrimmer) visitCurrentRecords(file *tableFile, visit func(Record) error) (droppedCount int, err error) {
	newer := newMergingIterator(t.newer, file.firstKey, "", t.job)
	defer newer.closeFiles()
	oldest := &runIterator{files: []*tableFile{file}, job: t.job, consumedBytes: maxReadBytes}
	defer oldest.closeFile()
	for newer.err == nil {
		if err := oldest.advanceTo(""); oldest.record == nil {
			return droppedCount, err
		}
		for newer.record != nil && newer.record.GetKey() < oldest.key {
			newer.advanceToNextKey()
		}
		if newer.record != nil && newer.record.GetKey() == oldest.key {
			droppedCount++
		} else if err := visit(oldest.record); err != nil {
			return 0, err
		}
	}
	return 0, newer.err
}

// postponedMerges is a queue of the merges that have ended with ErrInsufficientSpace. They are retried in turn, and
// leave most of the time to the other merges, which may free space.
type postponedMerges struct {
	candidates []mergeCandidate
	retryDelay time.Duration
	retryTime  time.Time
}

func (p *postponedMerges) containsMerge(shard *Shard, isFull bool) bool {
	return slices.ContainsFunc(p.candidates, func(c mergeCandidate) bool { return c.shard == shard && c.isFull == isFull })
}

func (p *postponedMerges) addMerge(candidate mergeCandidate, duration time.Duration) {
	p.candidates, p.retryDelay = append(p.candidates, candidate), min(max(2*p.retryDelay, minRetryDelay), maxRetryDelay)
	p.retryTime = time.Now().Add(max(p.retryDelay, retryDelayFactor*duration))
}

// getDelay returns the time until the first candidate is due.
func (p *postponedMerges) getDelay() time.Duration {
	if len(p.candidates) == 0 {
		p.retryDelay = 0
		return math.MaxInt64
	}
	return time.Until(p.retryTime)
}
