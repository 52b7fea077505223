package storage

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Durations are in samples of 250 ms. journal/leader-balancing.md explains the values.
const (
	// A node is slow if each of its last delayWindowSamples delays exceeds slowDelayRatio times the median delay of its
	// peers, plus slowDelayMargin. A garbage collection or a flush is shorter. The ratio grows by one for each saturationDelay of
	// that median: near saturation, a small difference in the work makes a large one in the delay, and the peers have no capacity to give.
	delayWindowSamples = 4
	slowDelayRatio     = 2
	slowDelayMargin    = 3 * time.Millisecond
	saturationDelay    = 10 * time.Millisecond
	// A node that has been slow within the last avoidedSamples does not accept leaders.
	avoidedSamples = 8
	// A node that is not slow hands a shard only to a peer whose predicted delay is at most maxRecipientDelayRatio
	// times its own, plus slowDelayMargin.
	maxRecipientDelayRatio = 1.25

	// A slow point expires after minBackoffSamples to twice that. The bound grows by backoffFactor whenever the
	// node is slow again within maxRecurrenceSamples of an expiry.
	minBackoffSamples    = 40
	maxBackoffSamples    = 1280
	backoffFactor        = 4
	maxRecurrenceSamples = 240
	// A slow point also ends once the mean rate of the node and its peers is below outdatedRateShare of what it was then.
	outdatedRateShare = 0.6

	// stepIntervalSamples lets a recipient measure its new shards and report their effect before the next step.
	stepIntervalSamples = 4
	// returnIntervalSamples spreads the handovers of a zone that has returned, so that few calls meet one.
	returnIntervalSamples = 40
	// A node with a slow point takes at most maxStepBurst steps in succession, and then one per stepRefillSamples.
	// If its peers have no capacity either, further moves only add interruptions.
	maxStepBurst      = 5
	stepRefillSamples = 120
	// Unless one shard exceeds them, maxStepShare bounds the growth of a recipient's work in one interval, and
	// maxReturnShare the part of the sender's rate that returns.
	maxStepShare   = 0.4
	maxReturnShare = 0.1

	// A busy node moves a shard if the recipient then has less than maxRecipientShare of the sender's present
	// rate. A shard returns to its preferred replica if that then has at most maxReturnRatio times the
	// sender's present rate. The gap between them exceeds the noise of the samples.
	maxRecipientShare = 0.75
	maxReturnRatio    = 1.15
	// Each sample adds the ratio of the node's rate to that of its least busy possible recipient, less 1/maxRecipientShare, to its imbalance.
	// The node is busy from minBusyImbalance on. That takes at least minBusySamples, and 6 s at a ratio of 1.5.
	minBusyImbalance, minBusySamples = 4.0, 3
	// A busy node is hot if one shard has minHotShardShare of its rate.
	minHotShardShare = 1.0 / 3
	// From minUrgentQueueing on, a busy node waits neither for the end of a backlog nor for the steps of a returned peer.
	minUrgentQueueing = 150 * time.Millisecond
	// hotAgentDelay is added to the delay of a hot node, whose links do not show the queue of its agent.
	hotAgentDelay = 50 * time.Millisecond
	// minMovedShare is the share of a busy node's rate below which a shard does not repay a handover.
	minMovedShare = 0.02
	// idleShare of Config.MinBalancedRate is the rate of two nodes together below which their shards stay with the
	// preferred replicas. It also stands for the work of a node that leads nothing.
	idleShare = 0.5
)

// loadPoint is the delay of a node at a request rate.
type loadPoint struct {
	// requestRate is the sum over the shards that the node leads, per second.
	requestRate float64
	// delay is its queueing delay, or zero if that is unknown.
	delay time.Duration
}

// loadSample is what a node measures in one interval.
type loadSample struct {
	// loadPoint has the average rate.
	loadPoint
	// latestRate is that of this interval. maxShardRate is the average of the busiest shard.
	latestRate, maxShardRate float64
	// hasNewShard means that a rate may include the backlog of a failover.
	hasNewShard bool
	// hasSingleLink means that the delay may as well be that of the only live peer. If it rises suddenly, each of the two finds itself
	// slower than the other's last report, and their handovers would wait in that link.
	hasSingleLink bool
	// queueing is Config.GetQueueing, which the delay lacks if agents run beside the event loop.
	queueing time.Duration
}

func (s *loadSample) addShard(rate shardRate) {
	s.requestRate, s.latestRate, s.maxShardRate = s.requestRate+rate.average, s.latestRate+rate.latest, max(s.maxShardRate, rate.average)
	s.hasNewShard = s.hasNewShard || rate.sampleCount <= rateWindowSamples
}

