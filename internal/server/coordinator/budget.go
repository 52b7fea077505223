package coordinator

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/server/coordinator/httpserver"
)

// outageGracePeriod exceeds an election. For so long, parked calls keep their large shares, so that further large calls
// wait for admission. Otherwise all would be admitted and parked, and those beyond half of the budget would fail.
const outageGracePeriod = 3 * time.Second

// budget is the one limit on the calls in progress. A call costs its size in bytes, but at least an
// equal share of capacity for each of Options.MaxCalls. It is safe for concurrent use.
type budget struct {
	capacity, minCost int64
	used              atomic.Int64
	// parked is the part of used that belongs to calls that have waited for a down shard or a blocked key.
	parked atomic.Int64
	// largeCalls is the half of capacity for which large calls wait. See largecalls.go.
	largeCalls *bulk.Limiter
	// messageCost is the part of used that belongs to messages of streams.
	messageCost atomic.Int64
	// snapshotCost is the part of used that belongs to snapshots of watches, and busyQueueCount counts the snapshotQueues with a share.
	snapshotCost, busyQueueCount atomic.Int64
	// waitingUploadCount counts the messages that wait for their uploadLimiters, and streamCount the calls of Execute.
	waitingUploadCount, streamCount atomic.Int64
	uploadStallTimeout              time.Duration

	gracePeriod time.Duration
	graceMutex  sync.Mutex
	graceEnd    time.Time
}

func newBudget(maxCalls int, maxBytes int64) *budget {
	minCost := max(maxBytes/int64(maxCalls), 1)
	capacity := minCost * int64(maxCalls)
	return &budget{capacity: capacity, minCost: minCost, largeCalls: bulk.NewLimiter(capacity / 2), gracePeriod: outageGracePeriod, uploadStallTimeout: stallTimeout}
}

// recordOutage returns the rest of the grace period, which it starts unless an outage is in progress or was a gracePeriod ago.
func (b *budget) recordOutage() time.Duration {
	b.graceMutex.Lock()
	defer b.graceMutex.Unlock()
	if b.parked.Load() == 0 && time.Since(b.graceEnd) > b.gracePeriod {
		b.graceEnd = time.Now().Add(b.gracePeriod)
	}
	return max(time.Until(b.graceEnd), 0)
}

// isLow reports whether more than half of the budget is used, or a large call would wait.
func (b *budget) isLow() bool {
	return isExhausted(b.largeCalls) || b.used.Load() > b.capacity/2
}

// newConnectionContext implements httpserver.Server.NewHTTP2Context.
func (b *budget) newConnectionContext(ctx context.Context) context.Context {
	return b.attachSnapshotQueue(b.attachUploadLimiters(ctx))
}

func (b *budget) getStallPolicy() httpserver.StallPolicy {
	return httpserver.StallPolicy{Timeout: stallTimeout, IsCapacityLow: b.isLow}
}

// getLimit returns how much of the budget may be used after a reservation has grown to cost. The larger
// the reservation, the more it must leave free, so no size of call can exclude a smaller one.
// Messages have a further quarter of capacity, and what they use of it does not count against calls.
func (b *budget) getLimit(cost int64, isMessage bool) int64 {
	extraCapacity := min(b.capacity/4, math.MaxInt64-b.capacity)
	if !isMessage || cost > b.capacity/64 { // The refusal of a message would end the stream, whereas its calls can be refused singly.
		extraCapacity = min(extraCapacity, b.messageCost.Load())
	}
	return b.capacity + extraCapacity - 4*min(max(cost-b.minCost, 0), b.capacity/16)
}

// changeCost reports whether the cost of a reservation may change from previousCost to cost, and if so records it.
func (b *budget) changeCost(previousCost, cost int64, isMessage bool) bool {
	if cost <= previousCost {
		b.used.Add(cost - previousCost)
		return true
	}
	limit := b.getLimit(cost, isMessage)
	for {
		used := b.used.Load()
		if next := used + cost - previousCost; next > limit || b.used.CompareAndSwap(used, next) {
			return next <= limit
		}
	}
}

// reservation is the share of one call in the budget.
type reservation struct {
	handler             *admissionHandler
	reservedBytes, cost int64
	largeShare          bulk.Share
	// parkedCost is its part of budget.parked.
	parkedCost int64
	// isMessage means that it is for a message of a stream, which is not a call.
	isMessage bool
}

func (r *reservation) setReservedBytes(byteCount int64) error {
	if !r.tryReserve(byteCount) {
		return r.handler.byteRefusal.countError()
	}
	return nil
}

func (r *reservation) tryReserve(byteCount int64) bool {
	cost := min(byteCount, r.handler.budget.capacity/2) // One larger call can thus run among small ones, but never two.
	if !r.isMessage {
		cost = max(cost, r.handler.budget.minCost)
	}
	if !r.trySetCost(cost) {
		return false
	}
	r.reservedBytes = byteCount
	return true
}

// trySetCost fails only for an increase.
func (r *reservation) trySetCost(cost int64) bool {
	if cost != r.cost && !r.handler.budget.changeCost(r.cost, cost, r.isMessage) {
		return false
	}
	if r.isMessage {
		r.handler.budget.messageCost.Add(cost - r.cost)
	}
	r.cost = cost
	return true
}

// GetParkDelay implements writerhost.ParkObserver.
func (r *reservation) GetParkDelay() time.Duration {
	if delay := r.handler.budget.recordOutage(); !r.largeShare.IsEmpty() {
		return delay
	}
	return 0
}

// TryPark implements writerhost.ParkObserver. Parked calls hold no large share, and at most half of the budget.
func (r *reservation) TryPark() bool {
	r.largeShare.ReduceTo(0)
	if r.parkedCost > 0 {
		return true
	}
	r.parkedCost = r.cost
	return r.handler.budget.parked.Add(r.cost) <= max(r.handler.budget.capacity/2, r.cost)
}

// releaseCapacity may be repeated.
func (r *reservation) releaseCapacity() {
	if r.parkedCost > 0 {
		r.handler.budget.parked.Add(-r.parkedCost)
		r.parkedCost = 0
	}
	r.trySetCost(0)
	r.reservedBytes = 0
	r.largeShare.ReduceTo(0)
}
