package storage

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// journal/hot-nodes.md explains these values.
const (
	loadSampleTicks = 20
	// rateSmoothing is the number of samples over which a shard's request rate is averaged.
	rateSmoothing = 4
	// moveCooldownTicks lets the new leader measure a shard and report its load before the next move.
	moveCooldownTicks = 3 * loadSampleTicks
	// holdDownTicks is how long a node that has moved a leader away accepts none, unless the load ends.
	holdDownTicks = 120 * loadSampleTicks
	// A leader moves a shard if the recipient then has less than maxRecipientShare of the leader's present
	// load. It returns the shard to the preferred replica if that then has at most maxReturnRatio times the
	// leader's present load. The gap between them exceeds the noise of the samples.
	maxRecipientShare = 0.75
	maxReturnRatio    = 1.15
	// minMovedShare is the share of the node's load below which a shard is not worth a handover.
	minMovedShare = 0.02
	// Two nodes whose rates together are below idleShare of Config.MinBalancedRate leave their shards
	// to the preferred replicas.
	idleShare = 0.5
	// A node is slow if, in minSlowSamples of the last 8 samples, its delay was slowDelayRatio times that of
	// a peer, plus slowDelayMargin.
	minSlowSamples  = 4
	slowDelayRatio  = 2
	slowDelayMargin = 3 * time.Millisecond
	// slowMemoryTicks is how long Node.IsSlow stays true, since a node recovers as soon as it has no work.
	slowMemoryTicks = 30 * loadSampleTicks
	// A slow node raises no peer's rate above maxEvacuationRatio times the mean of itself and its peers.
	maxEvacuationRatio = 1.65
	// A shard with minHotShare of that mean may raise it to maxHotRateFactor times Config.MinBalancedRate, about
	// what a healthy node can serve, if two peers are healthy. The recipient then moves its other leaders.
	minHotShare      = 0.5
	maxHotRateFactor = 5.5
)

// nodeLoad is what a node tells its peers in each frame.
type nodeLoad struct {
	// requestRate is the sum of the request rates of the shards that it leads, per second.
	requestRate float64
	// delay is the least result of roundTripMeter.takeDelay over its peers, or zero if there is none. A
	// slow node raises the delay of all its links, and a healthy one has a link to another healthy one.
	delay time.Duration
	// acceptsLeaders is false while the node closes, catches up, is slow or is in its hold-down period.
	acceptsLeaders bool
}

// loadBalancer moves leaders from a busy or slow node to other replicas of the same shards.
type loadBalancer struct {
	nodeLoad
	startTime, sampleTime time.Time
	// slowSamples has one bit for each recent sample, the latest lowest.
	slowSamples uint8
	// moveTick is the tick of the last move, or zero.
	moveTick uint64
	// slowUntilTick is slowMemoryTicks after the last sample at which the node was slow.
	slowUntilTick uint64
	// wasSlow is safe for concurrent use.
	wasSlow atomic.Bool
}

// IsSlow reports whether the node has recently answered much more slowly than its peers, under load.
func (n *Node) IsSlow() bool {
	current := n.current.Load()
	return current != nil && current.balancer.wasSlow.Load()
}

func (b *loadBalancer) getTimestamp() uint64 { return uint64(time.Since(b.startTime).Microseconds()) }

func (b *loadBalancer) isSlow() bool { return bits.OnesCount8(b.slowSamples) >= minSlowSamples }

func (b *loadBalancer) isSlowerThan(peer nodeLoad) bool {
	return peer.delay > 0 && b.delay > slowDelayRatio*peer.delay+slowDelayMargin
}

func (s *session) reportLoad(frame *storagepb.Frame) {
	b := &s.incarnation.balancer
	frame.RequestRate, frame.DelayUs, frame.AcceptsLeaders = uint32(b.requestRate), uint32(b.delay.Microseconds()), b.acceptsLeaders
	s.roundTrips.stampFrame(frame, b.getTimestamp())
}

