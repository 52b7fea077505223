package storage

import (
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

// repeatHeartbeatResponses keeps a leader whose quorum is slow from stepping down. A response without a context confirms no read.
func repeatHeartbeatResponses(leader *replica) {
	self := leader.incarnation.config.NodeID
	for _, peer := range leader.peers {
		//mutation:electionGrace.leader false 1 of 2
		if peer.isWithinGrace() && leader.incarnation.tickCount > peer.receiveTick+heartbeatTicks {
			leader.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(peer.session.peer), To: &self, Term: new(leader.leadership.term)})
		}
	}
}
