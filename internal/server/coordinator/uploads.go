package coordinator

import (
	"context"
	"time"

	"jubilee.example/jubilee/internal/base/bulk"
)

// minMediumBytes is the initial window of an HTTP/2 stream. A wait of a smaller message would save no memory.
const minMediumBytes = 64 << 10

// minUploadRate, in bytes per second, applies while the budget is low. Callers have no identity that a limit could count,
// but at this rate no number of connections holds the budget for long without sending as much.
const minUploadRate = 256 << 10

// uploadLimiters bounds the incomplete messages of one HTTP/2 connection. Its streams are interleaved, so all
// would otherwise be incomplete together, and hold the budget for as long as the link needs for their sum.
type uploadLimiters struct{ medium, large *bulk.Limiter }

type uploadLimitersKey struct{}

func (b *budget) attachUploadLimiters(ctx context.Context) context.Context {
	return context.WithValue(ctx, uploadLimitersKey{}, uploadLimiters{medium: bulk.NewLimiter(b.capacity / 8), large: bulk.NewLimiter(b.capacity / 4)})
}

// upload is the state of the message that an admittedBody is receiving.
type upload struct {
	// admittedBytes is the size for which admitUpload was called.
	admittedBytes int64
	// limiter is the one of uploadLimiters that granted share, or nil.
	limiter *bulk.Limiter
	share   bulk.Share
	// deadline ends the transferTimeout. It is zero until the transfer starts.
	deadline time.Time
	// waitDuration is the time spent waiting for the sender. It excludes this process's own work and pauses.
	waitDuration time.Duration
}

// getTimeLeft returns the time until an upload of which readBytes have arrived is stallTimeout behind minUploadRate.
func (u *upload) getTimeLeft(readBytes int64) time.Duration {
	return stallTimeout + time.Duration(readBytes)*time.Second/minUploadRate - u.waitDuration
}

// admitUpload waits until a message of byteCount may be received: first for its connection, so that the queue of
// budget.largeCalls holds few messages of each, and then for a large share.
func (b *admittedBody) admitUpload(byteCount int64) (err error) {
	b.upload.share.ReduceTo(0)
	b.upload = upload{admittedBytes: byteCount}
	limiters, _ := b.callContext.Value(uploadLimitersKey{}).(uploadLimiters)
	if byteCount >= minLargeBytes {
		b.upload.limiter = limiters.large
	} else if !b.hasEarlierMessage { // A later one is usually a batch of small calls.
		b.upload.limiter = limiters.medium
	}
	timeout := b.handler.getWaitTimeout(b.callContext)
	ctx, cancel := context.WithTimeout(b.callContext, bulk.GetQueueTimeout(timeout))
	defer cancel()
	if b.upload.limiter != nil {
		err = b.waitForConnectionShare(ctx, timeout)
	}
	if err == nil && byteCount >= minLargeBytes {
		b.largeShare, err = b.handler.acquireShare(ctx, b.handler.budget.largeCalls, byteCount, timeout)
	}
	return err
}

// waitForConnectionShare fails at once if an eighth of MaxCalls already wait, because each counts as a call.
func (b *admittedBody) waitForConnectionShare(ctx context.Context, timeout time.Duration) (err error) {
	var isAcquired bool
	if b.upload.share, isAcquired = b.upload.limiter.TryAcquire(b.upload.admittedBytes); isAcquired {
		return nil
	}
	waitingCount := &b.handler.budget.waitingUploadCount
	defer waitingCount.Add(-1)
	if waitingCount.Add(1) > int64(max(b.handler.options.MaxCalls/8, 1)) {
		return b.handler.byteRefusal.countError()
	}
	b.upload.share, err = b.handler.acquireShare(ctx, b.upload.limiter, b.upload.admittedBytes, timeout)
	return err
}
