package topology

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Placement maps each shard to the storage nodes that hold its replicas. It is immutable.
//
// The nodes form groups of three to five, and a shard stays within one group, so a node has at
// most four Raft peers. Stored data depends on the result: any change needs a new FormatVersion.
type Placement struct {
	replicas   [][ReplicaCount]NodeID
	nodeShards map[NodeID][]int
}

// NewPlacement computes the placement of a valid configuration. The result depends only on the
// shard count and on the IDs and zones of the storage nodes.
func NewPlacement(config *Config) *Placement {
	// Node i joins group i mod groupCount, which puts consecutive nodes of one zone in different groups.
	nodes := slices.SortedFunc(slices.Values(config.StorageNodes), func(a, b Node) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.ID, b.ID))
	})
	groupCount := len(nodes) / ReplicaCount
	groups := make([][]NodeID, groupCount)
	for index, node := range nodes {
		groups[index%groupCount] = append(groups[index%groupCount], node.ID)
	}

	placement := &Placement{replicas: make([][ReplicaCount]NodeID, config.ShardCount), nodeShards: map[NodeID][]int{}}
	for shard := range placement.replicas {
		leaderIndex := shard % len(nodes)
		group, position := groups[leaderIndex%groupCount], leaderIndex/groupCount
		replicas := &placement.replicas[shard]
		for offset := range replicas {
			replicas[offset] = group[(position+offset)%len(group)]
			placement.nodeShards[replicas[offset]] = append(placement.nodeShards[replicas[offset]], shard)
		}
		// Alternating the second preference divides a failed leader's shards between two nodes.
		if shard/len(nodes)%2 == 1 {
			slices.Reverse(replicas[1:])
		}
	}
	return placement
}

// GetShardCount returns the number of shards.
func (p *Placement) GetShardCount() int { return len(p.replicas) }

// GetReplicas returns the nodes that hold shard, with the preferred leader first.
func (p *Placement) GetReplicas(shard int) [ReplicaCount]NodeID { return p.replicas[shard] }

// GetShards returns the shards that have a replica on node, in ascending order.
func (p *Placement) GetShards(node NodeID) []int { return slices.Clone(p.nodeShards[node]) }

// GetPeers returns the other nodes that share a shard with node, in ascending order.
func (p *Placement) GetPeers(node NodeID) []NodeID {
	var peers []NodeID
	for _, shard := range p.nodeShards[node] {
		peers = append(peers, p.replicas[shard][:]...)
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer NodeID) bool { return peer == node })
}

// GetFingerprint returns a hash of the placement. Data directories and peers compare it to detect
// an edit of the configuration that would look for data on other nodes or shards.
func (p *Placement) GetFingerprint() uint64 {
	var encoded []byte
	for _, replicas := range p.replicas {
		for _, node := range replicas {
			encoded = binary.BigEndian.AppendUint32(encoded, node)
		}
	}
	return xxhash.Sum64(encoded)
}
