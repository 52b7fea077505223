package topology

import (
	"cmp"
	"slices"
)

// Stored data depends on every result of this file. A change needs a new Config.PlacementVersion.

// ZonedPlacementVersion is the Config.PlacementVersion that selects computeZonedReplicas.
const ZonedPlacementVersion = 2

// computeInitialReplicas depends only on the placement version, the shard and replica counts, and the IDs and zones of the nodes.
func computeInitialReplicas(config *Config) [][]NodeID {
	if config.PlacementVersion == ZonedPlacementVersion || config.ReplicaCount == MaxReplicaCount {
		return computeZonedReplicas(config.StorageNodes, config.ShardCount, config.GetInitialReplicaCount())
	}
	return computeGroupedReplicas(config.StorageNodes, config.ShardCount)
}

// SelectPlacementVersion sets the PlacementVersion of a new cluster, whose configuration must be valid. It keeps the
// default, which every release reads, unless ZonedPlacementVersion puts fewer replicas of a shard in the same zone.
func (c *Config) SelectPlacementVersion() {
	if c.ReplicaCount == MaxReplicaCount { // Five replicas have only the zoned placement.
		return
	}
	zones := map[NodeID]string{}
	for _, node := range c.StorageNodes {
		zones[node.ID] = node.Zone
	}
	countPairs := func(shards [][]NodeID) (pairCount int) {
		for _, replicas := range shards {
			pairCount += CountSameZonePairs(replicas, func(id NodeID) string { return zones[id] })
		}
		return pairCount
	}
	zoned := computeZonedReplicas(c.StorageNodes, c.ShardCount, DefaultReplicaCount)
	if countPairs(zoned) < countPairs(computeGroupedReplicas(c.StorageNodes, c.ShardCount)) {
		c.PlacementVersion = ZonedPlacementVersion
	}
}

func sortNodesByZone(nodes []Node) []Node {
	return slices.SortedFunc(slices.Values(nodes), func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.ID, b.ID))
	})
}

// computeGroupedReplicas forms groups of three to five nodes. A shard stays within one group, so a node has at most
// four Raft peers.
func computeGroupedReplicas(nodes []Node, shardCount int) [][]NodeID {
	// Node i joins group i mod groupCount, which puts consecutive nodes of one zone in different groups.
	groupCount := len(nodes) / DefaultReplicaCount
	groups := make([][]NodeID, groupCount)
	for index, node := range sortNodesByZone(nodes) {
		groups[index%groupCount] = append(groups[index%groupCount], node.ID)
	}

	shards := make([][]NodeID, shardCount)
	for shard := range shards {
		leaderIndex := shard % len(nodes)
		group, position := groups[leaderIndex%groupCount], leaderIndex/groupCount
		for offset := range DefaultReplicaCount {
			shards[shard] = append(shards[shard], group[(position+offset)%len(group)])
		}
		// Alternating the second preference divides a failed leader's shards between two nodes.
		if shard/len(nodes)%2 == 1 {
			slices.Reverse(shards[shard][1:])
		}
	}
	return shards
}

// computeZonedReplicas gives each node, in the order of the zones, a range of consecutive shards, and wraps around
// after the last shard. A zone with at most k × shardCount replicas therefore has at most k of any shard, and a
// node's Raft peers are the few nodes whose ranges overlap its own.
func computeZonedReplicas(nodes []Node, shardCount, replicaCount int) [][]NodeID {
	shards, nextShard := make([][]NodeID, shardCount), 0
	roundedMean := (replicaCount*shardCount + len(nodes)/2) / len(nodes)
	for _, zone := range computeZoneQuotas(nodes, shardCount, replicaCount) {
		rangeLengths := make([]int, len(zone.nodes))
		for index := range rangeLengths {
			rangeLengths[index] = (zone.replicaCount + index) / len(zone.nodes)
		}
		// Every zone starts with the ranges of the mean length, so that most of them coincide with those of other zones.
		if rangeLengths[0] < roundedMean {
			slices.Reverse(rangeLengths)
		}
		for index, node := range zone.nodes {
			for range rangeLengths[index] {
				shards[nextShard] = append(shards[nextShard], node)
				nextShard = (nextShard + 1) % shardCount
			}
		}
	}
	selectInitialLeaders(shards, len(nodes))
	return shards
}

// zoneQuota is the number of replicas, of all shards, on the nodes of one zone.
type zoneQuota struct {
	nodes        []NodeID
	replicaCount int
}

// computeZoneQuotas assigns each replica to the zone with the fewest per shard, and then the fewest per node.
func computeZoneQuotas(nodes []Node, shardCount, replicaCount int) (zones []*zoneQuota) {
	nodes = sortNodesByZone(nodes)
	for index, node := range nodes {
		if index == 0 || node.Zone != nodes[index-1].Zone {
			zones = append(zones, &zoneQuota{})
		}
		zone := zones[len(zones)-1]
		zone.nodes = append(zone.nodes, node.ID)
	}
	nodeCapacity := min(shardCount, GetNodeCapacity(replicaCount*shardCount/len(nodes)))
	openZones := slices.Clone(zones)
	for range replicaCount * shardCount {
		zone := slices.MinFunc(openZones, func(a, b *zoneQuota) int {
			return cmp.Or(cmp.Compare(a.replicaCount/shardCount, b.replicaCount/shardCount),
				cmp.Compare(a.replicaCount/len(a.nodes), b.replicaCount/len(b.nodes)))
		})
		zone.replicaCount++
		if zone.replicaCount == nodeCapacity*len(zone.nodes) {
			openZones = slices.DeleteFunc(openZones, func(other *zoneQuota) bool { return other == zone })
		}
	}
	return zones
}

// GetNodeCapacity returns the most replicas that a node gets for the sake of zones.
func GetNodeCapacity(meanReplicaCount int) int { return 2 * (meanReplicaCount + 1) }

// selectInitialLeaders moves to the front of each shard the node that must lead the largest fraction of its remaining
// shards to reach the mean number of leaders.
func selectInitialLeaders(shards [][]NodeID, nodeCount int) {
	leaderCounts, remainingCounts := map[NodeID]int{}, map[NodeID]int{}
	for _, node := range slices.Concat(shards...) {
		remainingCounts[node]++
	}
	getDeficit := func(node NodeID) int { return len(shards) - nodeCount*leaderCounts[node] }
	for _, replicas := range shards {
		leader := slices.MaxFunc(replicas, func(a, b NodeID) int {
			return cmp.Compare(getDeficit(a)*remainingCounts[b], getDeficit(b)*remainingCounts[a])
		})
		position := slices.Index(replicas, leader)
		replicas[0], replicas[position] = leader, replicas[0]
		if leaderCounts[leader]%2 == 1 { // Divides a failed leader's shards between two nodes.
			slices.Reverse(replicas[1:])
		}
		leaderCounts[leader]++
		for _, node := range replicas {
			remainingCounts[node]--
		}
	}
}
