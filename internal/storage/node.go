// Package storage is the bundled implementation of kv.Store: one Raft group per shard, one shared
// Raft log and one Pebble database per node. docs/storage.md describes the design.
package storage

import (
	"errors"

	"jubilee.example/jubilee/kv"
)

// Node is one storage node. It serves the shards that it leads, and fails requests for other
// shards with kv.ErrUnavailable. Its methods are safe for concurrent use.
type Node struct{}

var _ kv.Store = (*Node)(nil)

// Open locks the data directory and starts the node. It does not wait for peers.
func Open(config Config) (*Node, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	return nil, errors.ErrUnsupported
}

// Submit implements kv.Store.
func (n *Node) Submit(_ int, _ kv.Batch, done func([]kv.Result, error)) { done(nil, kv.ErrUnavailable) }

// Scan implements kv.Store.
func (n *Node) Scan(_ int, _ kv.ScanRequest, done func(kv.ScanResult, error)) {
	done(kv.ScanResult{}, kv.ErrUnavailable)
}

// Receive accepts a message that the authenticated node from passed to Network.Send. It does not
// block, and it retains message, which the caller must not modify or reuse.
func (n *Node) Receive(from NodeID, message []byte) { _, _ = from, message }

// GetLeader returns the leader of a hosted shard, or zero if it is unknown.
func (n *Node) GetLeader(shard int) NodeID { _ = shard; return 0 }

// GetStatus returns the state of the node and its replicas.
func (n *Node) GetStatus() Status { return Status{} }

// Close hands over leadership if a peer can take it, fails pending requests and releases the data
// directory. The network should keep running until Close returns.
func (n *Node) Close() error { return nil }
