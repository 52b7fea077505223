package writerhost

import (
	"jubilee.example/jubilee/internal/protocol/message"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/delay"
	"jubilee.example/jubilee/internal/protocol/throttle"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// A window of initialLimit settles at the queueing denseTarget, and one of minLimit at sparseTarget. Each doubling in between
	// lowers the target by the same step, so all clients that want more than their share get the same window.
	denseTarget, sparseTarget = 40 * time.Millisecond, 112 * time.Millisecond
	// A window above initialLimit also shrinks when its replies are delayed in transit by denseReplyDelay. So many requests
	// can queue in one connection, where the node does not see them, and their replies average out the noise.
	denseReplyDelay = 50 * time.Millisecond
	// The windows and the admitted share keep the delay of the replies below maxReplyDelay.
	maxReplyDelay = 700 * time.Millisecond
	// crowdFactor multiplies all targets of a node with hundreds of clients. Their requests share packets only if they wait longer.
	// It applies from minLargeClusterShards on. In a smaller cluster, the requests of one call already share packets.
	crowdFactor, minLargeClusterShards = 2, 200
	// throttledLimit is the least window of a node that has a throttle. A smaller one would be a second queue in each client,
	// which hides the demand from the throttle.
	throttledLimit = 32 * requestCost
	// These extend the timeouts of requests. See getTimeoutExtension.
	throttledExtension, fullWindowExtension, crowdedExtension = time.Second, 500 * time.Millisecond, 150 * time.Millisecond
	// A resumed call ignores a report of queueing that is older than reportLifetime.
	reportLifetime = 500 * time.Millisecond
)

// nodeGate limits the requests of a client to one node, by the queueing that the node reports. It implements
// writer.PeerObserver, and passes each request on to client.
type nodeGate struct {
	gate
	client *clientGate
	// These are time.Durations. queueing is the latest report, and transitTime is the least of transitTimes.
	queueing, reportedAt, transitTime atomic.Int64
	throttle                          throttle.Follower

	// transitBase is for latencies without their service time.
	readBase, writeBase, transitBase delay.Base
	// transitTimes holds the latest latencies without their service time.
	transitTimes [delayGroupSize]time.Duration
}

func (n *nodeGate) AddRequest(byteCount int) {
	n.usedCost.Add(getCost(byteCount))
	n.client.usedCost.Add(getCost(byteCount))
}

func (n *nodeGate) RemoveRequest(byteCount int) {
	n.removeCost(getCost(byteCount))
	n.client.removeCost(getCost(byteCount))
}

func (n *nodeGate) ObserveReply(sample writer.LatencySample, now time.Duration) {
	n.mutex.Lock()
	var replyDelay, transitDelay time.Duration
	// At the least limit, one wide call is in progress, however many requests it has.
	requestCount := int(min(n.client.usedCost.Load(), n.client.limit.Load()) / requestCost)
	if base := &n.readBase; sample.Latency > 0 {
		if sample.IsWrite {
			base = &n.writeBase
		}
		replyDelay = base.MeasureDelay(sample.Latency, requestCount, maxReplyDelay, now)
		transitDelay = n.transitBase.MeasureDelay(sample.Latency-sample.ServiceTime, requestCount, maxReplyDelay, now)
		copy(n.transitTimes[1:], n.transitTimes[:])
		n.transitTimes[0] = sample.Latency - sample.ServiceTime
		n.transitTime.Store(int64(slices.Min(n.transitTimes[:])))
	}
	if n.sharedLimit = 0; sample.ClientCount >= throttle.MinClientCount {
		n.sharedLimit = throttledLimit
	}
	reported := sample
	if sample.ClientCount >= message.ManyClientCount && n.client.hasLargeCluster {
		sample.Queueing, transitDelay, replyDelay = sample.Queueing/crowdFactor, transitDelay/crowdFactor, replyDelay/crowdFactor
	}
	if sample.Queueing > denseTarget { // The report lags behind a queue that grows. A request waits about twice as often as its node.
		sample.Queueing = max(sample.Queueing, min(replyDelay/2, 2*sample.Queueing)) // The rest was an outage or a lost message.
	}
	load := n.computeLoad(sample, now)
	if n.usedCost.Load() > initialLimit {
		load = max(load, float64(transitDelay)/float64(denseReplyDelay))
	}
	n.countReply(sample.RequestBytes, load, now)
	n.mutex.Unlock()
	n.client.observeReply(n, reported, transitDelay, now)
}

func (n *nodeGate) computeLoad(sample writer.LatencySample, now time.Duration) float64 {
	if sample.IsRefused {
		return maxLoad
	}
	n.queueing.Store(int64(sample.Queueing))
	n.reportedAt.Store(int64(now))
	size := math.Log2(float64(min(max(n.usedCost.Load(), minLimit), initialLimit))/minLimit) / math.Log2(initialLimit/minLimit)
	return n.client.severity.getFactor() * float64(sample.Queueing) / (float64(sparseTarget) - size*float64(sparseTarget-denseTarget))
}

func (n *nodeGate) IsCongested(now time.Duration) bool {
	return n.window.IsCongested(now) || n.isThrottled(now)
}

func (n *nodeGate) isThrottled(now time.Duration) bool {
	return n.throttle.GetLimit(now) != throttle.Limit{}
}

// getTimeoutExtension prevents copies that would only lengthen a queue. The reports of a throttled node show that it is alive. Before
// the first report, calls that wait for the client's window show an overload, unless this node alone has filled it.
// One of hundreds of clients has too few calls to notice one that soon.
func (n *nodeGate) getTimeoutExtension(now time.Duration) time.Duration {
	switch {
	case n.isThrottled(now):
		return throttledExtension
	case n.client.queueLength.Load() > 0 && 2*n.usedCost.Load() <= n.client.usedCost.Load():
		return fullWindowExtension
	case n.client.isCrowded.Load():
		return crowdedExtension
	}
	return 0
}
