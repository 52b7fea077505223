package writerhost

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// countLifetime is how long a count of the congested nodes is reused.
const countLifetime = 50 * time.Millisecond

// nodeKey identifies the shards that share their queues: those of one node on one server of the store.
type nodeKey struct {
	id          topology.NodeID
	serverIndex int
}

// node is the client's state of the shards of one nodeKey.
type node struct {
	nodeKey
	peer writer.Peer
	nodeGate
}

// nodeTable holds the node that last served each shard. It is safe for concurrent use.
type nodeTable struct {
	byShard []atomic.Pointer[node]
	// congestedCount is the result of countCongestedNodes until the time.Duration countExpiresAt.
	congestedCount atomic.Int64
	countExpiresAt atomic.Int64
	// mutex serializes all changes. byKey holds every node that has served a shard.
	mutex sync.Mutex
	byKey map[nodeKey]*node
}

// findNode is writer.PeerFinder, for the whole node.
func (h *Host) findNode(shard int) (found *node, expectedReplyInterval time.Duration) {
	id, expectedReplyInterval := h.router.GetLeader(shard)
	if found = h.nodes.byShard[shard].Load(); found != nil && found.id == id {
		return found, expectedReplyInterval
	}
	h.nodes.mutex.Lock()
	defer h.nodes.mutex.Unlock()
	key := nodeKey{id, shard % max(h.cluster.StoreServerCount, 1)}
	if found = h.nodes.byKey[key]; found == nil {
		found = &node{nodeKey: key, nodeGate: nodeGate{client: &h.gate}}
		found.limit.Store(initialLimit)
		found.peer.Observer, h.nodes.byKey[key] = &found.nodeGate, found
	}
	h.nodes.byShard[shard].Store(found)
	return found, expectedReplyInterval
}

func (t *nodeTable) listNodes() []*node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.byKey))
}

// countCongestedNodes returns 0 unless they are more than a third of the nodes.
func (t *nodeTable) countCongestedNodes(now time.Duration) int {
	if expiresAt := t.countExpiresAt.Load(); int64(now) >= expiresAt && t.countExpiresAt.CompareAndSwap(expiresAt, int64(now+countLifetime)) {
		nodes := t.listNodes()
		congested := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !n.IsCongested(now) })
		if 3*len(congested) <= len(nodes) {
			congested = nil
		}
		t.congestedCount.Store(int64(len(congested)))
	}
	return int(t.congestedCount.Load())
}

func (n *node) wrapError(shard int, err error) error {
	return fmt.Errorf("shard %d on node %d: %w", shard, n.id, err)
}
