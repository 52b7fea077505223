package writerhost

import (
	"time"

	"jubilee.example/jubilee/internal/writer"
)

const (
	controlInterval = 50 * time.Millisecond
	// targetDelay is the queueing that a request may meet, besides twice the least recent latency. It
	// is well below the timeouts after which writers retransmit and agents abort.
	targetDelay = 50 * time.Millisecond
	// maxLoadSample caps one call's ratio of latency to target. Slow shards that fewer than a quarter
	// of the calls touch therefore do not throttle the others.
	maxLoadSample = 4
	// minLoad limits the growth to half per interval.
	minLoad = 0.5
	// additiveCallCount is added in each interval, which makes the limits of several clients converge.
	additiveCallCount = 16
	// headroomCallCount is the initial limit, and how far the limit may exceed twice the slots in use.
	headroomCallCount = 512
	// baseLatencyWindow is the least time for which the least latency is remembered.
	baseLatencyWindow = 15 * time.Second
)

// concurrencyLimit is a delay-based congestion window, in calls. Each interval moves it halfway to the
// value at which, by Little's law, the latency of requests would equal its target.
type concurrencyLimit struct {
	callCount int
	// load is the mean ratio of latency to target in the latest interval with samples.
	load, loadSum float64
	sampleCount   int

	readBase, writeBase windowedMinimum
	windowStartedAt     time.Duration
}

// windowedMinimum is the least sample of the current and the previous window.
type windowedMinimum struct{ current, previous time.Duration }

func newConcurrencyLimit() concurrencyLimit {
	empty := windowedMinimum{writer.Never, writer.Never}
	return concurrencyLimit{callCount: headroomCallCount, load: minLoad, readBase: empty, writeBase: empty}
}

func (l *concurrencyLimit) addSample(sample writer.LatencySample) {
	load := float64(maxLoadSample)
	if !sample.IsRefused {
		if sample.Latency <= 0 {
			return
		}
		base := &l.readBase
		if sample.IsWrite {
			base = &l.writeBase
		}
		base.current = min(base.current, sample.Latency)
		load = min(load, float64(sample.Latency)/float64(targetDelay+2*min(base.current, base.previous)))
	}
	l.loadSum += load
	l.sampleCount++
}

// endInterval updates callCount. Without samples it continues to grow, but not to shrink.
func (l *concurrencyLimit) endInterval(now time.Duration, slotCount int) {
	if l.sampleCount > 0 {
		l.load = max(l.loadSum/float64(l.sampleCount), minLoad)
	}
	if l.sampleCount > 0 || l.load < 1 {
		l.callCount = min(int(float64(l.callCount)*(1+1/l.load)/2)+additiveCallCount, 2*slotCount+headroomCallCount)
	}
	l.loadSum, l.sampleCount = 0, 0
	if now-l.windowStartedAt >= baseLatencyWindow {
		l.windowStartedAt = now
		l.readBase, l.writeBase = windowedMinimum{writer.Never, l.readBase.current}, windowedMinimum{writer.Never, l.writeBase.current}
	}
}
