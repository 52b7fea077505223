package writerhost

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

const (
	// A resumed call yields to new ones while a node reports more than maxSpareQueueing, which is below every window's target.
	maxSpareQueueing = denseTarget / 2
	// yieldFactor times the time since a call was parked bounds its yielding. So a backlog adds at most a third of the rate at which it arrived.
	yieldFactor = 3
	// maxYieldInterval bounds the random time between two checks of the load, as does an eighth of the time since the call was parked.
	maxYieldInterval = 500 * time.Millisecond
	// After reportDelay, the reports show a queue of up to that length that an operation has joined. A slow disk only delays its end.
	reportDelay = sparseTarget
	// longOutage exceeds a failover, together with the backoff of the commits that it has blocked.
	longOutage = 3 * time.Second
	// A client has new calls for newCallLifetime after an operation has ended whose call was never parked.
	newCallLifetime = 2 * time.Second
)

// ParkObserver holds resources for a call.
type ParkObserver interface {
	// GetParkDelay runs on the goroutine of the call, each time it starts to wait for a down shard or a blocked key.
	GetParkDelay() time.Duration
	// TryPark follows if the call still waits after that delay. It releases what other calls need.
	// If it returns false, the call ends with writer.ErrTooManyParked.
	TryPark() bool
	// HandleLockWait runs on the goroutine of the call when its large commit waits for a lock.
	HandleLockWait()
}

type parkObserverKey struct{}

// AttachParkObserver returns a context that applies observer to each call that receives it.
func AttachParkObserver(ctx context.Context, observer ParkObserver) context.Context {
	return context.WithValue(ctx, parkObserverKey{}, observer)
}

func getParkObserver(ctx context.Context) ParkObserver {
	observer, _ := ctx.Value(parkObserverKey{}).(ParkObserver)
	return observer
}

// admitResumedCall waits until an operation that was parked at parkedAt may resume. A node's report does not include the operations
// that have only just resumed, so Host.resumeGate limits their number. release, which may be repeated, must follow when the operation ends or is parked.
func (h *Host) admitResumedCall(ctx context.Context, w *waiter, parkedAt, deadline time.Duration) (release func()) {
	h.recordOutage(parkedAt, h.getElapsed())
	for end := drawFailoverYieldEnd(parkedAt, deadline, h.getElapsed()); ; {
		cost := h.getResumeCost(w, parkedAt)
		h.yieldToNewCalls(ctx, w, parkedAt, end)
		if h.resumeGate.usedCost.Load() == 0 && h.resumeGate.queueLength.Load() == 0 { // An unused limit says nothing about the present load.
			h.resumeGate.limit.Store(minLimit)
		}
		if timeout := end - h.getElapsed(); timeout <= 0 || len(w.events) > 0 || ctx.Err() != nil || h.resumeGate.waitForRoom(ctx, cost, timeout, 0) != nil {
			// The backlog of a long outage takes all spare capacity, so its youngest calls must not pass the gate either.
			if end == deadline || !h.isInLongBacklog(w, parkedAt) {
				return func() {}
			}
			end = deadline
			continue
		}
		if h.hasSpareCapacity(w.shards, h.getElapsed()) {
			return h.scheduleResumeRelease(slices.Clone(w.shards), cost)
		}
		h.resumeGate.removeCost(cost)
	}
}

// scheduleResumeRelease removes an operation from Host.resumeGate after reportLifetime, or after reportDelay if it only waits for the store,
// unless the result is called earlier. The limit grows if the nodes of shards then still have spare capacity.
func (h *Host) scheduleResumeRelease(shards []int, cost int64) (release func()) {
	release = sync.OnceFunc(func() {
		load, now := maxLoad, h.getElapsed()
		if h.hasSpareCapacity(shards, now) {
			load = 0
		}
		h.resumeGate.mutex.Lock()
		h.resumeGate.countReply(0, load, now)
		h.resumeGate.mutex.Unlock()
		h.resumeGate.removeCost(cost)
	})
	time.AfterFunc(reportDelay, func() {
		if now := h.getElapsed(); h.hasSpareCapacity(shards, now) && (!h.hasNewCalls(now) || !slices.ContainsFunc(shards, h.isSlowInTransit)) {
			release()
		}
	})
	time.AfterFunc(reportLifetime, release)
	return release
}

