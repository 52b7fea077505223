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

// mergeAllRuns is flushAndMergeRuns, with a second attempt if a trim of the oldest run has made room for it.
func (s *Shard) mergeAllRuns(job *backgroundJob) error {
	for isRetry := false; ; isRetry = true {
		initialBytes := s.getOldestRunBytes()
		mergeErr := s.flushAndMergeRuns(job)
		if !errors.Is(mergeErr, ErrInsufficientSpace) {
			return mergeErr
		}
		if runs := s.getManifest().runs; len(runs) > 1 {
			if err := s.trimRun(job, runs[len(runs)-1]); err != nil {
				return err
			}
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
