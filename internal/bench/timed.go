package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/faults"
)

// runTimed offers rate for the warm-up and the timed run, with no gap between them.
func (r *runner) runTimed(ctx context.Context, rate float64) (*Result, error) {
	options := &r.options
	result := &Result{
		Workload: options.Workload.Name, Via: options.Via, IDs: options.IDs, Seed: options.Workload.Seed,
		KeyPrefix: options.Workload.KeyPrefix, KeyCount: options.Workload.KeyCount,
		OfferedRate: rate, DurationSeconds: options.Duration.Seconds(),
	}
	if r.cluster != nil {
		result.StorageNodeCount, result.ShardCount = len(r.cluster.config.StorageNodes), r.cluster.config.ShardCount
	}
	r.logf("offering %.0f transactions/s: %s of warm-up, then %s timed", rate, options.Warmup, options.Duration)
	var phases *scenario
	if options.Scenario != "" {
		phases = r.newScenario(ctx)
	}
	meter := newMeter(time.Now().Add(options.Warmup), options.Duration)
	if phases != nil {
		phases.attachTo(meter)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.offerLoad(ctx, rate, meter) })
	if sleepContext(ctx, time.Until(meter.start)) == nil {
		if options.OnTimedRunStart != nil {
			options.OnTimedRunStart()
		}
		group.Go(func() (err error) {
			result.CPU, err = r.measureCPU(ctx, meter.end)
			return err
		})
		if options.ShowProgress {
			group.Go(func() error {
				result.Timeline = r.reportProgress(ctx, meter)
				return nil
			})
		}
		if phases != nil {
			group.Go(func() error { return phases.run(ctx) })
		}
		if len(options.Faults) > 0 {
			group.Go(func() (err error) {
				result.Faults, err = faults.Inject(ctx, r.cluster.newFaultTarget(), faults.Options{
					Kinds: options.Faults, Seed: options.Workload.Seed, Duration: options.Duration,
					Interval: options.FaultInterval, RecoveryTimeout: options.RecoveryTimeout, Logf: r.logf,
				})
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if result.Summary = meter.summarize(); phases != nil {
		result.Scenario = phases.summarize()
	}
	result.MeetsLimits = options.meetsLimits(result.Summary)
	result.TransactionsPerCoreSecond = result.CPU.getPerCoreRate(result.TransactionsPerSecond, options.Duration)
	return result, nil
}

// measureCPU returns the CPU time from now until endTime, and profiles this process if asked to.
func (r *runner) measureCPU(ctx context.Context, endTime time.Time) (usage CPUUsage, err error) {
	if path := r.options.CPUProfilePath; path != "" {
		file, createErr := os.Create(path)
		if createErr != nil {
			return usage, fmt.Errorf("create CPU profile: %w", createErr)
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		if err := pprof.StartCPUProfile(file); err != nil {
			return usage, err
		}
		defer pprof.StopCPUProfile()
	}
	before := r.sampleCPU(ctx)
	if err := sleepContext(ctx, time.Until(endTime)); err != nil {
		return usage, err
	}
	return subtractSamples(r.sampleCPU(ctx), before), nil
}

// reportProgress logs and returns the transactions that end in each second of the window of meter.
func (r *runner) reportProgress(ctx context.Context, meter *meter) (timeline []Second) {
	meter.takeInterval()
	for previous := time.Now(); previous.Before(meter.end); {
		nextSecond := previous.Sub(meter.start).Truncate(time.Second) + time.Second
		if sleepContext(ctx, min(time.Until(meter.start.Add(nextSecond)), time.Until(meter.end))) != nil {
			break
		}
		now := time.Now()
		second := Second{ElapsedSeconds: now.Sub(meter.start).Seconds(), Summary: meter.takeInterval().summarize(now.Sub(previous))}
		r.logf("%6.1f s  %s", second.ElapsedSeconds, second.formatLine())
		timeline, previous = append(timeline, second), now
	}
	return timeline
}
