package bench

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

const (
	// A sample costs a TLS handshake and a status per node, so their interval is at least sampleIntervalPerNode for each.
	// That does not apply while the samples must track the leaders of faulted nodes.
	minSampleInterval, sampleIntervalPerNode = 2 * time.Second, 50 * time.Millisecond
	// briefLogInterval separates the seconds that are logged without Options.ShowProgress.
	briefLogInterval = 10 * time.Second
)

// progressHooks adapts reportProgress to the leader of a distributed run. Each field may be zero.
type progressHooks struct {
	// delay is the time that the figures of a second need to reach the meter.
	delay    time.Duration
	onSample func(*cpuSample)
	onSecond func(*Second)
}

// waitForSeconds yields the time since the start of the window of m, at delay after the end of each
// of its seconds. It skips those that the consumer has missed.
func (m *meter) waitForSeconds(ctx context.Context, delay time.Duration) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		start, duration := m.start.Add(delay), m.end.Sub(m.start)
		for elapsed := time.Duration(0); elapsed < duration; {
			elapsed = min(max(elapsed, time.Since(start).Truncate(time.Second))+time.Second, duration)
			if wait.ForDuration(ctx, time.Until(start.Add(elapsed))) != nil || !yield(elapsed) {
				return
			}
		}
	}
}

// reportProgress logs and returns the transactions that end in each second of the window of meter.
func (r *runner) reportProgress(ctx context.Context, meter *meter, hooks progressHooks) (timeline []Second) {
	var sampler sync.WaitGroup
	var nodeLoad atomic.Pointer[NodeLoad]
	defer sampler.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sampler.Go(func() {
		interval := minSampleInterval
		for previous := (cpuSample{}); ctx.Err() == nil; _ = wait.ForDuration(ctx, time.Until(previous.time.Add(interval))) {
			sample := r.sampleCPU(ctx)
			if meter.affected == nil {
				interval = max(minSampleInterval, time.Duration(len(sample.storageNodes))*sampleIntervalPerNode)
			}
			if hooks.onSample != nil {
				hooks.onSample(&sample)
			}
			nodeLoad.Store(compareNodes(sample, previous))
			previous = sample
		}
	})
	meter.startIntervals()
	var previous time.Duration
	windowLength := windowDuration
	if meter.affected != nil {
		windowLength = faultWindowDuration
	}
	for elapsed := range meter.waitForSeconds(ctx, hooks.delay) {
		interval := meter.takeInterval()
		meter.windows.addInterval(interval, elapsed, windowLength)
		second := Second{ElapsedSeconds: elapsed.Seconds(), Summary: interval.summarize(elapsed - previous), Nodes: nodeLoad.Load()}
		if meter.affected != nil {
			second.Affected = new(meter.affected.takeInterval().summarize(elapsed - previous))
		}
		if hooks.onSecond != nil {
			hooks.onSecond(&second)
		}
		if r.options.ShowProgress || elapsed%briefLogInterval == 0 {
			r.logf("%s", second.formatLines())
		}
		if previous = elapsed; r.options.KeepTimeline {
			timeline = append(timeline, second)
		}
	}
	return timeline
}
