package delay

import (
	"cmp"
	"time"
)

// baseWindow is the least time for which the least latency is remembered.
const baseWindow = 15 * time.Second

// Base holds the least recent latency of one kind of request. The zero value is ready to use.
type Base struct {
	// current and previous are the least latencies of two windows. 0 means none.
	current, previous time.Duration
	windowStartedAt   time.Duration
}

// MeasureDelay adds latency, and returns its excess over twice the least recent one.
// A slow disk or a distant peer thus does not count as a queue. A queue that lasts would raise the least latency
// without end, so that counts only up to maxBase.
func (b *Base) MeasureDelay(latency, maxBase, now time.Duration) time.Duration {
	if now-b.windowStartedAt >= baseWindow {
		*b = Base{previous: b.current, windowStartedAt: now}
	}
	latency = max(latency, 1)
	b.current = min(cmp.Or(b.current, latency), latency)
	return max(latency-2*min(b.current, cmp.Or(b.previous, latency), maxBase), 0)
}
