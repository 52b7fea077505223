package storage

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A quorum needs only one follower. On a busy node, the messages between a leader and its other
// follower therefore wait for a frame that must be sent anyway, which halves the packets of Raft.
// journal/relays.md has the measurements.
const (
	noFrameDue      = time.Duration(math.MaxInt64)
	maxDelayedBytes = 64 << 10
	// maxSilentTicks is how long a node may send no frame and still count as healthy.
	maxSilentTicks = 2
)

// updateHealth runs on each tick.
func (s *peerSession) updateHealth() {
	s.isHealthy = s.peerLoad.acceptsLeaders && s.incarnation.tickCount <= s.receiveTick+maxSilentTicks
}

// isLazyFollower reports whether leader should form its quorums with other, and not with follower. Between
// healthy ones it takes the next on the ring of IDs, so in a group of three every link has one urgent direction.
func isLazyFollower(leader, follower, other NodeID, isFollowerHealthy, isOtherHealthy bool) bool {
	return isOtherHealthy && (!isFollowerHealthy || other-leader < follower-leader)
}

// canDelay reports whether no request is likely to wait for message. Both ends of a link decide alone, and
// a wrong decision costs only time.
func (r *replica) canDelay(peer *replicaPeer, message *storagepb.RaftMessage) bool {
	inc := r.incarnation
	if !r.partition.isBusy || len(r.peers) != 2 {
		return false
	}
	other := r.peers[0]
	if other == peer {
		other = r.peers[1]
	}
	self, isOtherHealthy := inc.config.NodeID, other.isVoter && other.session.isHealthy
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		return isLazyFollower(self, peer.session.peer, other.session.peer, peer.session.isHealthy, isOtherHealthy) ||
			len(message.Entries) == 0 && len(message.Context) == 0
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		return isLazyFollower(peer.session.peer, self, other.session.peer, inc.balancer.acceptsLeaders, isOtherHealthy)
	}
	return false
}

// flushDueFrame sends the frame, or returns how much longer all its messages can wait.
func (s *peerSession) flushDueFrame() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.frame != nil && !s.isFrameUrgent && s.frameBytes < maxDelayedBytes {
		if s.delayedSince.IsZero() {
			s.delayedSince = time.Now()
		}
		if remaining := s.incarnation.config.Tuning.LazyFollowerDelay - time.Since(s.delayedSince); remaining > 0 {
			return remaining
		}
	}
	s.flushFrame()
	return noFrameDue
}
