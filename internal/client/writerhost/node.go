package writerhost

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// node is the client's state of one storage node. Its admission delays or refuses the operations that use
// the node while its window is full, before they send anything to any node.
type node struct {
	id   topology.NodeID
	peer writer.Peer
	*admission
}

// nodeTable holds the node that last served each shard. It is safe for concurrent use.
type nodeTable struct {
	byShard []atomic.Pointer[node]
	waiting queueTotal
	// mutex serializes all changes. byID holds every node that has served a shard.
	mutex sync.Mutex
	byID  map[topology.NodeID]*node
}

// findNode is writer.PeerFinder, for the whole node.
func (h *Host) findNode(shard int) (found *node, expectedReplyInterval time.Duration) {
	id, expectedReplyInterval := h.router.GetLeader(shard)
	if found = h.nodes.byShard[shard].Load(); found != nil && found.id == id {
		return found, expectedReplyInterval
	}
	h.nodes.mutex.Lock()
	defer h.nodes.mutex.Unlock()
	if found = h.nodes.byID[id]; found == nil {
		found = &node{id: id, admission: newAdmission(&h.nodes.waiting)}
		found.peer.Observer, h.nodes.byID[id] = found.admission, found
	}
	h.nodes.byShard[shard].Store(found)
	return found, expectedReplyInterval
}

func (t *nodeTable) listNodes() []*node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.byID))
}

// nodeShard is a node, and the first shard for which an operation uses it.
type nodeShard struct {
	*node
	shard int
}

// reserveRoom adds an empty request for each of shards to the window of its node, so that operations that wait for a
// CPU or a stripe count too. It first waits for the nodes whose windows are full, and refuses at once if any of them is
// shedding. It appends the nodes to the empty buffer reserved, and the caller passes the result to releaseRoom.
func (h *Host) reserveRoom(ctx context.Context, reserved []*node, shards []int, arrivedAt, deadline time.Duration) ([]*node, error) {
	var full []nodeShard
	for _, shard := range shards {
		found, _ := h.findNode(shard)
		if reserved = append(reserved, found); found.isOpen() || slices.ContainsFunc(full, func(other nodeShard) bool { return other.node == found }) {
			continue
		}
		if found.tryShed(arrivedAt, h.getElapsed(), deadline) {
			return reserved[:0], nodeShard{found, shard}.wrapError(errShed)
		}
		full = append(full, nodeShard{found, shard})
	}
	// A call keeps its room while it waits for the next node. In different orders, calls would wait for each other.
	slices.SortFunc(full, func(a, b nodeShard) int { return cmp.Compare(a.id, b.id) })
	for _, target := range full {
		if err := target.waitForRoom(ctx, arrivedAt, h.getElapsed(), deadline); err != nil {
			return reserved[:0], target.wrapError(err)
		}
		defer target.RemoveRequest(0)
	}
	for _, target := range reserved {
		target.AddRequest(0)
	}
	return reserved, nil
}

func (n nodeShard) wrapError(err error) error {
	return fmt.Errorf("shard %d on node %d: %w", n.shard, n.id, err)
}

// releaseRoom follows the start of an operation, whose requests are then in the windows.
func releaseRoom(reserved []*node) {
	for _, target := range reserved {
		target.RemoveRequest(0)
	}
}