func (s *session) observeLoad(frame *storagepb.Frame) {
	s.peerLoad = nodeLoad{requestRate: float64(frame.RequestRate), delay: time.Duration(frame.DelayUs) * time.Microsecond, acceptsLeaders: frame.AcceptsLeaders}
	if !frame.AcceptsLeaders {
		s.refusalTick = s.incarnation.tickCount
	}
	s.roundTrips.observeFrame(frame, s.incarnation.balancer.getTimestamp())
}

// acceptsMovedLeaders waits until a peer that has just returned has taken back its own shards and measured
// them. Until then it reports no load.
func (s *session) acceptsMovedLeaders() bool {
	return s.peerLoad.acceptsLeaders && s.incarnation.tickCount >= s.refusalTick+moveCooldownTicks
}

// getMovePeak returns the higher of the two nodes' request rates after a shard has moved between them,
// and whether that makes the move worthwhile.
func getMovePeak(senderRate, recipientRate, shardRate, minRate float64) (peakRate float64, isWorthwhile bool) {
	return max(senderRate-shardRate, recipientRate+shardRate),
		senderRate >= minRate && shardRate >= minMovedShare*senderRate && recipientRate+shardRate < maxRecipientShare*senderRate
}

// shouldReturnShard reports whether a leader should give a shard back to its preferred replica.
func shouldReturnShard(leaderRate, preferredRate, shardRate, minRate float64) bool {
	return preferredRate+shardRate <= max(maxReturnRatio*leaderRate, maxRecipientShare*minRate)
}

func (inc *incarnation) isIdleWith(peer nodeLoad) bool {
	return inc.balancer.requestRate+peer.requestRate <= idleShare*inc.config.MinBalancedRate
}

// isReturnBalanced reports whether the load permits a handover to peer, which is the preferred replica.
func (r *replica) isReturnBalanced(peer *replicaPeer) bool {
	inc, load := r.incarnation, peer.session.peerLoad
	return inc.isIdleWith(load) || !slices.Contains(r.getAssignedNodes(), inc.config.NodeID) ||
		load.acceptsLeaders && shouldReturnShard(inc.balancer.requestRate, load.requestRate, r.leadership.requestRate, inc.config.MinBalancedRate)
}

// balanceLoad runs on each tick.
func (inc *incarnation) balanceLoad() {
	if inc.config.TakeRequestCount == nil || inc.tickCount%loadSampleTicks != 0 {
		return
	}
	inc.sampleDelay()
	inc.sampleRates(time.Now())
	b := &inc.balancer
	// A slow node delays every transaction that it serves, so it starts all its moves at once.
	for isDue := inc.tickCount >= b.moveTick+moveCooldownTicks; isDue; {
		isDue = inc.moveLeader() && b.isSlow()
	}
	if b.isSlow() {
		b.slowUntilTick = inc.tickCount + slowMemoryTicks
	}
	b.wasSlow.Store(inc.tickCount < b.slowUntilTick)
	b.acceptsLeaders = inc.closeDeadlineTick == 0 && inc.tickCount >= inc.catchUpTick+stableTicks &&
		!b.isSlow() && (b.moveTick == 0 || inc.tickCount >= b.moveTick+holdDownTicks)
	for _, r := range inc.replicas {
		b.acceptsLeaders = b.acceptsLeaders && r.stableSinceTick <= inc.tickCount // Otherwise its disk has stalled.
	}
}

func (inc *incarnation) sampleDelay() {
	b := &inc.balancer
	b.delay, b.slowSamples = 0, b.slowSamples<<1
	for _, s := range inc.sessions {
		if delay, isKnown := s.roundTrips.takeDelay(); !isKnown {
			s.peerLoad.delay = 0 // The peer may be down.
		} else if b.delay == 0 || delay < b.delay {
			b.delay = delay
		}
	}
	for _, s := range inc.sessions {
		if b.isSlowerThan(s.peerLoad) && !inc.isIdleWith(s.peerLoad) { // A bulk load has few requests and long delays.
			b.slowSamples |= 1
		}
	}
}

