package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// The original disks of an undo have the placement table from before the mistake, and the nodes with the current one may all be
// stopped. A new history of shard 0 publishes its nodes' table above every other, so they first receive the current one.
// journal/bug-undo-uses-outdated-table.md has the argument.

// maxHistorySpan exceeds the difference between a generation and a term of one history. The IDs of two histories differ by twice as much.
const maxHistorySpan = 1 << 19

const placementFileAdvice = "pass --placement with the file `placement` from the current data directory of a node that was in service until the undo"

// prepareUndo installs cached in the Client, and waits until originalNodes answer. cached may be nil.
func (c *Client) prepareUndo(ctx context.Context, cached *topology.Placement, originalNodes []topology.NodeID) error {
	if cached != nil {
		if err := c.follower.Install(cached); err != nil {
			return fmt.Errorf("%w: the file is of another cluster: %w", ErrRefused, err)
		}
	}
	if err := checkMembers(c.GetPlacement(), originalNodes); err != nil {
		return err
	}
	err := c.WaitUntilReachable(ctx, originalNodes)
	// A reply can have a newer table, after which a removed node is not dialed.
	return cmp.Or(checkMembers(c.GetPlacement(), originalNodes), err)
}

// checkMembers refuses originalNodes that the other nodes reject, or that the controller can remove before they have passed on their data.
func checkMembers(current *topology.Placement, originalNodes []topology.NodeID) error {
	for _, id := range originalNodes {
		switch topology.FindNode(current.GetTable(), id).GetState() {
		case topologypb.Node_REMOVED:
			return fmt.Errorf(`%w: node %d was removed or replaced, and cannot rejoin: follow "Exporting given-up data" in docs/recovery.md`, ErrRefused, id)
		case topologypb.Node_LEAVING:
			return fmt.Errorf("%w: node %d is being removed or replaced: start the cluster with its current directories, and run `jubilee node activate %d` before the undo", ErrRefused, id, id)
		default:
		}
	}
	return nil
}

// checkTableCurrent refuses if a stopped node may have a newer table than the Client. cached is the parameter of UndoHistories.
func (c *Client) checkTableCurrent(status *ClusterStatus, cached *topology.Placement, shards []int) error {
	if unknownNodes := listUnknownNodes(c.cluster, c.GetPlacement()); len(unknownNodes) > 0 {
		return fmt.Errorf("%w: nodes %v have certificates, but placement table version %d omits them: %s. If one is not a member, delete its storage-ID.crt and storage-ID.key",
			ErrRefused, unknownNodes, c.GetPlacement().GetVersion(), placementFileAdvice)
	}
	index := slices.IndexFunc(status.Nodes, func(node NodeReport) bool { return node.Status == nil })
	switch _, replicas := status.listRunningReplicas(); {
	case index < 0:
		return nil
	case cached == nil:
		return fmt.Errorf("%w: node %d is stopped, and may have a newer placement table: %s", ErrRefused, status.Nodes[index].ID, placementFileAdvice)
	case !slices.ContainsFunc(shards, func(shard int) bool { return isOtherHistory(cached.GetGeneration(shard), replicas[shard]) }):
		return fmt.Errorf("%w: the table in the file, version %d, has no mistaken history of shards %v, so it may be outdated: %s", ErrRefused, cached.GetVersion(), shards, placementFileAdvice)
	}
	return nil
}

// isOtherHistory reports whether generation is of a history that an operator has started, and in which no log of replicas ends.
func isOtherHistory(generation uint64, replicas []nodeReplica) bool {
	return generation > maxHistorySpan && !slices.ContainsFunc(replicas, func(replica nodeReplica) bool {
		return max(generation, replica.LastTerm)-min(generation, replica.LastTerm) < maxHistorySpan
	})
}

// checkMovedShards refuses if a shard without a plan has moved to originalNodes since the mistake, so that a majority of its
// replicas is in their current directories, which the undo takes out of service.
func (s *ClusterStatus) checkMovedShards(current *topology.Placement, plans map[int]*ShardOutage, originalNodes []topology.NodeID) error {
	var movedShards []int
	_, replicasByShard := s.listRunningReplicas()
	for shard, replicas := range replicasByShard {
		holders := slices.DeleteFunc(slices.Clone(current.GetHolders(shard)), func(node topology.NodeID) bool { return !slices.Contains(originalNodes, node) })
		generation, logCount := current.GetGeneration(shard), 0
		for _, replica := range replicas {
			hasMissedMove := replica.Generation < generation && generation-replica.Generation < maxHistorySpan
			if slices.Contains(holders, replica.node) && replica.LastIndex > 0 && !hasMissedMove {
				logCount++
			}
		}
		if plans[shard] == nil && len(holders) >= 2 && logCount < 2 {
			movedShards = append(movedShards, shard)
		}
	}
	if len(movedShards) > 0 {
		return fmt.Errorf("%w: shards %s would stop, because two of their replicas are on nodes %v, whose original directories lack them: "+
			"start the cluster with its current directories, and drain all but one of these nodes before the undo", ErrRefused, formatShards(movedShards), originalNodes)
	}
	return nil
}

// checkUnlistedShards refuses if listedShards omits a shard of which two holders among originalNodes have logs of an earlier history
// than the table's. The table fences those logs, and the undo takes their replacements out of service.
func (s *ClusterStatus) checkUnlistedShards(current *topology.Placement, listedShards []int, originalNodes []topology.NodeID) error {
	var unlistedShards []int
	_, replicasByShard := s.listRunningReplicas()
	for shard, replicas := range replicasByShard {
		var fencedCount int
		for _, replica := range replicas {
			isEarlierHistory := max(replica.Generation, replica.LastTerm)+maxHistorySpan <= current.GetGeneration(shard)
			if isEarlierHistory && replica.LastIndex > 0 && slices.Contains(originalNodes, replica.node) && slices.Contains(current.GetHolders(shard), replica.node) {
				fencedCount++
			}
		}
		if fencedCount >= 2 && !slices.Contains(listedShards, shard) {
			unlistedShards = append(unlistedShards, shard)
		}
	}
	if len(unlistedShards) > 0 {
		return fmt.Errorf("%w: shards %s would stop, because the original directories of nodes %v have an earlier history of them: "+
			"add them to --shards, which also gives up their writes since the mistake, or start the cluster with its current directories", ErrRefused, formatShards(unlistedShards), originalNodes)
	}
	return nil
}

// distributeTable sends the Client's table to each running node with an older one, and returns an error if there was such a node.
func (c *Client) distributeTable(ctx context.Context, status *ClusterStatus) (err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	for _, node := range status.Nodes {
		if node.Status != nil && node.Status.PlacementVersion < status.Membership.Version {
			if err := c.follower.SendTable(ctx, node.ID); err != nil {
				return fmt.Errorf("send the placement table to node %d: %w", node.ID, err)
			}
			err = fmt.Errorf("node %d has placement table version %d, expected %d", node.ID, node.Status.PlacementVersion, status.Membership.Version)
		}
	}
	return err
}
