package agent

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/record"
)

// A read is wide if it reserves at least minWideKeyCount keys of the shard. Such a transaction probably has keys on
// every shard, and conflicts with most writes. journal/width.md has the measurements of the rules in this file.
const minWideKeyCount = 16

func (r *readRequest) isWide() bool {
	reservedCount := 0
	for _, read := range r.body.Keys {
		if read.IsReserved {
			reservedCount++
		}
	}
	return reservedCount >= minWideKeyCount
}

// waitForOlderWideRead reports whether a wide read may reserve its keys. While it waits for an older one, its
// turns would only hold back writes, and expire.
func (r *readRequest) waitForOlderWideRead() bool {
	a, id := r.agent, r.body.Reserver.Decode().ID
	if len(a.reservations[id]) >= minWideKeyCount || !r.meetsOlderWideRead(id) {
		return true
	}
	if !slices.Contains(a.wideWaiters, r) {
		a.countPath(pathReservationWait)
		a.wideWaiters = append(slices.DeleteFunc(a.wideWaiters, func(waiter *readRequest) bool { return waiter.isEnded }), r)
	}
	r.blockingKey, r.hasWaited = r.pins[0].key.key, true
	return false
}

// meetsOlderWideRead reports whether an older wide read has one of the keys. If either transaction has met
// a conflict, any older one counts: they probably overlap on another shard, and all shards must agree on their order.
func (r *readRequest) meetsOlderWideRead(id record.ID) bool {
	isOlderWide := func(other *reservation) bool { return other.isWide && other.id.Compare(id) < 0 }
	for _, reservations := range r.agent.reservations {
		if last := reservations[len(reservations)-1]; isOlderWide(last) && (last.reader.hasWaited || r.body.Reserver.GetNumber() > 1) {
			return true
		}
	}
	return slices.ContainsFunc(r.pins, func(pin keyPin) bool { return slices.ContainsFunc(pin.key.reservations, isOlderWide) })
}

// releaseWideWaiters ends the wait of the reads of id. If id has a wide reservation it also wakes the others, oldest
// first, and from a timer, so that the Prepares that waited for its turn precede them.
func (a *Agent) releaseWideWaiters(id record.ID) {
	for _, waiter := range a.wideWaiters {
		if waiter.body.Reserver.Decode().ID == id {
			waiter.isReservationEnded = true
			a.wakeTask(&waiter.task)
		}
	}
	if !slices.ContainsFunc(a.reservations[id], func(own *reservation) bool { return own.isWide }) {
		return
	}
	a.scheduleAfter(1, func() {
		slices.SortStableFunc(a.wideWaiters, func(x, y *readRequest) int {
			return x.body.Reserver.Decode().ID.Compare(y.body.Reserver.Decode().ID)
		})
		for _, waiter := range a.wideWaiters {
			a.wakeTask(&waiter.task)
		}
		a.wideWaiters = nil
	})
}

// abortEarlierWrites supervises all undecided writes of a wide read at once, with half of the blocker timeout.
// Each write that reached this shard before the read, and another shard after it, waits there for the turn.
func (r *readRequest) abortEarlierWrites(reservations []*reservation) {
	a := r.agent
	for _, own := range reservations {
		for v := range own.key.iterateOverlapping(&own.footprint) {
			blocker := v.attempt
			if !own.hasTurn || blocker == nil || blocker.ID == own.id || !blocker.hasReplied {
				continue
			}
			if abortAt := max(blocker.repliedAt, own.turnStartAt) + scaleTimeout(a.getBlockerTimeout()/2, blocker.Number); abortAt > a.now {
				a.wakeTaskAt(&r.task, abortAt)
			} else {
				a.requestAbort(blocker)
			}
		}
	}
}
