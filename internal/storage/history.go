package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// An operator who gives up data forces a configuration, which starts a new history of the shard. Replicas of an earlier
// history can hold other committed entries at the same indexes, so none of them may take part in the new one:
//
//   - The generation of that configuration is the history's ID. Its terms start there, so no term repeats.
//   - A voter keeps a log without an entry of the history only while no other disk has started the history in its place.
//
// journal/bug-accept-loss-original-disk.md has the argument.

// historyGuard starts the histories of one replica, and keeps its log out of a history that it may contradict.
type historyGuard struct{ replica *replica }

// ForcedConfiguration is the argument of Node.ForceConfiguration.
type ForcedConfiguration struct {
	Shard int
	// ExpectedGeneration is the latest generation in the ShardStatus on which the caller has based its decision.
	ExpectedGeneration uint64
	// SecondVoter is a running node. It keeps its replica if that is of the same history. So does ThirdVoter, which is
	// zero unless Configuration.QuorumSize is 3.
	SecondVoter, ThirdVoter NodeID
	// RequestTime orders two forced configurations of which neither is based on the other. The later one wins.
	RequestTime time.Time
	// IsLoss makes the new history the LossID of this and every later Configuration.
	IsLoss bool
}

// ForceConfiguration makes this node and the given voters the only members of a shard, without a quorum. Writes that
// none of them holds are lost. Every other node deletes its replica when it learns of the change, and the new
// leader adds the assigned nodes again. The caller selects the reachable replica with the most recent log.
func (n *Node) ForceConfiguration(ctx context.Context, request ForcedConfiguration) error {
	if err := n.runInControlTask(ctx, func(inc *incarnation) error { return inc.forceConfiguration(request) }); err != nil {
		return fmt.Errorf("force the configuration of shard %d on node %d: %w", request.Shard, n.config.NodeID, err)
	}
	return nil
}

// ShardBootstrap is the argument of Node.BootstrapShard. Its first four fields are as in ForcedConfiguration.
type ShardBootstrap struct {
	Shard              int
	ExpectedGeneration uint64
	RequestTime        time.Time
	IsLoss             bool
	// IsNewCluster means that no disk of an earlier history exists. The shard then keeps history ID 0.
	IsNewCluster bool
	// AwaitsRestore is only stored, in this and every later Configuration.
	AwaitsRestore bool
}

// BootstrapShard starts an empty history of a shard whose status has IsAwaitingBootstrap. One of its nodes suffices.
func (n *Node) BootstrapShard(ctx context.Context, request ShardBootstrap) error {
	if err := n.runInControlTask(ctx, func(inc *incarnation) error { return inc.bootstrapShard(request) }); err != nil {
		return fmt.Errorf("bootstrap shard %d on node %d: %w", request.Shard, n.config.NodeID, err)
	}
	return nil
}

// AwaitsRestore returns the Configuration.AwaitsRestore of a hosted shard.
func (n *Node) AwaitsRestore(shard int) bool {
	return n.shards[shard].getStatus().Configuration.AwaitsRestore
}

// GetLossID returns the Configuration.LossID of a hosted shard.
func (n *Node) GetLossID(shard int) uint64 {
	return n.shards[shard].getStatus().Configuration.LossID
}

func (n *Node) runInControlTask(ctx context.Context, action func(*incarnation) error) error {
	if inc := n.current.Load(); inc != nil {
		result := make(chan error, 1)
		inc.events.pushItem(func() { result <- action(inc) })
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-inc.lifetime.Done():
		}
	}
	return errors.New("the disk has failed")
}

func (inc *incarnation) forceConfiguration(request ForcedConfiguration) error {
	r, voters := inc.replicas[uint32(request.Shard)], []NodeID{inc.config.NodeID, request.SecondVoter}
	if request.ThirdVoter != 0 {
		voters = append(voters, request.ThirdVoter)
	}
	switch {
	case !hasDistinctIDs(voters):
		return fmt.Errorf("parameter SecondVoter is %d and ThirdVoter is %d, expected the IDs of different other nodes",
			request.SecondVoter, request.ThirdVoter)
	case r == nil || r.log.last.Index == 0:
		return errors.New("the node has no data of the shard")
	//mutation:five.forcedVoterCount false
	case len(voters) < r.hosted.configuration.GetMinQuorumSize():
		return errors.New("parameter ThirdVoter is 0, but a quorum of the shard has 3 replicas")
	}
	slices.Sort(voters)
	next := &configuration{
		Position: storagepb.EncodePosition(r.log.last), ParentHistoryId: r.describeLog().GetHistoryID(), Voters: voters,
		AwaitsRestore: r.configuration.AwaitsRestore, LossId: r.configuration.LossId,
	}
	//mutation:five.forcedQuorum skip
	next.IsUnanimous = request.ThirdVoter != 0
	return r.history.startHistory(next, request.ExpectedGeneration, request.RequestTime, request.IsLoss)
}

