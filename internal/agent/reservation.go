package agent

import "jubilee.example/jubilee/internal/record"

// turnTimeouts is the length of a turn, in blocker timeouts.
const turnTimeouts = 4

// reservation is the position of a read-write transaction in the queue of a contended key. The
// first in the queue reads the key while the others wait, so that each commits without a conflict.
// Reservations affect only progress: conditions still validate every read.
type reservation struct {
	id     record.ID
	key    *keyState
	reader *readRequest // The newest read that waits for this turn, or nil.
}

// acquireTurn reports whether reader may read k now. If not, reader is woken when it may.
func (a *Agent) acquireTurn(k *keyState, reader *readRequest) bool {
	if len(k.reservations) == 0 && !reader.body.IsContended {
		return true
	}
	id := reader.body.Reserver.Decode().ID
	var own *reservation
	for _, candidate := range a.reservations[id] {
		if candidate.key == k {
			own = candidate
		}
	}
	if own == nil {
		if len(k.reservations) >= a.config.MaxPendingRequests {
			return true
		}
		own = &reservation{id: id, key: k}
		k.pinCount++
		k.reservations, a.reservations[id] = append(k.reservations, own), append(a.reservations[id], own)
		if len(k.reservations) == 1 {
			a.startTurn(own)
		}
	}
	if k.reservations[0] == own {
		return true
	}
	a.countPath(pathReservationWait)
	own.reader = reader
	return false
}

func (a *Agent) startTurn(first *reservation) {
	if first.reader != nil {
		a.wakeTask(&first.reader.task)
		first.reader = nil
	}
	a.scheduleAfter(turnTimeouts*a.getBlockerTimeout(), func() {
		if queue := first.key.reservations; len(queue) > 0 && queue[0] == first {
			a.countPath(pathReservationTimeout)
			a.releaseReservations(first.id)
		}
	})
}

// releaseReservations removes id from every queue.
func (a *Agent) releaseReservations(id record.ID) {
	for _, released := range a.reservations[id] {
		k := released.key
		wasFirst := k.reservations[0] == released
		k.pinCount--
		if k.reservations = removeElement(k.reservations, released); wasFirst && len(k.reservations) > 0 {
			a.startTurn(k.reservations[0])
		}
		if released.reader != nil {
			released.reader.isReservationEnded = true
			a.wakeTask(&released.reader.task)
		}
	}
	delete(a.reservations, id)
}
