package coordinator

import (
	"container/list"
	"context"
	"sync"
)

// snapshotQueue bounds the snapshots that the watches of one connection are sending, so that a slow connection holds little
// of the budget. Further watches wait in arrival order, without a snapshot. It is safe for concurrent use.
type snapshotQueue struct {
	budget *budget

	mutex     sync.Mutex
	usedBytes int64
	// waiters holds each *snapshotShare that is not granted yet. It is empty while usedBytes is 0.
	waiters list.List
}

// snapshotShare is the part of a snapshotQueue that one watch holds or waits for.
type snapshotShare struct {
	queue     *snapshotQueue
	byteCount int64
	isHeld    bool
	// granted is closed when a share that has waited is held.
	granted chan struct{}
}

type snapshotQueueKey struct{}

func (b *budget) attachSnapshotQueue(ctx context.Context) context.Context {
	return context.WithValue(ctx, snapshotQueueKey{}, &snapshotQueue{budget: b})
}

// getSnapshotQueue returns the queue of the connection of a call. An HTTP/1.1 connection has only one call.
func (b *budget) getSnapshotQueue(ctx context.Context) *snapshotQueue {
	if queue, isHTTP2 := ctx.Value(snapshotQueueKey{}).(*snapshotQueue); isHTTP2 {
		return queue
	}
	return &snapshotQueue{budget: b}
}

// hasRoom permits one snapshot of any size. Beyond that, the busy connections get equal parts of a quarter of the budget, and each at most 1/64.
func (q *snapshotQueue) hasRoom(byteCount int64) bool {
	return q.usedBytes == 0 || q.usedBytes+byteCount <= q.budget.capacity/4/max(q.budget.busyQueueCount.Load(), 16)
}

func (q *snapshotQueue) grantShare(share *snapshotShare) *snapshotShare {
	if q.usedBytes == 0 {
		q.budget.busyQueueCount.Add(1)
	}
	q.usedBytes, share.isHeld = q.usedBytes+share.byteCount, true
	return share
}

func (q *snapshotQueue) grantWaiters() {
	for q.waiters.Len() > 0 && q.hasRoom(q.waiters.Front().Value.(*snapshotShare).byteCount) {
		close(q.grantShare(q.waiters.Remove(q.waiters.Front()).(*snapshotShare)).granted)
	}
}

// tryAcquire returns nil if waitForShare would wait. byteCount must be positive.
func (q *snapshotQueue) tryAcquire(byteCount int64) *snapshotShare {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiters.Len() > 0 || !q.hasRoom(byteCount) {
		return nil
	}
	return q.grantShare(&snapshotShare{queue: q, byteCount: byteCount})
}

// waitForShare fails only with the error of ctx.
func (q *snapshotQueue) waitForShare(ctx context.Context, byteCount int64) (*snapshotShare, error) {
	share := &snapshotShare{queue: q, byteCount: byteCount, granted: make(chan struct{})}
	q.mutex.Lock()
	element := q.waiters.PushBack(share)
	q.grantWaiters()
	q.mutex.Unlock()
	select {
	case <-share.granted:
		return share, nil
	case <-ctx.Done():
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.waiters.Remove(element)
		share.releaseLocked()
		return nil, ctx.Err()
	}
}

// exchange releases s, and returns a share of byteCount without a wait, also if s was released before.
func (s *snapshotShare) exchange(byteCount int64) *snapshotShare {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	defer s.releaseLocked()
	return s.queue.grantShare(&snapshotShare{queue: s.queue, byteCount: byteCount})
}

// release may be repeated. It has no effect if s is nil.
func (s *snapshotShare) release() {
	if s != nil {
		s.queue.mutex.Lock()
		defer s.queue.mutex.Unlock()
		s.releaseLocked()
	}
}

func (s *snapshotShare) releaseLocked() {
	q := s.queue
	if s.isHeld {
		if q.usedBytes, s.isHeld = q.usedBytes-s.byteCount, false; q.usedBytes == 0 {
			q.budget.busyQueueCount.Add(-1)
		}
	}
	q.grantWaiters()
}
