package writerhost

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// minQueueBound is the least number of a client's calls that may wait before shedding starts.
	minQueueBound = 6144
	// minSheddingWait is the least expected wait that starts shedding below that bound.
	minSheddingWait = time.Second
	// maxBriefCongestion is the time in which a node that has become slow notices that, announces its handovers and completes them.
	maxBriefCongestion = 3 * time.Second
	// For sheddingDuration after a refusal, a call waits at an overloaded gate only if it is expected to start within sheddingWait.
	sheddingDuration, sheddingWait = 2 * time.Second, 100 * time.Millisecond
	// Shedding ends sooner after quietGapCount mean gaps without a refusal, if the cost in flight has fallen by drainedCostDivisor.
	quietGapCount, drainedCostDivisor = 16, 4
	// timeoutClassCount is the number of shedding states. See getTimeoutClass.
	timeoutClassCount = 17
)

var (
	errShed         = fmt.Errorf("%w: calls arrive faster than they complete", writer.ErrOverloaded)
	errQueueTimeout = fmt.Errorf("%w: the call waited for admission for three quarters of its timeout", writer.ErrOverloaded)
)

// getWaitError returns the error of a wait that ended without admission. ctx is the caller's context.
func getWaitError(ctx context.Context) error {
	if ctx.Err() != nil {
		return fmt.Errorf("wait for admission: %w", ctx.Err())
	}
	return errQueueTimeout
}

// shedder decides whether a call waits at a full gate. A burst or a stall only waits. A long queue indicates
// sustained overload, and then stays short. Its methods are safe for concurrent use.
type shedder struct {
	waitingCount atomic.Int64
	waitingBound int64
	severity     *severity
	// sheddingUntil has a time.Duration for each result of getTimeoutClass.
	sheddingUntil [timeoutClassCount]atomic.Int64
	// refusedAt is 0, or the time.Duration of the latest refusal. meanRefusalGap is a moving average, and refusalCost the
	// cost in the client's window then.
	refusedAt, meanRefusalGap, refusalCost atomic.Int64
	// clientWindow is that of the whole client.
	clientWindow *window
}

// getTimeoutClass is equal only for timeouts within a factor of 2, and for all from 33 s.
func getTimeoutClass(timeout time.Duration) int {
	return min(bits.Len64(uint64(max(timeout.Milliseconds(), 0))), timeoutClassCount-1)
}

// getSheddingThreshold returns the wait of a call with timeout that starts shedding.
func getSheddingThreshold(timeout time.Duration) time.Duration {
	return max(minSheddingWait, timeout/4)
}

// isShedding ignores the refusals of calls with a shorter timeout, which do not show that this one lacks time.
func (s *shedder) isShedding(timeout, now time.Duration) bool {
	for class := getTimeoutClass(timeout); class < timeoutClassCount; class++ {
		if int64(now) < s.sheddingUntil[class].Load() {
			return true
		}
	}
	return false
}

// extendShedding records the refusal of a call with timeout.
func (s *shedder) extendShedding(timeout, now time.Duration) {
	s.sheddingUntil[getTimeoutClass(timeout)].Store(int64(now + sheddingDuration))
	gap, meanGap := int64(sheddingDuration), int64(sheddingDuration)
	if previous := s.refusedAt.Swap(int64(now)); previous != 0 {
		gap, meanGap = min(max(int64(now)-previous, 0), gap), s.meanRefusalGap.Load()
	}
	s.meanRefusalGap.Store(meanGap + (gap-meanGap)/quietGapCount)
	s.refusalCost.Store(s.clientWindow.usedCost.Load())
}

// endSheddingIfDrained ends shedding early once frequent refusals have stopped and the client's requests have ended.
// Otherwise the refusals of each of periodic bursts would extend it to the next.
func (s *shedder) endSheddingIfDrained(now time.Duration) {
	refusedAt := s.refusedAt.Load()
	if refusedAt == 0 || int64(now)-refusedAt < max(int64(sheddingWait), quietGapCount*s.meanRefusalGap.Load()) {
		return
	}
	isDrained := s.waitingCount.Load() == 0 && drainedCostDivisor*s.clientWindow.usedCost.Load() <= s.refusalCost.Load()
	if (isDrained || now-time.Duration(refusedAt) > sheddingDuration) && s.refusedAt.CompareAndSwap(refusedAt, 0) && isDrained {
		for class := range s.sheddingUntil {
			s.sheddingUntil[class].Store(0)
		}
		s.severity.reset()
	}
}

// tryShed reports whether a call with timeout is refused instead of waiting at target for expectedWait. The wait of the oldest call
// there starts shedding only if the queue grows: a few callers of slow nodes wait as long.
func (s *shedder) tryShed(target *gate, expectedWait, timeout time.Duration, isOverloaded bool, now time.Duration) bool {
	maxWait, isShedding := getSheddingThreshold(timeout), s.isShedding(timeout, now)
	if target.isSaturated(now) && !target.IsCongested(now) && s.severity.getFactor() == 1 {
		// The window still grows, and few calls are refused. A small window is also full by chance, or while a node restarts.
		maxWait, isShedding = 2*maxWait, false
	}
	if isShedding {
		maxWait = time.Duration(float64(sheddingWait) / s.severity.getFactor())
	}
	if isShedding || target.isGrowing() || target.isSaturated(now) {
		expectedWait = max(expectedWait, target.measureWait())
	}
	// The estimate is far too low for a small window that shrinks.
	isShed := isShedding && target.isSaturated(now) || isOverloaded && expectedWait > maxWait || expectedWait > rateInterval && s.waitingCount.Load() >= s.waitingBound
	if isShed {
		s.extendShedding(timeout, now)
	}
	return isShed
}

