package agent

import "time"

const (
	// An aborted attempt repeats all its requests, which costs as much as orderAbortCost saved refreshes.
	orderAbortCost = 16
	// The debt may be that of minToleratedAborts, and of one in attemptsPerToleratedAbort of the undecided attempts.
	minToleratedAborts, attemptsPerToleratedAbort = 4, 4
	orderPause                                    = 10 * time.Second
)

// orderPolicy pauses the requirements of N7 that abort attempts: for one status shard after one abort, and for all after too many.
// The tickets of the status shard's node decide that, so an agent cannot tell from its own. It affects only progress.
// journal/many-clients-at-full-load.md and journal/latency-makes-work.md have the measurements.
type orderPolicy struct {
	debt        int
	pausedUntil time.Duration
	// pausedShards holds the end of the pause by status shard.
	pausedShards map[int]time.Duration
	// requiredCount counts the undecided attempts with a requirement.
	requiredCount int
}

func (p *orderPolicy) isPaused(statusShard int, now time.Duration) bool {
	//mutation:N7.pausedShard false 2 of 2
	return now < p.pausedUntil || now < p.pausedShards[statusShard]
}

// recordOutcome takes the outcome of an attempt that has a requirement of this agent.
func (p *orderPolicy) recordOutcome(statusShard int, isCommitted bool, now time.Duration) {
	if isCommitted {
		p.debt = max(p.debt-1, 0)
		return
	}
	if p.isPaused(statusShard, now) {
		return
	}
	if p.pausedShards == nil {
		p.pausedShards = map[int]time.Duration{}
	}
	p.pausedShards[statusShard] = now + orderPause
	if p.debt += orderAbortCost; p.debt > orderAbortCost*(minToleratedAborts+p.requiredCount/attemptsPerToleratedAbort) {
		p.debt, p.pausedUntil, p.pausedShards = 0, now+orderPause, nil
	}
}
