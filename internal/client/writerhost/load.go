package writerhost

import (
	"cmp"
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// maxLoadSample caps one sample's ratio of latency to target. Fewer than a quarter of the samples
	// therefore cannot signal congestion.
	maxLoadSample = 4
	// baseLatencyWindow is the least time for which the least latency is remembered.
	baseLatencyWindow = 15 * time.Second
)

// baseLatency holds the least recent latency of reads and of writes.
type baseLatency struct {
	read, write     windowedMinimum
	windowStartedAt time.Duration
}

// windowedMinimum is the least sample of the current and the previous window. 0 means none.
type windowedMinimum struct{ current, previous time.Duration }

// computeLoad records sample, and returns the ratio of its latency to the target: twice the base latency
// plus targetDelay.
func (b *baseLatency) computeLoad(sample writer.LatencySample, targetDelay, now time.Duration) (load float64, isSampled bool) {
	if sample.IsRefused || sample.Latency <= 0 {
		return maxLoadSample, sample.IsRefused
	}
	if now-b.windowStartedAt >= baseLatencyWindow {
		*b = baseLatency{windowedMinimum{previous: b.read.current}, windowedMinimum{previous: b.write.current}, now}
	}
	base := &b.read
	if sample.IsWrite {
		base = &b.write
	}
	base.current = min(cmp.Or(base.current, sample.Latency), sample.Latency)
	target := targetDelay + 2*min(base.current, cmp.Or(base.previous, base.current))
	return min(float64(sample.Latency)/float64(target), maxLoadSample), true
}
