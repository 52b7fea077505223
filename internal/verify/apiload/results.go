package main

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"jubilee.example/jubilee"
)

// results holds the calls of consecutive phases. It is safe for concurrent use.
type results struct {
	startTime time.Time
	// phases has a further element for the calls that end after the last phase.
	phases []phaseResults
}

type phaseResults struct {
	// completedCount counts the calls that succeeded during the phase. The other fields describe those that were due in it.
	completedCount atomic.Int64

	// Latencies count from the due time, so they include the lag of this process.
	succeeded, refused, lags  histogram
	failedCount, skippedCount atomic.Int64
	firstFailure              error
	// lastRefusalOffset is the latest due time of a refused call, from the start of the phase.
	lastRefusalOffset atomic.Int64
}

// bucketRatio is the resolution of a histogram.
const bucketRatio = 1.02

// histogram counts durations of up to minutes. Under a mutex, the callers of an overload would queue for it.
type histogram struct{ counts [1024]atomic.Int64 }

func (h *histogram) addSample(sample time.Duration) {
	h.counts[min(int(math.Log(float64(max(sample.Microseconds(), 1)))/math.Log(bucketRatio)), len(h.counts)-1)].Add(1)
}

func (h *histogram) getCount() (count int64) {
	for index := range h.counts {
		count += h.counts[index].Load()
	}
	return count
}

func (h *histogram) getPercentileMs(percent int64) float64 {
	index := 0
	for rank := h.getCount()*percent/100 - h.counts[0].Load(); rank >= 0 && index < len(h.counts)-1; rank -= h.counts[index].Load() {
		index++
	}
	return math.Pow(bucketRatio, float64(index+1)) / 1000
}

// String returns the p50 and the p99.
func (h *histogram) String() string {
	if h.getCount() == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f/%.1f ms", h.getPercentileMs(50), h.getPercentileMs(99))
}

func newResults(phaseCount int) *results {
	return &results{startTime: time.Now(), phases: make([]phaseResults, phaseCount+1)}
}

func (r *results) getStartTime(phaseIndex int) time.Time {
	return r.startTime.Add(time.Duration(phaseIndex) * *phaseDuration)
}

func (r *results) findPhase(at time.Time) *phaseResults {
	return &r.phases[min(int(at.Sub(r.startTime) / *phaseDuration), len(r.phases)-1)]
}

func (r *results) recordCall(dueTime time.Time, lag time.Duration, err error) {
	now, phase := time.Now(), r.findPhase(dueTime)
	phase.lags.addSample(lag)
	switch {
	case err == nil:
		phase.succeeded.addSample(now.Sub(dueTime))
		r.findPhase(now).completedCount.Add(1)
	case errors.Is(err, jubilee.ErrOverloaded) || connect.CodeOf(err) == connect.CodeResourceExhausted:
		phase.refused.addSample(now.Sub(dueTime))
		offset := int64(dueTime.Sub(r.startTime) % *phaseDuration)
		for last := phase.lastRefusalOffset.Load(); last < offset && !phase.lastRefusalOffset.CompareAndSwap(last, offset); {
			last = phase.lastRefusalOffset.Load()
		}
	case phase.failedCount.Add(1) == 1:
		phase.firstFailure = err
	}
}

func (r *results) getGoodput(phaseIndex int) float64 {
	return float64(r.phases[phaseIndex].completedCount.Load()) / phaseDuration.Seconds()
}

func (r *results) getCallCount(phaseIndex int) int64 { return r.phases[phaseIndex].lags.getCount() }

func (r *results) formatPhase(phaseIndex int) string {
	phase := &r.phases[phaseIndex]
	text := fmt.Sprintf("%.1f/s in %s; lag %.0f ms", r.getGoodput(phaseIndex), &phase.succeeded, phase.lags.getPercentileMs(99))
	if count := phase.refused.getCount(); count > 0 {
		text += fmt.Sprintf("; %d refused in %s, until %.1f s", count, &phase.refused, time.Duration(phase.lastRefusalOffset.Load()).Seconds())
	}
	if count := phase.skippedCount.Load(); count > 0 {
		text += fmt.Sprintf("; %d skipped", count)
	}
	if count := phase.failedCount.Load(); count > 0 {
		text += fmt.Sprintf("; %d failed: %.100s", count, phase.firstFailure)
	}
	return text
}
