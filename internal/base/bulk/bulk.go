// Package bulk has the rules by which large calls and messages yield to small ones. journal/heavy-callers.md has the measurements.
package bulk

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// MinBytes is the size from which a commit or a message is large.
	MinBytes = 64 << 10
	// pauseFactor limits large work to a third of the time of a resource that small work also uses. maxPause bounds the
	// loss if the duration of the work was mostly a wait, as on a long link or for a lock.
	pauseFactor, maxPause = 2, 30 * time.Millisecond
)

// GetPause returns the time for which a resource takes no large work, after some has occupied it for duration.
func GetPause(duration time.Duration) time.Duration { return min(pauseFactor*duration, maxPause) }

// GetQueueTimeout returns the longest wait for admission of a call with timeout. It leaves the caller time for a
// retry elsewhere, and starts no call that is unlikely to finish.
func GetQueueTimeout(timeout time.Duration) time.Duration { return timeout / 4 * 3 }

// Limiter bounds the bytes of the large calls in progress. Further ones wait in arrival order. It is safe for concurrent use.
type Limiter struct {
	capacityBytes int64
	bytes         *semaphore.Weighted
}

// NewLimiter returns a Limiter in which a call above capacityBytes runs alone.
func NewLimiter(capacityBytes int64) *Limiter {
	return &Limiter{capacityBytes, semaphore.NewWeighted(capacityBytes)}
}

// Share is the part of a Limiter that one call holds. The zero value holds nothing.
type Share struct {
	limiter   *Limiter
	byteCount int64
}

// TryAcquire is Acquire without a wait.
func (l *Limiter) TryAcquire(byteCount int64) (share Share, isAcquired bool) {
	if byteCount = min(byteCount, l.capacityBytes); !l.bytes.TryAcquire(byteCount) {
		return Share{}, false
	}
	return Share{l, byteCount}, true
}

// Acquire fails when ctx ends, or after GetQueueTimeout(timeout).
func (l *Limiter) Acquire(ctx context.Context, byteCount int64, timeout time.Duration) (share Share, isAcquired bool) {
	ctx, cancel := context.WithTimeout(ctx, GetQueueTimeout(timeout))
	defer cancel()
	if byteCount = min(byteCount, l.capacityBytes); l.bytes.Acquire(ctx, byteCount) != nil {
		return Share{}, false
	}
	return Share{l, byteCount}, true
}

// IsEmpty reports whether s holds nothing.
func (s *Share) IsEmpty() bool { return s.byteCount == 0 }

// Split moves up to byteCount bytes of s to the result.
func (s *Share) Split(byteCount int64) Share {
	byteCount = min(byteCount, s.byteCount)
	s.byteCount -= byteCount
	return Share{s.limiter, byteCount}
}

// ReduceTo releases what s holds above maxBytes.
func (s *Share) ReduceTo(maxBytes int64) {
	if s.byteCount > maxBytes {
		s.limiter.bytes.Release(s.byteCount - maxBytes)
		s.byteCount = maxBytes
	}
}
