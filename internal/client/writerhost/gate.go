package writerhost

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The rate of replies is averaged over rateInterval. One gap between replies counts up to maxReplyGap, so a stall keeps it.
	rateInterval, maxReplyGap = 250 * time.Millisecond, 50 * time.Millisecond
	// minReplyCount is the least estimate of the replies of rateInterval. A lower one is too uncertain to refuse calls.
	minReplyCount = 25
	// A queue counts as growing for growthInterval after it has reached a new peak. That of a burst, or of a fixed
	// number of callers, soon stops growing.
	growthInterval = 500 * time.Millisecond
	// A queue of up to minPeakLength calls reaches new peaks by chance.
	minPeakLength = 16
	// maxEvictionCount is the number of old calls that one refusal removes from a queue.
	maxEvictionCount = 8
)

// gate is a window, and the calls that wait for it. It is safe for concurrent use.
type gate struct {
	// Calls pass or are refused without the mutex. With n goroutines waiting for one mutex, the garbage collector of
	// Go 1.26 takes time in n² to shrink their stacks. queueLength includes the calls that wait for the mutex.
	queueLength, recentReplyCount atomic.Int64
	// oldestCall is the front of queue, or nil.
	oldestCall atomic.Pointer[queuedCall]
	// peakCall is the latest call that raised peakLength.
	peakCall atomic.Pointer[queuedCall]
	// refusingUntil is the time.Duration sheddingDuration after the latest refusal.
	refusingUntil atomic.Int64
	// saturatedUntil is the time.Duration until which the window is known to be full because of queues on most nodes.
	saturatedUntil atomic.Int64

	mutex sync.Mutex
	window
	queue    list.List // Of *queuedCall.
	isClosed bool
	// peakLength is the greatest length of queue since it was last empty.
	peakLength int
	// replyCount estimates the replies of rateInterval, and recentReplyCount is its copy.
	replyCount float64
	repliedAt  time.Duration
}

type queuedCall struct {
	cost         int64
	queuedAt     time.Time
	timeoutClass int
	// result receives nil or errShed when the call leaves the queue.
	result chan error
}

func (g *gate) removeCost(cost int64) {
	if g.usedCost.Add(-cost); g.queueLength.Load() > 0 {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.admitCalls()
	}
}

// countReply requires the mutex.
func (g *gate) countReply(byteCount int, load float64, now time.Duration) {
	gap := min(max(now-g.repliedAt, 0), maxReplyGap)
	g.replyCount, g.repliedAt = g.replyCount*(1-float64(gap)/float64(rateInterval))+1, max(now, g.repliedAt)
	g.recentReplyCount.Store(int64(g.replyCount))
	g.addReply(byteCount, load, now)
	g.admitCalls()
}

// estimateWait returns how long a call with requestCount requests would wait in waitForRoom, or -1 if it may start without that.
// Below minReplyCount, the result is only a lower bound.
func (g *gate) estimateWait(requestCount int) time.Duration {
	queueLength := g.queueLength.Load()
	if queueLength == 0 && g.hasRoom() {
		return -1
	}
	countAhead := queueLength*int64(requestCount) + max(g.usedCost.Load()-g.limit.Load(), 0)/requestCost
	return rateInterval * time.Duration(countAhead) / time.Duration(max(g.recentReplyCount.Load(), minReplyCount))
}

// estimateCallWait is estimateWait, except that an admitted call passes the queue and has a larger window.
func (g *gate) estimateCallWait(requestCount int, isAdmitted bool) time.Duration {
	if isAdmitted && g.usedCost.Load() < admittedFactor*g.limit.Load() {
		return -1
	}
	return g.estimateWait(requestCount)
}

// measureWait returns how long the oldest call in waitForRoom has waited.
func (g *gate) measureWait() time.Duration {
	if oldest := g.oldestCall.Load(); oldest != nil {
		return time.Since(oldest.queuedAt)
	}
	return 0
}

func (g *gate) recordRefusal(now time.Duration) { g.refusingUntil.Store(int64(now + sheddingDuration)) }

func (g *gate) hasRefused(now time.Duration) bool { return int64(now) < g.refusingUntil.Load() }

func (g *gate) isSaturated(now time.Duration) bool { return int64(now) < g.saturatedUntil.Load() }

func (g *gate) isGrowing() bool {
	peak := g.peakCall.Load()
	return peak != nil && time.Since(peak.queuedAt) < growthInterval
}

// waitForRoom adds cost to the window, which the caller must remove. timeoutClass is that of the whole call.
func (g *gate) waitForRoom(ctx context.Context, cost int64, timeout time.Duration, timeoutClass int) error {
	call := &queuedCall{cost, time.Now(), timeoutClass, make(chan error, 1)}
	g.queueLength.Add(1)
	g.mutex.Lock()
	element := g.queue.PushBack(call)
	if g.queue.Len() == 1 {
		g.peakLength = minPeakLength
	} else if g.queue.Len() > g.peakLength {
		g.peakLength = g.queue.Len()
		g.peakCall.Store(call)
	}
	g.admitCalls()
	g.mutex.Unlock()

	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case err := <-call.result:
		return err
	case <-timer.C:
	case <-ctx.Done():
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(call.result) == 0 {
		g.removeCall(element, getWaitError(ctx))
	}
	return <-call.result
}

// admitCalls gives the room in the window to the oldest waiting calls. While a long queue keeps growing, it takes the
// newest instead: the others will be refused if the overload lasts, and otherwise start when it has ended.
func (g *gate) admitCalls() {
	for g.queue.Len() > 0 && (g.hasRoom() || g.isClosed) {
		next := g.queue.Front()
		if g.measureWait() > sheddingWait && g.isGrowing() {
			next = g.queue.Back()
		}
		g.usedCost.Add(next.Value.(*queuedCall).cost)
		g.removeCall(next, nil)
	}
	g.publishOldestCall()
}

// evictOldCalls follows the refusal of a call of timeoutClass. It refuses a few of those that were queued before shedding
// began, unless they have longer timeouts. So the queue becomes short, but only while new calls replace them.
func (g *gate) evictOldCalls(timeoutClass int) {
	isOld := func(call *queuedCall) bool {
		return call != nil && call.timeoutClass <= timeoutClass && time.Since(call.queuedAt) > 2*sheddingWait
	}
	if !isOld(g.oldestCall.Load()) || !g.mutex.TryLock() {
		return
	}
	defer g.mutex.Unlock()
	for count := 0; count < maxEvictionCount && isOld(g.oldestCall.Load()); count++ {
		g.removeCall(g.queue.Front(), errShed)
	}
}

func (g *gate) removeCall(element *list.Element, result error) {
	g.queue.Remove(element).(*queuedCall).result <- result
	g.queueLength.Add(-1)
	g.publishOldestCall()
}

func (g *gate) publishOldestCall() {
	var oldest *queuedCall
	if front := g.queue.Front(); front != nil {
		oldest = front.Value.(*queuedCall)
	}
	g.oldestCall.Store(oldest)
}

// admitAll ends the waiting in a closed Host, which cancels each call as it starts.
func (g *gate) admitAll() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isClosed = true
	g.admitCalls()
}
