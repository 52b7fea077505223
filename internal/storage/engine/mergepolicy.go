package engine

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

// A shard merges all its runs once the newer ones reach a fraction of the oldest, which each shard draws anew
// between minMergeRatio and twice that. The shards and the nodes thus merge at different times. With little free
// space, the fraction falls to lowSpaceMergeRatio. journal/sorted-runs.md has the measurements.
const (
	minMergeRatio      = 0.5
	lowSpaceMergeRatio = 0.125
	// The fraction is at most freeSpaceFactor times the free space, relative to the size of all runs.
	freeSpaceFactor = 3
	// minMergedRunCount keeps a small shard from being rewritten after every flush, unless the runs of all shards exceed the free space.
	minMergedRunCount = 8
	// Above maxRunCount, a shard merges up to maxPartialMergeRunCount of its newer runs. A merge of more would often be
	// repeated by the next merge of all. Each run costs a lookup one probe of a filter.
	maxRunCount             = 64
	maxPartialMergeRunCount = 16
	// newestRunsScore makes a merge of the newest runs, or a trim, due while the merge of all is postponed.
	newestRunsScore = 1.01
	// A merge reads at least mergeSpeedFactor times what the node flushes meanwhile, times the square of the highest
	// score. At minMergeRatio, 3 keeps up.
	mergeSpeedFactor = 3

	maxRecoveryDelay     = 20 * time.Second
	recoveryPollInterval = 100 * time.Millisecond
)

func drawMergeRatio() float64 { return minMergeRatio * (1 + rand.Float64()) }

// runMerger performs the merges that are due until the engine is closed or fails.
func (e *Engine) runMerger() {
	e.waitForRecovery()
	var postponed postponedMerges
	for e.lifetime.Err() == nil {
		scanStartTime := time.Now()
		purged, delay := e.planPurge(&postponed)
		selected, retryDelay := e.selectMerge(&postponed), postponed.getDelay()
		switch {
		case retryDelay <= 0:
			selected, postponed.candidates = postponed.candidates[0], postponed.candidates[1:]
		case delay <= 0:
			selected.shard, selected.isFull, selected.isTrim = purged, true, false
		case selected.score <= 1:
			// Each flush causes a scan of all shards, and each of thousands of small tables is flushed often.
			_ = wait.ForDuration(e.lifetime, min(idleScanPauseFactor*time.Since(scanStartTime), maxIdleScanPause, delay, retryDelay))
			select {
			case <-e.lifetime.Done():
			case <-e.mergeSignal:
			case <-time.After(min(delay, retryDelay)):
			}
			continue
		}
		startTime := time.Now()
		if err := selected.shard.runMerge(e.lifetime, selected.mergeRuns); errors.Is(err, ErrInsufficientSpace) {
			e.options.Logger.Warn("postponed a merge; deleted data stays on the disk until it has more free space", "shard_id", selected.shard.number, "error", err)
			postponed.addMerge(selected, time.Since(startTime))
		} else if err != nil && e.lifetime.Err() == nil {
			_ = e.recordCorruption(err) // An I/O error would have been recorded first, so this one concerns the contents.
		}
	}
}

// waitForRecovery leaves the processor and the disk of a restarted node to its catch-up, whose flushes would make a merge late.
// It ends once a shard has too many runs, because a scan or a snapshot holds a buffer for each.
func (e *Engine) waitForRecovery() {
	isRecovering := e.options.IsRecovering
	for deadline := time.Now().Add(maxRecoveryDelay); isRecovering != nil && isRecovering() && time.Now().Before(deadline); {
		hasExcessRuns := slices.ContainsFunc(e.listShards(), func(shard *Shard) bool { return len(shard.getManifest().runs) > maxRunCount })
		if hasExcessRuns || wait.ForDuration(e.lifetime, recoveryPollInterval) != nil {
			return
		}
	}
}

// After a scan that has found no merge, the merger pauses for idleScanPauseFactor times its duration.
const idleScanPauseFactor, maxIdleScanPause = 50, 500 * time.Millisecond

// mergeCandidate is a merge that is due if its score exceeds 1.
type mergeCandidate struct {
	shard  *Shard
	isFull bool
	// isTrim selects trimNewerRuns, which is never postponed.
	isTrim bool
	score  float64
}

