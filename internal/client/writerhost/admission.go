package writerhost

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// minQueueBound is the least number of calls that may wait for a permit before shedding starts.
	minQueueBound = 6144
	// minSheddingWait is the least wait that starts shedding in a queue below its bound.
	minSheddingWait = time.Second
	// sheddingWait is the wait of the oldest call above which new calls are refused while shedding.
	sheddingWait = 50 * time.Millisecond
	// maxSheddingWait bounds the wait of a call that joins the queue while shedding.
	maxSheddingWait = 200 * time.Millisecond
	// A queue sheds for this long after a refusal. One node's refusals are fewer and further apart.
	clientSheddingDuration, nodeSheddingDuration = time.Second, 5 * time.Second
)

var (
	errShed = fmt.Errorf("%w: calls arrive faster than they complete", writer.ErrOverloaded)
	// errQueueTimeout leaves the caller time for a retry elsewhere, and starts no call that is unlikely to finish.
	errQueueTimeout = fmt.Errorf("%w: the call waited for admission for three quarters of its timeout", writer.ErrOverloaded)
)

// capacity decides how many calls may start. The mutex of its admission guards it.
type capacity interface {
	// tryAcquire takes the capacity for one call, if there is any. ticket identifies it.
	tryAcquire(now time.Duration) (ticket int64, isAcquired bool)
}

// admission starts calls as its capacity allows. Further calls wait in arrival order, which absorbs a
// burst. A queue that reaches its bound, or a quarter of a call's timeout, indicates sustained overload:
// then new calls are refused, so that the queue stays short.
type admission struct {
	getElapsed       func() time.Duration
	queueBound       int
	sheddingDuration time.Duration

	mutex    sync.Mutex
	capacity capacity
	queue    list.List // Of *queuedCall.
	isClosed bool
	// timer polls the capacity while calls wait.
	timer         *time.Timer
	sheddingUntil time.Duration
}

type queuedCall struct {
	arrivedAt, timeout time.Duration
	// admitted receives the ticket.
	admitted chan int64
}

func newAdmission(capacity capacity, maxInFlight int, sheddingDuration time.Duration, getElapsed func() time.Duration) *admission {
	a := &admission{getElapsed: getElapsed, queueBound: max(minQueueBound, maxInFlight/32*3), capacity: capacity, sheddingDuration: sheddingDuration}
	a.timer = time.AfterFunc(controlInterval, a.runTimer) // A pending timer keeps the Host reachable.
	return a
}

// waitForCapacity returns the ticket of the capacity that it has acquired. arrivedAt precedes any wait in
// another queue, so that a burst that passes through one is still a burst in the next.
func (a *admission) waitForCapacity(ctx context.Context, arrivedAt, now, deadline time.Duration) (ticket int64, err error) {
	a.mutex.Lock()
	if a.admitCalls(now); a.queue.Len() == 0 {
		if ticket, isAcquired := a.tryAcquire(now); isAcquired {
			a.mutex.Unlock()
			return ticket, nil
		}
	}
	if a.tryShed(arrivedAt, now) {
		a.mutex.Unlock()
		return 0, errShed
	}
	call := &queuedCall{arrivedAt: arrivedAt, timeout: deadline - arrivedAt, admitted: make(chan int64, 1)}
	element := a.queue.PushBack(call)
	if a.queue.Len() == 1 {
		a.timer.Reset(controlInterval)
	}
	maxWait, timeoutError := call.timeout/4*3-(now-arrivedAt), errQueueTimeout
	// A call that has already waited longer elsewhere could no longer be refused quickly.
	if remaining := arrivedAt + maxSheddingWait - now; now < a.sheddingUntil && remaining > 0 && remaining < maxWait {
		maxWait, timeoutError = remaining, errShed
	}
	a.mutex.Unlock()

	timer := time.NewTimer(maxWait)
	defer timer.Stop()
	select {
	case ticket = <-call.admitted:
		return ticket, nil
	case <-timer.C:
		err = timeoutError
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		err = fmt.Errorf("wait for admission: %w", ctx.Err())
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(call.admitted) > 0 {
		return <-call.admitted, nil
	}
	if a.queue.Remove(element); errors.Is(err, errShed) {
		a.sheddingUntil = now + maxWait + a.sheddingDuration
	}
	return 0, err
}

// tryShed reports whether a new call is refused. The caller holds the mutex.
func (a *admission) tryShed(arrivedAt, now time.Duration) bool {
	if a.queue.Len() == 0 {
		return false
	}
	oldest := a.queue.Front().Value.(*queuedCall)
	maxWait := max(minSheddingWait, oldest.timeout/4)
	if now < a.sheddingUntil {
		maxWait = sheddingWait
	}
	if arrivedAt-oldest.arrivedAt <= maxWait && a.queue.Len() < a.queueBound {
		return false
	}
	a.sheddingUntil = now + a.sheddingDuration
	return true
}

// updateCapacity runs update under the mutex, and then admits waiting calls.
func (a *admission) updateCapacity(now time.Duration, update func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update()
	a.admitCalls(now)
}

func (a *admission) tryAcquire(now time.Duration) (ticket int64, isAcquired bool) {
	ticket, isAcquired = a.capacity.tryAcquire(now)
	return ticket, isAcquired || a.isClosed
}

// admitCalls gives the free capacity to the oldest waiting calls.
func (a *admission) admitCalls(now time.Duration) {
	for a.queue.Len() > 0 {
		ticket, isAcquired := a.tryAcquire(now)
		if !isAcquired {
			return
		}
		a.queue.Remove(a.queue.Front()).(*queuedCall).admitted <- ticket
	}
}

func (a *admission) runTimer() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.admitCalls(a.getElapsed()); a.queue.Len() > 0 {
		a.timer.Reset(controlInterval)
	}
}

// admitAll ends the waiting in a closed Host, which cancels each call as it starts.
func (a *admission) admitAll() {
	a.updateCapacity(a.getElapsed(), func() { a.isClosed = true })
}
