package storage

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A loaded link whose delay has exceeded graceOnsetTicks adds graceDelayFactor times the excess to the election timeout, up to
// maxGraceTicks. journal/hot-and-saturated-nodes.md has the measurements.
const (
	graceOnsetTicks  = 1
	graceDelayFactor = 8
	maxGraceTicks    = 3 * electionTicks
	// graceDecaySamples is the time constant with which the peak delay is forgotten.
	graceDecaySamples = 20
	// A leader waits lastQuorumGraceTicks for a follower without which it has had no quorum for absenceTicks.
	lastQuorumGraceTicks, absenceTicks = 6 * electionTicks, 2 * electionTicks
)

// electionGrace extends the election timeout toward a peer that answers slowly, because an election would move all clocks, and
// a handover does not. To Raft it is a slow clock or a repeated message, so only progress depends on it.
type electionGrace struct {
	previousDelay, peakDelay time.Duration
	tickCount                uint64
}

// addDelay takes each sample of a link that is not silent. One long sample is a pause, and has no effect.
func (g *electionGrace) addDelay(delay, tickInterval time.Duration) {
	g.peakDelay = max(g.peakDelay-g.peakDelay/graceDecaySamples, min(delay, g.previousDelay))
	g.previousDelay = delay
	g.tickCount = min(uint64(graceDelayFactor*max(g.peakDelay-graceOnsetTicks*tickInterval, 0)/tickInterval), maxGraceTicks)
}

// isWithinGrace reports whether the present silence of peer does not yet count toward a timeout.
func (peer *replicaPeer) isWithinGrace() bool {
	s := peer.session
	return s.incarnation.tickCount <= peer.receiveTick+s.grace.tickCount
}

// isAwaitedForLastQuorum reports whether the next response of peer is late, and leader had no quorum without peer at its last one.
// The absent voters are probably down, so stepping down would only add an election. The wait is bounded, because they may be cut off from
// the leader alone, and its heartbeats would keep peer from electing one of them.
func (peer *replicaPeer) isAwaitedForLastQuorum(leader *replica) bool {
	tick := leader.incarnation.tickCount
	//mutation:electionGrace.lastQuorumBound false 3 of 3
	if peer.responseTick == 0 || tick <= peer.responseTick+heartbeatTicks || tick > peer.responseTick+lastQuorumGraceTicks {
		return false
	}
	//mutation:electionGrace.otherQuorum true
	return !leader.configuration.HasQuorum(func(id NodeID) bool {
		other := leader.findPeer(id)
		return other == nil || other != peer && other.receiveTick+absenceTicks > peer.responseTick
	})
}

// isQuorumSilent reports whether only isAwaitedForLastQuorum has kept leader from stepping down. The other voters may have elected a successor.
func isQuorumSilent(leader *replica) bool {
	return slices.ContainsFunc(leader.peers, func(peer *replicaPeer) bool {
		//mutation:electionGrace.silentQuorum false 1 of 2
		return leader.incarnation.tickCount > peer.receiveTick+peer.session.grace.tickCount+absenceTicks && peer.isAwaitedForLastQuorum(leader)
	})
}

// repeatHeartbeatResponses keeps a leader whose quorum is slow from stepping down. A response without a context confirms no read.
func repeatHeartbeatResponses(leader *replica) {
	self := leader.incarnation.config.NodeID
	for _, peer := range leader.peers {
		isSilent := leader.incarnation.tickCount > peer.receiveTick+heartbeatTicks
		//mutation:electionGrace.leader replace peer.isWithinGrace() => false
		//mutation:electionGrace.lastQuorum replace peer.isAwaitedForLastQuorum(leader) => false
		if isSilent && peer.isWithinGrace() || peer.isAwaitedForLastQuorum(leader) {
			leader.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(peer.session.peer), To: &self, Term: new(leader.leadership.term)})
		}
	}
}
