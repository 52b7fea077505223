package writerhost

import (
	"sync/atomic"
	"time"
)

const (
	// maxProbeCount calls may pass a full window before one of them has a reply.
	maxProbeCount = 2
	// Each node of such a call has less than 1/probeShareDivisor of the cost in the window.
	probeShareDivisor = 4
	// A reply to it with a load below maxProbeLoad shows that the window is full of requests to slow nodes.
	maxProbeLoad = 0.5
)

// windowProbe finds out whether a few large or slow calls fill the window of a client. That window grows only with replies,
// so those calls would stop all others until they end.
type windowProbe struct {
	probeCount atomic.Int64
	// probedAt is the time.Duration at which the first of those calls passed.
	probedAt atomic.Int64
}

// tryProbe reports whether a call to nodes passes the full window.
func (c *clientGate) tryProbe(nodes []*node, now time.Duration) bool {
	if c.probeCount.Load() >= maxProbeCount || c.IsCongested(now) || c.isSaturated(now) {
		return false
	}
	var ownCost int64
	for _, target := range nodes {
		ownCost = max(ownCost, target.usedCost.Load())
	}
	if probeShareDivisor*ownCost >= c.usedCost.Load() {
		return false
	}
	if c.probeCount.Load() == 0 {
		c.probedAt.Store(int64(now))
	}
	return c.probeCount.Add(1) <= maxProbeCount
}

// endProbes only reads unless there were probes, because all CPUs share the count.
func (c *clientGate) endProbes() {
	if c.probeCount.Load() != 0 {
		c.probeCount.Store(0)
	}
}

// observeProbeReply makes room beside the requests that a reply with latency and load has overtaken. It requires the mutex.
func (c *clientGate) observeProbeReply(latency time.Duration, load float64, now time.Duration) {
	if c.probeCount.Load() > 0 && latency > 0 && load < maxProbeLoad && int64(now-latency) >= c.probedAt.Load() {
		c.limit.Store(max(c.limit.Load(), c.usedCost.Load()+minBurstLimit))
		c.endProbes()
	}
}