func getYieldEnd(parkedAt, deadline, now time.Duration) time.Duration {
	return now + min(yieldFactor*(now-parkedAt), deadline-now)
}

// drawFailoverYieldEnd spreads the backlog of a failover evenly over at most half of its remaining time. Busy nodes never
// report spare capacity, so each call would otherwise wait for all of getYieldEnd, and the oldest until their deadlines.
func drawFailoverYieldEnd(parkedAt, deadline, now time.Duration) time.Duration {
	return now + rand.N(max(min(2*yieldFactor*(now-parkedAt), (deadline-now)/2), 1))
}

// yieldToNewCalls delays an operation that was parked at parkedAt until its nodes have spare capacity. An old one may
// reach its deadline first. It joins no queue, where it would cause the shedding of new calls.
func (h *Host) yieldToNewCalls(ctx context.Context, w *waiter, parkedAt, deadline time.Duration) {
	now := h.getElapsed()
	end := getYieldEnd(parkedAt, deadline, now)
	for ; now < end && len(w.events) == 0 && !h.hasSpareCapacity(w.shards, now); now = h.getElapsed() {
		if wait.ForDuration(ctx, min(rand.N(min(maxYieldInterval, (now-parkedAt)/8+1)), end-now)) != nil {
			return
		}
	}
}

// recordNewCall follows each operation of a call that was never parked. It seldom stores, because all CPUs share the value.
func (h *Host) recordNewCall(now time.Duration) {
	if until := now + newCallLifetime; until-time.Duration(h.newCallsUntil.Load()) > reportDelay {
		h.newCallsUntil.Store(int64(until))
	}
}

func (h *Host) hasNewCalls(now time.Duration) bool { return int64(now) < h.newCallsUntil.Load() }

// isSlowInTransit reports whether all recent replies from the node of shard may have waited for a CPU. A slow disk adds only to its service time.
func (h *Host) isSlowInTransit(shard int) bool {
	found, _ := h.findNode(shard)
	return time.Duration(found.transitTime.Load()) > maxSpareQueueing
}

// isInLongBacklog excludes an operation whose healthy shard was only slow while another returned.
func (h *Host) isInLongBacklog(w *waiter, parkedAt time.Duration) bool {
	return int64(parkedAt) < h.longOutageEnd.Load() && !w.hadBriefOutage
}

// getResumeCost slows the backlog of a long outage while new calls compete with it. All clients have one, and they
// see the same spare capacity at the same time.
func (h *Host) getResumeCost(w *waiter, parkedAt time.Duration) int64 {
	if h.isInLongBacklog(w, parkedAt) && h.hasNewCalls(h.getElapsed()) {
		return 2 * minLimit
	}
	return requestCost
}

// recordOutage sets longOutageEnd when the first operation of such an outage may resume.
func (h *Host) recordOutage(parkedAt, now time.Duration) {
	if now-parkedAt >= longOutage && int64(parkedAt) >= h.longOutageEnd.Load() {
		h.longOutageEnd.Store(int64(now))
	}
}

// hasSpareCapacity reports whether a resumed operation may use the nodes of shards. A node's window and report also follow a disk that has
// become slow. That matters only to the new calls of this client, which would wait behind the operation in the window. Without any,
// the operation yields only to the calls of other clients: if the time in transit confirms the queue, or if the node is throttled.
func (h *Host) hasSpareCapacity(shards []int, now time.Duration) bool {
	return h.gate.estimateWait(1) < 0 && !slices.ContainsFunc(shards, func(shard int) bool {
		found, _ := h.findNode(shard)
		if found.isThrottled(now) {
			return true
		}
		isReportRecent := now-time.Duration(found.reportedAt.Load()) < reportLifetime
		hasQueue := isReportRecent && time.Duration(found.queueing.Load()) > maxSpareQueueing
		if h.hasNewCalls(now) {
			return hasQueue || found.estimateWait(1) >= 0
		}
		return hasQueue && h.isSlowInTransit(shard)
	})
}
