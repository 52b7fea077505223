package agent

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/item"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// turnTimeouts is the length of a turn, in blocker timeouts.
const turnTimeouts = 4

// reservation is the claim of a read-write transaction on the part of a key where it had a conflict.
// It has the turn while no older transaction has an overlapping one. During the turn, new overlapping
// writes wait, and the transaction reads once the earlier ones are decided, so it commits without a
// conflict. Reservations affect only progress: conditions still validate every read.
type reservation struct {
	id        record.ID
	key       *keyState
	footprint item.Footprint
	hasTurn   bool
	// isWide means that a wide read added it. See widereservation.go.
	isWide bool
	// hasWritten reports that the transaction has prepared a write of the reserved part, and
	// followsWrite that the one with the previous turn had. turndeadline.go also sets hasWritten to pass followsWrite on.
	hasWritten, followsWrite bool
	turnStartAt, turnEndAt   time.Duration
	reader                   *readRequest // The newest read that uses this reservation.
	queueEntry
}

// waitForTurns reports whether the read may proceed on each of its reserved keys.
func (r *readRequest) waitForTurns() bool {
	if r.body.Reserver == nil || r.isReservationEnded {
		return true
	}
	isWide := r.isWide()
	if isWide && !r.waitForOlderWideRead() {
		return false
	}
	reservations := r.reserveKeys(isWide)
	if isWide {
		r.abortEarlierWrites(reservations)
	}
	if r.refuseLateTurn(reservations) {
		return false
	}
	for _, own := range reservations {
		if r.blockingKey = own.key.key; !own.hasTurn {
			r.agent.countPath(pathReservationWait)
			r.hasWaited = true
			return false
		}
		if blocker := own.findEarlierWrite(); blocker != nil {
			r.hasWaited = true
			r.waitForKey(own.key, blocker)
			r.superviseBlocker(own.id, blocker)
			return false
		}
	}
	return true
}

// reserveKeys reserves all keys before the read waits for any. Otherwise each would collect new writes
// during the wait for the previous one.
func (r *readRequest) reserveKeys(isWide bool) (reservations []*reservation) {
	id := r.body.Reserver.Decode().ID
	for index, read := range r.body.Keys {
		if !read.IsReserved {
			continue
		}
		footprint := r.footprints[index]
		if read.Selection != message.KeyRead_NAMES {
			footprint = item.NewWholeFootprint()
		}
		if own := r.agent.reserveKey(id, r.pins[index].key, footprint, isWide); own != nil {
			own.updateDeadline(r)
			own.reader, reservations = r, append(reservations, own)
		}
	}
	return reservations
}

// findEarlierWrite returns another transaction whose overlapping write is undecided or queued, or nil.
func (own *reservation) findEarlierWrite() *attemptState {
	for _, v := range own.key.undecided {
		if v.attempt != nil && v.attempt.ID != own.id && v.Footprint.Overlaps(&own.footprint) {
			return v.attempt
		}
	}
	for _, waiter := range own.key.waiters {
		if attempt := waiter.request.attempt; attempt.ID != own.id && waiter.write.Footprint.Overlaps(&own.footprint) {
			return attempt
		}
	}
	return nil
}

// waitForOtherTurn holds a Prepare back until the first turn that it meets has ended. It then
// precedes the next turn, so that plain writes do not starve either.
func (r *prepareRequest) waitForOtherTurn() bool {
	for index := 0; index < len(r.keys) && r.otherTurn == nil; index++ {
		for _, other := range r.keys[index].key.reservations {
			if other.hasTurn && other.id != r.attempt.ID && other.footprint.Overlaps(&r.keys[index].write.Footprint) {
				r.agent.countPath(pathWriteWaitedForTurn)
				r.otherTurn = other
				break
			}
		}
	}
	if r.otherTurn != nil && r.otherTurn.hasTurn {
		r.waitForKey(r.otherTurn.key, nil)
		return false
	}
	return true
}

// markTurnWritten notes the write of a Prepare in the reservations of its transaction.
func (p *prepareKey) markTurnWritten() {
	if len(p.key.reservations) == 0 {
		return
	}
	for _, own := range p.request.agent.reservations[p.request.attempt.ID] {
		own.hasWritten = own.hasWritten || own.key == p.key && own.footprint.Overlaps(&p.write.Footprint)
	}
}