// isOverloaded reports whether the calls at target may be refused. They wait at first, unless many nodes are congested.
func (h *Host) isOverloaded(target *gate, now time.Duration) bool {
	return target.isSaturated(now) || target.IsCongested(now) &&
		(now-time.Duration(target.congestedSince.Load()) > maxBriefCongestion || h.nodes.summarizeLoad(now).hasManyCongested)
}

// isSheddingAtGate reports whether a call with timeout is refused at once if a window is full, in a general overload.
func (h *Host) isSheddingAtGate(timeout, now time.Duration) bool {
	return h.shedder.isShedding(timeout, now) && (h.gate.isSaturated(now) || h.isOverloadGeneral(now))
}

// isOverloadGeneral reports whether most nodes, or the client itself, have recently refused calls. A few slow nodes of a large cluster
// also refuse a large share of the calls, but shorter queues would then only lower the throughput of the others.
func (h *Host) isOverloadGeneral(now time.Duration) bool {
	return h.gate.hasRefused(now) || h.nodes.summarizeLoad(now).hasRefusingMajority
}

// reserveCapacity adds an empty request for each of shards to the windows, so that operations that wait for a CPU or a stripe
// count too. If gates are full, it first waits at the one with the longest queue: waiting at several would leave the room in
// the first unused. It appends the nodes to the empty buffer reserved, and the caller passes the result to releaseRoom.
func (h *Host) reserveCapacity(ctx context.Context, state *admissionState, reserved []*node, shards []int, readyAt, deadline time.Duration) ([]*node, error) {
	if len(shards) == 0 { // It ends work that others wait for.
		return reserved, nil
	}
	h.shedder.endSheddingIfDrained(readyAt)
	now, err := h.passThrottles(ctx, state, shards, deadline)
	if err == nil {
		reserved, err = h.passGates(ctx, state.isAdmitted, reserved, shards, readyAt, deadline-readyAt, now)
	}
	state.isAdmitted = state.isAdmitted || err == nil
	h.gate.severity.countCall(errors.Is(err, writer.ErrOverloaded) && h.isOverloadGeneral(now), now)
	return reserved, err
}

func (h *Host) passGates(ctx context.Context, isAdmitted bool, reserved []*node, shards []int, arrivedAt, timeout, now time.Duration) ([]*node, error) {
	full, fullIndex, requestCount, longestWait := &h.gate.gate, -1, len(shards), h.gate.estimateCallWait(len(shards), isAdmitted)
	for _, shard := range shards {
		found, _ := h.findNode(shard)
		reserved = append(reserved, found)
	}
	if longestWait < 0 && !isAdmitted {
		h.gate.endProbes()
	} else if longestWait >= 0 && h.gate.tryProbe(reserved, now) {
		longestWait = -1
	}
	for index, found := range reserved {
		if wait := found.estimateCallWait(1, isAdmitted); wait > longestWait {
			full, fullIndex, requestCount, longestWait = &found.gate, index, 1, wait
		}
	}
	if longestWait >= 0 {
		err, cost := errShed, int64(requestCount)*requestCost
		isExcess := !isAdmitted && h.combineLimits(shards, now).RefusedShare > 0 // isThrottleBacklog would refuse it later.
		if isExcess || h.shedder.tryShed(full, longestWait, timeout, h.isOverloaded(full, now), now) {
			full.recordRefusal(now)
			full.evictOldCalls(getTimeoutClass(timeout))
		} else {
			h.shedder.waitingCount.Add(1)
			err = full.waitForRoom(ctx, cost, arrivedAt+bulk.GetQueueTimeout(timeout)-now, getTimeoutClass(timeout))
			if h.shedder.waitingCount.Add(-1); err == nil && !isAdmitted && h.isThrottleBacklog(shards, now) {
				full.removeCost(cost)
				err = errShed
			}
			// estimateWait is too low for a gate with few replies, so a wait that really was too long also starts shedding.
			if endedAt := h.getElapsed(); errors.Is(err, errQueueTimeout) && endedAt-now >= minSheddingWait {
				h.shedder.extendShedding(timeout, endedAt)
			}
		}
		if err != nil && fullIndex >= 0 {
			return reserved[:0], reserved[fullIndex].wrapError(shards[fullIndex], err)
		} else if err != nil {
			return reserved[:0], err
		}
		defer full.removeCost(cost)
	}
	for _, target := range reserved {
		target.AddRequest(0)
	}
	return reserved, nil
}

// releaseRoom follows the start of an operation, whose requests are then in the windows.
func releaseRoom(reserved []*node) {
	for _, target := range reserved {
		target.RemoveRequest(0)
	}
}
