package placement

import (
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

var leaderPolicyFeature = version.Feature{Name: "`jubilee node move-leaders`", Version: 5}

// setLeaderPolicy also selects the preferred leaders, so that each shard needs only one handover.
func setLeaderPolicy(table *topologypb.Table, policy *topologypb.LeaderPolicy) error {
	isPermittedLeader := func(node *topologypb.Node) bool {
		return node.State == topologypb.Node_ACTIVE && !topology.IsAvoidedLeader(policy, node)
	}
	switch zones := topology.ListZones(table); {
	case proto.Equal(policy, table.LeaderPolicy):
		return nil
	case policy == nil:
	case !slices.Contains(zones, policy.Zone):
		return fmt.Errorf("no active node is in zone %.300q; the zones are %q", policy.Zone, zones)
	case !slices.ContainsFunc(table.Nodes, isPermittedLeader):
		return fmt.Errorf("every active node is in zone %q", policy.Zone)
	}
	table.LeaderPolicy = policy
	newPlanner(table, Observation{}).balanceLeaders()
	return nil
}

// listLeaderCandidates returns the retained replicas of shard that the leader policy permits, or else all retained ones.
func (p *planner) listLeaderCandidates(shard int) []*nodeState {
	retained := slices.DeleteFunc(slices.Clone(p.replicas[shard]), func(node *nodeState) bool { return !node.isRetained() })
	isPermitted := func(node *nodeState) bool { return !topology.IsAvoidedLeader(p.table.LeaderPolicy, node.Node) }
	if !slices.ContainsFunc(retained, isPermitted) {
		return retained
	}
	return slices.DeleteFunc(retained, func(node *nodeState) bool { return !isPermitted(node) })
}

// balanceLeaders reorders the replicas of shards until no node can pass one of its leaderships, through
// any chain of shards, to a candidate that has at least two fewer.
func (p *planner) balanceLeaders() {
	ledShards, candidates := map[*nodeState][]int{}, make([][]*nodeState, len(p.replicas))
	for shard := range p.replicas {
		candidates[shard] = p.listLeaderCandidates(shard)
		for _, node := range candidates[shard] {
			ledShards[node] = nil
		}
	}
	for shard, nodes := range candidates {
		if len(nodes) > 0 {
			p.setLeader(shard, nodes[0])
			ledShards[nodes[0]] = append(ledShards[nodes[0]], shard)
		}
	}
	for isChanged := len(ledShards) > 0; isChanged; {
		isChanged = false
		minCount := len(slices.MinFunc(slices.Collect(maps.Values(ledShards)), func(a, b []int) int { return len(a) - len(b) }))
		for _, node := range p.nodes {
			if len(ledShards[node]) >= minCount+2 && p.shiftLeadership(node, ledShards, candidates) {
				isChanged = true
			}
		}
	}
}

// shiftLeadership searches breadth-first for a chain from first, and shifts one leadership along it.
func (p *planner) shiftLeadership(first *nodeState, ledShards map[*nodeState][]int, candidates [][]*nodeState) bool {
	reachedThrough := map[*nodeState]int{first: -1}
	for queue := []*nodeState{first}; len(queue) > 0; queue = queue[1:] {
		node := queue[0]
		if len(ledShards[node])+2 <= len(ledShards[first]) {
			for node != first {
				shard := reachedThrough[node]
				previous := p.replicas[shard][0]
				p.setLeader(shard, node)
				ledShards[node] = append(ledShards[node], shard)
				ledShards[previous] = slices.DeleteFunc(ledShards[previous], func(other int) bool { return other == shard })
				node = previous
			}
			return true
		}
		for _, shard := range ledShards[node] {
			for _, follower := range candidates[shard] {
				if _, isReached := reachedThrough[follower]; !isReached {
					reachedThrough[follower] = shard
					queue = append(queue, follower)
				}
			}
		}
	}
	return false
}

func (p *planner) setLeader(shard int, leader *nodeState) {
	replicas, ids := p.replicas[shard], p.table.Shards[shard].Replicas
	position := slices.Index(replicas, leader)
	if position == 0 {
		return
	}
	keepInitialReplicas(p.table.Shards[shard])
	replicas[0], replicas[position] = replicas[position], replicas[0]
	ids[0], ids[position] = ids[position], ids[0]
}
