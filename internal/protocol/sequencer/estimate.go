package sequencer

import (
	"slices"
	"time"
)

// durationEstimate is a moving average with its mean deviation.
type durationEstimate struct{ mean, deviation time.Duration }

// addSample limits sample to twice the mean plus margin, so that a jump of the clocks has little effect.
func (e *durationEstimate) addSample(sample, margin time.Duration) {
	const weight = 16
	difference := min(sample, 2*e.mean+margin) - e.mean
	e.mean += difference / weight
	e.deviation += (difference.Abs() - e.deviation) / weight
}

func (e *durationEstimate) getUpperBound() time.Duration { return e.mean + 3*e.deviation }

// leadQuantile combines the leads that requesters ask for. It ignores the highest, so that one stalled node delays no other.
type leadQuantile struct {
	samples     [64]time.Duration
	sampleCount int
	lead        time.Duration
}

func (q *leadQuantile) addSample(lead time.Duration) {
	const updateInterval, ignoredCount, maxLead = 8, 4, time.Second
	q.samples[q.sampleCount%len(q.samples)] = min(lead, maxLead)
	if q.sampleCount++; q.sampleCount%updateInterval == 0 {
		sorted := q.samples
		slices.Sort(sorted[:])
		q.lead = sorted[len(sorted)-1-ignoredCount]
	}
}
