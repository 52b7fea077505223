package writerhost

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A sample lasts for callsPerCaller calls of each concurrent caller, which averages out the batches of results.
	callsPerCaller, samplesPerWindow = 4, 12
	maxVariationRatio                = 0.6
)

// concurrencyMeter finds out whether latency bounds the throughput of the callers. The mean number of calls in progress is the throughput
// times the latency, so with independent arrivals it varies at least as much as the throughput. With a fixed set of callers it varies far
// less, also behind a coordinator. journal/latency-bound-callers.md has the measurements. It is safe for concurrent use.
type concurrencyMeter struct {
	isLatencyBound atomic.Bool

	mutex sync.Mutex
	// callCount is the number of calls in progress since changedAt.
	callCount              int64
	changedAt              time.Duration
	sample, previousSample concurrencySample
	window                 concurrencyWindow
	// wasSteady describes the previous window. One window with a pause of the callers thus has no effect.
	wasSteady bool
}

// concurrencySample holds the integrals over time of 1 and of the number of calls, and the number of its changes.
type concurrencySample struct{ duration, callTime, changeCount float64 }

func (s concurrencySample) getMeanCallCount() float64 { return s.callTime / s.duration }
func (s concurrencySample) getChangeRate() float64    { return s.changeCount / s.duration }

// concurrencyWindow holds the sums of the relative differences between consecutive samples.
type concurrencyWindow struct {
	callCountVariation, rateVariation float64
	sampleCount                       int
}

// recordCallCount follows the start and the end of each call. It skips a change instead of waiting for a concurrent one.
func (m *concurrencyMeter) recordCallCount(callCount int64, now time.Duration) {
	if !m.mutex.TryLock() {
		return
	}
	defer m.mutex.Unlock()
	s, duration := &m.sample, float64(max(now-m.changedAt, 0))
	s.duration, s.callTime, s.changeCount = s.duration+duration, s.callTime+duration*float64(m.callCount), s.changeCount+1
	m.callCount, m.changedAt = callCount, max(now, m.changedAt)
	if s.callTime > 0 && s.changeCount >= 2*callsPerCaller*max(s.getMeanCallCount(), 1) {
		if m.previousSample.callTime > 0 {
			m.compareSamples()
		}
		m.previousSample, m.sample = m.sample, concurrencySample{}
	}
}

func (m *concurrencyMeter) compareSamples() {
	w := &m.window
	w.callCountVariation += math.Abs(math.Log(m.sample.getMeanCallCount() / m.previousSample.getMeanCallCount()))
	w.rateVariation += math.Abs(math.Log(m.sample.getChangeRate() / m.previousSample.getChangeRate()))
	if w.sampleCount++; w.sampleCount == samplesPerWindow {
		isSteady := w.callCountVariation < maxVariationRatio*w.rateVariation
		m.isLatencyBound.Store(isSteady || m.wasSteady)
		m.window, m.wasSteady = concurrencyWindow{}, isSteady
	}
}
