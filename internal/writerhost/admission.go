package writerhost

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/writer"
)

const (
	// slotIntervalCount is the number of control intervals for which a call occupies a slot. A call
	// that takes longer usually waits for a down shard, a contended key or its own closure, and must
	// not delay other calls.
	slotIntervalCount = 6
	// minQueueBound is the least number of calls that may wait for a slot before shedding starts.
	minQueueBound = 6144
	// minSheddingWait is the least wait that starts shedding in a queue below its bound.
	minSheddingWait = time.Second
	// sheddingWait is the wait of the oldest call above which new calls are refused while shedding.
	sheddingWait = 50 * time.Millisecond
	// sheddingDuration is how long shedding continues after a refusal.
	sheddingDuration = time.Second
)

var (
	errShed = fmt.Errorf("%w: calls arrive faster than the cluster completes them", writer.ErrOverloaded)
	// errQueueTimeout leaves the caller time for a retry elsewhere, and starts no call that is unlikely to finish.
	errQueueTimeout = fmt.Errorf("%w: the call waited for admission for three quarters of its timeout", writer.ErrOverloaded)
)

// admission bounds the calls that run concurrently by a concurrencyLimit. Further calls wait in
// arrival order, which absorbs a burst. A queue that reaches its bound, or a quarter of a call's
// timeout, indicates sustained overload: then new calls are refused, so that the queue stays short.
type admission struct {
	getElapsed func() time.Duration
	queueBound int

	mutex sync.Mutex
	limit concurrencyLimit
	// interval numbers the current control interval. slotCounts holds the calls in progress by the
	// interval of their admission, and slotCount is its sum.
	interval   int64
	slotCounts [slotIntervalCount]int
	slotCount  int
	queue      list.List // Of *queuedCall.
	// timer starts the next interval while calls wait and none arrives or ends.
	timer         *time.Timer
	sheddingUntil time.Duration
}

type queuedCall struct {
	queuedAt, timeout time.Duration
	// admitted receives the interval of the admission.
	admitted chan int64
}

func newAdmission(maxInFlight int, getElapsed func() time.Duration) *admission {
	a := &admission{getElapsed: getElapsed, queueBound: max(minQueueBound, maxInFlight/32*3), limit: newConcurrencyLimit()}
	a.timer = time.AfterFunc(writer.Never, a.runTimer)
	return a
}

// acquireSlot waits for a slot, and returns the value to pass to releaseSlot.
func (a *admission) acquireSlot(ctx context.Context, now, deadline time.Duration) (interval int64, err error) {
	a.mutex.Lock()
	if a.admitCalls(now); a.slotCount < a.limit.callCount {
		defer a.mutex.Unlock()
		return a.takeSlot(), nil
	}
	if a.shouldShed(now) {
		a.sheddingUntil = now + sheddingDuration
		a.mutex.Unlock()
		return 0, errShed
	}
	call := &queuedCall{queuedAt: now, timeout: deadline - now, admitted: make(chan int64, 1)}
	element := a.queue.PushBack(call)
	if a.queue.Len() == 1 {
		a.timer.Reset(controlInterval)
	}
	a.mutex.Unlock()

	timer := time.NewTimer(call.timeout / 4 * 3)
	defer timer.Stop()
	select {
	case interval = <-call.admitted:
		return interval, nil
	case <-timer.C:
		err = errQueueTimeout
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
	a.queue.Remove(element)
	return 0, err
}

func (a *admission) shouldShed(now time.Duration) bool {
	if a.queue.Len() == 0 {
		return false
	}
	oldest := a.queue.Front().Value.(*queuedCall)
	maxWait := max(minSheddingWait, oldest.timeout/4)
	if now < a.sheddingUntil {
		maxWait = sheddingWait
	}
	return now-oldest.queuedAt > maxWait || a.queue.Len() >= a.queueBound
}

// releaseSlot ends a call that was admitted in interval.
func (a *admission) releaseSlot(interval int64, sample writer.LatencySample) {
	now := a.getElapsed()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if interval > a.interval-slotIntervalCount {
		a.slotCounts[interval%slotIntervalCount]--
		a.slotCount--
	}
	a.limit.addSample(sample)
	a.admitCalls(now)
}

func (a *admission) takeSlot() int64 {
	a.slotCounts[a.interval%slotIntervalCount]++
	a.slotCount++
	return a.interval
}

// admitCalls advances the interval to now, and gives the free slots to the oldest waiting calls.
func (a *admission) admitCalls(now time.Duration) {
	if current := int64(now / controlInterval); current > a.interval {
		for expired := max(a.interval, current-slotIntervalCount) + 1; expired <= current; expired++ {
			a.slotCount -= a.slotCounts[expired%slotIntervalCount]
			a.slotCounts[expired%slotIntervalCount] = 0
		}
		a.interval = current
		a.limit.endInterval(now, a.slotCount)
	}
	for a.queue.Len() > 0 && a.slotCount < a.limit.callCount {
		a.queue.Remove(a.queue.Front()).(*queuedCall).admitted <- a.takeSlot()
	}
}

func (a *admission) runTimer() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.admitCalls(a.getElapsed()); a.queue.Len() > 0 {
		a.timer.Reset(controlInterval)
	}
}

// admitAll empties the queue of a closed Host, which cancels each call as it starts.
func (a *admission) admitAll() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.queue.Len() > 0 {
		a.queue.Remove(a.queue.Front()).(*queuedCall).admitted <- a.takeSlot()
	}
}
