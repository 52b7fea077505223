package admin

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// Membership is the part of a ClusterStatus that describes the placement table.
type Membership struct {
	Version uint64 `json:"version"`
	// Controller is the reachable node that runs the placement controller, or 0.
	Controller topology.NodeID `json:"controller"`
	// PendingWork is what the controller waits for. It is empty if the placement is final.
	PendingWork            string  `json:"pending_work"`
	DeadNodeTimeoutSeconds float64 `json:"dead_node_timeout_seconds"`
	MaxMoves               uint32  `json:"max_moves"`
	AssumesNoDiskRollback  bool    `json:"assume_no_disk_rollback"`
	ReplicaCount           int     `json:"replica_count"`
	Moves                  []Move  `json:"moves"`
}

// Move is the replacement of one replica of Shard. Target equals Source if the move is being undone.
// A change of the replica count has one Move without a Source for each added replica, and one without a Target for each removed one.
type Move struct {
	Shard  int             `json:"shard"`
	Source topology.NodeID `json:"source"`
	Target topology.NodeID `json:"target"`
	// SnapshotBytes is the acknowledged part of the snapshot that the leader is sending.
	SnapshotBytes uint64 `json:"snapshot_bytes"`
}

// addMembership fills s.Membership and the fields of s.Nodes that come from table. leaders is indexed by shard.
func (s *ClusterStatus) addMembership(table *topologypb.Table, leaders []*adminpb.ReplicaStatus) {
	s.Membership = Membership{
		Version: table.Version, Moves: []Move{},
		DeadNodeTimeoutSeconds: float64(table.Settings.GetDeadNodeTimeoutMs()) / 1000, MaxMoves: table.Settings.GetMaxMoves(),
		AssumesNoDiskRollback: table.Settings.GetAssumesNoDiskRollback(), ReplicaCount: topology.GetReplicaCount(table),
	}
	for index := range s.Nodes {
		node := &s.Nodes[index]
		entry := topology.FindNode(table, node.ID)
		node.Address, node.Zone, node.IsDead = entry.GetAddress(), entry.GetZone(), entry.GetIsDead()
		node.Membership = strings.ToLower(entry.GetState().String())
		if controller := node.Status.GetController(); controller != nil {
			s.Membership.Controller, s.Membership.PendingWork = node.ID, controller.PendingWork
		}
	}
	for index, shard := range table.Shards {
		if shard.GetMove() == nil {
			continue
		}
		for _, target := range topology.ListMoveTargets(shard) {
			s.Membership.Moves = append(s.Membership.Moves, Move{index, shard.Move.Source, target, leaders[index].GetSnapshotBytes()})
		}
		if topology.IsResizing(shard) {
			for _, source := range topology.ListHolders(shard)[len(shard.Replicas):] {
				s.Membership.Moves = append(s.Membership.Moves, Move{Shard: index, Source: source})
			}
		}
	}
}

func (m *Membership) writeSummary(table io.Writer) {
	if m.Controller == 0 {
		fmt.Fprintf(table, "placement\tversion %d, no controller\n", m.Version)
		return
	}
	fmt.Fprintf(table, "placement\tversion %d, controller on node %d: %s\n", m.Version, m.Controller, cmp.Or(m.PendingWork, "balanced"))
	fmt.Fprintf(table, "placement settings\t%s\n",
		FormatSettings(time.Duration(m.DeadNodeTimeoutSeconds*float64(time.Second)), m.MaxMoves, m.ReplicaCount, m.AssumesNoDiskRollback))
}

func (m *Membership) writeMoves(table io.Writer) {
	if len(m.Moves) > 0 {
		fmt.Fprint(table, "\nMOVING SHARD\tFROM\tTO\tCOPIED\n")
	}
	for _, move := range m.Moves {
		fmt.Fprintf(table, "%d\t%s\t%s\t%d MiB\n", move.Shard, formatNodeID(move.Source), formatNodeID(move.Target), move.SnapshotBytes/mebibyte)
	}
}

func formatNodeID(id topology.NodeID) string {
	if id == 0 {
		return "none"
	}
	return fmt.Sprint(id)
}

func formatMembership(node NodeReport) string {
	if node.IsDead {
		return node.Membership + ", dead"
	}
	return node.Membership
}
