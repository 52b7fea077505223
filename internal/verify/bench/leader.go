package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/wait"
)

const (
	// stepStartDelay lets every process receive a step before its load starts.
	stepStartDelay = 300 * time.Millisecond
	// reportDelay is how long the leader waits for the figures of a second. Later ones count in the next.
	reportDelay = 500 * time.Millisecond
)

// leader is the part of process 0 that runs the plan and merges the results.
type leader struct {
	// runner has the options and the cluster's administrator, but no clients.
	runner *runner
	hub    *Hub
	// results receives one JSON object per line: each second and each phase, as they end.
	results io.Writer
	// onPreloaded, if set, asks for a preload, and is called after it.
	onPreloaded func() error
	// onExit precedes the last step, after which a process may start again for the next run.
	onExit func()
}

// runPlan returns the result of each phase.
func (l *leader) runPlan(ctx context.Context) (results []*Result, err error) {
	options := &l.runner.options
	if err := l.hub.waitForAllMembers(ctx, options.RecoveryTimeout); err != nil {
		return nil, err
	}
	var joinDurations map[int]time.Duration
	l.hub.updateStep(func() { joinDurations = maps.Clone(l.hub.joinDurations) })
	l.runner.accountant.addStep("start", options.Workload.ProcessCount, joinDurations)
	l.runner.accountant.measureRoundTrips(ctx, l.runner.cluster)
	if l.onPreloaded != nil {
		if err := l.runRequiredStep(ctx, "preload", stepPreload); err != nil {
			return nil, err
		}
		if err := l.onPreloaded(); err != nil {
			return nil, err
		}
	}
	trials := rateTrials{}
	for _, phase := range options.Distribution.listPhases(options) {
		if phase.Rate = trials.selectRate(phase); phase.Rate == 0 && !phase.ShouldSearch {
			l.runner.logf("skipped phase %s: earlier trials imply its result", phase.Name)
			continue
		}
		result, err := l.runPhase(ctx, phase)
		if errors.Is(err, errNoRate) { // The other phases are still worth their time.
			l.runner.logf("phase %s: %v", phase.Name, err)
			continue
		} else if err != nil {
			return nil, err
		}
		l.runner.logf("%s", result.formatPhase())
		results = append(results, result)
		trials.addResult(phase, result.Summary)
	}
	return results, l.finishRun(ctx)
}

func (l *leader) finishRun(ctx context.Context) (err error) {
	options, lastStep := &l.runner.options, stepExit
	if options.Distribution.Finish == FinishCheck {
		// The check needs every disk. Without one, the read-back still makes a later check complete.
		if err = l.hub.waitForAllMembers(ctx, options.RecoveryTimeout); err == nil {
			lastStep = stepExitAndCheck
		}
	}
	if err := l.runRequiredStep(ctx, "settlement", stepSettle); err != nil {
		return err
	}
	if options.Distribution.Finish != FinishSettle {
		if err := l.runRequiredStep(ctx, "read-back", stepReadBack); err != nil {
			return err
		}
	}
	l.onExit()
	return errors.Join(err, l.hub.runStep(ctx, &stepState{Step: Step{Kind: lastStep}}))
}

// runRequiredStep fails if a process is lost in the step.
func (l *leader) runRequiredStep(ctx context.Context, name string, kind stepKind) error {
	startTime, step := time.Now(), &stepState{Step: Step{Kind: kind}}
	if err := l.hub.runStep(ctx, step); err != nil {
		return err
	}
	l.runner.accountant.addStep(name, len(step.Members), step.durations)
	if err := errors.Join(step.errs...); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	l.runner.logf("%s by %d processes took %.1f s", name, len(step.Members), time.Since(startTime).Seconds())
	return nil
}

