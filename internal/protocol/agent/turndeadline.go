package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// Turns go oldest first. In a queue that outlasts the calls' timeout, each would therefore go to a call that times
// out before it commits. The rules in this file refuse such calls. journal/hot-keys.md has the measurements.

const (
	// minMeasuredTurns is the least number of turns over which turnQueue.turnInterval is measured.
	minMeasuredTurns = 16
	// minWaiterLimit waiters may queue until a turn has been skipped, so that an inaccurate turnInterval fails no call.
	minWaiterLimit = 1024
	// A queue of at least longQueueLength keeps its contention mark for maxUnwrittenTurns turns without a write. Without
	// the mark, every closure that arrives during the next turn makes an attempt that fails.
	longQueueLength, maxUnwrittenTurns = 32, 3
)

// turnQueue is shared by the reservations of a key, so it is discarded with the last of them.
type turnQueue struct {
	turnCount int
	// turnInterval is the mean time between turns during the latest long wait, or 0.
	turnInterval   time.Duration
	hasSkippedTurn bool
	// unwrittenTurnCount counts the turns since the last one that wrote.
	unwrittenTurnCount int
}

// queueEntry is the part of a reservation that decides whether its turn comes in time.
type queueEntry struct {
	queue              *turnQueue
	queuedAt, deadline time.Duration
	// initialTurnCount is queue.turnCount at queuedAt.
	initialTurnCount      int
	isAdmitted, isRefused bool
}

func newQueueEntry(k *keyState, now time.Duration) queueEntry {
	if len(k.reservations) == 0 {
		return queueEntry{queue: &turnQueue{}, queuedAt: now}
	}
	queue := k.reservations[0].queue
	return queueEntry{queue: queue, queuedAt: now, initialTurnCount: queue.turnCount}
}

// endTurn counts the turn of own, which ends at now.
func (own *reservation) endTurn(now time.Duration) {
	queue := own.queue
	queue.turnCount++
	if turnCount := queue.turnCount - own.initialTurnCount; turnCount >= minMeasuredTurns {
		queue.turnInterval = (now - own.queuedAt) / time.Duration(turnCount)
	}
	if own.hasWritten {
		queue.unwrittenTurnCount = 0
	} else if queue.unwrittenTurnCount++; queue.unwrittenTurnCount <= maxUnwrittenTurns {
		own.hasWritten = own.followsWrite && own.footprint.IsWhole() && len(own.key.reservations) >= longQueueLength
	}
}

// updateDeadline takes the deadline from r, unless r is a retransmission, whose TimeoutMs is outdated.
func (own *reservation) updateDeadline(r *readRequest) {
	switch {
	case r.body.TimeoutMs == 0:
		own.deadline = never
	case own.reader == nil || own.reader.requestKey != r.requestKey:
		own.deadline = r.arrivedAt + time.Duration(r.body.TimeoutMs)*time.Millisecond
	}
}

// refuseLateTurn fails the read if one of its turns comes too late, and reports whether it did.
func (r *readRequest) refuseLateTurn(reservations []*reservation) bool {
	a := r.agent
	for _, own := range reservations {
		if own.hasTurn && a.shouldSkipTurn(own) {
			own.queue.hasSkippedTurn = true
		} else if own.hasTurn || own.isAdmitted || !a.isQueueTooLong(own) {
			own.isAdmitted = true
			continue
		}
		a.countPath(pathTurnTooLate)
		for _, refused := range reservations { // An unused turn must not end the key's contention mark.
			refused.isRefused, refused.hasWritten = true, refused.followsWrite
		}
		a.releaseReservations(own.id)
		r.hasWaited = true
		r.finishWithFailure(&message.Failure{Reason: message.Failure_TURN_TOO_LATE, Key: own.key.key})
		return true
	}
	return false
}

// shouldSkipTurn reports whether the deadline of own precedes the end of a turn, while the youngest
// overlapping waiter has more than twice its time left. So a turn that nobody else can use is never skipped.
func (a *Agent) shouldSkipTurn(own *reservation) bool {
	remaining := own.deadline - a.now
	if remaining >= a.getTurnLength() {
		return false
	}
	for _, other := range slices.Backward(own.key.reservations) {
		if other.id != own.id && other.footprint.Overlaps(&own.footprint) {
			return (other.deadline-a.now)/2 > remaining
		}
	}
	return false
}

// isQueueTooLong reports whether the older overlapping turns are expected to last beyond the deadline of own. It
// also keeps half of MaxPendingRequests free of one key's waiters, since the turn's Prepare needs a request too.
func (a *Agent) isQueueTooLong(own *reservation) bool {
	reservations, queue := own.key.reservations, own.queue
	if len(reservations) > max(a.config.MaxPendingRequests/2, minMeasuredTurns) {
		return true
	}
	if queue.turnInterval == 0 {
		return false
	}
	maxOlderCount := int((own.deadline - a.now) / queue.turnInterval)
	if !queue.hasSkippedTurn {
		maxOlderCount = max(maxOlderCount, minWaiterLimit)
	}
	if len(reservations) <= maxOlderCount {
		return false
	}
	if own.footprint.IsWhole() { // It overlaps all, so the order by ID gives the count.
		return reservations[max(maxOlderCount, 0)].id.Compare(own.id) < 0
	}
	olderCount := 0
	for index := 0; reservations[index] != own && olderCount <= maxOlderCount; index++ {
		if reservations[index].footprint.Overlaps(&own.footprint) {
			olderCount++
		}
	}
	return olderCount > maxOlderCount
}
