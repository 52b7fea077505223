package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
)

// ErrTooFewOriginals is the reason for which UndoHistories omits a shard.
var ErrTooFewOriginals = errors.New("fewer than two running nodes have its original data, so writes from before the mistake could be lost")

// UndoHistories starts a new history of each of shards from the logs of originalNodes, whether or not the shard serves.
// After a reboot those nodes have no record of the mistaken history, so only the caller can state which shards it has changed.
// It returns once each new history has a leader, and changes nothing until all shards meet the conditions of planUndo.
// It omits each shard with fewer than two original logs, which may lack commits from before the mistake, and refuses if that leaves none.
// trustedCopies lists the nodes whose copied files the caller knows to be current.
// tables may be empty if all nodes run, and one is not in originalNodes.
func (c *Client) UndoHistories(ctx context.Context, shards []int, tables StoppedTables, originalNodes []topology.NodeID, trustedCopies ...topology.NodeID) (undoneShards []int, err error) {
	if c.cluster.Store != nil {
		return nil, errOutsideStore
	}
	if err := c.prepareUndo(ctx, tables, originalNodes); err != nil {
		return nil, err
	}
	previousGenerations, minTerm := map[int]uint64{}, uint64(time.Now().UnixMicro())
	err = repeatUntilSuccess(ctx, func() error {
		statusContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		status, plans := c.GetClusterStatus(statusContext, nil), map[int]*ShardOutage{}
		if err := checkMembers(c.GetPlacement(), originalNodes); err != nil {
			return err
		}
		omissionErrs := make([]error, len(status.Shards))
		for _, shard := range shards {
			if _, isForced := previousGenerations[shard]; !isForced {
				plan, err := status.planUndo(shard, c.GetPlacement(), originalNodes, trustedCopies)
				switch {
				case errors.Is(err, ErrTooFewOriginals):
					omissionErrs[shard] = err
				case err != nil:
					return err
				default:
					plans[shard] = plan
				}
			}
		}
		if len(previousGenerations) == 0 {
			if len(plans) == 0 {
				return cmp.Or(omissionErrs...)
			}
			if err := cmp.Or(c.checkTableCurrent(status, tables, shards, originalNodes), status.checkMovedShards(c.GetPlacement(), plans, originalNodes),
				status.checkUnlistedShards(c.GetPlacement(), plans, omissionErrs, originalNodes)); err != nil {
				return err
			}
			if err := c.distributeTable(ctx, status); err != nil {
				return err
			}
		}
		for shard, plan := range plans {
			if err := c.forceConfiguration(ctx, shard, plan); err != nil {
				return err
			}
			previousGenerations[shard] = plan.generation
		}
		_, replicas := status.listRunningReplicas()
		for shard := range previousGenerations {
			if !slices.ContainsFunc(replicas[shard], func(replica nodeReplica) bool {
				return replica.Leader != 0 && replica.Generation > previousGenerations[shard] && replica.LastTerm > minTerm
			}) {
				return fmt.Errorf("the new history of shard %d has no leader", shard)
			}
		}
		if _, isUndone := previousGenerations[placement.TableShard]; isUndone && (!status.hasController() || status.Membership.Version < minTerm) {
			return fmt.Errorf("the new history of shard %d has not stored the placement table", placement.TableShard)
		}
		return nil
	})
	return slices.Sorted(maps.Keys(previousGenerations)), err
}

// planUndo selects the two voters of the new history.
func (s *ClusterStatus) planUndo(shard int, current *topology.Placement, originalNodes, trustedCopies []topology.NodeID) (*ShardOutage, error) {
	if shard < 0 || shard >= len(s.Shards) {
		return nil, fmt.Errorf("%w: shard %d does not exist, expected 0 to %d", ErrRefused, shard, len(s.Shards)-1)
	}
	isRunning, replicasByShard := s.listRunningReplicas()
	for _, node := range originalNodes {
		if !isRunning[node] {
			return nil, fmt.Errorf("node %d is out of service", node)
		}
	}
	replicas := replicasByShard[shard]
	sortSurvivors(replicas)
	plan := &ShardOutage{}
	for _, replica := range replicas {
		switch {
		case replica.LastIndex > 0 && !slices.Contains(originalNodes, replica.node):
			return nil, fmt.Errorf("%w: node %d runs with data of shard %d, which may have replaced that of nodes %v: stop it, and restore their directories again",
				ErrRefused, replica.node, shard, originalNodes)
		case replica.Generation != replicas[0].Generation:
			return nil, fmt.Errorf("the replicas of shard %d have different configurations", shard)
		case replica.node == s.Shards[shard].Leader: // No other log can grow beyond the leader's before the request arrives.
			plan.survivors = slices.Insert(plan.survivors, 0, replica.node)
		default:
			plan.survivors = append(plan.survivors, replica.node)
		}
		plan.generation, plan.hasData = replica.Generation, plan.hasData || replica.LastIndex > 0
	}
	for _, node := range current.GetHolders(shard) {
		if isRunning[node] && !slices.Contains(plan.survivors, node) {
			plan.survivors = append(plan.survivors, node)
		}
	}
	if err := checkOriginals(replicas, trustedCopies); err != nil {
		return nil, fmt.Errorf("%w: shard %d: %w", ErrRefused, shard, err)
	}
	return plan, nil
}

// checkOriginals returns ErrTooFewOriginals if the logs of replicas may lack a commit. As in a recovery, copies count beside the logs of all voters.
func checkOriginals(replicas []nodeReplica, trustedCopies []topology.NodeID) error {
	var originalCount int
	var hasKnownCommit bool
	var copies []topology.NodeID
	for _, replica := range replicas {
		if replica.LastIndex == 0 || replica.IsLogPartial {
			continue
		}
		originalCount, hasKnownCommit = originalCount+1, hasKnownCommit || !replica.LacksKnownCommit
		if replica.IsEarlierCopy && !slices.Contains(trustedCopies, replica.node) {
			copies = append(copies, replica.node)
		}
	}
	switch {
	case originalCount < 2:
		return ErrTooFewOriginals
	case !hasKnownCommit:
		return fmt.Errorf("%w: each log lacks a commit that its node has heard of", ErrTooFewOriginals)
	case originalCount == 2 && len(copies) > 0:
		return fmt.Errorf("%w: nodes %v run on copied files, which may be old: if they are current, name them in --trust-copies", ErrTooFewOriginals, copies)
	}
	return nil
}