func (inc *incarnation) sampleRates(now time.Time) {
	b := &inc.balancer
	elapsed := max(now.Sub(b.sampleTime), inc.config.TickInterval)
	b.sampleTime, b.requestRate = now, 0
	for _, r := range inc.replicas {
		if l := r.leadership; l != nil {
			// The first sample of a leader covers only a part of elapsed, so the second replaces it.
			weight := 1 / float64(min(max(l.rateSampleCount, 1), rateSmoothing))
			l.requestRate += weight * (float64(inc.config.TakeRequestCount(int(r.shard)))/elapsed.Seconds() - l.requestRate)
			l.rateSampleCount++
			b.requestRate += l.requestRate
		}
	}
}

// moveLeader starts the worthwhile handover that leaves the lowest peak, and reports whether there is one.
func (inc *incarnation) moveLeader() bool {
	b := &inc.balancer
	var bestReplica *replica
	var bestSession *session
	var bestPeakRate float64
	for _, r := range inc.replicas {
		if !r.isMovable() {
			continue
		}
		for _, peer := range r.peers {
			s := peer.session
			peakRate, isWorthwhile := getMovePeak(b.requestRate, s.peerLoad.requestRate, r.leadership.requestRate, inc.config.MinBalancedRate)
			isWorthwhile = isWorthwhile || inc.shouldEvacuateTo(s.peerLoad, r.leadership.requestRate)
			isBest := bestReplica == nil || peakRate < bestPeakRate || peakRate == bestPeakRate && s.peerLoad.requestRate < bestSession.peerLoad.requestRate
			if isWorthwhile && isBest && s.acceptsMovedLeaders() && r.getSuccessorMatch(peer) > 0 && slices.Contains(r.configuration.Voters, s.peer) {
				bestReplica, bestSession, bestPeakRate = r, s, peakRate
			}
		}
	}
	if bestReplica != nil {
		inc.config.Logger.Info("moving a leader away from this busy or slow node", "shard_id", bestReplica.shard, "peer_node_id", bestSession.peer,
			"shard_request_rate", int(bestReplica.leadership.requestRate), "request_rate", int(b.requestRate), "peer_request_rate", int(bestSession.peerLoad.requestRate),
			"delay", b.delay, "peer_delay", bestSession.peerLoad.delay)
		b.moveTick = inc.tickCount
		b.requestRate = max(b.requestRate-bestReplica.leadership.requestRate, 0)
		bestSession.peerLoad.requestRate += bestReplica.leadership.requestRate
		bestReplica.startHandover(bestSession.peer)
	}
	return bestReplica != nil
}

// shouldEvacuateTo reports whether this node is slow, and peer has the capacity for a shard with shardRate.
func (inc *incarnation) shouldEvacuateTo(peer nodeLoad, shardRate float64) bool {
	b := &inc.balancer
	totalRate, nodeCount, healthyPeerCount := b.requestRate, 1.0, 0
	for _, s := range inc.sessions {
		if s.peerLoad.delay > 0 { // Otherwise the peer is down, or no longer shares a shard.
			totalRate, nodeCount = totalRate+s.peerLoad.requestRate, nodeCount+1
			if s.peerLoad.acceptsLeaders && b.isSlowerThan(s.peerLoad) {
				healthyPeerCount++
			}
		}
	}
	meanRate := totalRate / nodeCount
	maxRate := maxEvacuationRatio * meanRate
	if shardRate >= minHotShare*meanRate && healthyPeerCount >= 2 {
		maxRate = max(maxRate, maxHotRateFactor*inc.config.MinBalancedRate)
	}
	return b.isSlow() && b.isSlowerThan(peer) && !inc.isIdleWith(peer) && peer.requestRate+shardRate <= maxRate
}

// isMovable reports whether this replica leads, has measured its shard, and is not moving replicas.
func (r *replica) isMovable() bool {
	return r.isReadyLeader() && r.leadership.rateSampleCount >= rateSmoothing && r.isHandoverAllowed() && r.description.IsSettled && !r.isSendingSnapshot()
}
