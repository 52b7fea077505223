// Package delay estimates the standing queueing delay of a resource from the latencies of its requests.
package delay

import "time"

const (
	// The estimate changes at most once per samplePeriod, and rises by at most maxRise at a time.
	samplePeriod, maxRise = 20 * time.Millisecond, 100 * time.Millisecond
	// An estimate expires when no request has ended for its own duration plus idleTimeout.
	idleTimeout = 500 * time.Millisecond
)

// Meter follows the mean delay of recent requests. Its estimate falls at once, but rises no faster than time passes,
// so the requests that end after one stall have little effect. The zero value is ready to use.
type Meter struct {
	estimate        time.Duration
	periodStartedAt time.Duration
	// delaySum and sampleCount cover the current period.
	delaySum    time.Duration
	sampleCount int
}

// GetDelay returns the estimate.
func (m *Meter) GetDelay(now time.Duration) time.Duration {
	if now-m.periodStartedAt > m.estimate+idleTimeout {
		m.estimate = 0
	}
	return m.estimate
}

// GetRecentDelay is GetDelay, but returns 0 if the estimate is older than maxAge.
func (m *Meter) GetRecentDelay(now, maxAge time.Duration) time.Duration {
	if now-m.periodStartedAt > maxAge {
		return 0
	}
	return m.estimate
}

// AddSample adds the delay of a request that has ended at now.
func (m *Meter) AddSample(delay, now time.Duration) {
	m.delaySum, m.sampleCount = m.delaySum+delay, m.sampleCount+1
	if elapsed := now - m.periodStartedAt; elapsed >= samplePeriod {
		*m = Meter{estimate: min(m.delaySum/time.Duration(m.sampleCount), m.estimate+min(elapsed, maxRise)), periodStartedAt: now}
	}
}