func (l *leader) newLoadStep(phase Phase, warmup time.Duration) *stepState {
	step := &stepState{
		Step:  Step{Kind: stepLoad, Phase: phase, Warmup: warmup, StartTime: l.hub.getReferenceTime().Add(stepStartDelay + warmup)},
		meter: newMeter(time.Now().Add(stepStartDelay+warmup), phase.Duration), affectedShards: map[int]bool{},
	}
	if phase.hasFaults() {
		step.meter.affected = newMeter(step.meter.start, phase.Duration)
	}
	for _, shard := range phase.FaultedShards {
		step.affectedShards[shard] = true
	}
	return step
}

func (l *leader) runPhase(ctx context.Context, phase Phase) (result *Result, err error) {
	r := l.runner
	if phase.ShouldSearch {
		if phase.Rate, err = l.searchRate(ctx, phase); err != nil {
			return nil, err
		}
	}
	phase.Rate *= r.options.LoadFactor
	result, step := r.newResult(phase.Rate), l.newLoadStep(phase, r.options.Warmup)
	result.Phase, result.Workload, result.DurationSeconds = phase.Name, phase.Workload, phase.Duration.Seconds()
	step.SampledFraction = r.accountant.getSampledFraction(phase.Rate, phase.Duration)
	r.logf("phase %s: %s at %.0f transactions/s, timed for %s from %s", phase.Name, phase.Workload, phase.Rate, phase.Duration,
		step.StartTime.Format(time.TimeOnly+".000"))
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return l.hub.runStep(groupContext, step) })
	group.Go(func() error {
		result.Timeline = r.reportProgress(groupContext, step.meter, progressHooks{
			delay:    reportDelay,
			onSample: func(sample *cpuSample) { l.addLedShards(step, sample) },
			onSecond: func(second *Second) { l.completeSecond(step, second) },
		})
		return nil
	})
	if wait.ForDuration(groupContext, time.Until(step.meter.start)) == nil {
		group.Go(func() error {
			result.CPU = r.measureCPU(groupContext, step.meter.end)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result.CPU.Bench, result.ProcessCount, result.LostProcesses = step.cpuSeconds, len(step.Members), step.lost
	l.hub.updateStep(func() { result.AffectedShards = slices.Sorted(maps.Keys(step.affectedShards)) })
	r.completeResult(result, step.meter)
	r.accountant.addPhase(result, step.Members, step.clientTimes)
	summary := *result
	summary.Timeline = nil
	l.writeLine(map[string]any{"phase": phase.Name, "result": summary})
	return result, nil
}

func (l *leader) addLedShards(step *stepState, sample *cpuSample) {
	l.hub.updateStep(func() {
		for _, shard := range sample.shards {
			if slices.Contains(step.Phase.FaultedNodes, int(shard.Leader)) {
				step.affectedShards[shard.Shard] = true
			}
		}
	})
}

func (l *leader) completeSecond(step *stepState, second *Second) {
	l.hub.updateStep(func() {
		second.ProcessCount = len(step.Members) - len(step.lost)
		for _, cores := range step.recentCores {
			second.BusiestProcessCores = max(second.BusiestProcessCores, cores)
		}
	})
	l.writeLine(map[string]any{"phase": step.Phase.Name, "time": time.Now().Add(-reportDelay), "second": second})
}

// writeLine does not fail the run, since the log and the final result have the same figures.
func (l *leader) writeLine(value any) {
	if err := json.NewEncoder(l.results).Encode(value); err != nil {
		l.runner.logf("write results: %v", err)
	}
}

func (l *leader) searchRate(ctx context.Context, phase Phase) (float64, error) {
	firstRate := cmp.Or(phase.Rate, float64(firstProbeRate*l.hub.config.ProcessCount))
	return l.runner.searchRateWith(firstRate, func(rate float64, warmup, duration time.Duration) (bool, error) {
		phase.Rate, phase.Duration = rate, duration
		step := l.newLoadStep(phase, warmup)
		return l.runner.runProbe(ctx, rate, step.meter, func(probeContext context.Context) error {
			defer context.AfterFunc(probeContext, func() { l.hub.updateStep(func() { step.shouldStop = true }) })()
			return cmp.Or(l.hub.runStep(ctx, step), probeContext.Err())
		})
	})
}
