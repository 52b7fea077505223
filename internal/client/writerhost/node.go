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
// the node while that is congested, before they send anything to any node.
type node struct {
	id        topology.NodeID
	peer      writer.Peer
	admission *admission
	window    *creditWindow // The capacity of admission.
}

// ObserveRequest implements writer.PeerObserver.
func (n *node) ObserveRequest(byteCount int, now time.Duration) {
	if n.window.isCongested(now) {
		n.admission.updateCapacity(now, func() { n.window.addRequest(byteCount) })
	}
}

// ObserveReply implements writer.PeerObserver.
func (n *node) ObserveReply(sample writer.LatencySample, now time.Duration) {
	n.admission.updateCapacity(now, func() { n.window.addReply(sample, now) })
}

// IsCongested implements writer.PeerObserver.
func (n *node) IsCongested(now time.Duration) bool { return n.window.isCongested(now) }

func (n *node) isShedding(arrivedAt, now time.Duration) bool {
	n.admission.mutex.Lock()
	defer n.admission.mutex.Unlock()
	return n.admission.tryShed(arrivedAt, now)
}

// nodeTable holds the node that last served each shard. It is safe for concurrent use.
type nodeTable struct {
	byShard []atomic.Pointer[node]
	count   atomic.Int64
	// mutex serializes all changes. byID holds every node that has served a shard, and count is its length.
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
		found = h.newNode(id)
		h.nodes.byID[id] = found
		h.nodes.count.Add(1)
	}
	if previous := h.nodes.byShard[shard].Swap(found); previous != nil && previous != found {
		// Its waiting calls may need only this shard. The next slow reply makes it congested again.
		previous.window.congestedUntil.Store(0)
	}
	return found, expectedReplyInterval
}

func (h *Host) newNode(id topology.NodeID) *node {
	created := &node{id: id, window: newCreditWindow(&h.nodes.count)}
	created.peer.Observer, created.admission = created, newAdmission(created.window, h.options.MaxInFlight, nodeSheddingDuration, h.getElapsed)
	return created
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

// waitForNodes acquires a credit of each congested node that serves one of shards. It refuses at once if
// any of them is shedding. The caller passes the result to returnCredits, also after an error.
func (h *Host) waitForNodes(ctx context.Context, shards []int, arrivedAt, deadline time.Duration) (congested []nodeShard, err error) {
	now := h.getElapsed()
	for _, shard := range shards {
		found, _ := h.findNode(shard)
		if !found.window.isCongested(now) || slices.ContainsFunc(congested, func(other nodeShard) bool { return other.node == found }) {
			continue
		}
		if found.isShedding(arrivedAt, now) {
			return nil, nodeShard{found, shard}.wrapError(errShed)
		}
		congested = append(congested, nodeShard{found, shard})
	}
	// A call keeps its credits while it waits for the next. In different orders, calls would wait for each other's.
	slices.SortFunc(congested, func(a, b nodeShard) int { return cmp.Compare(a.id, b.id) })
	for index, target := range congested {
		if _, err := target.admission.waitForCapacity(ctx, arrivedAt, h.getElapsed(), deadline); err != nil {
			return congested[:index], target.wrapError(err)
		}
	}
	return congested, nil
}

func (n nodeShard) wrapError(err error) error {
	return fmt.Errorf("shard %d on node %d: %w", n.shard, n.id, err)
}

// returnCredits follows the start of an operation, whose requests have then paid for themselves.
func returnCredits(nodes []nodeShard) {
	for _, n := range nodes {
		n.admission.updateCapacity(n.admission.getElapsed(), func() { n.window.credits++ })
	}
}
