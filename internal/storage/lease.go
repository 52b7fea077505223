package storage

import "time"

// leaseTicks is the length of a read lease. A follower that has confirmed a read round ignores vote
// requests for electionTicks. Grouped and early ticks can shorten that to about half, and the rest is
// the margin for clocks that run at different rates.
const leaseTicks = 3

// hasLease reports whether a linearizable read may use the applied state without a read round. Only
// this leader has delivered results since the lease began, and it applied them first. hasLease is safe
// for concurrent use.
func (r *replica) hasLease() bool {
	end := r.leaseEnd.Load()
	return end != nil && time.Now().Before(*end)
}

// renewLease starts a lease at the start of a confirmed round. A leader that has told a follower to
// campaign gets none, because the other follower votes for it at once, however late that happens.
func (r *replica) renewLease(round *readRound) {
	config, l := r.incarnation.config, r.leadership
	if config.LeaseReads && l.handoverTick == 0 && round.number > l.revokedRoundCount {
		r.leaseEnd.Store(new(round.startTime.Add(leaseTicks * config.TickInterval)))
	}
}

// revokeLease ends the lease, and keeps the rounds in progress from starting another.
func (r *replica) revokeLease() {
	r.leaseEnd.Store(nil)
	if l := r.leadership; l != nil {
		l.revokedRoundCount = l.readRoundCount
	}
}
