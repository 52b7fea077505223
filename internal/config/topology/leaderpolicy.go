package topology

import (
	"slices"

	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// IsAvoidedLeader reports whether policy, which may be nil, keeps leaders off node.
func IsAvoidedLeader(policy *topologypb.LeaderPolicy, node *topologypb.Node) bool {
	return policy != nil && (node.GetZone() == policy.Zone) != policy.IsPreferred
}

// ListAvoidedLeaders returns the holders of shard that lead it only if no other can. It is empty if the leader policy
// avoids them all.
func (p *Placement) ListAvoidedLeaders(shard int) (avoided []NodeID) {
	if p.table.LeaderPolicy == nil {
		return nil
	}
	avoided = slices.DeleteFunc(slices.Clone(p.holders[shard]), func(id NodeID) bool {
		return !IsAvoidedLeader(p.table.LeaderPolicy, FindNode(p.table, id))
	})
	if len(avoided) == len(p.holders[shard]) {
		return nil
	}
	return avoided
}
