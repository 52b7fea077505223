package storage

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// The replicas of a shard without requests become quiescent: they take no ticks, and one empty frame per peer replaces the
// heartbeats of all such shards. To Raft that is a slow clock, so only progress depends on these rules. journal/quiescent-shards.md
// has the argument and the measurements.
const (
	// requestFreeTicks is short, because the agent of an idle shard still writes every two seconds.
	requestFreeTicks = 2
	// A quiescent leader sends a heartbeat after maxQuiescentTicks. Its followers expect it within electionTicks more.
	maxQuiescentTicks = 10 * electionTicks
	// quiescentSilenceTicks without a frame from a peer resume the replicas that depend on it, before their election timeout.
	quiescentSilenceTicks = 2*heartbeatTicks + 1
)

var quiescenceFeature = version.Feature{Name: "quiescent shards", Version: 5}

// quiescence suspends and resumes the ticks of one replica. The leader proposes it with a flag in its heartbeats, and each
// follower accepts it with the same flag in its response. Any other message from a peer revokes that peer's flag.
type quiescence struct {
	replica     *replica
	isSuspended bool
	// requestTick is the tick of the last request.
	requestTick uint64
	// silentSinceTick is zero, or the tick of the leader's last frame before the silence that has resumed this follower.
	silentSinceTick uint64
}

// suspension lets a tick skip a replica without loading its memory. It applies only to that replica, and before endTick.
type suspension struct {
	replica *replica
	endTick uint64
}

// hasNoWork reports whether ticks would only exchange heartbeats.
func (q *quiescence) hasNoWork() bool {
	r := q.replica
	inc, lastIndex := r.incarnation, r.log.last.Index
	isSettled := r.isVoter && r.recovery.IsCaughtUp && r.description.IsStable && r.log.applied.Index == lastIndex &&
		len(r.unsynced)+r.queuedApplyCount+r.queuedChunkBytes == 0 && !r.applier.receiver.isStaging()
	if !isSettled || inc.tickCount < q.requestTick+requestFreeTicks || !inc.config.VersionGate.PermitsFeature(quiescenceFeature) {
		return false
	}
	if r.leadership == nil {
		return !r.isPreferred // The preferred replica asks for the leadership.
	}
	isBehind := func(peer *replicaPeer) bool { return peer.transfer != nil || r.getSuccessorMatch(peer) != lastIndex }
	return r.isReadyLeader() && r.leadership.plannedSuccessor == 0 && r.hosted.requests.getPendingCount() == 0 &&
		!slices.ContainsFunc(r.peers, isBehind) && len(r.listAssignedNonMembers()) == 0
}

// shouldFlag returns storagepb.RaftMessage.IsQuiescent for a message of Raft.
func (q *quiescence) shouldFlag(peer *replicaPeer, message *raftpb.Message) bool {
	isAnswer := message.GetType() == raftpb.MsgHeartbeatResp && peer.quiescentTick != 0
	return (message.GetType() == raftpb.MsgHeartbeat || isAnswer) && len(message.Context) == 0 && q.hasNoWork()
}

// observeMessage precedes the handling of each Raft message from peer.
func (q *quiescence) observeMessage(peer *replicaPeer, message *storagepb.RaftMessage) {
	q.resumeTicks()
	if peer.quiescentTick = 0; message.IsQuiescent {
		peer.quiescentTick = q.replica.incarnation.tickCount
	}
}

// dependsOn reports whether peer leads or follows this replica.
func (q *quiescence) dependsOn(peer *replicaPeer) bool {
	return q.replica.leadership != nil || q.replica.leader == peer.session.peer
}

// trySuspend reports whether the current tick and the following ones are skipped. Only the control task calls it.
func (q *quiescence) trySuspend() bool {
	r := q.replica
	inc := r.incarnation
	flagTick, isAgreed := inc.tickCount, r.leader != 0
	for _, peer := range r.peers {
		if q.dependsOn(peer) {
			flagTick = min(flagTick, peer.quiescentTick)
			isAgreed = isAgreed && inc.tickCount < peer.session.receiveTick+quiescentSilenceTicks
		}
	}
	endTick := flagTick + maxQuiescentTicks
	if r.leadership == nil {
		endTick += electionTicks
	}
	if flagTick == 0 || !isAgreed || inc.tickCount >= endTick || !q.hasNoWork() {
		if r.leadership == nil {
			q.revokeFlags()
		}
		return false
	}
	q.isSuspended, inc.suspensions[r.shard] = true, suspension{replica: r, endTick: endTick}
	for _, peer := range r.peers {
		peer.deferredHeartbeatResponse = nil
		peer.session.keepAliveTick = max(peer.session.keepAliveTick, endTick)
	}
	return true
}

