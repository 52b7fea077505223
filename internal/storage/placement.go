package storage

import (
	"fmt"
	"slices"
)

// Placement is one version of the table that assigns shards to nodes. It is advice: the leader of each
// shard changes its Raft configuration step by step until the voters are the assigned nodes.
type Placement struct {
	// Version orders the tables. A leader does not undo the changes that a later table caused.
	Version uint64
	// Shards is indexed by shard.
	Shards []Assignment
	// AssumesNoDiskRollback lets any intact majority of a shard serve, as in standard Raft. It is off by default, since
	// one restored disk image can then lose writes. Set it where no node can start on an earlier state of its disk.
	// journal/assume-no-disk-rollback.md has the measurements.
	AssumesNoDiskRollback bool
}

// Assignment is the entry of one shard in a Placement.
type Assignment struct {
	// Replicas lists the three or five desired voters, with the preferred leader first.
	Replicas []NodeID
	// Configuration is the latest Configuration.Encoded that any node has reported, or nil. It lets a node
	// with an old or empty disk find the shard although its former peers are gone.
	Configuration []byte
	// PausedTarget is the target of a paused move, or zero. It accepts no snapshot of the shard.
	PausedTarget NodeID
	// AvoidedLeaders lists the nodes that lead the shard only while no other replica is fit to.
	AvoidedLeaders []NodeID
}

// Configuration is a committed membership of a shard's Raft group. Its slices must not be modified.
type Configuration struct {
	// Generation increases with each change. Generation 0 is the shard's entry in Config.Replicas.
	Generation uint64
	// HistoryID is 0 until an operator gives up data of the shard, and increases each time. It never repeats.
	HistoryID uint64
	// Voters and Learners are in ascending order.
	Voters, Learners []NodeID
	// QuorumSize is the least number of replicas that have each commit.
	QuorumSize int
	// IsStable means that no move is in progress: there are no learners, and no voter is missing.
	IsStable bool
	// AwaitsRestore is that of the shard's last ShardBootstrap.
	AwaitsRestore bool
	// LossID is the latest HistoryID whose request had IsLoss, or 0.
	LossID uint64
	// Encoded is the value for Assignment.Configuration. It is nil in generation 0.
	Encoded []byte
}

// HasLaterHistoryThan reports whether c has a higher HistoryID than encoded, which is nil or another Encoded.
func (c Configuration) HasLaterHistoryThan(encoded []byte) bool {
	other, _ := decodeConfiguration(encoded)
	return c.HistoryID > other.GetHistoryId()
}

// ReplicaProgress is what a leader knows of another replica of its shard.
type ReplicaProgress struct {
	Node NodeID
	// IsLive means that it has answered within the election timeout.
	IsLive bool
	// IsCurrent means that it is live and its log is near the leader's.
	IsCurrent  bool
	MatchIndex uint64
	// SnapshotBytes is the acknowledged part of the snapshot that it is receiving, or zero.
	SnapshotBytes int64
}

// placementTable is a validated Placement.
type placementTable struct {
	Placement
	// configurations holds each decoded Assignment.Configuration, or nil.
	configurations []*configuration
}

// getVersion returns 0 for nil, which stands for Config.Replicas.
func (t *placementTable) getVersion() uint64 {
	if t == nil {
		return 0
	}
	return t.Version
}

// SetPlacement replaces the node's table, unless that has a higher Version. It does not block. The
// caller must not modify placement afterwards.
func (n *Node) SetPlacement(placement Placement) error {
	table, err := n.config.newPlacementTable(placement)
	if err != nil {
		return fmt.Errorf("set placement version %d: %w", placement.Version, err)
	}
	for {
		previous := n.placement.Load()
		if (previous != nil && previous.Version > table.Version) || n.placement.CompareAndSwap(previous, table) {
			return nil
		}
	}
}

// followPlacement runs on each tick.
func (inc *incarnation) followPlacement() {
	table := inc.node.placement.Load()
	if table == inc.placement {
		return
	}
	inc.placement = table
	for shard, committed := range table.configurations {
		inc.learnConfiguration(inc.node.shards[shard], committed)
	}
	for _, r := range inc.replicas {
		r.quiescence.resumeTicks()
		r.updatePreference()
	}
}

// isMovePaused reports whether this node is the Assignment.PausedTarget. It is safe for concurrent use.
func (r *replica) isMovePaused() bool {
	table := r.incarnation.node.placement.Load()
	return table != nil && table.Shards[r.shard].PausedTarget == r.incarnation.config.NodeID
}

func (r *replica) updatePreference() {
	var avoided []NodeID
	if table := r.incarnation.placement; table != nil {
		avoided = table.Shards[r.shard].AvoidedLeaders
	}
	r.preference = newLeaderPreference(r.getAssignedNodes(), avoided)
	r.isPreferred = r.preference.preferred == r.incarnation.config.NodeID
}

func (c *Config) newPlacementTable(placement Placement) (*placementTable, error) {
	table := &placementTable{Placement: placement, configurations: make([]*configuration, len(placement.Shards))}
	if len(placement.Shards) != len(c.Replicas) {
		return nil, fmt.Errorf("parameter Shards has %d elements, expected %d", len(placement.Shards), len(c.Replicas))
	}
	for shard, assignment := range placement.Shards {
		nodes, initial := assignment.Replicas, c.Replicas[shard]
		expectedCounts := []int{defaultReplicaCount, maxReplicaCount}
		if len(initial) == 1 {
			expectedCounts = []int{1}
		}
		if !slices.Contains(expectedCounts, len(nodes)) || !hasDistinctIDs(nodes) {
			return nil, fmt.Errorf("parameter Shards[%d].Replicas is %v, expected %v distinct positive node IDs", shard, nodes, expectedCounts)
		}
		if len(initial) == 1 && nodes[0] != initial[0] {
			return nil, fmt.Errorf("parameter Shards[%d].Replicas is %v, but a shard with the single replica %d cannot move", shard, nodes, initial[0])
		}
		if c.Network == nil && len(initial) > 1 && slices.Contains(nodes, c.NodeID) {
			return nil, fmt.Errorf("parameter Shards[%d].Replicas is %v, but Network is nil", shard, nodes)
		}
		if len(assignment.Configuration) > 0 {
			var err error
			if table.configurations[shard], err = decodeConfiguration(assignment.Configuration); err != nil {
				return nil, fmt.Errorf("parameter Shards[%d].Configuration: %w", shard, err)
			}
		}
	}
	return table, nil
}

func hasDistinctIDs(nodes []NodeID) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(nodes)))) == len(nodes) && !slices.Contains(nodes, 0)
}
