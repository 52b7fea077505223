package transport

import (
	"context"
	"errors"
	"sync/atomic"

	"jubilee.example/jubilee/internal/config/topology"
)

var (
	errUnknownNode    = errors.New("the node is not in the placement table")
	errAddressChanged = errors.New("the address of the node has changed")
)

// destination is one storage node.
type destination struct {
	address atomic.Pointer[string]
	// fallbackAddress is nil except from SetFallbackAddress until address changes.
	fallbackAddress atomic.Pointer[string]
	links           [laneCount]link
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

// IsConnected is Connect, except that it does not dial.
func (t *Transport) IsConnected(node NodeID) bool {
	destination := t.getDestination(node)
	if destination == nil {
		return false
	}
	connection := destination.links[laneProtocol].current.Load()
	return connection != nil && connection.session.Load() != nil
}

// SetNodes replaces the storage nodes to which the Transport sends. It disconnects from a node whose address
// has changed, since another process may answer there. Calls must be sequential.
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
		if replaced := entry.address.Swap(&address); replaced != nil && *replaced != address {
			entry.fallbackAddress.Store(nil)
			for _, connection := range t.listConnections(func(peer nodeProcess) bool { return peer.Node == node }) {
				if connection.link != nil {
					connection.cancel(errAddressChanged)
				}
			}
		}
		next[node] = entry
	}
	t.identity.deployment.Store(new(placement.GetDeployment(t.config.Cluster)))
	t.nodes.Store(&next)
	t.placementVersion.Store(placement.GetVersion())
	for _, connection := range t.listConnections(isNode) {
		if err := t.checkHistory(connection.session.Load()); err != nil {
			connection.cancel(err) // The next handshake has the node's current version.
		}
	}
}

// SetFallbackAddress lets dials reach node at address while no process answers at its own, until that changes.
// It ignores an unknown node.
func (t *Transport) SetFallbackAddress(node NodeID, address string) {
	if destination := t.getDestination(node); destination != nil {
		destination.fallbackAddress.Store(&address)
	}
}

func (t *Transport) selectDialAddress(ctx context.Context, node NodeID, destination *destination) string {
	isAnswering := func(address string) bool {
		_, err := t.probeAddress(ctx, node, address)
		return err == nil
	}
	address, fallback := *destination.address.Load(), destination.fallbackAddress.Load()
	if fallback != nil && *fallback != address && !isAnswering(address) && isAnswering(*fallback) {
		return *fallback
	}
	return address
}

// DialSeed is Dial for whichever storage node of the cluster has address.
func (t *Transport) DialSeed(ctx context.Context, address string, handler Handler) (*Connection, error) {
	session, err := t.dialAddress(ctx, address, laneProtocol, purposeClient, t.config.Credentials.NewSeedConfig())
	if err != nil {
		return nil, err
	}
	return t.startConnection(session, handler)
}
