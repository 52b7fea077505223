package storage

import "slices"

const (
	// A link stalls if a round trip spans stallRoundTripTicks, or if the peer sends nothing for stallSilenceTicks.
	// Both count this node's ticks, so that its own pause is no stall.
	stallRoundTripTicks = 2*heartbeatTicks + 1
	stallSilenceTicks   = maxFrameIntervalTicks + electionTicks
	// A link that stalls again within unstableLinkTicks is unstable until that long after its last stall.
	unstableLinkTicks = 20 * electionTicks
)

// stallHistory detects a link that stalls repeatedly, as TCP does under packet loss. Between two stalls,
// its peer is a healthy follower.
type stallHistory struct {
	// lastTick is the last tick of the latest stall, or zero.
	lastTick   uint64
	isRepeated bool
}

// recordStall treats calls that are less than stallRoundTripTicks apart as one stall.
func (h *stallHistory) recordStall(tick uint64) {
	if h.lastTick != 0 && tick >= h.lastTick+stallRoundTripTicks {
		h.isRepeated = tick < h.lastTick+unstableLinkTicks
	}
	h.lastTick = tick
}

func (h *stallHistory) isUnstable(tick uint64) bool {
	return h.lastTick != 0 && tick < h.lastTick+stableTicks || h.isRepeated && tick < h.lastTick+unstableLinkTicks
}

// monitorLinks runs on each tick.
func (inc *incarnation) monitorLinks() {
	inc.tickTimestamps[inc.tickCount%stallRoundTripTicks] = inc.balancer.getTimestamp()
	for _, s := range inc.sessions {
		if s.receiveTick != 0 && inc.tickCount > s.receiveTick+stallSilenceTicks {
			s.stalls.recordStall(inc.tickCount)
		}
	}
}

// detectLateEcho requires the session's mutex.
func (s *peerSession) detectLateEcho(echoTimeUs uint64) {
	if inc := s.incarnation; echoTimeUs != 0 && echoTimeUs < slices.Min(inc.tickTimestamps[:]) {
		s.stalls.recordStall(inc.tickCount)
	}
}

// hasUnstableLink reports whether the link to peer is unstable while that to another voter is not. If all
// are unstable, the fault may be this node's, which then must not keep the leadership.
func (r *replica) hasUnstableLink(peer *replicaPeer) bool {
	tick := r.incarnation.tickCount
	return peer.session.stalls.isUnstable(tick) &&
		slices.ContainsFunc(r.peers, func(other *replicaPeer) bool { return other.isVoter && !other.session.stalls.isUnstable(tick) })
}
