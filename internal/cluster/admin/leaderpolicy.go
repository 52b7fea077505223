package admin

import (
	"context"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// LeaderPolicyReport is the state of `jubilee node move-leaders`.
type LeaderPolicyReport struct {
	// The leaders belong in Zone if IsPreferred, and otherwise outside it.
	Zone        string `json:"zone"`
	IsPreferred bool   `json:"is_preferred"`
	// PendingShards holds the shards whose leader has yet to move.
	PendingShards []int `json:"pending_shards"`
}

// describeLeaderPolicy returns nil if current has no policy. A shard without a replica in a preferred zone is not
// pending, but one with all replicas in an avoided zone is: that zone cannot stop.
func describeLeaderPolicy(current *topology.Placement, shards []ShardReport) *LeaderPolicyReport {
	policy := current.GetTable().LeaderPolicy
	if policy == nil {
		return nil
	}
	report := &LeaderPolicyReport{Zone: policy.Zone, IsPreferred: policy.IsPreferred, PendingShards: []int{}}
	for _, shard := range shards {
		isExempt := shard.Leader == 0 || policy.IsPreferred && len(current.ListAvoidedLeaders(shard.Shard)) == 0
		if !isExempt && topology.IsAvoidedLeader(policy, topology.FindNode(current.GetTable(), shard.Leader)) {
			report.PendingShards = append(report.PendingShards, shard.Shard)
		}
	}
	return report
}

func (r *LeaderPolicyReport) writeSummary(table io.Writer) {
	if r == nil {
		return
	}
	preposition, exceptions := "outside", ""
	if r.IsPreferred {
		preposition = "in"
	}
	if len(r.PendingShards) > 0 {
		exceptions = ", except those of shards " + formatShards(r.PendingShards)
	}
	fmt.Fprintf(table, "leaders\t%s zone %q%s, until `jubilee node move-leaders --reset`\n", preposition, r.Zone, exceptions)
}

// SetLeaderPolicy replaces the cluster's leader policy. nil removes it.
func (c *Client) SetLeaderPolicy(ctx context.Context, policy *topologypb.LeaderPolicy) error {
	request := &topologypb.Change_SetLeaderPolicy{Policy: policy}
	return c.ChangeMembership(ctx, &topologypb.Change{Body: &topologypb.Change_SetLeaderPolicy_{SetLeaderPolicy: request}})
}

// WaitUntilLeadersMoved waits until every shard serves from a node that policy permits. If policy is nil, it waits
// until each zone leads at least half of its share, because load balancing can keep any one leader elsewhere.
func (c *Client) WaitUntilLeadersMoved(ctx context.Context, policy *topologypb.LeaderPolicy) error {
	return repeatUntilSuccess(ctx, func() error {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		switch status := c.GetClusterStatus(attemptContext, nil); {
		case !proto.Equal(policy, c.GetPlacement().GetTable().LeaderPolicy):
			return fmt.Errorf("%w: a later `jubilee node move-leaders` has replaced this one", ErrRefused)
		case len(status.UnavailableShards) > 0:
			return fmt.Errorf("shards %s are not serving", formatShards(status.UnavailableShards))
		case status.LeaderPolicy == nil:
			return status.checkLeadersReturned()
		case len(status.LeaderPolicy.PendingShards) > 0:
			return fmt.Errorf("the leaders of shards %s have not moved", formatShards(status.LeaderPolicy.PendingShards))
		}
		return nil
	})
}

// checkLeadersReturned counts toward a zone's share the shards that prefer one of its reachable nodes.
func (s *ClusterStatus) checkLeadersReturned() error {
	nodes := map[topology.NodeID]NodeReport{}
	for _, node := range s.Nodes {
		nodes[node.ID] = node
	}
	leaderCounts, preferredCounts := map[string]int{}, map[string]int{}
	for _, shard := range s.Shards {
		leaderCounts[nodes[shard.Leader].Zone]++
		if preferred := nodes[shard.Replicas[0]]; preferred.Status != nil {
			preferredCounts[preferred.Zone]++
		}
	}
	index := slices.IndexFunc(s.Zones.Names, func(zone string) bool { return 2*leaderCounts[zone] < preferredCounts[zone] })
	if index < 0 {
		return nil
	}
	zone := s.Zones.Names[index]
	return fmt.Errorf("zone %q leads %d shards, and its share is %d", zone, leaderCounts[zone], preferredCounts[zone])
}
