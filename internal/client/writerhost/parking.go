package writerhost

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
)

const (
	// A resumed call yields to new ones while a node reports more than maxSpareQueueing, which is below every window's target.
	maxSpareQueueing = denseTarget / 2
	// yieldFactor times the time since a call was parked bounds its yielding. So a backlog adds at most a third of the rate at which it arrived.
	yieldFactor = 3
	// maxYieldInterval bounds the random time between two checks of the load.
	maxYieldInterval = 500 * time.Millisecond
)

// ParkObserver holds resources for a call.
type ParkObserver interface {
	// GetParkDelay runs on the goroutine of the call, each time it starts to wait for a down shard or a blocked key.
	GetParkDelay() time.Duration
	// TryPark follows if the call still waits after that delay. It releases what other calls need.
	// If it returns false, the call ends with writer.ErrTooManyParked.
	TryPark() bool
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

// yieldToNewCalls delays an operation that was parked at parkedAt until its nodes have spare capacity. An old one may
// reach its deadline first. It joins no queue, where it would cause the shedding of new calls.
func (h *Host) yieldToNewCalls(ctx context.Context, w *waiter, parkedAt, deadline time.Duration) {
	now := h.getElapsed()
	end := now + min(yieldFactor*(now-parkedAt), deadline-now)
	for ; now < end && len(w.events) == 0 && !h.hasSpareCapacity(w.shards, now); now = h.getElapsed() {
		if wait.ForDuration(ctx, min(rand.N(maxYieldInterval), end-now)) != nil {
			return
		}
	}
}

func (h *Host) hasSpareCapacity(shards []int, now time.Duration) bool {
	return h.gate.estimateWait(1) < 0 && !slices.ContainsFunc(shards, func(shard int) bool {
		found, _ := h.findNode(shard)
		isReportRecent := now-time.Duration(found.reportedAt.Load()) < reportLifetime
		return found.estimateWait(1) >= 0 || isReportRecent && time.Duration(found.queueing.Load()) > maxSpareQueueing
	})
}
