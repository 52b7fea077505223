package topology

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// InitialVersion is the version of the placement that the configuration file implies.
const InitialVersion = 1

// Placement is one version of the placement table: the storage nodes, and the nodes that hold the
// replicas of each shard. It is immutable.
type Placement struct {
	table      *topologypb.Table
	encoded    func() []byte
	nodes      []Node
	holders    [][]NodeID
	nodeShards map[NodeID][]int
}

// NewPlacement returns the initial placement of a valid configuration. If that lists only seeds, the
// result has version 0, no nodes and no replicas.
func NewPlacement(config *Config) *Placement {
	table := &topologypb.Table{Shards: make([]*topologypb.Shard, config.ShardCount)}
	if len(config.StorageNodes) == 0 {
		return indexTable(table)
	}
	table.Version = InitialVersion
	table.Settings = &topologypb.Settings{
		DeadNodeTimeoutMs: uint64(DefaultDeadNodeTimeout.Milliseconds()), MaxMoves: DefaultMaxMoves,
		ReplicaCount: uint32(EncodeReplicaCount(config.ReplicaCount)),
	}
	for _, node := range config.StorageNodes {
		table.Nodes = append(table.Nodes, &topologypb.Node{Id: node.ID, Address: node.Address, ListenAddress: node.ListenAddress, Zone: node.Zone})
	}
	slices.SortFunc(table.Nodes, func(a, b *topologypb.Node) int { return cmp.Compare(a.Id, b.Id) })
	var encoded []byte
	for shard, replicas := range computeInitialReplicas(config) {
		table.Shards[shard] = &topologypb.Shard{Replicas: replicas}
		for _, node := range replicas {
			encoded = binary.BigEndian.AppendUint32(encoded, node)
		}
	}
	table.Fingerprint = xxhash.Sum64(encoded)
	return indexTable(table)
}

func indexTable(table *topologypb.Table) *Placement {
	p := &Placement{table: table, holders: make([][]NodeID, len(table.Shards)), nodeShards: map[NodeID][]int{}}
	p.encoded = sync.OnceValue(func() []byte { return encodeTable(table) })
	for _, node := range table.Nodes {
		if node.State != topologypb.Node_REMOVED {
			p.nodes = append(p.nodes, convertNode(node))
		}
	}
	for index, shard := range table.Shards {
		p.holders[index] = ListHolders(shard)
		for _, node := range p.holders[index] {
			p.nodeShards[node] = append(p.nodeShards[node], index)
		}
	}
	return p
}

func convertNode(node *topologypb.Node) Node {
	return Node{ID: node.Id, Address: node.Address, ListenAddress: node.ListenAddress, Zone: node.Zone}
}

// ListHolders returns the desired replicas of shard, followed by the other nodes that may have a
// replica during a move. The caller must not modify the result.
func ListHolders(shard *topologypb.Shard) []NodeID {
	holders := slices.Clip(shard.GetReplicas())
	if move := shard.GetMove(); move != nil {
		for _, node := range append([]NodeID{move.Source}, move.AbandonedTargets...) {
			if node != 0 && !slices.Contains(holders, node) {
				holders = append(holders, node)
			}
		}
	}
	return holders
}

// GetVersion returns the version of the table, or 0 if the process has no table yet.
func (p *Placement) GetVersion() uint64 { return p.table.Version }

// GetTable returns the table, which the caller must not modify.
func (p *Placement) GetTable() *topologypb.Table { return p.table }

// GetNodes returns the storage nodes that are not removed, in ascending order of ID. The caller must
// not modify the result.
func (p *Placement) GetNodes() []Node { return p.nodes }

// ListDialAddresses returns the address at which a process with config reaches each node. An address in config
// overrides the table's, unless the table has replaced it.
func (p *Placement) ListDialAddresses(config *Config) map[NodeID]string {
	addresses := make(map[NodeID]string, len(p.nodes))
	for _, node := range p.nodes {
		addresses[node.ID] = cmp.Or(config.AddressOverrides[node.ID], node.Address)
	}
	for _, node := range config.StorageNodes {
		if addresses[node.ID] != "" && config.AddressOverrides[node.ID] == "" {
			addresses[node.ID] = selectAddress(FindNode(p.table, node.ID), node.Address)
		}
	}
	return addresses
}

func selectAddress(node *topologypb.Node, configuredAddress string) string {
	if configuredAddress == "" || slices.Contains(node.FormerAddresses, configuredAddress) {
		return node.Address
	}
	return configuredAddress
}

// GetNode returns the storage node with the given ID, unless it is unknown or removed.
func (p *Placement) GetNode(id NodeID) (Node, error) {
	switch node := FindNode(p.table, id); {
	case node == nil:
		return Node{}, fmt.Errorf("placement table version %d has no node with id %d", p.table.Version, id)
	case node.State == topologypb.Node_REMOVED:
		return Node{}, fmt.Errorf("storage node %d was removed from the cluster", id)
	default:
		return convertNode(node), nil
	}
}

// GetShardCount returns the number of shards.
func (p *Placement) GetShardCount() int { return len(p.holders) }

// GetReplicas returns the desired replicas of shard, with the preferred leader first. The caller must not modify the result.
func (p *Placement) GetReplicas(shard int) []NodeID { return p.table.Shards[shard].GetReplicas() }

// GetPreferredLeader returns 0 if the process has no table yet.
func (p *Placement) GetPreferredLeader(shard int) NodeID {
	if replicas := p.GetReplicas(shard); len(replicas) > 0 {
		return replicas[0]
	}
	return 0
}

// GetInitialReplicas returns the replicas of shard in the initial version. The caller must not modify the result.
func (p *Placement) GetInitialReplicas(shard int) []NodeID {
	if initial := p.table.Shards[shard].InitialReplicas; len(initial) > 0 {
		return initial
	}
	return p.table.Shards[shard].Replicas
}

// GetGeneration returns the generation of the Raft configuration that the table records for shard, or 0.
func (p *Placement) GetGeneration(shard int) uint64 {
	header := &topologypb.ConfigurationHeader{}
	if encoded := p.table.Shards[shard].Configuration; len(encoded) > 0 {
		_ = header.UnmarshalVT(encoded[1:]) // Storage nodes report an invalid one.
	}
	return header.Generation
}

// GetHolders is ListHolders for the shard with the given index.
func (p *Placement) GetHolders(shard int) []NodeID { return p.holders[shard] }

// GetShards returns the shards of which node is a holder, in ascending order.
func (p *Placement) GetShards(node NodeID) []int { return slices.Clone(p.nodeShards[node]) }

// GetPeers returns the other nodes that share a shard with node, in ascending order.
func (p *Placement) GetPeers(node NodeID) []NodeID {
	var peers []NodeID
	for _, shard := range p.nodeShards[node] {
		peers = append(peers, p.holders[shard]...)
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer NodeID) bool { return peer == node })
}

// GetFingerprint returns a hash of the cluster's initial placement, or 0 at version 0. Data
// directories and peers compare it to detect an edit of the configuration that would look for data on
// other nodes or shards.
func (p *Placement) GetFingerprint() uint64 { return p.table.Fingerprint }