// mergeRuns is no faster than the purges and the flushes require, unless the node is idle.
func (c mergeCandidate) mergeRuns(job *backgroundJob) error {
	e := c.shard.engine
	speedFactor, initialFlushedBytes := mergeSpeedFactor*c.score*c.score*max(1, minMergeRatio/e.getMaxMergeRatio()), e.flushedBytes.Load()
	isPurgeLate := job.isLate
	job.minPause, job.isLate = maxPause, func(job *backgroundJob) bool {
		return isPurgeLate(job) || float64(job.readBytes) < speedFactor*float64(e.flushedBytes.Load()-initialFlushedBytes)
	}
	switch {
	case c.isTrim:
		return c.shard.trimNewerRuns(job)
	case !c.isFull && len(c.shard.getManifest().runs) <= maxRunCount:
		return c.shard.mergeNewestRuns(job)
	case !c.isFull:
		return c.shard.mergeLargestLevel(job)
	}
	c.shard.mergeRatio = drawMergeRatio()
	return c.shard.mergeAllRuns(job)
}

// planPurge returns the shard that was purged least recently, and the longest delay after which every shard can still be
// purged in time. It allows half of PurgeInterval for the merges of all shards, and keeps a margin of a sixteenth.
func (e *Engine) planPurge(postponed *postponedMerges) (first *Shard, delay time.Duration) {
	type candidate struct {
		shard *Shard
		manifest
	}
	var candidates []candidate
	var totalBytes, mergedBytes int64
	for _, shard := range e.listShards() {
		if contents := shard.getManifest(); len(contents.runs) > 0 && !postponed.containsMerge(shard, true) {
			candidates, totalBytes = append(candidates, candidate{shard, contents}), totalBytes+sumRunBytes(contents.runs)
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return a.purgeTime.Compare(b.purgeTime) })
	interval := e.options.PurgeInterval
	delay = interval
	for _, next := range candidates {
		mergedBytes += sumRunBytes(next.runs)
		mergeDuration := time.Duration(float64(interval/2) * float64(mergedBytes) / float64(totalBytes))
		first, delay = candidates[0].shard, min(delay, time.Until(next.purgeTime.Add(interval-interval/16-mergeDuration)))
	}
	return first, delay
}

// selectMerge returns the merge that has the highest score by size or by the number of runs.
func (e *Engine) selectMerge(postponed *postponedMerges) (selected mergeCandidate) {
	maxRatio := 0.0
	for _, shard := range e.listShards() {
		runs := shard.getManifest().runs
		if len(runs) < 2 {
			continue
		}
		if maxRatio == 0 {
			maxRatio = e.getMaxMergeRatio()
		}
		ratio := float64(sumRunBytes(runs[:len(runs)-1])) / float64(runs[len(runs)-1].sizeBytes)
		minRunCount := minMergedRunCount
		if maxRatio < freeSpaceFactor {
			minRunCount = 1
		}
		if len(runs) < minRunCount {
			continue
		}
		// The random factor applies to minRunCount too, which decides for a small shard.
		sizeScore := min(ratio, minMergeRatio*float64(len(runs))/float64(minRunCount)) / min(shard.mergeRatio, maxRatio)
		countScore := float64(len(runs)) / maxRunCount
		if postponed.containsMerge(shard, true) {
			sizeScore = 0
			if len(e.selectNewestRuns(runs)) > 0 {
				countScore = max(countScore, newestRunsScore)
			}
		}
		if postponed.containsMerge(shard, false) {
			countScore = 0
		}
		if score := max(sizeScore, countScore); score > selected.score {
			selected = mergeCandidate{shard: shard, isFull: sizeScore > 1, score: score}
		}
		if selected.score < newestRunsScore && postponed.containsMerge(shard, true) && shard.isTrimDue() {
			selected = mergeCandidate{shard: shard, isTrim: true, score: newestRunsScore}
		}
	}
	return selected
}

// getMaxMergeRatio lets the newer runs take a half to three quarters of the space that the oldest ones and the margin leave.
func (e *Engine) getMaxMergeRatio() float64 {
	return max(freeSpaceFactor*float64(e.options.Space.MeasureMergeBytes())/float64(max(e.GetDiskBytes(), 1)), lowSpaceMergeRatio)
}

// startMergeJob returns a job that is late while space is short, and unless it is a quarter faster than planPurge assumes.
func (e *Engine) startMergeJob(ctx context.Context) *backgroundJob {
	minBytesPerSecond := 2.5 * float64(e.GetDiskBytes()) / e.options.PurgeInterval.Seconds()
	job := e.startJob(ctx, func(job *backgroundJob) bool {
		return float64(job.readBytes) < minBytesPerSecond*time.Since(job.startTime).Seconds() || job.isSpaceShort()
	})
	job.isMerge, job.marginBytes = true, e.chooseMergeMargin()
	return job
}
