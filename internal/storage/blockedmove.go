package storage

import "slices"

// A new replica joins Raft only with the reports of all voters, and receives data only from the leader. So a voter that
// is leaving, and that cannot exchange messages with its replacement, loses its leadership and its vote.
// journal/bug-move-cut-link.md has the argument.

// blockedInterval is the latest period during which an assigned learner lacked the report of one voter, and no other.
type blockedInterval struct{ startTick, endTick uint64 }

func (m *movePlanner) recordAwaitedNode(learner *replicaPeer, awaited NodeID) {
	r := m.replica
	voter, tick, assigned := r.findPeer(awaited), r.incarnation.tickCount, r.getAssignedNodes()
	if voter == nil || slices.Contains(assigned, awaited) || !slices.Contains(assigned, learner.session.peer) {
		return
	}
	if voter.blockedInterval.endTick == 0 || tick > voter.blockedInterval.endTick+contactTicks {
		voter.blockedInterval.startTick = tick
	}
	voter.blockedInterval.endTick = tick
}

// isBlockingMove stays true for contactTicks after the learner's last report, so that the learner joins before peer votes again.
func (m *movePlanner) isBlockingMove(peer *replicaPeer) bool {
	return peer != nil && peer.blockedInterval.endTick >= peer.blockedInterval.startTick+leavingTimeoutTicks &&
		m.replica.incarnation.tickCount <= peer.blockedInterval.endTick+contactTicks
}

// isReplacementSilent reports whether this leader is leaving, and has had no Raft message from an assigned learner for leavingTimeoutTicks.
func (m *movePlanner) isReplacementSilent() bool {
	r := m.replica
	assigned := r.getAssignedNodes()
	return !slices.Contains(assigned, r.incarnation.config.NodeID) && slices.ContainsFunc(r.peers, func(peer *replicaPeer) bool {
		return !peer.isVoter && slices.Contains(assigned, peer.session.peer) &&
			r.incarnation.tickCount > max(peer.receiveTick, peer.startTick, r.leadership.startTick)+leavingTimeoutTicks
	})
}
