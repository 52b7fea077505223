package transport

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"jubilee.example/jubilee/internal/topology"
)

var errUnknownNode = errors.New("the node is not in the placement table")

// destination is one storage node.
type destination struct {
	address atomic.Pointer[string]
	links   [laneCount]link
}

func (t *Transport) getDestination(node NodeID) *destination { return (*t.nodes.Load())[node] }

// SetNodes replaces the storage nodes to which the Transport sends. An address in the configuration
// file overrides the one in nodes. A new address applies to the next dial. Calls must be sequential.
func (t *Transport) SetNodes(nodes []topology.Node) {
	var previous map[NodeID]*destination
	if loaded := t.nodes.Load(); loaded != nil {
		previous = *loaded
	}
	configuredAddresses := map[NodeID]string{}
	for _, node := range t.config.Cluster.StorageNodes {
		configuredAddresses[node.ID] = node.Address
	}
	next := make(map[NodeID]*destination, len(nodes))
	for _, node := range nodes {
		entry := previous[node.ID]
		if entry == nil {
			entry = &destination{}
			for lane := range laneCount {
				entry.links[lane] = link{transport: t, node: node.ID, lane: lane}
			}
		}
		entry.address.Store(new(cmp.Or(configuredAddresses[node.ID], node.Address)))
		next[node.ID] = entry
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