func (inc *incarnation) bootstrapShard(request ShardBootstrap) error {
	r := inc.replicas[uint32(request.Shard)]
	if r == nil || !r.recovery.isAwaitingBootstrap {
		return errors.New("the node has no replica that awaits a bootstrap")
	}
	next := &configuration{
		Voters: r.configuration.Voters, IsUnanimous: r.configuration.IsUnanimous, BootstrapIncarnations: r.recovery.listIncarnations(),
		AwaitsRestore: request.AwaitsRestore,
	}
	if request.IsNewCluster && r.configuration.Generation == 0 {
		next.Generation, next.Members = 1, r.configuration.Members
		r.history.spreadConfiguration(next)
		return nil
	}
	return r.history.startHistory(next, request.ExpectedGeneration, request.RequestTime, request.IsLoss)
}

// startHistory completes next and spreads it.
func (h *historyGuard) startHistory(next *configuration, expectedGeneration uint64, requestTime time.Time, isLoss bool) error {
	r := h.replica
	inc, previous, knownGeneration := r.incarnation, r.configuration, r.hosted.configuration.Generation
	if knownGeneration != expectedGeneration {
		return fmt.Errorf("generation is %d, expected %d", knownGeneration, expectedGeneration)
	}
	next.Generation = max(max(knownGeneration, r.log.term)+recovery.MinHistoryStep, uint64(max(requestTime.UnixMicro(), 0)))
	next.HistoryId, next.PlacementVersion = next.Generation, previous.PlacementVersion
	if isLoss {
		next.LossId = next.HistoryId
	}
	for _, id := range next.Voters {
		member := findMember(previous, id)
		if member == nil {
			member = &storagepb.Member{Node: id, JoinGeneration: next.Generation}
		}
		next.Members = append(next.Members, member)
	}
	inc.config.Logger.Warn("forced a configuration; writes that only the other replicas held are lost",
		"shard_id", r.shard, "generation", next.Generation, "voters", next.Voters, "previous_voters", r.description.Voters)
	r.recovery.RebuildFloor = position{} // This log is now complete by definition. It is stored with next.
	h.spreadConfiguration(next)
	return nil
}

// spreadConfiguration adopts next, and sends it to the previous and the next members.
func (h *historyGuard) spreadConfiguration(next *configuration) {
	r := h.replica
	inc, previous := r.incarnation, r.configuration
	inc.learnConfiguration(r.hosted, next)
	inc.confirmHistory(r.hosted, next.HistoryId)
	for _, member := range slices.Concat(previous.Members, next.Members) {
		if member.Node != inc.config.NodeID {
			inc.getSession(member.Node).sendNotice(r.hosted)
		}
	}
}

// discardInheritedVotes ends a candidacy after the restart of a peer. One of three voters could otherwise win with the vote
// of that peer's previous disk, after the present one has verified its log.
func (h *historyGuard) discardInheritedVotes() {
	r := h.replica
	if r.raft == nil || !r.describeLog().IsInherited() {
		return
	}
	//mutation:five.inheritedVotes false
	if status := r.raft.BasicStatus(); status.RaftState == raft.StateCandidate {
		r.raiseTerm(status.GetTerm() + 1)
	}
}

// isLogUnverified reports whether peer may have started the history with another disk of this node. Until verifyLog
// excludes that, the replica accepts no Raft message, so peer has no acknowledgment from a replica that is then deleted.
func (h *historyGuard) isLogUnverified(peer *replicaPeer) bool {
	r := h.replica
	return r.describeLog().IsInherited() && peer.verifiedHistoryID != r.configuration.HistoryId
}

// verifyLog deletes the replica if peer has an entry of the history, and lacks the last committed entry of this log.
// Raft resolves every other difference between the two logs. After a restart that entry is the last flushed one, which peer
// may have truncated. It then reports the start of its log, and a match there implies one at every earlier index.
func (h *historyGuard) verifyLog(peer *replicaPeer, report *storagepb.StateReport) {
	r := h.replica
	historyID, commitIndex, entry := r.configuration.HistoryId, r.getCommitIndex(), report.RequestedEntry.DecodePosition()
	switch term, err := r.log.Term(entry.Index); {
	case entry.Index < commitIndex || (err != nil && entry.Index <= r.log.last.Index):
	case report.Last.GetTerm() > historyID && commitIndex > 0 && entry.Term != term:
		r.startDeletion()
	default:
		peer.verifiedHistoryID = historyID
	}
}
