package storage

import (
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee/internal/storage/storagepb"
)

// Role is the state of one replica.
type Role string

const (
	// RoleFailed means that the disk hangs, or that it failed and the node is trying to reopen it.
	RoleFailed Role = "failed"
	// RoleRecovering means that the replica has not yet established that its state is current, or that it
	// has no vote while a voter is missing. The shard does not yet tolerate the loss of another replica.
	RoleRecovering Role = "recovering"
	// RoleFollower is a voting replica that is not the leader.
	RoleFollower Role = "follower"
	// RoleLearner receives the log beside a full set of voters: it is being added or removed.
	RoleLearner Role = "learner"
	// RoleLeader is the Raft leader.
	RoleLeader Role = "leader"
)

func (r *replica) getRole() Role {
	hasFullVote := isFullVoter(r.configuration, r.incarnation.config.NodeID)
	switch {
	case r.leadership != nil:
		return RoleLeader
	case !hasFullVote && r.configuration.GetVoterSet().IsComplete() && r.configuration.GetOutgoingVoterSet().IsComplete():
		return RoleLearner
	case !hasFullVote || !r.recovery.IsCaughtUp:
		return RoleRecovering
	default:
		return RoleFollower
	}
}

// ShardStatus describes this node's replica of one shard.
type ShardStatus struct {
	Shard  int
	Role   Role
	Leader NodeID // Zero if unknown.
	// IsReadyLeader reports that this node serves requests for the shard.
	IsReadyLeader bool
	// IsQuorumStalled means that this leader cannot commit, because too few voters acknowledge its entries.
	IsQuorumStalled bool
	Term            uint64
	CommitIndex     uint64
	AppliedIndex    uint64
	// FirstIndex is the index of the oldest entry that the Raft log retains.
	FirstIndex uint64
	// LastTerm and LastIndex identify the last entry of the Raft log.
	LastTerm, LastIndex uint64
	// IsIncomplete means that the replica has lost its data, and has not been rebuilt yet.
	IsIncomplete bool
	// IsUnconfirmedCopy means that the node found the files to be copies at any start, and that the replica has not caught up since.
	IsUnconfirmedCopy bool
	// AssumesNoDiskRollback is the value of Placement.AssumesNoDiskRollback that the replica has synced.
	AssumesNoDiskRollback bool
	// IsQuorumIncomplete means that a majority of the voters is incomplete, so acknowledged writes may be lost.
	// The shard waits until one of them has its data again, or for Node.ForceConfiguration.
	IsQuorumIncomplete bool
	// LacksKnownCommit means that the log lacks a commit of Config.KnownCommits, so that the replica cannot lead. If that holds
	// for all voters, the shard waits as with IsQuorumIncomplete. It is false while a leader is known.
	LacksKnownCommit bool
	// WaitingFor lists the nodes whose answer a recovering replica lacks.
	WaitingFor []NodeID
	// IsAwaitingBootstrap means that no voter has data, and that the replica waits for Config.MayStartEmpty or Node.BootstrapShard.
	IsAwaitingBootstrap bool
	// Configuration is the latest committed membership that this replica has adopted.
	Configuration Configuration
	// SupersedingConfiguration is set while the node knows of a later history, but of no replica with its data.
	SupersedingConfiguration *Configuration
	// Progress describes the other replicas. It is nil unless this replica is the leader.
	Progress []ReplicaProgress

	isQuorumSilent bool
}

func newFailedStatus(previous ShardStatus) ShardStatus {
	return ShardStatus{Shard: previous.Shard, Role: RoleFailed, Configuration: previous.Configuration}
}

// Status describes a node. It is at most a few ticks old.
type Status struct {
	// Shards lists the hosted shards in ascending order.
	Shards []ShardStatus
	// DiskError describes the failure that currently keeps the node out of service, if any.
	DiskError string
	// RecurringDiskError describes a failure that has recurred, until the disk has worked for long enough to count as healthy.
	RecurringDiskError string
	// SnapshotError describes a snapshot that waits for disk space, if any does.
	SnapshotError string
	// ReservableBytes is the disk space that further snapshots can reserve.
	ReservableBytes int64
	// ShardBytes has the size of each replica that has data or a reservation, and does not wait for disk space.
	ShardBytes map[uint32]int64
	// HasUnverifiedFiles means that some table files have not been verified since the disk was opened.
	HasUnverifiedFiles bool
	// LogBytes and EngineBytes are the disk space in use. LogBytes counts whole segments.
	LogBytes, EngineBytes int64
	// DiskFailureCount and InstalledSnapshotCount count events since Open.
	DiskFailureCount, InstalledSnapshotCount uint64
}

