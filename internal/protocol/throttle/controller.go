package throttle

import (
	"math"
	"time"
)

// journal/admission-by-age.md and journal/bug-throttle-oscillates.md have the measurements behind these values.
const (
	// Period is the time between two updates of an active Controller.
	Period = 50 * time.Millisecond
	// MinClientCount is the least number of clients of a node with a Controller. The windows of fewer bound its queue.
	MinClientCount = 24
	// TriggerQueueing activates a Controller if all updates of triggerDuration exceed it. A node recovers from less by itself.
	TriggerQueueing, triggerDuration = 200 * time.Millisecond, 2 * Period
	// The time between two updates counts up to maxInterval. An overload lengthens it, but so does a stall.
	maxInterval = 400 * time.Millisecond
	// targetQueueing is the queueing that the delay holds. It is lower, because a longer queue lowers the throughput.
	targetQueueing = 110 * time.Millisecond
	// The delay changes as fast as time passes if the queueing differs from targetQueueing by fullSlopeQueueing.
	fullSlopeQueueing = 90 * time.Millisecond
	// At minSlope, 1.5 times the arriving calls start.
	minSlope = -0.5
	// MaxDelay is the backlog at which one node starts shedding. It exceeds that of a stall or a failover.
	MaxDelay = 1500 * time.Millisecond
	// detectionTime is about the time from the start of an overload until the clients delay their calls.
	detectionTime = 500 * time.Millisecond
	// The first level of shedding is within these bounds.
	minInitialLevel, maxInitialLevel = 0.25, 1.25
	// The target falls from targetQueueing to sheddingQueueing until half of the calls are refused. A node needs a queue only near its peak.
	sheddingQueueing = 70 * time.Millisecond
	// Each doubling of the queueing over the target adds proportionalGain levels at once, and integralGain levels per second.
	proportionalGain, integralGain = 0.6, 0.2
	// Below half of the target, the fall of the level accelerates by releaseAcceleration levels per second each second.
	releaseAcceleration = 6
	// A queue drains if it is below drainingRatio times its mean over queueingSmoothing.
	drainingRatio, queueingSmoothing = 0.97, 300 * time.Millisecond
	// holdDuration is how long a Controller stays active at level 0.
	holdDuration = 2 * time.Second
)

// Controller computes the reports of one node. The zero value is inactive.
//
// At first it moves the queue to the clients, in arrival order: every new call waits for the same delay, which grows while the
// queueing is above the target. So the delay measures the backlog. If that becomes long, the Controller sheds: a share of the
// calls starts at once, and the others are refused.
type Controller struct {
	sequence uint8
	// hasExcess means that the queueing has been above TriggerQueueing since updatedAt, while the Controller is inactive.
	hasExcess, isActive, isShedding bool
	// throttledAt is the time of the latest update with a level above 0.
	updatedAt, throttledAt time.Duration

	// delay has been above 0 since delayedSince.
	delay, delayedSince time.Duration

	// baseLevel is the level of shedding at which the queue neither grows nor drains.
	baseLevel, meanQueueing float64
	// idleDuration is the time for which the queueing has been below half of the target.
	idleDuration time.Duration
}

// Update takes the highest queueing since the previous call. Shedding starts when the delay exceeds maxDelay.
// report is 0 while the Controller is inactive. Unless needsUpdate, the next call is due only above TriggerQueueing.
func (c *Controller) Update(nodeID uint32, shard int, queueing, maxDelay, now time.Duration) (report Report, needsUpdate bool) {
	if !c.isActive {
		if !c.hasExcess {
			c.updatedAt = now
		}
		if c.hasExcess = queueing > TriggerQueueing; !c.hasExcess || now-c.updatedAt < triggerDuration {
			return 0, c.hasExcess
		}
		*c = Controller{sequence: c.sequence, updatedAt: c.updatedAt, delayedSince: c.updatedAt}
	}
	interval := min(now-c.updatedAt, maxInterval)
	// A queue that drains needs no stricter limit. That would leave the node idle afterwards.
	isDraining := float64(queueing) < drainingRatio*c.meanQueueing
	c.meanQueueing += (float64(queueing) - c.meanQueueing) * min(float64(interval)/float64(queueingSmoothing), 1)
	var level float64
	if !c.isShedding {
		c.updateDelay(queueing, isDraining, interval, now)
		if level = convertDelay(c.delay); c.delay > maxDelay && queueing > targetQueueing {
			c.startShedding(queueing, now)
		}
	}
	if c.isShedding {
		level = c.updateShedding(queueing, isDraining, interval)
	}
	if level > 0 {
		c.throttledAt = now
	}
	c.sequence, c.updatedAt, c.isActive = c.sequence+1, now, now-c.throttledAt < holdDuration
	return newReport(nodeID, shard, c.sequence, level, c.isShedding), c.isActive
}

func (c *Controller) updateDelay(queueing time.Duration, isDraining bool, interval, now time.Duration) {
	slope := min(max(float64(queueing-targetQueueing)/float64(fullSlopeQueueing), minSlope), 1)
	if isDraining {
		slope = min(slope, 0)
	}
	if c.delay = max(c.delay+time.Duration(slope*float64(interval)), 0); c.delay == 0 {
		c.delayedSince = now
	}
}

// startShedding derives the first share from the growth of the backlog.
func (c *Controller) startShedding(queueing, now time.Duration) {
	duration := now - c.delayedSince + detectionTime
	overload := float64(duration+queueing-targetQueueing) / float64(max(duration-c.delay, 1))
	c.isShedding, c.baseLevel = true, min(max(math.Log2(overload), minInitialLevel), maxInitialLevel)
}

func (c *Controller) updateShedding(queueing time.Duration, isDraining bool, interval time.Duration) (level float64) {
	target := float64(targetQueueing) - min(c.baseLevel, 1)*float64(targetQueueing-sheddingQueueing)
	excess := math.Log2(max(float64(queueing)/target, 0.25))
	if c.idleDuration += interval; excess > -1 {
		c.idleDuration = 0
	}
	if excess < 1 || !isDraining {
		change := integralGain*min(excess, 2) - releaseAcceleration*max(c.idleDuration.Seconds()-0.7, 0)
		c.baseLevel = min(max(c.baseLevel+change*interval.Seconds(), 0), maxLevel)
	}
	return min(max(c.baseLevel+proportionalGain*excess, 0), maxLevel)
}
