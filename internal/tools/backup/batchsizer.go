package backup

import (
	"math"
	"sync"
	"time"
)

const (
	// targetQueueDelay is how much longer than twice the fastest batch a batch may take. It is well below
	// the 400 ms after which the guards of an attempt expire, and the batch has to be written again.
	targetQueueDelay = 200 * time.Millisecond
	// minBatchSize is also the first size, so that a run learns of foreground load before it adds much.
	minBatchSize = 16
	// batchSizeFactor is the change per batch, and so compounds over the batches in progress.
	batchSizeFactor = 1.02
)

// batchSizer is a delay-based congestion window: the number of batches in progress is fixed, and their
// size follows their latency. It is safe for concurrent use.
type batchSizer struct {
	mutex         sync.Mutex
	size, maxSize float64
	minLatency    time.Duration
}

func newBatchSizer(maxSize int) *batchSizer {
	return &batchSizer{size: float64(min(minBatchSize, maxSize)), maxSize: float64(maxSize), minLatency: math.MaxInt64}
}

func (s *batchSizer) getSize() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int(s.size)
}

// addLatency records how long one batch took to commit, and reports whether it has queued for too long.
func (s *batchSizer) addLatency(latency time.Duration) (isSlow bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.minLatency = min(s.minLatency, latency)
	if isSlow = latency > targetQueueDelay+2*s.minLatency; isSlow {
		s.size /= batchSizeFactor
	} else {
		s.size *= batchSizeFactor
	}
	s.size = min(max(s.size, minBatchSize), s.maxSize)
	return isSlow
}
