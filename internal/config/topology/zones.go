package topology

import (
	"slices"

	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// MinTolerantZoneCount is the least number of zones in which a shard can keep a majority after the loss of any one.
const MinTolerantZoneCount = 3

// CountSameZonePairs returns the number of pairs of replicas that share a zone. For any replica count, it is least
// if the replicas are divided evenly: 1, 1, 1 for three in three zones, and 2, 2, 1 for five.
func CountSameZonePairs[Replica any](replicas []Replica, getZone func(Replica) string) (pairCount int) {
	for index, replica := range replicas {
		for _, other := range replicas[:index] {
			if getZone(replica) == getZone(other) {
				pairCount++
			}
		}
	}
	return pairCount
}

// ListZones returns the zones of the active nodes, dead ones included, in ascending order. "" is not a zone.
func ListZones(table *topologypb.Table) []string {
	zones := []string{}
	for _, node := range table.Nodes {
		if node.State == topologypb.Node_ACTIVE && node.Zone != "" {
			zones = append(zones, node.Zone)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

// ListZoneDependentShards returns the shards that have no majority without one zone. With two zones that holds for
// any placement, so it returns those with all replicas in one zone. With fewer it returns none. A moving replica
// counts at its source.
func ListZoneDependentShards(table *topologypb.Table) []int {
	shards, zoneCount := []int{}, len(ListZones(table))
	if zoneCount <= 1 {
		return shards
	}
	for index, shard := range table.Shards {
		minSurvivorCount := len(shard.Replicas)/2 + 1
		if zoneCount < MinTolerantZoneCount {
			minSurvivorCount = 1
		}
		if len(shard.Replicas)-countReplicasInLargestZone(table, shard) < minSurvivorCount {
			shards = append(shards, index)
		}
	}
	return shards
}

func countReplicasInLargestZone(table *topologypb.Table, shard *topologypb.Shard) (maxCount int) {
	replicaCounts := map[string]int{}
	for _, id := range shard.Replicas {
		if id == shard.Move.GetTarget() && !IsResizing(shard) && !slices.Contains(shard.Replicas, shard.Move.Source) {
			id = shard.Move.Source
		}
		if zone := FindNode(table, id).Zone; zone != "" {
			replicaCounts[zone]++
			maxCount = max(maxCount, replicaCounts[zone])
		}
	}
	return maxCount
}
