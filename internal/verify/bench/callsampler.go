package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/timecounters"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/verify/accounting"
	"jubilee.example/jubilee/internal/verify/history"
	"jubilee.example/jubilee/internal/verify/workload"
)

// maxSampledCalls bounds the memory of the process that merges the samples, and maxSampledFraction their cost in a short run.
const maxSampledCalls, maxSampledFraction = 200_000, 0.1

// ClientTimes is what one load process contributes to the time accounting of a timed run. It is exported for net/rpc.
type ClientTimes struct {
	Machine *accounting.Machine
	// These are times since the start of the window: of the last reply of the warm-up, the end of the arrivals, and the last reply.
	WarmupEnd, LoadEnd, DrainEnd time.Duration
}

// callSampler measures the load of this process in the window of a meter. It is safe for concurrent use, and a nil one does nothing.
type callSampler struct {
	meter    *meter
	fraction float64
	// The ends are those of ClientTimes.
	warmupEnd, loadEnd, drainEnd, callCount atomic.Int64

	mutex   sync.Mutex
	machine *accounting.Machine
}

// attachSampler must precede the load, and measureProcess must run beside it.
func (m *meter) attachSampler(fraction float64) {
	m.sampler = &callSampler{meter: m, fraction: fraction, machine: accounting.NewMachine("", "")}
}

// measureProcess returns at the end of the window, or when ctx ends.
func (s *callSampler) measureProcess(ctx context.Context) {
	for _, instant := range []time.Time{s.meter.start, s.meter.end} {
		_ = wait.ForDuration(ctx, time.Until(instant))
		sample := timecounters.ReadSample()
		sample.Values[accounting.Requests] = float64(s.callCount.Load())
		s.mutex.Lock()
		s.machine.AddSample(sample, 0)
		s.mutex.Unlock()
	}
}

// callTrace belongs to a sampled call.
type callTrace struct {
	writer.Trace
	startTime time.Time
}

// startTrace returns nil unless the transaction of scheduled is sampled.
func (s *callSampler) startTrace(scheduled *job) *callTrace {
	if s == nil || rand.Float64() >= s.fraction || scheduled.transaction.IsAbandoned || !s.meter.isInWindow(scheduled.scheduledTime) {
		return nil
	}
	return &callTrace{startTime: time.Now()}
}

func (t *callTrace) attachTo(ctx context.Context) context.Context {
	if t == nil {
		return ctx
	}
	return writerhost.AttachTrace(ctx, &t.Trace)
}

func (s *callSampler) addReply(scheduled *job, result *reply, endTime time.Time) {
	if s == nil {
		return
	}
	s.callCount.Add(1)
	if elapsed := int64(endTime.Sub(s.meter.start)); scheduled.scheduledTime.Before(s.meter.start) {
		s.warmupEnd.Store(elapsed)
	} else {
		s.drainEnd.Store(elapsed)
	}
	trace := scheduled.trace
	if trace == nil || result.outcome == history.OutcomeFailedCondition {
		return
	}
	call := accounting.Call{
		IsCommit: scheduled.transaction.Kind != workload.Read, IsFailed: result.outcome != history.OutcomeOK,
		Latency: endTime.Sub(scheduled.scheduledTime), StartDelay: trace.startTime.Sub(scheduled.scheduledTime), Path: accounting.FindCriticalPath(trace.Spans),
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.Calls = append(s.machine.Calls, call)
}

func (s *callSampler) recordLoadEnd() {
	if s != nil {
		s.loadEnd.Store(int64(time.Since(s.meter.start)))
	}
}

// getTimes requires that the load and measureProcess have ended.
func (s *callSampler) getTimes() *ClientTimes {
	if s == nil {
		return nil
	}
	return &ClientTimes{s.machine, time.Duration(s.warmupEnd.Load()), time.Duration(s.loadEnd.Load()), time.Duration(s.drainEnd.Load())}
}
