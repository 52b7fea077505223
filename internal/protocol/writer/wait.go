package writer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// shardWait is a period in which a call waited for one shard or one lock. cause is nil if there was none.
type shardWait struct {
	cause    error
	duration time.Duration
	// callStartedAt is the start of the call's first operation, once hasCallStarted is set.
	callStartedAt  time.Duration
	hasCallStarted bool
}

func (w *shardWait) keepLongest(cause error, duration time.Duration) {
	if w.cause == nil || duration > w.duration {
		w.cause, w.duration = cause, duration
	}
}

func (w *shardWait) addRequest(r *request) {
	duration := r.task.writer.now - r.firstSentAt
	if !r.wasParked {
		duration-- // A shard with no known fault loses a tie.
	} else if t := r.task; t.blockage != nil && t.blockedShard == r.getShard() && t.blockedAt >= r.measuredFrom && !r.isParked && !r.isResumed {
		duration = t.blockedAt - r.firstSentAt // The outage ended when the blockage began.
	}
	if r.lockedKey != "" && !r.wasParked {
		w.keepLongest(lockWaitError(r.lockedKey), duration)
	} else {
		w.keepLongest(&ShardError{Shard: r.getShard()}, duration)
	}
}

// waitTracker attributes a cancellation to the shard that delayed the call most.
type waitTracker struct {
	// blockage is what a Read or Prepare on blockedShard has waited for since blockedAt, or nil.
	blockage     error
	blockedShard int
	blockedAt    time.Duration
	// longestWait covers the outages and blockages that have ended. It points to ownLongestWait, or to that
	// of the Transaction, which also covers the closure's earlier operations.
	longestWait    *shardWait
	ownLongestWait shardWait
}

// startBlockage records that the agent of r is waiting for the lock or the shard that failure names.
func (t *task) startBlockage(r *request, failure *message.Failure) {
	var cause error = lockWaitError(failure.Key)
	_, isContinued := errors.AsType[lockWaitError](t.blockage)
	if !failure.IsLockWait { // A lock wait that ends in this way was a wait for that shard from its start.
		previous, isShardWait := errors.AsType[*ShardError](t.blockage)
		isContinued = isContinued || isShardWait && previous.Shard == int(failure.BlockingShard)
		cause = &ShardError{Shard: int(failure.BlockingShard), BlockedKey: failure.Key}
	}
	if !isContinued {
		t.endBlockage()
		t.blockedAt = r.measuredFrom
	}
	t.blockage, t.blockedShard = cause, r.getShard()
	if r.isBlockedByShard(failure) {
		t.writer.repeatResolves(r.getShard(), int(failure.BlockingShard))
	}
}

func (t *task) endBlockage() {
	t.setBlocked(false)
	if t.blockage != nil {
		t.longestWait.keepLongest(t.blockage, t.writer.now-t.blockedAt)
		t.blockage = nil
	}
}

// explainCancellation adds to cause the shard that is down, or else the shard or lock that delayed the call most.
func (t *task) explainCancellation(cause error) error {
	waitError := t.blockage
	if errors.Is(cause, context.DeadlineExceeded) {
		waitError = t.findLongestWait().cause // It used up the time, even if it has ended.
	}
	for _, r := range t.requests {
		if r.isParked {
			waitError = &ShardError{Shard: r.getShard()}
			break
		}
	}
	if waitError == nil {
		return cause
	}
	return fmt.Errorf("%w: %w", waitError, cause)
}

func (t *task) findLongestWait() shardWait {
	longest := *t.longestWait
	if t.blockage != nil {
		longest.keepLongest(t.blockage, t.writer.now-t.blockedAt)
	}
	for _, r := range t.requests {
		if r.isLive && (r.wasParked || t.blockage == nil && t.isDelayedBy(r)) {
			longest.addRequest(r)
		}
	}
	return longest
}

// isDelayedBy reports whether r has timed out, or has taken half of the call's time. Otherwise it was merely in flight when
// earlier rounds, or the closure itself, had used up that time.
func (t *task) isDelayedBy(r *request) bool {
	now := t.writer.now
	//mutation:R9.blame true
	return r.timeoutCount+r.failureCount > 0 || r.lockedKey != "" || 2*(now-r.firstSentAt) >= now-t.longestWait.callStartedAt
}