// GetLeader returns the leader of a hosted shard, or zero if it is unknown.
func (n *Node) GetLeader(shard int) NodeID {
	if shard < 0 || shard >= len(n.shards) {
		return 0
	}
	return n.shards[shard].getStatus().Leader
}

// GetHistoryID returns the Configuration.HistoryID of a hosted shard.
func (n *Node) GetHistoryID(shard int) uint64 {
	return n.shards[shard].getStatus().Configuration.HistoryID
}

// IsQuorumSilent reports whether the node still leads shard, although it has not heard a quorum for two election timeouts.
func (n *Node) IsQuorumSilent(shard int) bool { return n.shards[shard].isQuorumSilent.Load() }

// GetStatus returns the state of the node and its replicas.
func (n *Node) GetStatus() Status {
	status := Status{DiskFailureCount: n.diskFailureCount.Load(), InstalledSnapshotCount: n.installedSnapshotCount.Load()}
	hangError, isCatchingUp := n.hangError.Load(), false
	for _, hosted := range n.shards {
		shardStatus := hosted.getStatus()
		if shardStatus.Role == "" {
			continue
		}
		if hangError != nil {
			shardStatus = newFailedStatus(shardStatus)
		}
		isCatchingUp = isCatchingUp || (shardStatus.Role != RoleLeader && shardStatus.Role != RoleFollower)
		status.Shards = append(status.Shards, shardStatus)
	}
	if err := cmp.Or(hangError, n.diskError.Load()); err != nil {
		status.DiskError = (*err).Error()
	}
	status.RecurringDiskError = n.failures.describeRecurringFailure(minProbationTimeoutCount*n.config.RequestTimeout, isCatchingUp)
	n.diskMutex.RLock()
	defer n.diskMutex.RUnlock()
	if current := n.current.Load(); current != nil {
		status.LogBytes = int64(current.log.GetUsage().SegmentCount) * n.config.LogSegmentBytes
		status.EngineBytes, status.HasUnverifiedFiles = current.engine.GetDiskBytes(), current.hasUnverifiedFiles.Load()
		n.addSpaceStatus(&status, current.space)
		for index := range status.Shards { // The records can end while a replica is idle and publishes nothing.
			status.Shards[index].AssumesNoDiskRollback = status.Shards[index].AssumesNoDiskRollback && !current.durableRecords.isUnavailable.Load()
		}
	}
	return status
}

// HashReplica reads this node's whole replica of shard, and returns a hash of its keys, versions and
// values. Replicas with the same appliedIndex must have the same hash.
func (n *Node) HashReplica(shard int) (appliedIndex, hash uint64, err error) {
	n.diskMutex.RLock()
	defer n.diskMutex.RUnlock()
	var r *replica
	if shard >= 0 && shard < len(n.shards) {
		r = n.shards[shard].replica.Load()
	}
	if r == nil || r.incarnation != n.current.Load() {
		return 0, 0, newUnavailableError(shard, "this node has no open replica")
	}
	digest := xxhash.New()
	err = r.applier.readSnapshot(func(chunk *storagepb.SnapshotChunk) bool {
		appliedIndex = chunk.State.GetApplied().GetIndex()
		for _, record := range chunk.Records {
			_, _ = digest.Write(binary.AppendUvarint(encodeMessage(record), uint64(record.SizeVT())))
		}
		return true
	})
	return appliedIndex, digest.Sum64(), err
}

func (s *hostedShard) getStatus() ShardStatus {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	return s.status
}

// publishStatus opens or closes the shard for requests, and reports a change of leader.
func (s *hostedShard) publishStatus(status ShardStatus, config *Config) {
	s.statusMutex.Lock()
	previous := s.status
	if status.IsReadyLeader != previous.IsReadyLeader {
		s.requests.setAccepting(status.IsReadyLeader)
	}
	if status.isQuorumSilent != previous.isQuorumSilent {
		s.isQuorumSilent.Store(status.isQuorumSilent)
	}
	s.status = status
	s.statusMutex.Unlock()
	if status.Leader != previous.Leader || status.IsReadyLeader != previous.IsReadyLeader {
		config.Logger.Debug("shard leader changed", "shard_id", status.Shard, "leader", status.Leader, "term", status.Term, "is_ready_leader", status.IsReadyLeader)
		config.OnLeaderChange(status.Shard, status.Leader, status.IsReadyLeader)
	}
}
