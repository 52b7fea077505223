package agenthost

import "time"

const (
	// delayPerRequest converts a number of requests in progress to a queueing.
	delayPerRequest = 40 * time.Microsecond
	// resultInterval is the time over which the rate of results is averaged.
	resultInterval = 250 * time.Millisecond
)

// backlogMeter detects an agent whose requests wait for other shards in such numbers that their work grows: on a hot key,
// each meets the undecided versions of the others. Its store requests can be fast meanwhile, so queueingMeter misses that.
type backlogMeter struct {
	// resultCount estimates the Reads and Prepares that have succeeded in resultInterval.
	resultCount float64
	updatedAt   time.Duration
}

// getDelay is high only if the requests are both many and slow. Throttling lowers their number, whatever delays them.
func (m *backlogMeter) getDelay(requestCount int, now time.Duration) time.Duration {
	m.resultCount *= max(1-float64(now-m.updatedAt)/float64(resultInterval), 0)
	m.updatedAt = now
	meanLatency := float64(resultInterval) * float64(requestCount) / max(m.resultCount, 1) // Little's law.
	return min(time.Duration(requestCount)*delayPerRequest, time.Duration(meanLatency*3/4))
}
