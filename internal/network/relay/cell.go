package relay

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
)

const (
	// These are how long requests may stay without any reply before their path is avoided. A silent destination
	// is more often busy than unreachable, and direct requests would cost it more packets.
	relayTimeout, destinationTimeout = 250 * time.Millisecond, time.Second
	// bypassDuration is how long requests then go directly, unless a relayed reply arrives.
	bypassDuration = 2 * time.Second
	// An origin compares its relay with another member about once per meanReviewInterval, and changes if
	// the other's cost is lower by minCostGain.
	meanReviewInterval = 2 * time.Second
	minCostGain        = 5
	// loadLifetime is how long a reported load is used.
	loadLifetime = 10 * time.Second
)

// divideNodes returns cells of at least cellSize nodes, by default sqrt(len(nodes))/2, mostly within one zone.
// Larger cells save packets in the clients, and cost packets between the nodes.
func divideNodes(nodes []topology.Node, cellSize int) [][]topology.NodeID {
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b topology.Node) int {
		return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.ID, b.ID))
	})
	cellSize = cmp.Or(cellSize, int(math.Sqrt(float64(len(nodes)))/2), 1)
	cells := make([][]topology.NodeID, max(len(nodes)/cellSize, 1))
	for index, node := range nodes {
		cellIndex := index * len(cells) / len(nodes)
		cells[cellIndex] = append(cells[cellIndex], node.ID)
	}
	return cells
}

// links is the part of transport.Transport that the choice of a relay depends on.
type links interface {
	GetFailure(node topology.NodeID) error
	Connect(node topology.NodeID) (isConnected bool)
}

// cell is an origin's record of the nodes for which it uses one relay. Times are those of Sender.getElapsed.
type cell struct {
	members []*member
	// isSticky keeps the relay unless it is slow or silent, so that a storage node needs few connections.
	isSticky bool

	// mutex also guards the members.
	mutex sync.Mutex
	relay *member
	// successor is nil, or replaces relay once it is connected.
	successor *member
	// waitingSince is the time of the first request since the last envelope from relay, or zero.
	waitingSince time.Duration
	reviewAt     time.Duration
}

// member is an origin's record of one storage node.
type member struct {
	id   topology.NodeID
	cell *cell
	load load
	// loadExpiresAt is zero if the node has reported no load.
	loadExpiresAt time.Duration
	// waitingSince is the time of the first relayed request to the node since its last relayed reply, or zero.
	waitingSince time.Duration
}

// choosePath returns the relay for a request to m, and whether that path has recently failed.
func (m *member) choosePath(now time.Duration, expectsReply bool, network links) (relay topology.NodeID, shouldBypass bool) {
	c := m.cell
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasFailed := c.updateRelay(now, network)
	if m.waitingSince != 0 && now-m.waitingSince > destinationTimeout+bypassDuration {
		m.waitingSince = 0
	}
	if shouldBypass = hasFailed || isSilent(m.waitingSince, now, destinationTimeout); !shouldBypass && expectsReply {
		m.waitingSince, c.waitingSince = cmp.Or(m.waitingSince, now), cmp.Or(c.waitingSince, now)
	}
	return c.relay.id, shouldBypass
}

func isSilent(waitingSince, now, timeout time.Duration) bool {
	return waitingSince != 0 && now-waitingSince >= timeout
}

// updateRelay reports whether the relay is unreachable or silent, and has no connected successor yet.
func (c *cell) updateRelay(now time.Duration, network links) (hasFailed bool) {
	if c.waitingSince != 0 && now-c.waitingSince > relayTimeout+bypassDuration {
		c.waitingSince, c.successor = 0, nil
	}
	hasFailed = isSilent(c.waitingSince, now, relayTimeout) || network.GetFailure(c.relay.id) != nil
	switch {
	case c.successor != nil:
	case hasFailed:
		c.successor = c.drawMember(now)
	case now >= c.reviewAt:
		c.reviewAt = now + meanReviewInterval/2 + rand.N(meanReviewInterval)
		other := c.drawMember(now)
		if other.getCost(now)+minCostGain <= c.relay.getCost(now) && (!c.isSticky || c.relay.load.isSlow()) {
			c.successor = other
		}
	}
	switch {
	case c.successor == nil:
	case c.successor != c.relay && network.Connect(c.successor.id):
		c.relay, c.successor, c.waitingSince = c.successor, nil, 0
		for _, m := range c.members {
			m.waitingSince = 0
		}
		return false
	case c.successor == c.relay || network.GetFailure(c.successor.id) != nil:
		c.successor = nil
	}
	return hasFailed
}

// drawMember returns the better of two random members other than the relay, unless there is none.
func (c *cell) drawMember(now time.Duration) *member {
	relayIndex := slices.Index(c.members, c.relay)
	drawOther := func() *member { return c.members[(relayIndex+1+rand.IntN(max(len(c.members)-1, 1)))%len(c.members)] }
	return slices.MinFunc([]*member{drawOther(), drawOther()}, func(a, b *member) int { return a.getCost(now) - b.getCost(now) })
}

// getCost takes a node of which nothing is known for a slow one: it may have given up its leaders.
func (m *member) getCost(now time.Duration) int {
	if now >= m.loadExpiresAt {
		return slowFlag.getCost()
	}
	return m.load.getCost()
}

// observeEnvelope learns from a reply or a refusal concerning m, which the node relay has sent.
func (m *member) observeEnvelope(now time.Duration, relay topology.NodeID, received *envelope) {
	c := m.cell
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.relay.id == relay {
		c.relay.load, c.relay.loadExpiresAt, c.waitingSince = received.relayLoad, now+loadLifetime, 0
	}
	if received.hop == hopRefusal {
		m.waitingSince = now - destinationTimeout
	} else {
		m.load, m.loadExpiresAt, m.waitingSince = received.destinationLoad, now+loadLifetime, 0
	}
}
