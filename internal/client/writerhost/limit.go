package writerhost

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	controlInterval = 50 * time.Millisecond
	// clientTargetDelay is the queueing that the fastest request of a call may meet, besides twice the least recent latency. It
	// is well below the timeouts after which writers retransmit and agents abort.
	clientTargetDelay = 50 * time.Millisecond
	// minLoad limits the growth to half per interval.
	minLoad = 0.5
	// additiveCallCount is added in each interval, which makes the limits of several clients converge.
	additiveCallCount = 16
	// spareCallCount is the initial limit, and how far the limit may exceed twice the permits in use.
	spareCallCount = 512
	// permitIntervalCount is the number of control intervals for which a call holds a permit. A call
	// that takes longer usually waits for a down shard, a contended key or its own closure, and must
	// not delay other calls.
	permitIntervalCount = 6
)

// concurrencyLimit is a delay-based congestion window, in calls. Each interval moves it halfway to the
// value at which, by Little's law, the latency of requests would equal its target.
type concurrencyLimit struct {
	callCount int
	// load is the mean ratio of latency to target in the latest interval with samples.
	load, loadSum float64
	sampleCount   int

	base baseLatency

	// interval numbers the current control interval. permitCounts holds the calls in progress by the
	// interval of their admission, and permitCount is its sum.
	interval     int64
	permitCounts [permitIntervalCount]int
	permitCount  int
}

// tryAcquire implements capacity. The ticket is the interval of the admission.
func (l *concurrencyLimit) tryAcquire(now time.Duration) (ticket int64, isAcquired bool) {
	if l.advanceInterval(now); l.permitCount >= l.callCount {
		return 0, false
	}
	l.permitCounts[l.interval%permitIntervalCount]++
	l.permitCount++
	return l.interval, true
}

// releasePermit ends a call that was admitted in interval.
func (l *concurrencyLimit) releasePermit(interval int64, sample writer.LatencySample, now time.Duration) {
	if interval > l.interval-permitIntervalCount {
		l.permitCounts[interval%permitIntervalCount]--
		l.permitCount--
	}
	if load, isSampled := l.base.computeLoad(sample, clientTargetDelay, now); isSampled {
		l.loadSum += load
		l.sampleCount++
	}
	l.advanceInterval(now)
}

func (l *concurrencyLimit) advanceInterval(now time.Duration) {
	current := int64(now / controlInterval)
	if current <= l.interval {
		return
	}
	for expired := max(l.interval, current-permitIntervalCount) + 1; expired <= current; expired++ {
		l.permitCount -= l.permitCounts[expired%permitIntervalCount]
		l.permitCounts[expired%permitIntervalCount] = 0
	}
	l.interval = current
	l.endInterval()
}

// endInterval updates callCount. Without samples it continues to grow, but not to shrink.
func (l *concurrencyLimit) endInterval() {
	if l.sampleCount > 0 {
		l.load = max(l.loadSum/float64(l.sampleCount), minLoad)
	}
	if l.sampleCount > 0 || l.load < 1 {
		l.callCount = min(int(float64(l.callCount)*(1+1/l.load)/2)+additiveCallCount, 2*l.permitCount+spareCallCount)
	}
	l.loadSum, l.sampleCount = 0, 0
}