// isContended reports whether updates of footprint are taking turns. A turn without a write ends that, so
// transactions that only read the key do not keep each other in the queue.
func (k *keyState) isContended(footprint *item.Footprint) bool {
	return slices.ContainsFunc(k.reservations, func(other *reservation) bool {
		return other.hasTurn && other.followsWrite && other.footprint.Overlaps(footprint)
	})
}

// reserveKey finds or adds a reservation. It returns nil if the key has too many.
func (a *Agent) reserveKey(id record.ID, k *keyState, footprint item.Footprint, isWide bool) *reservation {
	candidates := a.reservations[id]
	if len(k.reservations) < len(candidates) {
		candidates = k.reservations
	}
	for _, own := range candidates {
		if own.id == id && own.key == k && own.footprint.IsWhole() == footprint.IsWhole() && slices.Equal(own.footprint.ListNames(), footprint.ListNames()) {
			return own
		}
	}
	if len(k.reservations) >= a.config.MaxPendingRequests {
		return nil
	}
	own := &reservation{id: id, key: k, footprint: footprint, isWide: isWide, queueEntry: newQueueEntry(k, a.now)}
	// Age order on every shard prevents deadlocks among reservations.
	index, _ := slices.BinarySearchFunc(k.reservations, id, func(other *reservation, id record.ID) int { return other.id.Compare(id) })
	k.pinCount++
	k.reservations, a.reservations[id] = slices.Insert(k.reservations, index, own), append(a.reservations[id], own)
	a.assignTurns(k, index, k.isContended(&footprint))
	return own
}

// assignTurns updates the reservations of k from firstIndex on.
func (a *Agent) assignTurns(k *keyState, firstIndex int, followsWrite bool) {
	for index := firstIndex; index < len(k.reservations); index++ {
		own := k.reservations[index]
		if previous := k.reservations[max(index-1, 0)]; index-1 > firstIndex && previous.footprint.IsWhole() && previous.id != own.id {
			return // previous has blocked all later ones since before this change.
		}
		hasTurn := !slices.ContainsFunc(k.reservations[:index], func(older *reservation) bool {
			return older.id != own.id && older.footprint.Overlaps(&own.footprint)
		})
		if hasTurn == own.hasTurn {
			continue
		}
		a.markChanged(k)
		if own.hasTurn, own.followsWrite = hasTurn, followsWrite; hasTurn {
			a.startTurn(own)
		}
	}
}

func (a *Agent) getTurnLength() time.Duration { return turnTimeouts * a.getBlockerTimeout() }

func (a *Agent) startTurn(own *reservation) {
	if own.reader != nil {
		own.key.watchKey(&own.reader.task) // It runs after the Prepares that waited for the previous turn.
	}
	own.turnStartAt, own.turnEndAt = a.now, a.now+a.getTurnLength()
	if own.isWide { // It must outlast the wait on the slowest shard.
		own.turnEndAt = max(own.turnEndAt, a.now+a.config.OrphanTimeout)
	}
	a.scheduleAfter(own.turnEndAt-a.now, func() {
		if own.hasTurn && own.turnEndAt <= a.now {
			a.countPath(pathReservationTimeout)
			a.releaseReservations(own.id)
		}
	})
}

// isReservedForLaterAttempt reports whether the next run of a closure has overtaken the retraction of ended.
func (a *Agent) isReservedForLaterAttempt(ended record.Attempt) bool {
	isLater := func(r *readRequest) bool {
		return r.body.Reserver.Decode().ID == ended.ID && r.body.Reserver.GetNumber() > ended.Number
	}
	return slices.ContainsFunc(a.reservations[ended.ID], func(own *reservation) bool { return isLater(own.reader) }) ||
		slices.ContainsFunc(a.wideWaiters, isLater)
}

// releaseReservations removes the reservations of id.
func (a *Agent) releaseReservations(id record.ID) {
	if len(a.wideWaiters) > 0 {
		a.releaseWideWaiters(id)
	}
	for _, released := range a.reservations[id] {
		if released.hasTurn && !released.isRefused {
			released.endTurn(a.now)
		}
		k := released.key
		index := slices.Index(k.reservations, released)
		k.pinCount--
		k.reservations, released.hasTurn = slices.Delete(k.reservations, index, index+1), false
		a.markChanged(k)
		a.assignTurns(k, index, released.hasWritten)
		if released.reader != nil {
			released.reader.isReservationEnded = true
			a.wakeTask(&released.reader.task)
		}
	}
	delete(a.reservations, id)
}