// nodeLoad is what a node tells its peers in each frame.
type nodeLoad struct {
	loadPoint
	// slowPoint is zero, or the last point at which the node was slow. A node that has given up its leaders
	// has a low delay, so only this tells what it can serve.
	slowPoint loadPoint
	// isEligible is false while the node closes, catches up or has unstable links, and after its disk has stalled.
	isEligible bool
	// acceptsLeaders is isEligible, unless the node is slow at present or has a much higher rate than its peers. Relays and quorums
	// avoid a node without it. It does not last as long as slowPoint, because a node that has shed its leaders has capacity for those.
	acceptsLeaders bool
	// hasJustReturned means that the holder of this report has recently seen the node ineligible.
	hasJustReturned bool
	// addedRate is the rate of the shards that the holder of this report has since handed to the node.
	addedRate float64
}

// leaderMove is a possible handover of one shard.
type leaderMove struct {
	shardRate float64
	recipient *nodeLoad
	// isDisplaced means that the present leader is not the preferred replica.
	isDisplaced bool
}

// loadPolicy decides which leaders leave a node. It does no I/O and reads no clock.
type loadPolicy struct {
	nodeLoad
	// minRate is the rate of requests per second above which the node moves leaders to less busy replicas.
	minRate float64
	// jitter is random, so that nodes that became slow together take their shards back at different times.
	jitter uint64

	sampleCount uint64
	// delays holds the last samples, the oldest first.
	delays [delayWindowSamples]time.Duration
	// hasDisplacedShard restricts the evacuation of this sample to such shards. They may be why the node is slow,
	// and its own would pass the overload on to further nodes.
	hasDisplacedShard bool
	// hasReturnedPeer means that a peer with hasJustReturned is eligible, or that one is catching up from this node.
	hasReturnedPeer bool
	// moveSample is the sample of the last handover, and expirySample that at which slowPoint ends or ended.
	moveSample, expirySample, backoffSamples uint64
	// slowSample is the last one at which the node was slow, and slowGroupRate the mean rate of it and its peers then.
	slowSample    uint64
	slowGroupRate float64
	// hasShedLeaders means that a handover has followed the start of slowPoint.
	hasShedLeaders bool
	// imbalance is a cumulative sum, so a large excess over the peers counts within a second, and a burst or noise never.
	imbalance float64
	// isHot keeps the shard with maxShardRate, whose handover would interrupt the most calls, and moves the others without delay.
	isHot        bool
	maxShardRate float64
	isQueueing   bool
	// refillSample is the one at which the node has maxStepBurst steps again.
	refillSample uint64
	// movedRate is the sum over the handovers since the last interval without any.
	movedRate float64
}

// addSample records the load of this node in the last interval.
func (p *loadPolicy) addSample(sample loadSample, peers []*nodeLoad) {
	p.sampleCount++
	copy(p.delays[:], p.delays[1:])
	p.delays[delayWindowSamples-1], p.hasDisplacedShard = sample.delay, false
	var delaySum time.Duration
	for _, delay := range p.delays {
		delaySum += delay
	}
	p.loadPoint = loadPoint{sample.requestRate, delaySum / delayWindowSamples}
	p.updateSlowPoint(sample, peers)
	p.updateImbalance(sample, peers)
	p.acceptsLeaders = p.isEligible && !p.isRecentlySlow() && !p.isHot
}

func (p *loadPolicy) isRecentlySlow() bool {
	return p.slowSample != 0 && p.sampleCount < p.slowSample+avoidedSamples
}

// findMedianPeer returns nil, or the peer with the upper median of the known delays. A peer that leads nothing is fast
// for that reason, so it counts only if no other does.
func findMedianPeer(peers []*nodeLoad) *nodeLoad {
	measured := slices.DeleteFunc(slices.Clone(peers), func(peer *nodeLoad) bool { return peer.delay == 0 })
	if leaders := slices.DeleteFunc(slices.Clone(measured), func(peer *nodeLoad) bool { return peer.requestRate == 0 }); len(leaders) > 0 {
		measured = leaders
	}
	if len(measured) == 0 {
		return nil
	}
	slices.SortFunc(measured, func(a, b *nodeLoad) int { return cmp.Compare(a.delay, b.delay) })
	return measured[len(measured)/2]
}

