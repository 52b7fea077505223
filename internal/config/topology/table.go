package topology

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/protocol/hlc"
)

// The settings of the initial placement table, and their limits.
const (
	DefaultDeadNodeTimeout = 5 * time.Minute
	MinDeadNodeTimeout     = time.Second
	MaxDeadNodeTimeout     = 365 * 24 * time.Hour
	DefaultMaxMoves        = 16
	MaxMaxMoves            = 1024
)

const (
	// TableFormatVersion is the first byte of an encoded placement table. The last 8 are its xxHash.
	TableFormatVersion = 1

	checksumBytes = 8
	maxZoneBytes  = 255
)

// Encode returns the stored form of the table, which the caller must not modify.
func (p *Placement) Encode() []byte { return p.encoded() }

func encodeTable(table *topologypb.Table) []byte {
	body, err := table.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode placement table: %v", err))
	}
	encoded := append([]byte{TableFormatVersion}, body...)
	return binary.BigEndian.AppendUint64(encoded, xxhash.Sum64(encoded))
}

// DecodePlacement is the inverse of Encode. It keeps no reference to encoded.
func DecodePlacement(encoded []byte) (*Placement, error) {
	checksumOffset := len(encoded) - checksumBytes
	switch {
	case checksumOffset < 1 || xxhash.Sum64(encoded[:checksumOffset]) != binary.BigEndian.Uint64(encoded[checksumOffset:]):
		return nil, errors.New("decode placement table: checksum mismatch")
	case encoded[0] != TableFormatVersion:
		return nil, fmt.Errorf("decode placement table: format version %d is not the supported version %d", encoded[0], TableFormatVersion)
	}
	table := &topologypb.Table{}
	if err := table.UnmarshalVT(encoded[1:checksumOffset]); err != nil {
		return nil, fmt.Errorf("decode placement table: %w", err)
	}
	return NewPlacementFromTable(table)
}

// NewPlacementFromTable validates table, which the caller must not modify afterwards.
func NewPlacementFromTable(table *topologypb.Table) (*Placement, error) {
	if table.Version < InitialVersion || len(table.Shards) < 1 || len(table.Shards) > hlc.MaxShardCount {
		return nil, fmt.Errorf("placement table has version %d and %d shards, expected a positive version and 1 to %d shards",
			table.Version, len(table.Shards), hlc.MaxShardCount)
	}
	if err := cmp.Or(validateSettings(table.Settings), validateTableNodes(table), validateShards(table)); err != nil {
		return nil, err
	}
	return indexTable(table), nil
}

func validateSettings(settings *topologypb.Settings) error {
	timeoutMs := settings.GetDeadNodeTimeoutMs()
	switch {
	case timeoutMs != 0 && (timeoutMs < uint64(MinDeadNodeTimeout.Milliseconds()) || timeoutMs > uint64(MaxDeadNodeTimeout.Milliseconds())):
		return fmt.Errorf("dead node timeout %d ms is neither 0 nor in the range %s to %s", timeoutMs, MinDeadNodeTimeout, MaxDeadNodeTimeout)
	case settings.GetMaxMoves() > MaxMaxMoves:
		return fmt.Errorf("max moves %d exceeds the limit %d", settings.GetMaxMoves(), MaxMaxMoves)
	}
	return CheckReplicaCount("replica count", cmp.Or(int(settings.GetReplicaCount()), DefaultReplicaCount))
}

func validateTableNodes(table *topologypb.Table) error {
	addressUsers := map[string]NodeID{}
	for index, entry := range table.Nodes {
		switch node := convertNode(entry); {
		case node.ID < 1 || node.ID > MaxNodeID:
			return fmt.Errorf("node id %d is outside the range 1 to %d", node.ID, MaxNodeID)
		case index > 0 && node.ID <= table.Nodes[index-1].Id:
			return fmt.Errorf("node id %d follows id %d, expected ascending order", node.ID, table.Nodes[index-1].Id)
		case entry.State == topologypb.Node_REMOVED:
		case !isValidAddress(node.Address) || node.GetHost() == "":
			return fmt.Errorf("address %.300q of node %d is not host:port with a port from 1 to 65535", node.Address, node.ID)
		case !isValidAddress(node.GetListenAddress()):
			return fmt.Errorf("listen address %.300q of node %d is not host:port with a port from 1 to 65535", node.ListenAddress, node.ID)
		case len(node.Zone) > maxZoneBytes:
			return fmt.Errorf("zone of node %d has %d bytes, limit %d", node.ID, len(node.Zone), maxZoneBytes)
		case addressUsers[node.Address] != 0:
			return fmt.Errorf("address %q of node %d is also the address of node %d", node.Address, node.ID, addressUsers[node.Address])
		default:
			addressUsers[node.Address] = node.ID
		}
	}
	return nil
}

func validateShards(table *topologypb.Table) error {
	for index, shard := range table.Shards {
		replicas := shard.GetReplicas()
		distinctCount := len(slices.Compact(slices.Sorted(slices.Values(replicas))))
		if distinctCount != len(replicas) || CheckReplicaCount("", distinctCount) != nil {
			return fmt.Errorf("shard %d has replicas %v, expected %d or %d distinct nodes", index, replicas, DefaultReplicaCount, MaxReplicaCount)
		}
		if move := shard.Move; (move.GetSource() != 0 || move.GetTarget() != 0) && !slices.Contains(replicas, move.Target) {
			return fmt.Errorf("shard %d moves to node %d, which is not among its replicas %v", index, shard.Move.Target, replicas)
		}
		for _, id := range ListHolders(shard) {
			if node := FindNode(table, id); node == nil || node.State == topologypb.Node_REMOVED {
				return fmt.Errorf("shard %d names node %d, which is unknown or removed", index, id)
			}
		}
	}
	return nil
}

// FindNode returns the entry of table with the given ID, or nil.
func FindNode(table *topologypb.Table, id NodeID) *topologypb.Node {
	index, isFound := slices.BinarySearchFunc(table.Nodes, id, func(node *topologypb.Node, id NodeID) int { return cmp.Compare(node.Id, id) })
	if !isFound {
		return nil
	}
	return table.Nodes[index]
}
