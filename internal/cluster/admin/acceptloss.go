package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

// reportTimeout is how long AcceptLoss lets a shard wait for the report of a named node that is running, or a leader without
// a quorum step down.
const reportTimeout = 5 * time.Second

// nodeStartTimeout is how long a node that has just been started may take to answer.
const nodeStartTimeout = 2 * reportTimeout

var errOutsideStore = fmt.Errorf("%w: the nodes of a cluster with an outside store hold no data", ErrRefused)

// AcceptLoss resumes each shard whose outage is due to lostNodes alone, from a quorum of its most recent running replicas.
// It returns those shards once they serve. It refuses a shard that also waits for another node.
// With KeepWrites, it resumes no shard while any of them may lose a saved write. With DiscardWrites, they stay closed until the IDs expire (S14).
func (c *Client) AcceptLoss(ctx context.Context, lostNodes []topology.NodeID, policy LossPolicy) (shards []int, err error) {
	if c.cluster.Store != nil {
		return nil, errOutsideStore
	}
	shards, startTime := []int{}, time.Now()
	err = repeatUntilSuccess(ctx, func() error {
		statusContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		status := c.GetClusterStatus(statusContext, nil)
		if ctx.Err() != nil {
			return ctx.Err() // Running nodes may have had no time to answer.
		}
		if status.ReachableNodeCount == 0 {
			return fmt.Errorf("%w: no storage node answers: %s", ErrRefused, status.Nodes[0].Error)
		}
		var affectedShards []int
		for _, node := range lostNodes {
			if topology.FindNode(c.GetPlacement().GetTable(), node) == nil {
				return fmt.Errorf("%w: the cluster has no node with id %d", ErrRefused, node)
			}
			affectedShards = append(affectedShards, c.GetPlacement().GetShards(node)...)
		}
		var pendingErr, refusalErr error
		var resumableShards []ShardReport
		for _, report := range status.Shards {
			shard, outage := report.Shard, report.Outage
			isAffected := slices.Contains(affectedShards, shard) || slices.Contains(shards, shard) || outage.countNamedNodes(lostNodes) > 0
			switch {
			case isAffected && report.IsServing && report.VotingReplicaCount <= len(report.Replicas)/2 && time.Since(startTime) < reportTimeout:
				pendingErr = fmt.Errorf("the leader of shard %d may have lost its quorum", shard)
			case report.IsServing || !isAffected:
			case outage == nil && time.Since(startTime) > reportTimeout && status.isWaitingForAny(shard, lostNodes) && !slices.Contains(shards, shard):
				refusalErr = fmt.Errorf("%w: shard %d waits for one of nodes %v, which runs but does not reach it: stop that node first", ErrRefused, shard, lostNodes)
			case outage == nil || !outage.isConverged:
				pendingErr = fmt.Errorf("shard %d is not serving", shard)
			case !outage.isResumable() && len(outage.DownNodes) > 0 && time.Since(startTime) < nodeStartTimeout:
				pendingErr = fmt.Errorf("shard %d waits: %s", shard, outage.describeOutage())
			case !outage.isResumable() || outage.countNamedNodes(lostNodes) < len(outage.listLostNodes()):
				refusalErr = cmp.Or(refusalErr, fmt.Errorf("%w: shard %d waits: %s", ErrRefused, shard, outage.describeOutage()))
			default:
				if err := status.checkUnnamedNodes(outage, lostNodes); err != nil {
					return err
				}
				resumableShards = append(resumableShards, report)
			}
		}
		//mutation:discard.acceptLoss false
		if err := checkResumptionIsLossless(resumableShards); err != nil && policy == KeepWrites {
			return err
		}
		for _, report := range resumableShards {
			if err := c.forceConfiguration(ctx, report.Shard, report.Outage, policy); err != nil {
				return err
			}
			shards, pendingErr = append(shards, report.Shard), fmt.Errorf("shard %d is not serving", report.Shard)
		}
		return cmp.Or(pendingErr, refusalErr)
	})
	slices.Sort(shards)
	return slices.Compact(shards), err
}

// WaitUntilReachable gives nodes that have just started the time to answer, so that AcceptLoss counts them as running.
func (c *Client) WaitUntilReachable(ctx context.Context, nodes []topology.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, nodeStartTimeout)
	defer cancel()
	return repeatUntilSuccess(ctx, func() error {
		for _, node := range nodes {
			if _, err := c.GetNodeStatus(ctx, node, nil); err != nil {
				return err
			}
		}
		return nil
	})
}

// isWaitingForAny reports whether a replica of shard lacks the report of one of nodes.
func (s *ClusterStatus) isWaitingForAny(shard int, nodes []topology.NodeID) bool {
	return slices.ContainsFunc(s.Nodes, func(report NodeReport) bool {
		return slices.ContainsFunc(report.Status.GetReplicas(), func(replica *adminpb.ReplicaStatus) bool {
			return int(replica.Shard) == shard && slices.ContainsFunc(replica.WaitingFor, func(node topology.NodeID) bool { return slices.Contains(nodes, node) })
		})
	})
}

// countNamedNodes returns how many of the nodes that cause the outage are in namedNodes. It accepts a nil outage.
func (o *ShardOutage) countNamedNodes(namedNodes []topology.NodeID) int {
	if o == nil {
		return 0
	}
	return len(slices.DeleteFunc(o.listLostNodes(), func(node topology.NodeID) bool { return !slices.Contains(namedNodes, node) }))
}

func (c *Client) forceConfiguration(ctx context.Context, shard int, outage *ShardOutage, policy LossPolicy) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	request := &adminpb.ForcedConfiguration{
		Shard: uint32(shard), ExpectedGeneration: outage.generation, SecondVoter: outage.survivors[1], UnixTimeUs: time.Now().UnixMicro(),
		IsLossChecked: true, AwaitsIdExpiry: policy == DiscardWrites,
	}
	if outage.quorumSize > minQuorumSize {
		request.ThirdVoter = outage.survivors[2]
	}
	_, err := c.sendRequest(ctx, outage.survivors[0], &adminpb.Request{Body: &adminpb.Request_ForceConfiguration{ForceConfiguration: request}})
	return err
}

// ExpireIDsCommand completes the acceptance of a loss.
const ExpireIDsCommand = "`jubilee node accept-loss --discard-writes` without node IDs"

// CheckNoIDExpiryPending fails while an accepted loss keeps a shard closed.
func (s *ClusterStatus) CheckNoIDExpiryPending() error {
	if s.ExpiringShardCount == 0 {
		return nil
	}
	return fmt.Errorf("%d shards are closed until the earlier transaction IDs have expired; if the command has stopped, run %s", s.ExpiringShardCount, ExpireIDsCommand)
}
