package relay

import (
	"math/rand/v2"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
)

const (
	// earlyDialInterval separates the dials of a new client to its relays and standbys.
	earlyDialInterval = 25 * time.Millisecond
	// sweepDuration is the time in which a client that needs all connections dials each node once.
	sweepDuration = 15 * time.Second
)

// earlyDialer opens the connections of a client one at a time, before its requests need them. Otherwise the first requests
// of 1,000 clients would wait for all their handshakes at once.
type earlyDialer struct {
	network links
	getGrid func() *grid
	// needsAllNodes keeps the dialer running. It reports whether requests can need a direct connection to any node.
	needsAllNodes func() bool
	isClosed      func() bool
	// stepCount counts the dials to relays and standbys. sweepIndex selects the next node after those.
	stepCount, sweepIndex int
}

// StartEarlyDials connects a client of a cluster with cells to its relays and standbys in the background, and to all
// other nodes for as long as needsAllNodes returns true. That must not block. Afterwards, the connections to those close when they are idle.
func (s *Sender) StartEarlyDials(needsAllNodes func() bool) {
	network := s.config.Transport
	network.StartClosingIdleConnections(func(node topology.NodeID) bool { return s.grid.Load().needsConnection(node) || needsAllNodes() })
	(&earlyDialer{network: network, getGrid: s.grid.Load, needsAllNodes: needsAllNodes, isClosed: network.IsClosed, sweepIndex: rand.N(1 << 20)}).dialNext()
}

func (d *earlyDialer) dialNext() {
	g, interval := d.getGrid(), earlyDialInterval
	if d.isClosed() || g.isOnlyForCrowds || len(g.cells) == 0 {
		return
	}
	switch c := g.cells[d.stepCount%len(g.cells)]; {
	case d.stepCount < len(g.cells):
		d.network.Connect(c.getRelay())
	case d.stepCount < 2*len(g.cells):
		d.network.Connect(c.ensureStandby())
	case !d.needsAllNodes():
		return
	default:
		// Before its first handshake, a client does not know what it needs.
		if interval = sweepDuration / time.Duration(len(g.nodes)); d.network.IsConnected(c.getRelay()) {
			d.sweepIndex++
			d.network.Connect(g.nodes[d.sweepIndex%len(g.nodes)].ID)
		}
	}
	d.stepCount++
	time.AfterFunc(interval, d.dialNext)
}

// needsConnection reports whether a client keeps an idle connection to node.
func (g *grid) needsConnection(node topology.NodeID) bool {
	m := g.members[node]
	return m != nil && (g.isOnlyForCrowds || node == m.cell.getRelay() || node == m.cell.getStandby())
}

// ensureStandby returns the ID of the standby, which it draws if there is none. In a cell of one node that is the relay.
func (c *cell) ensureStandby() topology.NodeID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.members) == 1 {
		return c.relay.id
	}
	if c.standby == nil {
		c.standby = c.drawOtherMember()
	}
	return c.standby.id
}
