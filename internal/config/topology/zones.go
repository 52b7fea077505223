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
// any placement, so it returns those with all replicas in one zone. With fewer it returns none. A moving shard
// needs that majority both among its previous and among its desired replicas.
func ListZoneDependentShards(table *topologypb.Table) []int {
	shards, zoneCount := []int{}, len(ListZones(table))
	if zoneCount <= 1 {
		return shards
	}
	isDependent := func(replicas []NodeID) bool {
		minSurvivorCount := len(replicas)/2 + 1
		if zoneCount < MinTolerantZoneCount {
			minSurvivorCount = 1
		}
		return len(replicas)-countReplicasInLargestZone(table, replicas) < minSurvivorCount
	}
	for index, shard := range table.Shards {
		if isDependent(shard.Replicas) || shard.Move != nil && isDependent(listPreviousReplicas(shard)) {
			shards = append(shards, index)
		}
	}
	return shards
}

// listPreviousReplicas returns the replicas that may be the only voters of shard until its move ends. It omits one that a
// growth replaces, which has failed.
func listPreviousReplicas(shard *topologypb.Shard) []NodeID {
	replicas, move := slices.Clone(shard.Replicas), shard.Move
	switch {
	case IsResizing(shard) && len(replicas) > DefaultReplicaCount:
		return slices.DeleteFunc(replicas[:DefaultReplicaCount], func(id NodeID) bool { return id == move.Target })
	case IsResizing(shard):
		return ListHolders(shard)
	case slices.Contains(replicas, move.Target) && !slices.Contains(replicas, move.Source):
		replicas[slices.Index(replicas, move.Target)] = move.Source
	}
	return replicas
}

func countReplicasInLargestZone(table *topologypb.Table, replicas []NodeID) (maxCount int) {
	replicaCounts := map[string]int{}
	for _, id := range replicas {
		if zone := FindNode(table, id).GetZone(); zone != "" {
			replicaCounts[zone]++
			maxCount = max(maxCount, replicaCounts[zone])
		}
	}
	return maxCount
}
