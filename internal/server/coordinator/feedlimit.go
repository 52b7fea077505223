package coordinator

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee/internal/server/coordinator/httpserver"
)

const (
	// minFeedBufferBytes holds one page of the largest size.
	minFeedBufferBytes = 1 << 20
	// maxEncodingBytes bounds the memory of the responses that are being converted and encoded. A larger one is encoded alone.
	maxEncodingBytes = 64 << 20
)

// feedScanLimiter bounds the number and the memory of the calls of ScanChanges. It is safe for concurrent use.
type feedScanLimiter struct {
	slots *semaphore.Weighted
	// bufferBytes is the read-ahead of each scan.
	bufferBytes int
	// encodings has maxEncodingBytes.
	encodings *semaphore.Weighted
	// stallTimeout is the time without progress after which a scan yields its slot to another.
	stallTimeout time.Duration
	refusedAt    atomic.Pointer[time.Time]
}

func newFeedScanLimiter(options Options) *feedScanLimiter {
	return &feedScanLimiter{
		slots: semaphore.NewWeighted(int64(options.MaxFeedScans)), encodings: semaphore.NewWeighted(maxEncodingBytes),
		bufferBytes: int(max(options.MaxBufferedBytes/int64(options.MaxFeedScans), minFeedBufferBytes)), stallTimeout: transferTimeout,
	}
}

// admitEncoding waits only for other encodings, and never for a consumer.
func (l *feedScanLimiter) admitEncoding(ctx context.Context, memoryBytes int) (release func(), err error) {
	weight := int64(min(memoryBytes, maxEncodingBytes))
	return func() { l.encodings.Release(weight) }, l.encodings.Acquire(ctx, weight)
}

func (l *feedScanLimiter) tryAcquireSlot() bool {
	isAcquired := l.slots.TryAcquire(1)
	if !isAcquired {
		l.refusedAt.Store(new(time.Now()))
	}
	return isAcquired
}

func (l *feedScanLimiter) releaseSlot() { l.slots.Release(1) }

// getStallPolicy has no timeout while every scan gets a slot. A consumer with a large receive window can work for any time without
// accepting more, and the end of its stream would expire its snapshot.
func (l *feedScanLimiter) getStallPolicy() httpserver.StallPolicy {
	return httpserver.StallPolicy{Timeout: l.stallTimeout, IsCapacityLow: func() bool {
		refusedAt := l.refusedAt.Load()
		return refusedAt != nil && time.Since(*refusedAt) < l.stallTimeout/4
	}}
}
