package writerhost

import (
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/protocol/writer"
)

// This file selects the calls that wait long for locks for refusal, while a general overload refuses calls anyway. Their versions block
// further calls, and their attempts take ever more of the capacity, although no window counts them.

const (
	// A call may wait for other transactions for 1/conflictTimeoutDivisor of its timeout, and at least for minConflictTimeout.
	conflictTimeoutDivisor, minConflictTimeout = 8, 500 * time.Millisecond
	conflictCheckInterval                      = 200 * time.Millisecond
)

var errConflictShed = fmt.Errorf("%w: the call waited long for other transactions while the cluster was saturated", writer.ErrOverloaded)

func (h *Host) isRefusingGenerally(now time.Duration) bool {
	return h.gate.severity.getRefusedShare() > 0 && h.isOverloadGeneral(now)
}

// mayBeOverloaded also covers the time before the first refusal.
func (h *Host) mayBeOverloaded(now time.Duration) bool {
	return h.gate.isSaturated(now) || h.isRefusingGenerally(now)
}

func (c *Call) startConflictTimeout() <-chan time.Time {
	arrivedAt := c.admission.arrivedAt
	dueAt := arrivedAt + max((c.deadline-arrivedAt)/conflictTimeoutDivisor, minConflictTimeout)
	return time.After(max(dueAt-c.stripe.GetElapsed(), conflictCheckInterval))
}
