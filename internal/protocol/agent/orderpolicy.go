package agent

import "time"

const (
	// An aborted attempt repeats all its requests, which costs as much as orderAbortCost saved refreshes.
	orderAbortCost = 16
	// A debt may be that of a few aborts, and of one in attemptsPerToleratedAbort of the undecided attempts.
	toleratedAborts, toleratedAbortsPerShard, attemptsPerToleratedAbort = 4, 1, 4
	// A pause doubles if it starts within maxOrderPause of the end of the previous one. So a gap in the tickets is soon
	// forgotten, and a status shard whose tickets stay late is seldom tried.
	minOrderPause, maxOrderPause = 500 * time.Millisecond, 8 * time.Second
)

// orderPolicy pauses the requirements of N7 while they abort too many attempts, of one status shard or of all.
// The tickets of the status shard's node decide that, so an agent cannot tell from its own. It affects only progress.
// journal/many-clients-at-full-load.md and journal/latency-makes-work.md have the measurements.
type orderPolicy struct {
	total orderAccount
	// byShard omits the status shards whose account is zero.
	byShard map[int]orderAccount
}

type orderAccount struct {
	debt               int
	pausedUntil, pause time.Duration
	// requiredCount counts the undecided attempts with a requirement.
	requiredCount int
}

func (c *orderAccount) recordOutcome(isCommitted bool, toleratedCount int, now time.Duration) {
	if isCommitted {
		c.debt = max(c.debt-1, 0)
	} else if c.debt += orderAbortCost; c.debt > orderAbortCost*(toleratedCount+c.requiredCount/attemptsPerToleratedAbort) {
		//mutation:N7.pauseMemory false
		if now > c.pausedUntil+maxOrderPause {
			c.pause = 0
		}
		c.pause = min(max(2*c.pause, minOrderPause), maxOrderPause)
		c.debt, c.pausedUntil = 0, now+c.pause
	}
}

func (p *orderPolicy) isPaused(statusShard int, now time.Duration) bool {
	//mutation:N7.pausedShard false 2 of 2
	return now < p.total.pausedUntil || now < p.byShard[statusShard].pausedUntil
}

func (p *orderPolicy) storeAccount(statusShard int, account orderAccount) {
	if p.byShard == nil {
		p.byShard = map[int]orderAccount{}
	}
	if p.byShard[statusShard] = account; account == (orderAccount{}) {
		delete(p.byShard, statusShard)
	}
}

// countRequirement takes 1 when an attempt gets a requirement of this agent, and -1 when that attempt ends.
func (p *orderPolicy) countRequirement(statusShard, delta int) {
	account := p.byShard[statusShard]
	account.requiredCount, p.total.requiredCount = account.requiredCount+delta, p.total.requiredCount+delta
	p.storeAccount(statusShard, account)
}

// recordOutcome takes the commit of such an attempt, or its abort for a missed order.
func (p *orderPolicy) recordOutcome(statusShard int, isCommitted bool, now time.Duration) {
	if p.isPaused(statusShard, now) {
		return
	}
	account := p.byShard[statusShard]
	account.recordOutcome(isCommitted, toleratedAbortsPerShard, now)
	p.storeAccount(statusShard, account)
	p.total.recordOutcome(isCommitted, toleratedAborts, now)
}
