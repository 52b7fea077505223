package agent

import "time"

const (
	// An aborted attempt repeats all its requests, which costs as much as orderAbortCost saved refreshes.
	orderAbortCost = 16
	// maxOrderDebt tolerates a few aborts in succession.
	maxOrderDebt = 4 * orderAbortCost
	orderPause   = 10 * time.Second
)

// orderPolicy pauses the requirements of N7 while they abort too many attempts. The tickets of the status shard's node decide
// that, so an agent cannot tell from its own. It affects only progress. journal/many-clients-at-full-load.md has the measurements.
type orderPolicy struct {
	debt        int
	pausedUntil time.Duration
}

// recordOutcome takes the outcome of an attempt that has a requirement of this agent.
func (p *orderPolicy) recordOutcome(isCommitted bool, now time.Duration) {
	if isCommitted {
		p.debt = max(p.debt-1, 0)
	} else if p.debt += orderAbortCost; p.debt > maxOrderDebt {
		p.debt, p.pausedUntil = 0, now+orderPause
	}
}
