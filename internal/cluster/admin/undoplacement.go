package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// The original disks of an undo have the placement table from before the mistake, and the nodes with the current one may all be
// stopped. A new history of shard 0 publishes its nodes' table above every other, so they first receive the current one.
// journal/bug-undo-uses-outdated-table.md has the argument.

// maxHistorySpan exceeds the difference between a generation and a term of one history. The IDs of two histories differ by twice as much.
const maxHistorySpan = 1 << 19

const placementFileAdvice = "pass --placement ID=FILE with the file `placement` that each stopped or given-up node had just before the undo"

// StoppedTables has the placement table that each node had when it stopped for an undo. A nil table means that the node's file is lost.
type StoppedTables map[topology.NodeID]*topology.Placement

// findNewest returns nil if there is no table.
func (t StoppedTables) findNewest() (newest *topology.Placement) {
	for _, table := range t {
		if table != nil && (newest == nil || table.GetVersion() > newest.GetVersion()) {
			newest = table
		}
	}
	return newest
}

// prepareUndo installs the newest of tables in the Client, and waits until originalNodes answer.
func (c *Client) prepareUndo(ctx context.Context, tables StoppedTables, originalNodes []topology.NodeID) error {
	for id, table := range tables {
		if table == nil {
			continue
		}
		if err := c.follower.Install(table); err != nil {
			return fmt.Errorf("%w: the file of node %d is of another cluster: %w", ErrRefused, id, err)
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

// checkTableCurrent refuses if a stopped node, or a directory that an original has replaced, may have a newer table than the Client.
func (c *Client) checkTableCurrent(status *ClusterStatus, tables StoppedTables, shards []int, originalNodes []topology.NodeID) error {
	if unknownNodes := listUnknownNodes(c.cluster, c.GetPlacement()); len(unknownNodes) > 0 {
		return fmt.Errorf("%w: nodes %v have certificates, but placement table version %d omits them: %s. If one is not a member, delete its storage-ID.crt and storage-ID.key",
			ErrRefused, unknownNodes, c.GetPlacement().GetVersion(), placementFileAdvice)
	}
	index := slices.IndexFunc(status.Nodes, func(node NodeReport) bool { return node.Status == nil })
	_, replicas := status.listRunningReplicas()
	hasMistakenHistory := func(table *topology.Placement) bool {
		return slices.ContainsFunc(shards, func(shard int) bool { return isOtherHistory(table.GetGeneration(shard), replicas[shard]) })
	}
	switch newest := tables.findNewest(); {
	case index < 0:
		// Only a node outside originalNodes runs on its current directory.
		if slices.ContainsFunc(status.Nodes, func(node NodeReport) bool { return !slices.Contains(originalNodes, node.ID) }) {
			return nil
		}
	case newest == nil:
		return fmt.Errorf("%w: node %d is stopped, and may have a newer placement table: %s", ErrRefused, status.Nodes[index].ID, placementFileAdvice)
	case !hasMistakenHistory(newest):
		return fmt.Errorf("%w: the newest table in the files, version %d, has no mistaken history of shards %v, so it may be outdated: %s", ErrRefused, newest.GetVersion(), shards, placementFileAdvice)
	}
	// Only a holder of placement.TableShard can have stored the successor of the Client's table.
	uncheckedNodes := slices.DeleteFunc(slices.Sorted(slices.Values(c.GetPlacement().GetHolders(placement.TableShard))), func(id topology.NodeID) bool {
		table, isListed := tables[id]
		if slices.Contains(originalNodes, id) { // A file without the mistaken history may be from its original directory.
			return isListed && (table == nil || hasMistakenHistory(table))
		}
		return isListed || slices.ContainsFunc(status.Nodes, func(node NodeReport) bool {
			return node.ID == id && node.Status != nil && node.Status.PlacementVersion <= c.GetPlacement().GetVersion()
		})
	})
	if len(uncheckedNodes) > 0 {
		return fmt.Errorf("%w: nodes %v hold shard %d, and may have had a newer placement table than version %d: %s, or ID=lost if that file no longer exists",
			ErrRefused, uncheckedNodes, placement.TableShard, c.GetPlacement().GetVersion(), placementFileAdvice)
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

// checkUnlistedShards refuses if plans omits a shard of which two holders among originalNodes have logs of an earlier history
// than the table's. The table fences those logs, and the undo takes their replacements out of service.
// omissionErrs has the reason for each listed shard without a plan.
func (s *ClusterStatus) checkUnlistedShards(current *topology.Placement, plans map[int]*ShardOutage, omissionErrs []error, originalNodes []topology.NodeID) error {
	var unlistedShards []int
	_, replicasByShard := s.listRunningReplicas()
	for shard, replicas := range replicasByShard {
		generation, fencedCount := current.GetGeneration(shard), 0
		for _, replica := range replicas {
			// A superseded replica reports the table's generation. A higher history is that of an undo, and may have no entry yet.
			isEarlierHistory := replica.LastTerm+maxHistorySpan <= generation && replica.Generation < generation+maxHistorySpan
			if isEarlierHistory && replica.LastIndex > 0 && slices.Contains(originalNodes, replica.node) && slices.Contains(current.GetHolders(shard), replica.node) {
				fencedCount++
			}
		}
		if fencedCount < 2 || plans[shard] != nil {
			continue
		}
		if omissionErrs[shard] != nil {
			return fmt.Errorf("%w; shard %d would stop without an undo: to omit it, start the cluster with its current directories, and drain all but one of nodes %v",
				omissionErrs[shard], shard, originalNodes)
		}
		unlistedShards = append(unlistedShards, shard)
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