// revokeFlags resumes the peers that may be suspended, because this replica has work or has ceased to lead.
func (q *quiescence) revokeFlags() {
	r := q.replica
	for _, peer := range r.peers {
		if peer.quiescentTick != 0 {
			peer.quiescentTick = 0
			r.sendEncoded(peer, &storagepb.RaftMessage{Shard: r.shard, Type: int32(raftpb.MsgHeartbeatResp), Term: r.log.term})
		}
	}
}

// getReceiveTick is replicaPeer.receiveTick, for which each frame of a peer counts during a suspension of either replica.
func (q *quiescence) getReceiveTick(peer *replicaPeer) uint64 {
	isPeerSuspended := peer.quiescentTick != 0 && q.replica.incarnation.tickCount < peer.quiescentTick+maxQuiescentTicks
	if (!q.isSuspended && !isPeerSuspended) || !q.dependsOn(peer) {
		return peer.receiveTick
	}
	peer.session.mutex.Lock()
	defer peer.session.mutex.Unlock()
	return max(peer.receiveTick, peer.session.receiveTick)
}

// resumeTicks also advances the timestamps that the skipped ticks would have advanced.
func (q *quiescence) resumeTicks() {
	if !q.isSuspended {
		return
	}
	r := q.replica
	for _, peer := range r.peers {
		peer.receiveTick = q.getReceiveTick(peer)
	}
	tick := r.incarnation.tickCount
	q.isSuspended, r.incarnation.suspensions[r.shard], r.handovers.applyProgressTick = false, suspension{}, tick
	if r.leadership != nil {
		r.leadership.quorumMonitor.commitTick, r.leadership.quorumMonitor.quorumTick = tick, tick
	}
}

// observeLeaderFrames lets the first frame after a silence count as a heartbeat, because the leader stays suspended until
// it has the revocation. leader may be nil.
func (q *quiescence) observeLeaderFrames(leader *replicaPeer) {
	//mutation:quiescence.endOfSilence false 1 of 4
	if leader != nil && q.silentSinceTick != 0 && leader.receiveTick == q.silentSinceTick && leader.session.receiveTick > q.silentSinceTick {
		leader.receiveTick, q.silentSinceTick = leader.session.receiveTick, 0
	}
}

// tickReplicas runs a tick on the replicas that are not suspended, and lists them in activeReplicas.
func (inc *incarnation) tickReplicas() {
	for _, s := range inc.sessions {
		if inc.tickCount > s.keepAliveTick {
			continue
		}
		//mutation:quiescence.keepAlive false
		if inc.tickCount%heartbeatTicks == 0 {
			s.getFrame(0)
		}
		//mutation:quiescence.silence false
		if inc.tickCount == s.receiveTick+quiescentSilenceTicks {
			s.resumeReplicas()
		}
	}
	inc.activeReplicas = slices.Delete(inc.activeReplicas, 0, len(inc.activeReplicas))
	for shard, r := range inc.replicas {
		s := inc.suspensions[shard]
		//mutation:quiescence.knownCommit false 3 of 3
		if s.replica != r || inc.tickCount >= s.endTick || inc.config.KnownCommits.HasChanged(int(shard)) {
			r.handleTick()
			inc.activeReplicas = append(inc.activeReplicas, r)
		}
	}
}

// resumeReplicas resumes those that depend on the peer.
func (s *peerSession) resumeReplicas() {
	for _, r := range s.incarnation.replicas {
		if peer := r.findPeer(s.peer); peer != nil && r.quiescence.dependsOn(peer) && r.quiescence.isSuspended {
			r.quiescence.resumeTicks()
			r.quiescence.silentSinceTick = s.receiveTick
		}
	}
}
