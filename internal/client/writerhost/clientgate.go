package writerhost

import (
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/delay"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/throttle"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// clientTarget is the delay in transit at which the window of a whole client settles.
	clientTarget = 150 * time.Millisecond
	// delayGroupSize is the number of consecutive replies of which only the fastest counts. That removes jitter and single slow nodes.
	delayGroupSize = 4
	// A window exceeds twice its use by an equal share of initialLimit, or by minBurstLimit among dozens of clients.
	minBurstLimit = 4 * requestCost
	// A window counts as saturated for saturationDuration after the replies have shown queues on most nodes.
	saturationDuration = time.Second
	// It then grows as at recoveryLoad at most, because those queues show only a round trip later.
	recoveryLoad = 0.7
	// Each reply removes 1/burstDecayCount of the excess over that.
	burstDecayCount = 8
)

// clientGate limits all requests of a client. It follows the queues that no node can report, because they are in
// this process or on the way: those delay all replies. It ignores service times, which vary with the store operations of a request.
type clientGate struct {
	gate
	windowProbe
	delays   []time.Duration
	meter    delay.Meter
	severity severity
	general  generalLoad

	hasLargeCluster bool
	// isWarm means that the window has been full at a reply. Until then it is minBurstLimit, since many clients may start at once.
	isWarm bool
	// isCrowded means that the latest reply has reported hundreds of clients.
	isCrowded atomic.Bool
}

// observeReply adds a reply of source that was in transit for transitDelay longer than is normal.
func (c *clientGate) observeReply(source *nodeGate, sample writer.LatencySample, transitDelay, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sample.Latency > 0 {
		c.delays = append(c.delays, transitDelay)
	}
	if len(c.delays) == delayGroupSize {
		c.meter.AddSample(slices.Min(c.delays), now)
		c.delays = c.delays[:0]
	}
	load := float64(c.meter.GetDelay(now)) / float64(clientTarget)
	if sample.ClientCount >= throttle.MinClientCount { // The window of each node bounds the queues of fewer.
		// The median lags by several replies, which take a small client seconds. So only a reply with a queue extends the saturation.
		generalLoad := c.general.addQueueing(source, sample.Queueing)
		if load = max(load, generalLoad); generalLoad >= float64(maxGrowingRatio)/unitRatio && isQueued(sample.Queueing) {
			c.saturatedUntil.Store(int64(now + saturationDuration))
		} else if c.isSaturated(now) {
			load = max(load, recoveryLoad)
		}
	}
	c.limitBurst(sample.ClientCount)
	c.observeProbeReply(sample.Latency, load, now)
	c.countReply(sample.RequestBytes, load, now)
}

// limitBurst keeps the unused part of the window small if the cluster has many clients. A sudden overload then puts only
// a few times the normal work into the cluster before the replies report it. clientCount is 0 if a node does not report it.
func (c *clientGate) limitBurst(clientCount uint32) {
	c.isCrowded.Store(clientCount >= message.ManyClientCount)
	burstLimit := int64(initialLimit)
	if clientCount >= throttle.MinClientCount {
		burstLimit = minBurstLimit
	} else if clientCount > 2 {
		burstLimit /= int64(clientCount)
	}
	limit, maxLimit := c.limit.Load(), 2*c.usedCost.Load()+burstLimit
	if !c.isWarm && !c.hasRoom() {
		c.isWarm = true
		c.limit.Store(max(limit, burstLimit))
	} else if limit > maxLimit && burstLimit < initialLimit {
		c.limit.Store(max(limit-(limit-maxLimit)/burstDecayCount-requestCost, maxLimit))
	}
}
