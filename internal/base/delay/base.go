package delay

import "time"

const (
	// There is no queue once idleSampleCount consecutive samples had fewer than minQueueLength requests in progress.
	minQueueLength, idleSampleCount = 8, 8
	// baseSmoothing is the number of such samples over which the normal latency rises.
	baseSmoothing = 4
)

// Base holds the normal latency of one kind of request. The zero value is ready to use.
type Base struct {
	latency time.Duration
	// loadedCount is the number of further samples with few requests until there is no queue.
	loadedCount int
}

// MeasureDelay adds the latency of one of requestCount requests in progress, and returns its excess over twice the normal one.
// That falls at once, but rises only while requests are few. So a slow disk or a distant peer does not count as a queue,
// and a queue that lasts does not become normal.
func (b *Base) MeasureDelay(latency time.Duration, requestCount int) time.Duration {
	if b.latency == 0 || latency < b.latency {
		b.latency = max(latency, 1)
	}
	if b.loadedCount = max(b.loadedCount-1, 0); requestCount >= minQueueLength {
		b.loadedCount = idleSampleCount
	} else if b.loadedCount == 0 {
		b.latency += (latency - b.latency) / baseSmoothing
		return 0
	}
	return max(latency-2*b.latency, 0)
}
