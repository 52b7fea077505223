package writerhost

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// severityInterval is the least time over which the share of refused calls is measured.
	severityInterval = 250 * time.Millisecond
	// A small client extends it to minSeverityCallCount calls, by up to half of sheddingDuration.
	minSeverityCallCount = 8
	// The factor is 1 up to mildRefusedShare, and then rises by severityGain times the further share, up to maxSeverity.
	mildRefusedShare, severityGain, maxSeverity = 0.1, 10, 5
)

// severity shortens the queues of a client whose calls are refused anyway. Near its peak a node needs a queue, since
// larger batches are cheaper. Far above it, a queue only adds latency, conflicts and timeouts. A short queue costs less
// throughput than the share of refusals that causes it, so it cannot sustain itself. It is safe for concurrent use.
type severity struct {
	// refusedShare holds the bits of a moving average. The counts belong to the interval that ends at intervalEnd.
	refusedShare            atomic.Uint64
	callCount, refusalCount atomic.Int64
	intervalEnd             atomic.Int64
}

// countCall only reads while no call is refused, because all CPUs share the values.
func (s *severity) countCall(isRefused bool, now time.Duration) {
	if isRefused {
		s.refusalCount.Add(1)
	} else if s.refusedShare.Load() == 0 && s.refusalCount.Load() == 0 {
		return
	}
	callCount, end := s.callCount.Add(1), s.intervalEnd.Load()
	if int64(now) < end || callCount < minSeverityCallCount && int64(now) < end+int64(sheddingDuration/2) || !s.intervalEnd.CompareAndSwap(end, int64(now+severityInterval)) {
		return
	}
	share := (s.getRefusedShare() + float64(s.refusalCount.Swap(0))/float64(max(s.callCount.Swap(0), 1))) / 2
	if share < mildRefusedShare/8 || now-time.Duration(end) > sheddingDuration {
		share = 0
	}
	s.refusedShare.Store(math.Float64bits(share))
}

func (s *severity) reset() {
	s.refusedShare.Store(0)
	s.callCount.Store(0)
	s.refusalCount.Store(0)
}

func (s *severity) getRefusedShare() float64 { return math.Float64frombits(s.refusedShare.Load()) }

// getFactor returns the divisor of the targets for the queueing of nodes, and for the waits of calls.
func (s *severity) getFactor() float64 {
	return min(1+severityGain*max(s.getRefusedShare()-mildRefusedShare, 0), maxSeverity)
}
