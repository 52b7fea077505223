package admin

import (
	"context"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

// WaitForRevocations returns once no shard can serve a credential that the client's table lacks (A6). It lists the nodes that do not answer.
func (c *Client) WaitForRevocations(ctx context.Context) (silentNodes []topology.NodeID, err error) {
	return c.waitForReports(ctx, checkRevocations)
}

// checkRevocations requires that no shard of current has a leader, or can elect one, without hearing of its revocations.
// journal/bug-revoked-credential-serves-in-partition.md has the argument.
func checkRevocations(current *topology.Placement, reports []NodeReport) error {
	// leadersByNode has the nodes that have saved the table, and the leader of each of their shards.
	leadersByNode := map[topology.NodeID]map[int]topology.NodeID{}
	for _, report := range reports {
		//mutation:A6.saved true 2 of 2
		if report.Error == "" && hasSavedTable(report.Status, current.GetVersion()) {
			leadersByNode[report.ID] = map[int]topology.NodeID{}
			for _, replica := range report.Status.Replicas {
				leadersByNode[report.ID][int(replica.Shard)] = replica.Leader
			}
		}
	}
	isConfirmed := func(node topology.NodeID) bool { return leadersByNode[node] != nil }
	for shard := range current.GetShardCount() {
		holders := current.GetHolders(shard)
		unconfirmed := slices.DeleteFunc(slices.Clone(holders), isConfirmed)
		if len(unconfirmed) == 0 {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(holders), func(node topology.NodeID) bool {
			//mutation:A6.leader true 2 of 2
			return isConfirmed(node) && isConfirmed(leadersByNode[node][shard])
		})
		//mutation:A6.quorum false
		if len(others) >= getLeastQuorum(current, shard) {
			return fmt.Errorf("nodes %v have not confirmed it, and may still serve shard %d", unconfirmed, shard)
		}
	}
	return nil
}

// hasSavedTable takes the table in memory for a node of release 0.5.0, which reports no other.
func hasSavedTable(status *adminpb.NodeStatus, version uint64) bool {
	return status.SavedPlacementVersion == nil || *status.SavedPlacementVersion >= version
}

// getLeastQuorum assumes that a shard whose replicas are changing may have only three voters.
func getLeastQuorum(current *topology.Placement, shard int) int {
	if assignment := current.GetTable().Shards[shard]; len(topology.ListMoveTargets(assignment)) == 0 {
		return len(assignment.Replicas)/2 + 1
	}
	return topology.DefaultReplicaCount/2 + 1
}
