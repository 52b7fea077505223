package writerhost

import (
	"sync/atomic"
	"time"
)

// journal/admission-by-age.md has the measurements behind these values.
const (
	// The cluster is saturated while the median operation takes maxMedianLatency and the median reply reports maxMedianQueueing.
	maxMedianLatency, maxMedianQueueing = 900 * time.Millisecond, 25 * time.Millisecond
	// Each sample changes a medianRatio by a factor of 1+1/medianStepDivisor, between minRatio and maxRatio.
	medianStepDivisor             = 8
	unitRatio, minRatio, maxRatio = 1 << 10, unitRatio / 2, unitRatio * 3 / 2
	// At maxGrowingRatio, a window grows by a tenth per round trip.
	maxGrowingRatio = unitRatio * 9 / 10
)

// generalLoad detects a cluster whose nodes are all saturated although none reports a long queue. Most of the time of a call is
// then in sockets, relays and waits for other shards. The latency alone could be that of a slow link or disk, which reports no
// queueing. Medians ignore single nodes. Only addQueueing needs a lock.
type generalLoad struct {
	latency, queueing medianRatio
	// queuedNode has sent the latest high sample of queueing. Its next ones do not count, since a small client may get several in a row.
	queuedNode *nodeGate
}

// addLatency ignores the severity. A lower latency costs a cluster that depends on large batches most of its throughput, so refusals would sustain themselves.
func (l *generalLoad) addLatency(latency time.Duration) {
	l.latency.addSample(latency, maxMedianLatency)
}

func isQueued(queueing time.Duration) bool { return queueing > maxMedianQueueing/2 }

// addQueueing returns the load for a window. The queueing alone, which rises sooner, only slows its growth.
func (l *generalLoad) addQueueing(source *nodeGate, queueing time.Duration) (load float64) {
	if isHigh := isQueued(queueing); !isHigh || source != l.queuedNode {
		if l.queueing.addSample(queueing, maxMedianQueueing); isHigh {
			l.queuedNode = source
		}
	}
	queueingRatio := l.queueing.Load()
	if queueingRatio == minRatio {
		return 0
	}
	load = float64(min(queueingRatio, max(l.latency.Load(), maxGrowingRatio))) / unitRatio
	return min(load, (1+load)/2)
}

// medianRatio is a running median, relative to a limit. It only reads at minRatio, because all CPUs share it. An update that is
// lost to a concurrent one only costs a sample.
type medianRatio struct{ atomic.Int64 }

func (m *medianRatio) addSample(sample, limit time.Duration) {
	previous := m.Load()
	ratio := min(max(int64(sample/(limit/unitRatio)), previous-previous/(medianStepDivisor+1)), previous+previous/medianStepDivisor)
	if ratio = min(max(ratio, minRatio), maxRatio); ratio != previous {
		m.Store(ratio)
	}
}
