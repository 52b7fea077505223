package writerhost

import (
	"context"
	"math/rand/v2"
	"time"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/throttle"
)

const (
	// admittedFactor multiplies the shares and windows for a call that has already run an operation, so it passes before new calls.
	admittedFactor = 2
)

// observeThrottleReports ignores a report whose shard this client expects on another node.
func (h *Host) observeThrottleReports(reports []uint64) {
	now := h.getElapsed()
	for _, encoded := range reports {
		if report := throttle.Report(encoded); report.GetShard() < h.cluster.ShardCount {
			if found, _ := h.findNode(report.GetShard()); found.id == report.GetNodeID() {
				found.throttle.ObserveReport(report, now)
			}
		}
	}
}

// admissionState is what flow control knows about one Call. All its operations have the same rank and age, so a throttle that
// has admitted the first admits the others.
type admissionState struct {
	arrivedAt time.Duration
	// rank is in (0, 1], and 0 until it is needed. A throttle admits the calls with the lowest ranks.
	rank float64
	// isAdmitted means that an operation of the call has started.
	isAdmitted bool
}

func (s *admissionState) isRefusedBy(limit throttle.Limit) bool {
	if limit.RefusedShare == 0 {
		return false
	}
	if s.rank == 0 {
		s.rank = 1 - rand.Float64()
	}
	if s.isAdmitted {
		return s.rank > admittedFactor*(1-limit.RefusedShare)
	}
	return s.rank > 1-limit.RefusedShare
}

// combinedLimit is the strictest limit of the throttles of an operation.
type combinedLimit struct {
	throttle.Limit
	// node and shard name the cause in an error.
	node  *node
	shard int
}

func (h *Host) combineLimits(shards []int, now time.Duration) (combined combinedLimit) {
	for _, shard := range shards {
		found, _ := h.findNode(shard)
		limit := found.throttle.GetLimit(now)
		if limit.RefusedShare > combined.RefusedShare || combined.RefusedShare == 0 && limit.Delay > combined.Delay {
			combined.node, combined.shard = found, shard
		}
		combined.RefusedShare, combined.Delay = max(combined.RefusedShare, limit.RefusedShare), max(combined.Delay, limit.Delay)
	}
	return combined
}

// passThrottles refuses a call, or returns when it is as old as the throttles of the nodes of shards demand.
func (h *Host) passThrottles(ctx context.Context, state *admissionState, shards []int, deadline time.Duration) (passedAt time.Duration, err error) {
	for hasWaited := false; ; hasWaited = true {
		now := h.getElapsed()
		limit := h.combineLimits(shards, now)
		if limit.Limit == (throttle.Limit{}) || h.isClosed.Load() {
			return now, nil
		}
		if h.isSheddingAtGate(deadline-state.arrivedAt, now) { // A delay would only precede that refusal.
			limit.Delay = 0
		}
		// When shedding replaces a delay, the calls that have waited must not start all at once.
		isBacklog, remaining := hasWaited && limit.Delay == 0 && !state.isAdmitted, state.arrivedAt+limit.Delay-now
		isOverdue := limit.Delay > bulk.GetQueueTimeout(deadline-state.arrivedAt) || h.shedder.waitingCount.Load() >= h.shedder.waitingBound
		if isBacklog || state.isRefusedBy(limit.Limit) || remaining > 0 && isOverdue {
			limit.node.recordRefusal(now)
			if limit.RefusedShare > 0 && h.gate.isSaturated(now) {
				h.shedder.extendShedding(deadline-state.arrivedAt, now)
			}
			return now, limit.node.wrapError(limit.shard, errShed)
		} else if remaining <= 0 {
			return now, nil
		}
		h.shedder.waitingCount.Add(1)
		// A delay falls more slowly than time passes, so it cannot end within half of remaining.
		err = wait.ForDuration(ctx, min(remaining, remaining/2+throttle.Period))
		if h.shedder.waitingCount.Add(-1); err != nil {
			return now, limit.node.wrapError(limit.shard, getWaitError(ctx))
		}
	}
}

// isThrottleBacklog reports whether a call that has waited at a gate since queuedAt is part of the excess that a throttle now refuses.
// Such calls would keep the node saturated however low its share falls.
func (h *Host) isThrottleBacklog(shards []int, queuedAt time.Duration) bool {
	now := h.getElapsed()
	return now-queuedAt > throttle.TriggerQueueing && h.combineLimits(shards, now).RefusedShare > 0
}
