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

// summaryLifetime is how long a loadSummary is reused.
const summaryLifetime = 50 * time.Millisecond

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
	summary atomic.Pointer[loadSummary]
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
		found.peer.Observer, found.peer.NodeID, h.nodes.byKey[key] = &found.nodeGate, id, found
	}
	h.nodes.byShard[shard].Store(found)
	return found, expectedReplyInterval
}

func (t *nodeTable) listNodes() []*node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.byKey))
}

// loadSummary describes all nodes that have served a shard.
type loadSummary struct {
	// Many means more than a third of the nodes.
	hasManyCongested    bool
	hasRefusingMajority bool
	expiresAt           time.Duration
	// isReplaced is set by the one caller that computes the next summary.
	isReplaced atomic.Bool
}

// summarizeLoad returns a result that is up to summaryLifetime old.
func (t *nodeTable) summarizeLoad(now time.Duration) *loadSummary {
	if previous := t.summary.Load(); previous != nil && (now < previous.expiresAt || previous.isReplaced.Swap(true)) {
		return previous
	}
	nodes := t.listNodes()
	countNodes := func(isCounted func(*node, time.Duration) bool) (count int) {
		for _, n := range nodes {
			if isCounted(n, now) {
				count++
			}
		}
		return count
	}
	next := &loadSummary{
		hasManyCongested:    3*countNodes(func(n *node, now time.Duration) bool { return n.window.IsCongested(now) }) > len(nodes),
		hasRefusingMajority: 2*countNodes((*node).hasRefused) > len(nodes),
		expiresAt:           now + summaryLifetime,
	}
	t.summary.Store(next)
	return next
}

func (n *node) wrapError(shard int, err error) error {
	return fmt.Errorf("shard %d on node %d: %w", shard, n.id, err)
}
