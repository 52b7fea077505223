package storage

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// A quorum needs only half of the followers. On a busy node, the messages between a leader and its other
// followers therefore wait for a frame that must be sent anyway, which halves the packets of Raft.
// journal/relays.md has the measurements.
const (
	noFrameDue      = time.Duration(math.MaxInt64)
	maxDelayedBytes = 64 << 10
	// maxSilentTicks is how long a node may send no frame and still count as healthy.
	maxSilentTicks = 2
)

// updateHealth runs on each tick.
func (s *peerSession) updateHealth() {
	s.isHealthy = s.peerLoad.acceptsLeaders && !s.link.IsUnstable() && s.incarnation.tickCount <= s.receiveTick+maxSilentTicks
}

// isLazyFollower reports whether leader should form its quorums with other peers than follower. Among healthy ones
// it takes the next on the ring of IDs, so every link has one urgent direction.
func isLazyFollower(leader, follower NodeID, isFollowerHealthy bool, peers []*replicaPeer) bool {
	preferredCount := 0
	for _, other := range peers {
		id := other.session.peer
		isEligible := id != leader && id != follower && other.isVoter && other.session.isHealthy
		if isEligible && (!isFollowerHealthy || id-leader < follower-leader) {
			preferredCount++
		}
	}
	return preferredCount >= len(peers)/2
}

// canDelay reports whether no request is likely to wait for message. Both ends of a link decide alone, and
// a wrong decision costs only time.
func (r *replica) canDelay(peer *replicaPeer, message *storagepb.RaftMessage) bool {
	inc := r.incarnation
	if !r.partition.isBusy || len(r.peers)+1 != r.configuration.GetVoterSet().GetReplicaCount() {
		return false
	}
	self := inc.config.NodeID
	switch raftpb.MessageType(message.Type) {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		return isLazyFollower(self, peer.session.peer, peer.session.isHealthy, r.peers) ||
			len(message.Entries) == 0 && len(message.Context) == 0
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		return isLazyFollower(peer.session.peer, self, inc.balancer.acceptsLeaders, r.peers)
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
