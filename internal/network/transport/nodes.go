package transport

import (
	"context"
	"errors"
	"sync/atomic"

	"jubilee.example/jubilee/internal/config/topology"
)

var errUnknownNode = errors.New("the node is not in the placement table")

// destination is one storage node.
type destination struct {
	address atomic.Pointer[string]
	links   [laneCount]link
}

func (t *Transport) getDestination(node NodeID) *destination { return (*t.nodes.Load())[node] }

// GetNodeConnection returns the connection that Send uses for all channels except ChannelRaft, and dials it
// if necessary. It returns nil for an unknown node, and during the delay after a failed dial.
func (t *Transport) GetNodeConnection(node NodeID) *Connection {
	if destination := t.getDestination(node); destination != nil {
		return destination.links[laneProtocol].getConnection()
	}
	return nil
}

// Connect reports whether the connection of GetNodeConnection is established. It does not block.
func (t *Transport) Connect(node NodeID) (isConnected bool) {
	connection := t.GetNodeConnection(node)
	return connection != nil && connection.session.Load() != nil
}

// SetNodes replaces the storage nodes to which the Transport sends. A new address applies to the
// next dial. Calls must be sequential.
func (t *Transport) SetNodes(placement *topology.Placement) {
	var previous map[NodeID]*destination
	if loaded := t.nodes.Load(); loaded != nil {
		previous = *loaded
	}
	addresses := placement.ListDialAddresses(t.config.Cluster)
	next := make(map[NodeID]*destination, len(addresses))
	for node, address := range addresses {
		entry := previous[node]
		if entry == nil {
			entry = &destination{}
			for lane := range laneCount {
				entry.links[lane] = link{transport: t, node: node, lane: lane}
			}
		}
		entry.address.Store(&address)
		next[node] = entry
	}
	t.nodes.Store(&next)
}

// DialSeed is Dial for whichever storage node of the cluster has address.
func (t *Transport) DialSeed(ctx context.Context, address string, handler Handler) (*Connection, error) {
	session, err := t.dialAddress(ctx, address, laneProtocol, t.config.Credentials.NewSeedConfig())
	if err != nil {
		return nil, err
	}
	return t.startConnection(session, handler)
}
