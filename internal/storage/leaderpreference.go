package storage

import "slices"

// leaderPreference holds the nodes that the table wants, and does not want, as the leader of one shard.
type leaderPreference struct {
	// preferred is the first assigned node that is not avoided, or zero.
	preferred NodeID
	// avoided lists the nodes that lead the shard only while no other replica can.
	avoided []NodeID
}

func newLeaderPreference(assigned, avoided []NodeID) leaderPreference {
	preference := leaderPreference{avoided: avoided}
	if permitted := subtractNodes(assigned, avoided); len(permitted) > 0 {
		preference.preferred = permitted[0]
	}
	return preference
}

func (p leaderPreference) isAvoided(node NodeID) bool { return slices.Contains(p.avoided, node) }

// getCampaignRank returns the number of ticks after the loss of leader at which node campaigns. The order is that of
// nodes, starting after leader, with the avoided ones last.
func (p leaderPreference) getCampaignRank(nodes []NodeID, leader, node NodeID) (rank uint64) {
	getSortKey := func(id NodeID) int {
		distance := (slices.Index(nodes, id) - slices.Index(nodes, leader) + len(nodes)) % len(nodes)
		//mutation:leaders.campaignOrder false
		if id != leader && p.isAvoided(id) {
			return distance + len(nodes)
		}
		return distance
	}
	for _, other := range nodes {
		if getSortKey(other) < getSortKey(node) {
			rank++
		}
	}
	return rank
}
