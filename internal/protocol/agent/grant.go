package agent

import (
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// maxRepeatedGrantBytes keeps repetitions from loading the link of a slow reader.
const maxRepeatedGrantBytes = 16 << 10

// repeatGrant sends the reply of a read that has taken locks again while others wait for them, until its transaction sends another request (Q9).
// The writer's own retransmissions may have backed off, and the key is idle until it has the reply.
func (r *readRequest) repeatGrant() {
	a := r.agent
	if r.reservation != nil && len(r.reservation.locks) > 0 && r.reply.SizeVT() <= maxRepeatedGrantBytes {
		r.scheduleRepetition(a.config.MinBlockerTimeout/4, a.config.MaxGrantRepetitions)
	}
}

func (r *readRequest) scheduleRepetition(delay time.Duration, remainingCount int) {
	if remainingCount == 0 {
		return
	}
	a, own := r.agent, r.reservation
	a.scheduleAfter(delay, func() {
		if all := a.locks.reservations[own.id]; len(own.locks) > 0 && !own.hasPrepare && all[len(all)-1] == own {
			if own.hasWaiters() {
				a.sendReply(r.requestKey, &message.Message{Body: r.reply.Body, HasWaited: true, TimeoutMs: r.reply.TimeoutMs})
			}
			r.scheduleRepetition(2*delay, remainingCount-1)
		}
	})
}
