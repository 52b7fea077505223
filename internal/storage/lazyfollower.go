package storage

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A quorum needs only half of the followers. A busy leader therefore sends its other followers their entries in batches, and
// asks them to confirm reads only with a batch or in a hedged request. journal/lazy-follower-batches.md has the measurements.
const (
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

// isLazy reports whether no request of the leader r is likely to wait for peer. A wrong answer costs only time.
func (peer *replicaPeer) isLazy(r *replica) bool {
	return r.partition.isBusy && r.leadership != nil && r.leadership.successor == 0 &&
		len(r.peers)+1 == r.configuration.GetVoterSet().GetReplicaCount() &&
		isLazyFollower(r.incarnation.config.NodeID, peer.session.peer, peer.session.isHealthy, r.peers)
}

// sendAppend delays an append without entries until the next tick. It announces a commit index or probes for a lost
// append, and the next append does both.
func (r *replica) sendAppend(peer *replicaPeer, message *raftpb.Message) {
	if slices.ContainsFunc(message.Entries, r.incarnation.config.isLargeEntry) || peer.session.needsFragments(message.Entries) {
		peer.flushAppends(r)
		peer.sendLargeAppend(r, message)
		return
	}
	peer.appends.AddAppend(message, func(joined *raftpb.Message) { r.sendRaftMessage(peer, joined) })
	switch {
	case !peer.appends.HasEntries():
	case peer.isLazy(r) && peer.appends.GetSizeBytes() < maxDelayedBytes:
		r.partition.lazyLeaders.addLeader(r)
	default:
		peer.flushAppends(r)
	}
}

func (peer *replicaPeer) flushAppends(r *replica) {
	peer.appends.Flush(func(joined *raftpb.Message) { r.sendRaftMessage(peer, joined) })
}

// lazyLeaders holds the leaders of a partition that have withheld a message. They send together, so that
// a follower receives one frame, and syncs once.
type lazyLeaders struct {
	replicas []*replica
	dueTime  time.Time
}

func (l *lazyLeaders) addLeader(r *replica) {
	if len(l.replicas) == 0 {
		l.dueTime = time.Now().Add(r.incarnation.config.Tuning.LazyFollowerDelay)
	}
	if !slices.Contains(l.replicas, r) {
		l.replicas = append(l.replicas, r)
	}
}

// sendDueMessages empties the set if its delay has passed.
func (l *lazyLeaders) sendDueMessages() {
	if len(l.replicas) == 0 || time.Now().Before(l.dueTime) {
		return
	}
	for _, r := range l.replicas {
		if r.isDeleted || r.leadership == nil {
			continue
		}
		for _, peer := range r.peers {
			if peer.flushAppends(r); len(r.leadership.readRounds) > 0 && peer.isLazy(r) {
				r.sendReadHeartbeat(peer)
			}
		}
	}
	l.replicas = slices.Delete(l.replicas, 0, len(l.replicas))
}
