package engine

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

// While the node serves requests, its background jobs together work for 1/backgroundTimeDivisor of the time, in
// slices of about minSliceDuration. A slice includes its waits for the disk and for a core, so the jobs slow down
// when those are contended.
const (
	backgroundTimeDivisor = 8
	minSliceDuration      = time.Millisecond
	maxPause              = 25 * time.Millisecond
	// idleTimeout is the time without a request after which jobs run at full speed.
	idleTimeout = 100 * time.Millisecond
)

// backgroundBudget is shared by the flushes, merges, scrubs, snapshots and file removals of a node.
type backgroundBudget struct {
	hasNewRequest atomic.Bool

	mutex       sync.Mutex
	requestTime time.Time
	// resumeTime is when the pauses that the past slices have earned end.
	resumeTime time.Time
}

func (b *backgroundBudget) countRequest() {
	if !b.hasNewRequest.Load() {
		b.hasNewRequest.Store(true)
	}
}

// chargeSlice returns the pause that follows a slice of work.
func (b *backgroundBudget) chargeSlice(duration time.Duration) time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := time.Now()
	if b.hasNewRequest.Swap(false) {
		b.requestTime = now
	}
	if now.Sub(b.requestTime) > idleTimeout {
		return 0
	}
	pause := min(max(b.resumeTime.Sub(now), 0)+(backgroundTimeDivisor-1)*duration, maxPause)
	b.resumeTime = now.Add(pause)
	return pause
}

// backgroundJob is one user of the budget. It is not safe for concurrent use.
type backgroundJob struct {
	engine *Engine
	ctx    context.Context
	// isLate reports that the job must not pause. Its work still delays the other jobs.
	isLate func(*backgroundJob) bool
	// minPause slows a job that need not use the whole budget.
	minPause                  time.Duration
	startTime, sliceStartTime time.Time
	// readBytes is what the iterators of the job have consumed.
	readBytes int64
	// isDirect keeps the files that the job reads and writes out of the page cache.
	isDirect bool
	// If isMerge is set, the writes of the job leave marginBytes of the disk free.
	isMerge     bool
	marginBytes int64
}

func (e *Engine) startJob(ctx context.Context, isLate func(*backgroundJob) bool) *backgroundJob {
	now := time.Now()
	return &backgroundJob{engine: e, ctx: ctx, isLate: isLate, startTime: now, sliceStartTime: now, isDirect: e.BypassesPageCache()}
}

func isLateAfter(timeout time.Duration) func(*backgroundJob) bool {
	return func(job *backgroundJob) bool { return time.Since(job.startTime) >= timeout }
}

// startSlice excludes the time since the last slice, in which the job did not work.
func (j *backgroundJob) startSlice() { j.sliceStartTime = time.Now() }

// yieldToRequests may pause. It returns an error if the job must end.
func (j *backgroundJob) yieldToRequests() error {
	if duration := time.Since(j.sliceStartTime); duration >= minSliceDuration {
		if pause := j.engine.budget.chargeSlice(duration); pause > 0 && !j.isLate(j) {
			_ = wait.ForDuration(j.ctx, max(pause, j.minPause))
		}
		j.startSlice()
	}
	if err := j.engine.getFailure(); err != nil {
		return err
	}
	return j.ctx.Err()
}
