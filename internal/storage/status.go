package storage

// Role is the state of one replica.
type Role string

const (
	// RoleFailed means that the disk failed and the node is trying to reopen it.
	RoleFailed Role = "failed"
	// RoleRecovering means that the replica has not yet established that its state is current. It
	// does not vote, serve or count toward a quorum.
	RoleRecovering Role = "recovering"
	// RoleFollower is a voting replica that is not the leader.
	RoleFollower Role = "follower"
	// RoleLeader is the Raft leader.
	RoleLeader Role = "leader"
)

// ShardStatus describes this node's replica of one shard.
type ShardStatus struct {
	Shard  int
	Role   Role
	Leader NodeID // Zero if unknown.
	// IsReadyLeader reports that this node serves requests for the shard.
	IsReadyLeader bool
	Term          uint64
	CommitIndex   uint64
	AppliedIndex  uint64
	// WaitingFor lists the nodes whose answer a recovering replica lacks.
	WaitingFor []NodeID
}

// Status describes a node. It is at most a few ticks old.
type Status struct {
	// Shards lists the hosted shards in ascending order.
	Shards []ShardStatus
	// DiskError describes the failure that currently keeps the node out of service, if any.
	DiskError string
	// LogBytes and EngineBytes are the disk space in use.
	LogBytes, EngineBytes int64
	// DiskFailureCount and InstalledSnapshotCount count events since Open.
	DiskFailureCount, InstalledSnapshotCount uint64
}
