package linkquality

import (
	"math"
	"time"
)

const (
	// maxRoundTrip caps a sample, so that one long stall does not outweigh all others.
	maxRoundTrip = time.Second
	// minRoundTripSamples is the number of samples below which there is no estimate.
	minRoundTripSamples = 8
	maxDelayRepeats     = 2
	// baselineSmoothing is the number of estimates over which the baseline follows a longer round trip.
	baselineSmoothing = 64
)

// delayMeter estimates the usual queueing delay of a link. It includes the wait for a processor on both nodes, but no disk.
type delayMeter struct {
	// baseline is the least recent sample, in seconds. delay is the last result of takeDelay.
	baseline    float64
	delay       time.Duration
	repeatCount int
	// The remaining fields cover the samples since takeDelay, in seconds.
	count, sum, squareSum, minimum float64
}

func (m *delayMeter) addSample(roundTrip time.Duration) {
	sample := min(roundTrip, maxRoundTrip).Seconds()
	if m.count == 0 || sample < m.minimum {
		m.minimum = sample
	}
	m.count, m.sum, m.squareSum = m.count+1, m.sum+sample, m.squareSum+sample*sample
}

func (m *delayMeter) takeDelay() time.Duration {
	if m.count >= minRoundTripSamples {
		if m.delay == 0 {
			m.baseline = m.minimum
		}
		m.baseline = min(m.minimum, m.baseline+(m.minimum-m.baseline)/baselineSmoothing)
		meanSquare := (m.squareSum-2*m.baseline*m.sum)/m.count + m.baseline*m.baseline
		m.delay = max(time.Duration(math.Sqrt(max(meanSquare, 0))*float64(time.Second)), time.Microsecond)
	} else if m.repeatCount++; m.repeatCount <= maxDelayRepeats {
		return m.delay
	} else {
		m.delay = 0
	}
	m.count, m.sum, m.squareSum, m.repeatCount = 0, 0, 0, 0
	return m.delay
}
