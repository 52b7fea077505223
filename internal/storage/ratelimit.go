package storage

import (
	"sync"
	"time"
)

// byteLimiter spaces out the snapshot chunks of all transfers of a node in one direction. It has no burst
// allowance, and admits a chunk of any size. It is safe for concurrent use.
type byteLimiter struct {
	mutex sync.Mutex
	// endTime is the time at which the interval of the last reservation ends.
	endTime time.Time
}

// reserveBytes returns the delays until the start and the end of the interval that sizeBytes occupy.
func (l *byteLimiter) reserveBytes(sizeBytes int, bytesPerSecond int64) (startDelay, endDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	startDelay = max(l.endTime.Sub(now), 0)
	endDelay = startDelay + time.Duration(float64(sizeBytes)/float64(bytesPerSecond)*float64(time.Second))
	l.endTime = now.Add(endDelay)
	return startDelay, endDelay
}
