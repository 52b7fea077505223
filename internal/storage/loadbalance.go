package storage

import (
	"slices"
	"time"
)

// journal/hot-nodes.md explains these values.
const (
	loadSampleTicks = 20
	// moveCooldownTicks lets the new leader measure a shard and report its load before the next move.
	moveCooldownTicks = 3 * loadSampleTicks
	// A leader moves a shard if the recipient then has less than maxRecipientShare of the leader's present
	// load. It returns the shard to the preferred replica if that then has at most maxReturnRatio times the
	// leader's present load. The gap between them exceeds the noise of the samples.
	maxRecipientShare = 0.75
	maxReturnRatio    = 1.15
	// minMovedShare is the share of the node's load below which a shard is not worth a handover.
	minMovedShare = 0.02
)

// nodeLoad is what a node tells its peers in each frame.
type nodeLoad struct {
	// requestRate is the sum of the request rates of the shards that it leads, per second.
	requestRate float64
	// acceptsLeaders is false while the node closes, catches up or has a slow disk.
	acceptsLeaders bool
}

// loadBalancer moves leaders from a busy node to less busy replicas of the same shards.
type loadBalancer struct {
	nodeLoad
	sampleTime time.Time
	moveTick   uint64
}

// getMovePeak returns the higher of the two nodes' request rates after a shard has moved between them,
// and whether the move is worth making.
func getMovePeak(senderRate, recipientRate, shardRate, minRate float64) (peakRate float64, isWorthwhile bool) {
	return max(senderRate-shardRate, recipientRate+shardRate),
		senderRate >= minRate && shardRate >= minMovedShare*senderRate && recipientRate+shardRate < maxRecipientShare*senderRate
}

// shouldReturnShard reports whether a leader should give a shard back to its preferred replica.
func shouldReturnShard(leaderRate, preferredRate, shardRate, minRate float64) bool {
	return preferredRate+shardRate <= max(maxReturnRatio*leaderRate, maxRecipientShare*minRate)
}

// isReturnBalanced reports whether the load permits a handover to peer, which is the preferred replica.
func (r *replica) isReturnBalanced(peer *replicaPeer) bool {
	inc := r.incarnation
	return !slices.Contains(r.getAssignedNodes(), inc.config.NodeID) ||
		shouldReturnShard(inc.balancer.requestRate, peer.session.peerLoad.requestRate, r.leadership.requestRate, inc.config.MinBalancedRate)
}

// balanceLoad runs on each tick.
func (inc *incarnation) balanceLoad() {
	if inc.config.TakeRequestCount == nil || inc.tickCount%loadSampleTicks != 0 {
		return
	}
	inc.sampleLoad(time.Now())
	if inc.tickCount >= inc.balancer.moveTick+moveCooldownTicks {
		inc.moveLeader()
	}
}

func (inc *incarnation) sampleLoad(now time.Time) {
	b := &inc.balancer
	elapsed := max(now.Sub(b.sampleTime), inc.config.TickInterval)
	b.sampleTime, b.nodeLoad = now, nodeLoad{acceptsLeaders: inc.closeDeadlineTick == 0 && inc.tickCount >= inc.catchUpTick+stableTicks}
	for _, r := range inc.replicas {
		b.acceptsLeaders = b.acceptsLeaders && r.stableSinceTick <= inc.tickCount
		if l := r.leadership; l != nil {
			l.requestRate = (l.requestRate + float64(inc.config.TakeRequestCount(int(r.shard)))/elapsed.Seconds()) / 2
			b.requestRate += l.requestRate
		}
	}
}

// moveLeader starts the worthwhile handover that lowers the peak most, if there is one.
func (inc *incarnation) moveLeader() {
	var bestReplica *replica
	var bestSession *session
	var bestPeakRate float64
	for _, r := range inc.replicas {
		// A new leader has not measured its shard yet.
		if !r.isReadyLeader() || !r.description.IsSettled || r.isSendingSnapshot() || !r.isHandoverAllowed() || inc.tickCount < r.leadership.startTick+moveCooldownTicks {
			continue
		}
		for _, peer := range r.peers {
			s := peer.session
			peakRate, isWorthwhile := getMovePeak(inc.balancer.requestRate, s.peerLoad.requestRate, r.leadership.requestRate, inc.config.MinBalancedRate)
			isBest := bestReplica == nil || peakRate < bestPeakRate || peakRate == bestPeakRate && s.peerLoad.requestRate < bestSession.peerLoad.requestRate
			if isWorthwhile && isBest && s.peerLoad.acceptsLeaders && r.getSuccessorMatch(peer) > 0 &&
				slices.Contains(r.configuration.Voters, s.peer) && slices.Contains(r.getAssignedNodes(), s.peer) {
				bestReplica, bestSession, bestPeakRate = r, s, peakRate
			}
		}
	}
	if bestReplica != nil {
		inc.config.Logger.Info("moving a leader to a less busy node", "shard_id", bestReplica.shard, "peer_node_id", bestSession.peer,
			"request_rate", int(inc.balancer.requestRate), "peer_request_rate", int(bestSession.peerLoad.requestRate), "shard_request_rate", int(bestReplica.leadership.requestRate))
		inc.balancer.moveTick = inc.tickCount
		bestReplica.startHandover(bestSession.peer)
	}
}
