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

// rateWindowSamples is the number of samples over which a shardRate averages.
const rateWindowSamples = 16

// shardRate estimates the requests per second of one shard.
type shardRate struct {
	// average is at least the lower of the last two samples, so it follows a sudden rise at once.
	average, latest float64
	sampleCount     int
}

func (r *shardRate) addSample(rate float64) {
	// The first sample of a leader covers only a part of its interval, so the second replaces it.
	weight := 1 / float64(min(max(r.sampleCount, 1), rateWindowSamples))
	r.average = max(r.average+weight*(rate-r.average), min(rate, r.latest))
	r.latest = rate
	r.sampleCount++
}
