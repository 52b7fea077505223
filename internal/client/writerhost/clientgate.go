package writerhost

import (
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/delay"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// clientTarget is the delay in transit at which the window of a whole client settles.
	clientTarget = 150 * time.Millisecond
	// delayGroupSize is the number of consecutive replies of which only the fastest counts. That removes jitter and single slow nodes.
	delayGroupSize = 4
)

// clientGate limits all requests of a client. It follows the queues that no node can report, because they are in
// this process or on the way: those delay all replies. It ignores service times, which vary with the store operations of a request.
type clientGate struct {
	gate
	delays   []time.Duration
	meter    delay.Meter
	severity severity

	hasLargeCluster bool
}

// observeReply adds a reply that was in transit for transitDelay longer than is normal for its node.
func (c *clientGate) observeReply(sample writer.LatencySample, transitDelay, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sample.Latency > 0 {
		c.delays = append(c.delays, transitDelay)
	}
	if len(c.delays) == delayGroupSize {
		c.meter.AddSample(slices.Min(c.delays), now)
		c.delays = c.delays[:0]
	}
	c.countReply(sample.RequestBytes, float64(c.meter.GetDelay(now))/float64(clientTarget), now)
}
