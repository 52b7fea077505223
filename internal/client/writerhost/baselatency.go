package writerhost

import (
	"cmp"
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
)

// baseLatencyWindow is the least time for which the least latency is remembered.
const baseLatencyWindow = 15 * time.Second

// baseLatency holds the least recent latency of reads and of writes.
type baseLatency struct {
	read, write     windowedMinimum
	windowStartedAt time.Duration
}

// windowedMinimum is the least sample of the current and the previous window. 0 means none.
type windowedMinimum struct{ current, previous time.Duration }

// addSample returns the least recent latency of the kind of sample.
func (b *baseLatency) addSample(sample writer.LatencySample, now time.Duration) time.Duration {
	if now-b.windowStartedAt >= baseLatencyWindow {
		*b = baseLatency{windowedMinimum{previous: b.read.current}, windowedMinimum{previous: b.write.current}, now}
	}
	base := &b.read
	if sample.IsWrite {
		base = &b.write
	}
	base.current = min(cmp.Or(base.current, sample.Latency), sample.Latency)
	return min(base.current, cmp.Or(base.previous, base.current))
}
