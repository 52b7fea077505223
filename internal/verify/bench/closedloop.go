package bench

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/wait"
)

// ClosedLoopResult holds the figures of one run in which Concurrency transactions were always in
// progress. Its latencies omit the time that a waiting user would have queued.
type ClosedLoopResult struct {
	Concurrency int `json:"concurrency"`
	Summary
	TransactionsPerCoreSecond float64  `json:"transactions_per_core_second"`
	CPU                       CPUUsage `json:"cpu_seconds"`
}

// runClosedLoop measures Options.ClosedLoopDuration, after a warm-up of a quarter of that.
func (r *runner) runClosedLoop(ctx context.Context, concurrency int) (ClosedLoopResult, error) {
	duration := r.options.ClosedLoopDuration
	meter := newMeter(time.Now().Add(duration/4), duration)
	result := ClosedLoopResult{Concurrency: concurrency}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.offerClosedLoop(ctx, concurrency, meter) })
	if wait.ForDuration(ctx, time.Until(meter.start)) == nil {
		result.CPU = r.measureCPU(ctx, meter.end)
	}
	if err := group.Wait(); err != nil {
		return result, err
	}
	result.Summary = meter.summarize()
	result.TransactionsPerCoreSecond = result.CPU.getPerCoreRate(result.TransactionsPerSecond, duration)
	r.logf("closed loop %5d  %s", concurrency, result.formatLine())
	return result, nil
}

// offerClosedLoop keeps concurrency workers busy until the end of the window of meter.
func (r *runner) offerClosedLoop(ctx context.Context, concurrency int, meter *meter) error {
	l := &load{runner: r, meter: meter}
	jobs := make(chan job, concurrency)
	for workerIndex := range concurrency {
		current, err := r.newCaller(workerIndex, "")
		if err != nil {
			r.abort(err)
			break
		}
		l.group.Go(func() {
			for scheduled := range jobs {
				if scheduled.scheduledTime = time.Now(); scheduled.scheduledTime.Before(meter.end) {
					current = l.executeChain(current, scheduled)
				}
			}
		})
	}
	startTime := time.Now()
	for jobCount := 1.0; time.Now().Before(meter.end) && ctx.Err() == nil; jobCount++ {
		if r.options.AbandonRate != nil {
			r.generator.SetAbandonedFraction(*r.options.AbandonRate * time.Since(startTime).Seconds() / jobCount)
		}
		jobs <- r.generateJob(time.Time{})
	}
	close(jobs)
	l.group.Wait()
	return context.Cause(ctx)
}
