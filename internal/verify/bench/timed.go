package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/pprof"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/verify/accounting"
	"jubilee.example/jubilee/internal/verify/faults"
)

func (r *runner) newResult(rate float64) *Result {
	options := &r.options
	result := &Result{
		Workload: options.Workload.Name, Via: options.Via, IDs: options.IDs, Seed: options.Workload.Seed,
		KeyPrefix: options.Workload.KeyPrefix, KeyCount: options.Workload.KeyCount,
		OfferedRate: rate, DurationSeconds: options.Duration.Seconds(),
	}
	if r.cluster != nil {
		result.StorageNodeCount, result.ShardCount = len(r.cluster.config.StorageNodes), r.cluster.config.ShardCount
	}
	return result
}

// completeResult adds the figures of meter to a result that has its CPU time.
func (r *runner) completeResult(result *Result, meter *meter) {
	result.Summary, result.WorstWindow = meter.summarize(), meter.windows.worst
	result.MeetsLimits = r.options.meetsLimits(result.Summary)
	totalRate, transactionCount, commitCount := result.TransactionsPerSecond, meter.endedCount, meter.endedCommits
	if meter.affected != nil {
		result.Affected = new(meter.affected.summarize())
		totalRate += result.Affected.TransactionsPerSecond
		transactionCount, commitCount = transactionCount+meter.affected.endedCount, commitCount+meter.affected.endedCommits
	}
	result.StorageCost = result.CPU.getStorageCost(transactionCount, commitCount)
	result.TransactionsPerCoreSecond = result.CPU.getPerCoreRate(totalRate, meter.end.Sub(meter.start))
}

// runTimed offers rate for the warm-up and the timed run, with no gap between them.
func (r *runner) runTimed(ctx context.Context, rate float64) (*Result, error) {
	options, result := &r.options, r.newResult(rate)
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
	if fraction := r.accountant.getSampledFraction(rate, options.Duration); fraction > 0 {
		meter.attachSampler(fraction)
		group.Go(func() error {
			meter.sampler.measureProcess(ctx)
			return nil
		})
	}
	group.Go(func() error { return r.offerLoad(ctx, rate, 1, meter) })
	if wait.ForDuration(ctx, time.Until(meter.start)) == nil {
		if options.OnTimedRunStart != nil {
			options.OnTimedRunStart()
		}
		group.Go(func() (err error) {
			result.CPU, err = r.profileCPU(ctx, meter.end)
			return err
		})
		group.Go(func() error {
			result.Timeline = r.reportProgress(ctx, meter, progressHooks{})
			return nil
		})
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
	if r.completeResult(result, meter); phases != nil {
		result.Scenario = phases.summarize()
	}
	r.accountant.addPhase(result, []int{0}, map[int]*ClientTimes{0: meter.sampler.getTimes()})
	return result, nil
}

// profileCPU is measureCPU that profiles this process if asked to.
func (r *runner) profileCPU(ctx context.Context, endTime time.Time) (usage CPUUsage, err error) {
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
	return r.measureCPU(ctx, endTime), context.Cause(ctx)
}

// measureCPU returns the CPU time from now until endTime, or until ctx ends.
func (r *runner) measureCPU(ctx context.Context, endTime time.Time) CPUUsage {
	var polls sync.WaitGroup
	var pollers []*nodePoller
	if r.needsNodeStatus() || r.accountant != nil {
		polls.Go(func() { pollers = r.cluster.pollNodes(ctx, endTime) })
	}
	before := r.sampleLocalCPU()
	_ = wait.ForDuration(ctx, time.Until(endTime))
	after := r.sampleLocalCPU()
	if polls.Wait(); r.needsNodeStatus() {
		addPolledNodes(&after, &before, pollers)
	}
	usage := subtractSamples(after, before)
	usage.machines = convertSlice(pollers, func(poller *nodePoller) *accounting.Machine { return poller.machine })
	return usage
}
