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
)

// gate is a window, and the calls that wait for it in arrival order. It is safe for concurrent use.
type gate struct {
	// Calls pass or are refused without the mutex. With n goroutines waiting for one mutex, the garbage collector of
	// Go 1.26 takes time in n² to shrink their stacks. queueLength includes the calls that wait for the mutex.
	queueLength, recentReplyCount atomic.Int64
	// oldestCall is the front of queue, or nil.
	oldestCall atomic.Pointer[queuedCall]

	mutex sync.Mutex
	window
	queue    list.List // Of *queuedCall.
	isClosed bool
	// replyCount estimates the replies of rateInterval, and recentReplyCount is its copy.
	replyCount float64
	repliedAt  time.Duration
}

type queuedCall struct {
	cost     int64
	queuedAt time.Time
	admitted chan struct{}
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

// measureWait returns how long the oldest call in waitForRoom has waited.
func (g *gate) measureWait() time.Duration {
	if oldest := g.oldestCall.Load(); oldest != nil {
		return time.Since(oldest.queuedAt)
	}
	return 0
}

// waitForRoom adds cost to the window, which the caller must remove.
func (g *gate) waitForRoom(ctx context.Context, cost int64, timeout time.Duration) error {
	admitted := make(chan struct{}, 1)
	g.queueLength.Add(1)
	g.mutex.Lock()
	element := g.queue.PushBack(&queuedCall{cost, time.Now(), admitted})
	g.admitCalls()
	g.mutex.Unlock()

	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-admitted:
		return nil
	case <-timer.C:
	case <-ctx.Done():
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(admitted) > 0 {
		return nil
	}
	g.queue.Remove(element)
	g.queueLength.Add(-1)
	g.publishOldestCall()
	return getWaitError(ctx)
}

// admitCalls gives the room in the window to the oldest waiting calls.
func (g *gate) admitCalls() {
	for g.queue.Len() > 0 && (g.hasRoom() || g.isClosed) {
		call := g.queue.Remove(g.queue.Front()).(*queuedCall)
		g.usedCost.Add(call.cost)
		call.admitted <- struct{}{}
		g.queueLength.Add(-1)
	}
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