func (p *loadPolicy) updateSlowPoint(sample loadSample, peers []*nodeLoad) {
	groupRate := p.requestRate
	for _, peer := range peers {
		groupRate += peer.requestRate
	}
	groupRate /= float64(len(peers) + 1)
	switch median := findMedianPeer(peers); {
	case median != nil && !sample.hasSingleLink && p.isSlowerThan(median):
		p.recordSlowPoint()
		p.slowSample, p.slowGroupRate = p.sampleCount, groupRate
	case p.slowPoint.delay == 0 || p.isRecentlySlow():
	case !p.hasShedLeaders || groupRate < outdatedRateShare*p.slowGroupRate:
		// The node serves the same shards in time again, or the load has fallen. Neither is a reason for a longer backoff.
		p.slowPoint, p.expirySample, p.hasShedLeaders = loadPoint{}, 0, false
	case p.sampleCount >= p.expirySample:
		p.slowPoint, p.hasShedLeaders = loadPoint{}, false
	}
}

func (p *loadPolicy) updateImbalance(sample loadSample, peers []*nodeLoad) {
	minPeerRate := math.Inf(1)
	for _, peer := range peers {
		if peer.isEligible && (peer.slowPoint.delay == 0 || p.slowPoint.delay != 0) {
			minPeerRate = min(minPeerRate, peer.requestRate)
		}
	}
	excess := sample.latestRate/max(minPeerRate, 1) - 1/maxRecipientShare
	p.maxShardRate, p.isQueueing = sample.maxShardRate, sample.queueing >= minUrgentQueueing
	hasHotShard := p.maxShardRate >= max(p.minRate, minHotShardShare*p.requestRate)
	isSettling := sample.hasNewShard && !p.isQueueing || p.moveSample != 0 && p.sampleCount <= p.moveSample+stepIntervalSamples
	if isSettling && !hasHotShard || max(p.requestRate, sample.latestRate) < p.minRate {
		excess = -minBusyImbalance
	}
	p.imbalance = min(max(p.imbalance+min(excess, minBusyImbalance/minBusySamples), 0), minBusyImbalance)
	p.isHot = (p.isHot || p.isBusy()) && hasHotShard && slices.ContainsFunc(peers, func(peer *nodeLoad) bool { return peer.requestRate < p.requestRate })
}

func (p *loadPolicy) isBusy() bool {
	return p.imbalance >= minBusyImbalance && p.requestRate >= p.minRate
}

func (p *loadPolicy) recordSlowPoint() {
	switch {
	case p.slowPoint.delay != 0:
	case p.expirySample != 0 && p.sampleCount < p.expirySample+maxRecurrenceSamples:
		p.backoffSamples = min(backoffFactor*p.backoffSamples, maxBackoffSamples)
	default:
		p.backoffSamples = minBackoffSamples
	}
	p.slowPoint, p.expirySample = p.loadPoint, p.sampleCount+p.backoffSamples+p.jitter%p.backoffSamples
}

// isSlowerThan is false for idle nodes, because a bulk load has few requests and long delays.
func (p *loadPolicy) isSlowerThan(peer *nodeLoad) bool {
	ratio := slowDelayRatio + float64(peer.delay)/float64(saturationDelay)
	return peer.delay > 0 && slices.Min(p.delays[:]) > time.Duration(ratio*float64(peer.delay))+slowDelayMargin && !p.isIdleWith(peer)
}

func (p *loadPolicy) isIdleWith(peer *nodeLoad) bool {
	return p.requestRate+peer.requestRate <= idleShare*p.minRate
}

func (m leaderMove) getRecipientRate() float64 {
	return m.recipient.requestRate + m.recipient.addedRate + m.shardRate
}

// predictDelay returns the delay of the recipient after move. It assumes that delay grows with the square of the
// work, and that a node is slow again near its slowPoint.
func (p *loadPolicy) predictDelay(move leaderMove) time.Duration {
	peer, baseRate := move.recipient, idleShare*p.minRate
	growth := (baseRate + move.getRecipientRate()) / max(baseRate+peer.requestRate, 1)
	delay := time.Duration(growth * growth * float64(peer.delay))
	if isPeerHot := peer.isEligible && !peer.acceptsLeaders && peer.slowPoint.delay == 0; isPeerHot {
		return delay + hotAgentDelay
	}
	if move.getRecipientRate() >= maxRecipientShare*peer.slowPoint.requestRate {
		return max(delay, peer.slowPoint.delay)
	}
	return delay
}

// isRecipientFast reports whether the recipient of move is about as fast as this node. One with a slowPoint
// qualifies only well below it, and only if this node has one too.
func (p *loadPolicy) isRecipientFast(move leaderMove) bool {
	peer := move.recipient
	return float64(peer.delay) <= maxRecipientDelayRatio*float64(p.delay)+float64(slowDelayMargin) &&
		(peer.slowPoint.delay == 0 || p.slowPoint.delay != 0 && move.getRecipientRate() < maxRecipientShare*peer.slowPoint.requestRate)
}

