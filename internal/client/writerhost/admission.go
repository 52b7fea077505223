package writerhost

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// minQueueBound is the least number of a client's calls that may wait before shedding starts.
	minQueueBound = 6144
	// minSheddingWait is the least wait that starts shedding below that bound.
	minSheddingWait = time.Second
	// For sheddingDuration after a refusal, the queue holds the window divided by sheddingQueueDivisor. With dense traffic, all
	// queues together also hold the replies of rateInterval, so that a stall or a closed loop does not prolong the shedding.
	sheddingDuration, sheddingQueueDivisor = 2 * time.Second, 8
	// A queue within the replies of rateInterval is that of a stall. One gap between replies counts up to maxReplyGap.
	rateInterval, maxReplyGap = 250 * time.Millisecond, 50 * time.Millisecond
	// minReplyCount is the count up to which the estimate is too uncertain to use.
	minReplyCount = 25
)

var (
	errShed = fmt.Errorf("%w: calls arrive faster than they complete", writer.ErrOverloaded)
	// errQueueTimeout leaves the caller time for a retry elsewhere, and starts no call that is unlikely to finish.
	errQueueTimeout = fmt.Errorf("%w: the call waited for admission for three quarters of its timeout", writer.ErrOverloaded)
)

// queueTotal counts the waiting calls of all nodes.
type queueTotal struct {
	count atomic.Int64
	bound int64
}

// admission starts the operations that use one node as its window allows. Further ones wait in arrival order, which
// absorbs a burst or a stall. A long queue or a long wait indicates sustained overload: then new calls are refused on
// arrival, so that the queue stays short. It implements writer.PeerObserver, and is safe for concurrent use.
type admission struct {
	total *queueTotal
	// Calls pass or are refused without the mutex. With n goroutines waiting for one mutex, the garbage collector of
	// Go 1.26 takes time in n² to shrink their stacks. queueLength includes the calls that wait for the mutex.
	queueLength, recentReplyCount atomic.Int64
	// These are time.Durations. sheddingStartsAt is that of the oldest waiting call.
	sheddingStartsAt, sheddingUntil atomic.Int64

	mutex sync.Mutex
	window
	queue    list.List // Of *queuedCall.
	isClosed bool
	// replyCount estimates the replies of rateInterval, and recentReplyCount is its copy.
	replyCount float64
	repliedAt  time.Duration
}

type queuedCall struct {
	// sheddingStartsAt is the time from which the wait of the call starts shedding.
	sheddingStartsAt time.Duration
	admitted         chan struct{}
}

func newAdmission(total *queueTotal) *admission {
	a := &admission{total: total}
	a.limit.Store(initialLimit)
	a.sheddingStartsAt.Store(int64(writer.Never))
	return a
}

func (a *admission) AddRequest(byteCount int) { a.usedCost.Add(getCost(byteCount)) }

func (a *admission) RemoveRequest(byteCount int) {
	if a.usedCost.Add(-getCost(byteCount)); a.queueLength.Load() > 0 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.admitCalls()
	}
}

func (a *admission) ObserveReply(sample writer.LatencySample, now time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	gap := min(max(now-a.repliedAt, 0), maxReplyGap)
	a.replyCount, a.repliedAt = a.replyCount*(1-float64(gap)/float64(rateInterval))+1, max(now, a.repliedAt)
	a.recentReplyCount.Store(int64(a.replyCount))
	a.addReply(sample, now)
	a.admitCalls()
}

// isOpen reports whether a call may start without waitForRoom.
func (a *admission) isOpen() bool { return a.queueLength.Load() == 0 && a.hasRoom() }

// tryShed reports whether a call that would have to wait is refused.
func (a *admission) tryShed(arrivedAt, now, deadline time.Duration) bool {
	switch queueLength, replyCount := a.queueLength.Load(), a.recentReplyCount.Load(); {
	case int64(now) < a.sheddingUntil.Load() && queueLength > a.limit.Load()/requestCost/sheddingQueueDivisor &&
		a.total.count.Load() > replyCount-2*minReplyCount:
	case a.total.count.Load() >= a.total.bound && queueLength > replyCount:
	case int64(arrivedAt) > a.sheddingStartsAt.Load():
	case a.IsCongested(now) && queueLength > max(replyCount, minReplyCount)*int64(getMaxWait(deadline-arrivedAt)/rateInterval):
	default:
		return false
	}
	a.sheddingUntil.Store(int64(now + sheddingDuration))
	return true
}

// getMaxWait returns the wait, actual or expected, that starts shedding.
func getMaxWait(timeout time.Duration) time.Duration { return max(minSheddingWait, timeout/4) }

// getQueueTimeout returns the wait that ends with errQueueTimeout.
func getQueueTimeout(timeout time.Duration) time.Duration { return timeout / 4 * 3 }

// getWaitError returns the error of a wait that ended without admission. ctx is the caller's context.
func getWaitError(ctx context.Context) error {
	if ctx.Err() != nil {
		return fmt.Errorf("wait for admission: %w", ctx.Err())
	}
	return errQueueTimeout
}

// waitForRoom adds one empty request to the window, which the caller must remove. arrivedAt
// precedes any wait in another queue, so that a burst that passes through one is still a burst in the next.
func (a *admission) waitForRoom(ctx context.Context, arrivedAt, now, deadline time.Duration) error {
	timeout := deadline - arrivedAt
	call := &queuedCall{sheddingStartsAt: arrivedAt + getMaxWait(timeout), admitted: make(chan struct{}, 1)}
	a.changeQueueLength(1)
	a.mutex.Lock()
	element := a.queue.PushBack(call)
	a.admitCalls()
	a.mutex.Unlock()

	timer := time.NewTimer(getQueueTimeout(timeout) - (now - arrivedAt))
	defer timer.Stop()
	select {
	case <-call.admitted:
		return nil
	case <-timer.C:
	case <-ctx.Done():
	}
	err := getWaitError(ctx)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(call.admitted) > 0 {
		return nil
	}
	a.queue.Remove(element)
	a.changeQueueLength(-1)
	a.admitCalls()
	return err
}

func (a *admission) changeQueueLength(change int64) {
	a.queueLength.Add(change)
	a.total.count.Add(change)
}

// admitCalls gives the room in the window to the oldest waiting calls. It follows every change of the queue.
func (a *admission) admitCalls() {
	for a.queue.Len() > 0 && (a.hasRoom() || a.isClosed) {
		a.AddRequest(0)
		a.queue.Remove(a.queue.Front()).(*queuedCall).admitted <- struct{}{}
		a.changeQueueLength(-1)
	}
	sheddingStartsAt := writer.Never
	if oldest := a.queue.Front(); oldest != nil {
		sheddingStartsAt = oldest.Value.(*queuedCall).sheddingStartsAt
	}
	a.sheddingStartsAt.Store(int64(sheddingStartsAt))
}

// admitAll ends the waiting in a closed Host, which cancels each call as it starts.
func (a *admission) admitAll() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isClosed = true
	a.admitCalls()
}
