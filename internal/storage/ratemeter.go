package storage

import "time"

const (
	// maxCountedOperations is the most that one request counts toward the rate.
	maxCountedOperations = 8
	// minSamplePeriod keeps the ticks that an idle node takes together from being samples.
	minSamplePeriod = 3 * time.Millisecond
)

// rateMeter measures the operations that the leaders of a node receive.
type rateMeter struct {
	// operationCount covers the time since sampleTime. operationRate is a moving average, per second.
	operationCount int
	sampleTime     time.Time
	operationRate  float64
}

// updateRate runs on each tick.
func (m *rateMeter) updateRate(now time.Time) {
	if elapsed := now.Sub(m.sampleTime); elapsed >= minSamplePeriod {
		m.operationRate = (m.operationRate + float64(m.operationCount)/elapsed.Seconds()) / 2
		m.operationCount, m.sampleTime = 0, now
	}
}