func (p *loadPolicy) isWithinStep(move leaderMove) bool {
	peer := move.recipient
	return peer.addedRate == 0 || peer.addedRate+move.shardRate <= maxStepShare*(idleShare*p.minRate+peer.requestRate)
}

func (p *loadPolicy) reducesPeakDelay(move leaderMove) bool {
	return p.slowSample == p.sampleCount && (p.isWithinStep(move) || move.getRecipientRate() <= p.minRate) && p.isSlowerThan(move.recipient) &&
		min(p.delay, p.delays[delayWindowSamples-1]) > slowDelayRatio*p.predictDelay(move)+slowDelayMargin
}

func (p *loadPolicy) isHotShard(move leaderMove) bool {
	return p.isHot && move.shardRate >= p.maxShardRate
}

func (p *loadPolicy) reducesPeakLoad(move leaderMove) bool {
	isMovable := !p.isHotShard(move) && (p.isHot || p.isQueueing || p.isStepDue(move))
	return p.isBusy() && isMovable && p.isWithinStep(move) && move.shardRate >= minMovedShare*p.requestRate &&
		move.getRecipientRate() < maxRecipientShare*p.requestRate && p.isRecipientFast(move)
}

// isStepDue limits the moves to a node that has just returned to one sample of each returnIntervalSamples, which differs
// between senders. Moves to another node wait, because those steps would reverse them.
func (p *loadPolicy) isStepDue(move leaderMove) bool {
	if move.recipient.hasJustReturned {
		return (p.sampleCount+p.jitter)%returnIntervalSamples == 0
	}
	return !p.hasReturnedPeer
}

// takeMove returns the index of the move to start, or -1. After each sample the caller repeats it, without the
// shards that have moved. The moves of one sample are a step.
func (p *loadPolicy) takeMove(moves []leaderMove) (bestIndex int) {
	elapsedSamples := p.sampleCount - p.moveSample
	isLimitedStep := elapsedSamples > 0 && p.slowPoint.delay != 0
	if elapsedSamples > 0 && elapsedSamples < stepIntervalSamples || isLimitedStep && p.refillSample > p.sampleCount+(maxStepBurst-1)*stepRefillSamples {
		return -1
	}
	bestIndex, bestPeakRate := -1, 0.0
	p.hasDisplacedShard = p.hasDisplacedShard || slices.ContainsFunc(moves, func(move leaderMove) bool { return move.isDisplaced && p.reducesPeakDelay(move) })
	for index, move := range moves {
		if (move.isDisplaced || !p.hasDisplacedShard) && p.reducesPeakDelay(move) || p.reducesPeakLoad(move) {
			peakRate := max(p.requestRate-move.shardRate, move.getRecipientRate())
			if bestIndex < 0 || peakRate < bestPeakRate || peakRate == bestPeakRate && move.getRecipientRate() < moves[bestIndex].getRecipientRate() {
				bestIndex, bestPeakRate = index, peakRate
			}
		}
	}
	if bestIndex >= 0 {
		p.recordMove(moves[bestIndex])
		if isLimitedStep {
			p.refillSample = max(p.refillSample, p.sampleCount) + stepRefillSamples
		}
	}
	return bestIndex
}

// takeReturn reports whether move, whose recipient is the preferred replica, may start.
func (p *loadPolicy) takeReturn(move leaderMove) bool {
	if p.isIdleWith(move.recipient) {
		return true
	}
	if p.sampleCount >= p.moveSample+stepIntervalSamples {
		p.movedRate = 0
	}
	isWithinStep := p.movedRate == 0 || p.movedRate+move.shardRate <= maxReturnShare*p.requestRate
	if p.isHotShard(move) || !p.isStepDue(move) || !move.recipient.isEligible || !isWithinStep || !p.isRecipientFast(move) ||
		move.getRecipientRate() > max(maxReturnRatio*p.requestRate, maxRecipientShare*p.minRate) {
		return false
	}
	p.recordMove(move)
	return true
}

// restartMoveInterval follows a handover that started later than its selection, so that the recipient can measure its effect.
func (p *loadPolicy) restartMoveInterval() { p.moveSample = p.sampleCount }

func (p *loadPolicy) recordMove(move leaderMove) {
	p.moveSample, p.requestRate = p.sampleCount, max(p.requestRate-move.shardRate, 0)
	move.recipient.addedRate += move.shardRate
	p.movedRate += move.shardRate
	p.hasShedLeaders = p.slowPoint.delay != 0
}
