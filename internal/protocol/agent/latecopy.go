package agent

import "jubilee.example/jubilee/internal/protocol/record"

// holdersPerGeneration covers about a second of the updates of a few hot keys.
const holdersPerGeneration = 1024

// committedHolders has the committed attempts of the latest transactions that had a reservation here (Q9). A late copy of their
// requests has the oldest priority, so it would take the lock for a whole lease, or fail the next holder (Q3).
type committedHolders struct {
	current, previous map[record.ID]record.Attempt
}

func (h *committedHolders) findAttempt(id record.ID) (attempt record.Attempt, isFound bool) {
	attempt, isFound = h.current[id]
	if !isFound {
		attempt, isFound = h.previous[id]
	}
	return attempt, isFound
}

// recordCommittedHolder must precede the release of the reservations of committed.
func (t *lockTable) recordCommittedHolder(committed record.Attempt) {
	h := &t.committedHolders
	if len(t.reservations[committed.ID]) == 0 {
		return
	}
	if h.current == nil || len(h.current) == holdersPerGeneration {
		h.current, h.previous = map[record.ID]record.Attempt{}, h.current
	}
	h.current[committed.ID] = committed
}

func (r *prepareRequest) isLateCopy() bool {
	committed, _ := r.agent.locks.committedHolders.findAttempt(r.attempt.ID)
	return committed == r.attempt.Attempt
}
