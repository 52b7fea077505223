package writerhost

import (
	"os"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/cores"
	"jubilee.example/jubilee/internal/protocol/throttle"
)

const (
	// maxCPUDelay is below throttle.MaxDelay, because the waiting calls load the same CPUs.
	maxCPUDelay   = 750 * time.Millisecond
	probeInterval = 10 * time.Millisecond
	// schedulingWaitFactor converts one wait for a CPU to the queueing of a call, which has several in each round.
	schedulingWaitFactor = 8
	// The scheduler is not fair, so the waits are averaged over waitSmoothing. One counts up to maxSchedulingWait, so a stall has little effect.
	waitSmoothing, maxSchedulingWait = 150 * time.Millisecond, 60 * time.Millisecond
	// maxQueueingPerOperation bounds the queueing that one running operation per core explains. If the application's own
	// work saturates the CPUs, fewer calls would not help.
	maxQueueingPerOperation = 2 * time.Millisecond
)

// processThrottle is shared by all Hosts with network connections, since they share the CPUs.
var processThrottle = newCPUThrottle(cores.GetCount(), measureSchedulingWait)

// cpuThrottle throttles the calls of a process with dozens of clients by the time that its goroutines wait for a CPU. No node can report that
// queue, and each client has too few calls for its clientGate to tell it from a slow link. It is safe for concurrent use. A nil cpuThrottle admits all calls.
type cpuThrottle struct {
	origin                  time.Time
	coreCount               int64
	measureWait             func() time.Duration
	runningCount, hostCount atomic.Int64
	// isMonitoring is set while a goroutine runs monitorLoad, which owns controller.
	isMonitoring atomic.Bool
	controller   throttle.Controller
	follower     throttle.Follower
}

func newCPUThrottle(coreCount int, measureWait func() time.Duration) *cpuThrottle {
	return &cpuThrottle{origin: time.Now(), coreCount: int64(coreCount), measureWait: measureWait}
}

// measureSchedulingWait returns the time from the arrival of input until the goroutine that waits for it runs, or 0 without a free descriptor.
// A timer's goroutine and runtime.Gosched would pass that queue.
func measureSchedulingWait() time.Duration {
	reader, writer, err := os.Pipe()
	if err != nil {
		time.Sleep(probeInterval)
		return 0
	}
	defer reader.Close()
	closedAt := make(chan time.Time, 1)
	time.AfterFunc(probeInterval, func() {
		closedAt <- time.Now()
		writer.Close()
	})
	_, _ = reader.Read(make([]byte, 1))
	return time.Since(<-closedAt)
}

// isBusy reports whether enough operations are running to saturate the CPUs.
func (t *cpuThrottle) isBusy() bool { return t != nil && t.isMonitoring.Load() }

func (t *cpuThrottle) getLimit() throttle.Limit {
	if !t.isBusy() {
		return throttle.Limit{}
	}
	return t.follower.GetLimit(time.Since(t.origin))
}

// addHosts takes the change of the number of open Hosts.
func (t *cpuThrottle) addHosts(count int64) {
	if t != nil {
		t.hostCount.Add(count)
	}
}

// addOperations takes the change of the number of admitted operations that are not parked.
func (t *cpuThrottle) addOperations(count int64) {
	if t != nil && t.getMaxQueueing(t.runningCount.Add(count)) > throttle.TriggerQueueing && !t.isMonitoring.Load() && !t.isMonitoring.Swap(true) {
		go t.monitorLoad()
	}
}

func (t *cpuThrottle) getMaxQueueing(runningCount int64) time.Duration {
	if t.hostCount.Load() < throttle.MinClientCount {
		return 0
	}
	return time.Duration(runningCount) * maxQueueingPerOperation / time.Duration(t.coreCount)
}

// monitorLoad returns when the controller is inactive, and too few operations are running to activate it.
func (t *cpuThrottle) monitorLoad() {
	defer t.isMonitoring.Store(false)
	var queueing time.Duration
	for needsUpdate := true; needsUpdate || t.getMaxQueueing(t.runningCount.Load()) > throttle.TriggerQueueing; {
		for startTime := time.Now(); time.Since(startTime) < throttle.Period; {
			sample := min(t.measureWait(), maxSchedulingWait)
			queueing += time.Duration(float64(schedulingWaitFactor*sample-queueing) * float64(probeInterval+sample) / float64(waitSmoothing))
		}
		now := time.Since(t.origin)
		var report throttle.Report
		if report, needsUpdate = t.controller.Update(1, 0, min(queueing, t.getMaxQueueing(t.runningCount.Load())), maxCPUDelay, now); report != 0 {
			t.follower.ObserveReport(report, now)
		}
	}
}
