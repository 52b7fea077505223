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
	// headroomCallCount is the initial limit, and how far the limit may exceed twice the slots in use.
	headroomCallCount = 512
	// slotIntervalCount is the number of control intervals for which a call occupies a slot. A call
	// that takes longer usually waits for a down shard, a contended key or its own closure, and must
	// not delay other calls.
	slotIntervalCount = 6
)

// concurrencyLimit is a delay-based congestion window, in calls. Each interval moves it halfway to the
// value at which, by Little's law, the latency of requests would equal its target.
type concurrencyLimit struct {
	callCount int
	// load is the mean ratio of latency to target in the latest interval with samples.
	load, loadSum float64
	sampleCount   int

	base baseLatency

	// interval numbers the current control interval. slotCounts holds the calls in progress by the
	// interval of their admission, and slotCount is its sum.
	interval   int64
	slotCounts [slotIntervalCount]int
	slotCount  int
}

// tryAcquire implements capacity. The ticket is the interval of the admission.
func (l *concurrencyLimit) tryAcquire(now time.Duration) (ticket int64, isAcquired bool) {
	if l.advanceInterval(now); l.slotCount >= l.callCount {
		return 0, false
	}
	l.slotCounts[l.interval%slotIntervalCount]++
	l.slotCount++
	return l.interval, true
}

// releaseSlot ends a call that was admitted in interval.
func (l *concurrencyLimit) releaseSlot(interval int64, sample writer.LatencySample, now time.Duration) {
	if interval > l.interval-slotIntervalCount {
		l.slotCounts[interval%slotIntervalCount]--
		l.slotCount--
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
	for expired := max(l.interval, current-slotIntervalCount) + 1; expired <= current; expired++ {
		l.slotCount -= l.slotCounts[expired%slotIntervalCount]
		l.slotCounts[expired%slotIntervalCount] = 0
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
		l.callCount = min(int(float64(l.callCount)*(1+1/l.load)/2)+additiveCallCount, 2*l.slotCount+headroomCallCount)
	}
	l.loadSum, l.sampleCount = 0, 0
}
