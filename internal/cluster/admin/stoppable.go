package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
)

// A large cluster has a handover or a slow reply at almost any time. So the nodes of the shards that fail are queried again, up
// to maxRecheckCount times, if they are at most one in recheckDivisor.
const maxRecheckCount, recheckDivisor = 4, 4

// unstoppableError is the reason of the first shard that would not survive. holders has the nodes of all such shards.
type unstoppableError struct {
	error
	holders []topology.NodeID
}

func (e *unstoppableError) Unwrap() error { return e.error }

// WaitUntilStoppable waits until every shard keeps serving if the nodes stop together, and every one of
// them can recover when it restarts.
func (c *Client) WaitUntilStoppable(ctx context.Context, nodes []topology.NodeID) error {
	return repeatUntilSuccess(ctx, func() error {
		if err := c.follower.FetchUntil(ctx, placement.ListsNodes(nodes...)); err != nil && c.GetPlacement().GetVersion() <= topology.InitialVersion {
			return err
		}
		current := c.GetPlacement()
		var peers []topology.Node
		for _, node := range current.GetNodes() {
			if slices.Contains(nodes, node.ID) || slices.ContainsFunc(current.GetPeers(node.ID), func(peer topology.NodeID) bool { return slices.Contains(nodes, peer) }) {
				peers = append(peers, node)
			}
		}
		err := recheckStoppable(ctx, current, peers, nodes, func(queried []topology.Node) []NodeReport {
			attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
			defer cancel()
			return c.querySomeNodes(attemptContext, queried, &adminpb.StatusOptions{ProbePeers: true}, func(*adminpb.NodeStatus) {})
		})
		return cmp.Or(c.checkUnchanged(current), err)
	})
}

// recheckStoppable returns the result of checkStoppable for the latest report of each of peers.
func recheckStoppable(ctx context.Context, current *topology.Placement, peers []topology.Node, nodes []topology.NodeID, queryNodes func([]topology.Node) []NodeReport) error {
	reports := queryNodes(peers)
	for recheckCount := 0; ; recheckCount++ {
		err := checkStoppable(current, reports, nodes)
		failure, isShardFailure := errors.AsType[*unstoppableError](err)
		if !isShardFailure || recheckCount == maxRecheckCount {
			return err
		}
		queried := slices.DeleteFunc(slices.Clone(peers), func(node topology.Node) bool { return !slices.Contains(failure.holders, node.ID) })
		if len(queried) > len(peers)/recheckDivisor || wait.ForDuration(ctx, membershipPollInterval) != nil {
			return err
		}
		reports = slices.DeleteFunc(reports, func(report NodeReport) bool { return slices.Contains(failure.holders, report.ID) })
		reports = append(reports, queryNodes(queried)...)
	}
}

func checkStoppable(current *topology.Placement, reports []NodeReport, nodes []topology.NodeID) error {
	replicas := map[int]map[topology.NodeID]*adminpb.ReplicaStatus{}
	for _, node := range nodes {
		if topology.FindNode(current.GetTable(), node) == nil {
			return fmt.Errorf("%w: the cluster has no node with id %d", ErrRefused, node)
		}
		for _, shard := range current.GetShards(node) {
			replicas[shard] = map[topology.NodeID]*adminpb.ReplicaStatus{}
		}
	}
	var unverifiedErr error
	connectedNodes := map[topology.NodeID][]topology.NodeID{}
	for _, report := range reports {
		connectedNodes[report.ID] = report.Status.GetConnectedNodes()
		for _, replica := range report.Status.GetReplicas() {
			if shardReplicas := replicas[int(replica.Shard)]; shardReplicas != nil {
				if report.Status.RecurringDiskError != "" && !slices.Contains(nodes, report.ID) {
					return fmt.Errorf("the disk of node %d fails repeatedly: %s", report.ID, report.Status.RecurringDiskError)
				}
				if report.Status.HasUnverifiedFiles && !slices.Contains(nodes, report.ID) {
					unverifiedErr = fmt.Errorf("node %d has not verified its table files since its start", report.ID)
				}
				shardReplicas[report.ID] = replica
			}
		}
	}
	failure := &unstoppableError{}
	for shard := range current.GetShardCount() {
		if replicas[shard] == nil {
			continue
		}
		err := cmp.Or(checkShardSurvives(current, shard, replicas[shard], nodes), checkSurvivorsConnected(replicas[shard], connectedNodes, nodes))
		if errors.Is(err, ErrRefused) {
			return err
		} else if err != nil {
			failure.error, failure.holders = cmp.Or(failure.error, err), append(failure.holders, current.GetHolders(shard)...)
		}
	}
	if failure.error != nil {
		return failure
	}
	return unverifiedErr
}

// checkSurvivorsConnected requires that the voters that stay receive each other's frames. Their leader cannot know that.
func checkSurvivorsConnected(replicas map[topology.NodeID]*adminpb.ReplicaStatus, connectedNodes map[topology.NodeID][]topology.NodeID, stoppedNodes []topology.NodeID) error {
	for node, replica := range replicas {
		for _, voter := range replica.Voters {
			if voter != node && !slices.Contains(stoppedNodes, node) && !slices.Contains(stoppedNodes, voter) && !slices.Contains(connectedNodes[node], voter) {
				return fmt.Errorf("node %d receives nothing from node %d, with which it shares shard %d", node, voter, replica.Shard)
			}
		}
	}
	return nil
}

func checkShardSurvives(current *topology.Placement, shard int, replicas map[topology.NodeID]*adminpb.ReplicaStatus, stoppedNodes []topology.NodeID) error {
	if entry := current.GetTable().Shards[shard]; topology.IsResizing(entry) {
		return fmt.Errorf("shard %d is changing to %d replicas", shard, len(entry.Replicas))
	} else if entry.Move != nil {
		return fmt.Errorf("shard %d is moving from node %d to node %d", shard, entry.Move.Source, entry.Move.Target)
	}
	holders := current.GetHolders(shard)
	survivors := slices.DeleteFunc(slices.Clone(holders), func(node topology.NodeID) bool { return slices.Contains(stoppedNodes, node) })
	if len(survivors) <= len(holders)/2 {
		limit := map[int]string{topology.DefaultReplicaCount: "one", topology.MaxReplicaCount: "two"}[len(holders)]
		return fmt.Errorf("%w: shard %d has replicas %v, of which only %s may stop at a time", ErrRefused, shard, holders, limit)
	}
	var leader *adminpb.ReplicaStatus
	for _, replica := range replicas {
		if replica.IsServing && replica.Term >= leader.GetTerm() {
			leader = replica
		}
	}
	for _, node := range survivors {
		switch replica := replicas[node]; {
		case replica == nil:
			return fmt.Errorf("node %d reports no replica of shard %d", node, shard)
		case !replica.IsVoting():
			return fmt.Errorf("the replica of shard %d on node %d is %s", shard, node, replica.Role)
		case slices.Contains(leader.GetLaggingNodes(), node):
			return fmt.Errorf("the replica of shard %d on node %d is behind its leader", shard, node)
		}
	}
	if leader == nil {
		return fmt.Errorf("shard %d is not serving", shard)
	}
	return nil
}
