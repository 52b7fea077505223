package writerhost

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A window lasts for callsPerCaller calls of each concurrent caller.
	callsPerCaller = 32
	maxDispersion  = 0.25
)

// concurrencyMeter finds out whether latency bounds the throughput of the callers. The evidence is the dispersion of the number of calls in
// progress: its variance over time, divided by its mean. That is 1 for independent arrivals. For a fixed set of callers, it is the share
// of the time that they spend between calls. journal/latency-bound-callers.md has the measurements. It is safe for concurrent use.
type concurrencyMeter struct {
	isLatencyBound atomic.Bool

	mutex sync.Mutex
	// callCount is the number of calls in progress since changedAt.
	callCount int64
	changedAt time.Duration
	window    concurrencyWindow
	// wasSteady describes the previous window. One window with a pause of the callers thus has no effect.
	wasSteady bool
}

// concurrencyWindow holds the integrals over time of 1, of the number of calls, and of its square.
type concurrencyWindow struct {
	duration, sum, squareSum float64
	changeCount              int64
}

// recordCallCount follows the start and the end of each call. It skips a change instead of waiting for a concurrent one.
func (m *concurrencyMeter) recordCallCount(callCount int64, now time.Duration) {
	if !m.mutex.TryLock() {
		return
	}
	defer m.mutex.Unlock()
	w, duration, count := &m.window, float64(max(now-m.changedAt, 0)), float64(m.callCount)
	w.duration, w.sum, w.squareSum = w.duration+duration, w.sum+duration*count, w.squareSum+duration*count*count
	m.callCount, m.changedAt = callCount, max(now, m.changedAt)
	mean := w.sum / max(w.duration, 1)
	if w.changeCount++; float64(w.changeCount) < 2*callsPerCaller*max(mean, 1) {
		return
	}
	isSteady := w.squareSum/w.duration-mean*mean < maxDispersion*mean
	m.isLatencyBound.Store(isSteady || m.wasSteady)
	m.window, m.wasSteady = concurrencyWindow{}, isSteady
}
