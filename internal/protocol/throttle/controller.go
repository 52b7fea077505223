package throttle

import (
	"math"
	"time"
)

const (
	// Period is the time between two updates of an active Controller.
	Period = 50 * time.Millisecond
	// TriggerQueueing activates a Controller if triggerCount consecutive updates exceed it. A node recovers from less by itself.
	TriggerQueueing, triggerCount = 200 * time.Millisecond, 3
	// targetQueueing is the queueing above which an active Controller admits fewer calls. It is lower, because the waiting
	// calls hold the node there, and a longer queue lowers its throughput.
	targetQueueing = 110 * time.Millisecond
	// Each further halvingDelay adds one level, up to maxLevel.
	halvingDelay, maxLevel = 40 * time.Millisecond, 5
	// triggerLevel is the level before the first update.
	triggerLevel = 2
	// The level rises by at most maxRise per update, so that a single stall has little effect.
	maxRise = 0.5
	// The level falls by at most one per doublingInterval, so that the waiting calls do not start all at once.
	doublingInterval = 250 * time.Millisecond
	// The share that is not admitted is averaged over averagingDuration. Waiting calls draw again, so it grows with their
	// backlog. Shedding starts and ends at these means, and thus no sooner than 3.5 s after the throttling, so the backlog of a failover can drain.
	averagingDuration                    = 2500 * time.Millisecond
	sheddingStartShare, sheddingEndShare = 0.75, 0.1
	// holdDuration is how long a Controller stays active at level 0.
	holdDuration = 2 * time.Second
)

// Controller computes the reports of one node. The zero value is inactive.
type Controller struct {
	level, meanExcludedShare float64
	sequence                 uint8
	// excessCount counts toward triggerCount.
	excessCount          int
	isActive, isShedding bool
	// throttledAt is the time of the latest update with a level above 0.
	updatedAt, throttledAt time.Duration
}

// Update takes the highest queueing since the previous call. report is 0 while the Controller is inactive.
// Unless needsUpdate, the next call is due only above TriggerQueueing.
func (c *Controller) Update(nodeID uint32, shard int, queueing, now time.Duration) (report Report, needsUpdate bool) {
	if !c.isActive {
		if c.excessCount++; queueing <= TriggerQueueing {
			c.excessCount = 0
		}
		if c.excessCount < triggerCount {
			return 0, c.excessCount > 0
		}
		*c = Controller{level: triggerLevel, sequence: c.sequence, updatedAt: now, throttledAt: now}
	}
	interval := float64(now - c.updatedAt)
	c.meanExcludedShare += (1 - math.Exp2(-c.level) - c.meanExcludedShare) * min(interval/float64(averagingDuration), 1)
	c.level = min(max(float64(queueing-targetQueueing)/float64(halvingDelay), c.level-interval/float64(doublingInterval), 0), c.level+maxRise, maxLevel)
	if c.level > 0 {
		c.throttledAt = now
	}
	c.isShedding = c.isShedding && c.meanExcludedShare > sheddingEndShare || c.meanExcludedShare > sheddingStartShare && queueing > targetQueueing
	c.sequence, c.updatedAt, c.isActive = c.sequence+1, now, now-c.throttledAt < holdDuration
	return newReport(nodeID, shard, c.sequence, c.level, c.isShedding), c.isActive
}
