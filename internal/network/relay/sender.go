package relay

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/tuning"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// maxRelayedBytes is the size above which a request fills its own packets.
	maxRelayedBytes = 32 << 10

	// Relays add hops, so a client uses them only from tuning.Values.RelayStartRate, at which its requests
	// share packets. It stops below stopShare of that.
	stopShare = 0.7
	// Packets from many small clients saturate the slowest nodes. So at any rate, a client also uses relays once
	// the mean period of the nodes to which it writes reaches busyPeriod, and until it is below half of that.
	busyPeriod       = 2 * time.Millisecond
	rateSamplePeriod = 250 * time.Millisecond
	// A client leaves the relays only after minRelayDuration without a reason for them, since it then dials every node.
	minRelayDuration = 10 * time.Second

	// OnRelayLoss is called at most lossReportBurst times in succession, and then once per lossReportInterval. All relays
	// seem silent to a process that lacks CPU time, and retransmissions would add to its work.
	lossReportBurst, lossReportInterval = 2, 5 * time.Second
)

var errRefused = errors.New("the relay cannot reach the node")

// Config configures a Sender.
type Config struct {
	Transport *transport.Transport
	Placement *topology.Placement
	// Self is the ID of this storage node, or zero in a client.
	Self topology.NodeID
	// OnDetour, if set, is called when requests to node start to use a detour. It must not block.
	OnDetour func(node topology.NodeID)
	// OnPingAnswer, if set, is called when node, in a cluster with cells, has answered on its usual path. It must not block.
	OnPingAnswer func(node topology.NodeID)
	// OnRelayLoss, if set, is called on a new goroutine when the relayed requests in flight to nodes are probably lost.
	OnRelayLoss func(nodes []topology.NodeID)
	Tuning      tuning.Values
}

// Sender is the origin of relayed requests. A storage node of a large cluster always uses relays, and
// a client while that saves packets. Its methods are safe for concurrent use.
type Sender struct {
	tuning   *tuning.Values
	config   Config
	grid     atomic.Pointer[grid]
	isActive atomic.Bool
	// requestCount and periodSum cover the time since sampledAt. The last two are time.Durations.
	requestCount, periodSum, sampledAt atomic.Int64
	// activeUntil is the time.Duration before which isActive stays set.
	activeUntil atomic.Int64
	lossReports rateLimit
	detours     detourTable
	crowding    crowdDetector
	getElapsed  func() time.Duration
}

// grid is the part of a Sender that the set of nodes determines. It is empty in a node of a small cluster.
type grid struct {
	// isOnlyForCrowds is set in a client of a small cluster.
	isOnlyForCrowds bool
	nodes           []topology.Node
	division        [][]topology.NodeID
	cells           []*cell
	members         map[topology.NodeID]*member
	// neighbors are the first relays of a storage node, and the other nodes of its cell.
	neighbors   []topology.NodeID
	connectOnce sync.Once
}

// NewSender returns a Sender, which needs no closing. A Transport may have only one.
func NewSender(config Config) *Sender {
	origin := time.Now().Add(-time.Hour) // Every initial time, 0, is long past.
	s := &Sender{config: config, tuning: config.Tuning.FillDefaults(), getElapsed: func() time.Duration { return time.Since(origin) }}
	s.detours.self, s.detours.sendPing, s.detours.isClosed = config.Self, s.sendPing, config.Transport.IsClosed
	s.detours.isTransferring, s.detours.getCellRelays, s.detours.drawRelay = config.Transport.IsTransferring, s.getCellRelays, s.DrawRelay
	s.detours.hasManyOrigins, s.detours.getElapsed = s.hasManyOrigins, func() time.Duration { return s.getElapsed() }
	s.detours.isConnected = config.Transport.IsConnected
	s.isActive.Store(true) // A new client of a busy cluster must not dial every node.
	s.grid.Store(&grid{})
	s.SetPlacement(config.Placement)
	return s
}

// SetPlacement replaces the set of nodes. Calls must be sequential.
func (s *Sender) SetPlacement(placement *topology.Placement) {
	s.detours.placement.Store(placement)
	next := &grid{nodes: placement.GetNodes()}
	if nodes := next.nodes; len(nodes) >= s.tuning.RelayMinNodes {
		next.division = divideNodes(nodes, s.tuning.RelayCellSize)
	} else if s.config.Self == 0 && len(nodes) > 0 {
		next.isOnlyForCrowds, next.division = true, divideNodes(nodes, crowdCellSize)
	}
	if current := s.grid.Load(); next.isOnlyForCrowds == current.isOnlyForCrowds && slices.EqualFunc(next.division, current.division, slices.Equal) {
		return
	}
	next.createCells(s.config.Self, s.config.Transport)
	s.grid.Store(next)
}

// createCells completes g from its division. self is zero in a client.
func (g *grid) createCells(self topology.NodeID, network links) {
	selfIndex := -1
	for _, nodes := range g.division {
		selfIndex = max(selfIndex, slices.Index(nodes, self))
	}
	g.members = map[topology.NodeID]*member{}
	for _, nodes := range g.division {
		if slices.Contains(nodes, self) {
			g.neighbors = append(g.neighbors, nodes...)
			continue
		}
		c := newCell(nodes, selfIndex)
		for _, m := range c.members {
			g.members[m.id] = m
		}
		if g.cells = append(g.cells, c); c.isSticky {
			g.neighbors = append(g.neighbors, c.relay.id)
		} else {
			c.reuseConnections(network)
		}
	}
}

// connectNeighbors dials at the first use of g, so that no later request waits for a new connection.
func (s *Sender) connectNeighbors(g *grid) {
	g.connectOnce.Do(func() {
		for _, node := range g.neighbors {
			if node != s.config.Self {
				s.config.Transport.Connect(node)
			}
		}
	})
}

// countRequest decides whether a client uses relays. period is that of the node to which it writes.
func (s *Sender) countRequest(period time.Duration) {
	s.requestCount.Add(1)
	s.periodSum.Add(int64(period))
	now, sampledAt := s.getElapsed(), s.sampledAt.Load()
	if elapsed := now - time.Duration(sampledAt); elapsed >= rateSamplePeriod && s.sampledAt.CompareAndSwap(sampledAt, int64(now)) {
		if sampledAt == 0 {
			s.activeUntil.Store(int64(now + minRelayDuration))
			return
		}
		requestCount := max(s.requestCount.Swap(0), 1)
		share, meanPeriod := float64(requestCount)/elapsed.Seconds()/float64(s.tuning.RelayStartRate), time.Duration(s.periodSum.Swap(0)/requestCount)
		if s.isActive.Load() {
			share, meanPeriod = share/stopShare, 2*meanPeriod
		}
		if share >= 1 || meanPeriod >= busyPeriod || s.crowding.hasManyClients.Swap(false) {
			s.activeUntil.Store(int64(now + minRelayDuration))
		}
		s.isActive.Store(int64(now) < s.activeUntil.Load())
	}
}

// Send is transport.Transport.Send, except that it may relay a request.
func (s *Sender) Send(node topology.NodeID, channel transport.Channel, payload transport.Payload, maxDelay time.Duration) bool {
	network, g := s.config.Transport, s.grid.Load()
	request, _ := payload.(*message.Message)
	if relay := s.detours.getRelay(node); relay != 0 && isRelayable(request) {
		return sendEnvelope(network.GetNodeConnection(relay), &envelope{hop: hopRequest, address: node, decoded: request}, maxDelay)
	}
	m := s.findMember(g, node)
	if m == nil || !isRelayable(request) {
		return network.Send(node, channel, payload, maxDelay)
	}
	isTicket := request.GetTicket() != nil // Aggregators already merge these, and commits wait for their latency (N6).
	isLarge := request.SizeVT() > maxRelayedBytes
	if (isTicket || isLarge) && network.Connect(node) {
		return network.Send(node, channel, payload, maxDelay)
	}
	s.connectNeighbors(g)
	relay, maxDelay := s.choosePath(g, m, message.ExpectsReply(request), maxDelay)
	if s.config.Self == 0 && !g.isOnlyForCrowds {
		s.countRequest(network.GetPeerPeriod(cmp.Or(relay, node)))
	}
	if relay == 0 {
		return network.Send(node, channel, payload, maxDelay)
	}
	sent := &envelope{hop: hopRequest, address: node, decoded: request}
	if isLarge {
		return sendEnvelope(network.GetNodeConnection(relay), sent, maxDelay)
	}
	return network.Send(relay, transport.ChannelRelay, sent, maxDelay)
}

// choosePath returns the relay for a frame to m, or zero, and how long the frame waits. maxDelay is what it may wait anyway.
func (s *Sender) choosePath(g *grid, m *member, expectsReply bool, maxDelay time.Duration) (topology.NodeID, time.Duration) {
	now := s.getElapsed()
	chosen := m.choosePath(now, s.prefersDirect(g), expectsReply, s.config.Transport)
	if chosen.failedRelay != 0 && s.config.OnRelayLoss != nil && s.lossReports.takeToken(now, lossReportBurst, lossReportInterval) {
		go s.config.OnRelayLoss(m.cell.listOtherNodes(chosen.failedRelay))
	}
	if s.config.Self == 0 && !g.isOnlyForCrowds { // With one relay, the requests of a round share a packet without a wait.
		maxDelay = chosen.relayLoad.getTickDelay(now, maxDelay)
	}
	if chosen.needsRelayPing {
		s.config.Transport.Send(chosen.relay, transport.ChannelRelay, newPing(chosen.relay), maxDelay)
	}
	return chosen.relay, maxDelay
}

func (s *Sender) prefersDirect(g *grid) bool { return !g.isOnlyForCrowds && !s.isActive.Load() }

// findRelayedMember returns nil if the usual path to node is direct.
func (s *Sender) findRelayedMember(g *grid, node topology.NodeID) *member {
	if m := s.findMember(g, node); m != nil && (!m.isDialled.Load() || !s.prefersDirect(g)) {
		return m
	}
	return nil
}

// getCellRelays returns the first hop of the usual path to node, which may be node itself, and the standby of that hop or zero.
func (s *Sender) getCellRelays(node topology.NodeID) (usual, standby topology.NodeID) {
	if m := s.findRelayedMember(s.grid.Load(), node); m != nil {
		return m.cell.getRelay(), m.cell.getStandby()
	}
	return node, 0
}

// TryRelay sends request through a relay if node has a detour, or if a direct one would need a new connection,
// and reports whether it did.
func (s *Sender) TryRelay(node topology.NodeID, request *message.Message) bool {
	network, relay := s.config.Transport, s.detours.getRelay(node)
	if m := s.findMember(s.grid.Load(), node); relay == 0 && m != nil && !network.IsConnected(node) {
		relay = m.cell.getRelay()
	}
	return relay != 0 && sendEnvelope(network.GetNodeConnection(relay), &envelope{hop: hopRequest, address: node, decoded: request}, 0)
}

// GetFailure returns nil, or the reason why requests cannot reach node. The failure of a direct connection does not count
// while a relay or a detour works, nor that of a relay whose standby is connected.
func (s *Sender) GetFailure(node topology.NodeID) (err error) {
	if m := s.findRelayedMember(s.grid.Load(), node); m != nil {
		err = m.cell.getFailure(node, s.config.Transport)
	} else {
		err = s.config.Transport.GetFailure(node)
	}
	if err == nil && s.detours.isRefused(node) {
		err = errRefused
	}
	if err != nil {
		if s.detours.checkPath(node); s.detours.getRelay(node) != 0 {
			return nil
		}
	}
	return err
}

// ListAffectedNodes returns the nodes whose requests are lost with the connection to failedNode, and that no standby will report
// to OnRelayLoss: failedNode, or its whole cell if that has no path left.
func (s *Sender) ListAffectedNodes(failedNode topology.NodeID) []topology.NodeID {
	if m := s.findRelayedMember(s.grid.Load(), failedNode); m != nil && m.cell.getFailure(0, s.config.Transport) != nil {
		return m.cell.listOtherNodes(0)
	}
	return []topology.NodeID{failedNode}
}

// ExplainFailure returns nil, or what has failed on the direct or the usual path to node. It starts no ping.
func (s *Sender) ExplainFailure(node topology.NodeID) error {
	usual, _ := s.getCellRelays(node)
	err := s.config.Transport.GetFailure(node)
	if err != nil || usual == node {
		return err
	}
	if err = s.config.Transport.GetFailure(usual); err == nil && s.detours.isRefused(node) {
		err = errRefused
	}
	if err != nil {
		return fmt.Errorf("through storage node %d: %w", usual, err)
	}
	return nil
}

// DrawRelay returns the relay of a random cell, or zero in a small cluster. A message to it rarely needs a new connection.
func (s *Sender) DrawRelay() topology.NodeID {
	g := s.grid.Load()
	if len(g.cells) == 0 || g.isOnlyForCrowds {
		return 0
	}
	return g.cells[rand.IntN(len(g.cells))].getRelay()
}

// ReceiveReplies passes each relayed reply among frames to consume, with the node that has answered.
func (s *Sender) ReceiveReplies(connection *transport.Connection, frames []transport.Frame, consume func(topology.NodeID, *message.Message)) {
	visitEnvelopes(connection, frames, func(received *envelope) { s.receiveReply(connection, received, consume) })
}

func (s *Sender) receiveReply(connection *transport.Connection, received *envelope, consume func(topology.NodeID, *message.Message)) {
	if received.hop != hopReply && received.hop != hopRefusal {
		return
	}
	relay, node := connection.GetPeer().NodeID, received.address
	if m := s.grid.Load().members[node]; m != nil {
		m.observeEnvelope(s.getElapsed(), relay, received)
	}
	switch {
	case received.hop == hopRefusal:
		if s.detours.handleRefusal(relay, node) && s.config.OnRelayLoss != nil {
			go s.config.OnRelayLoss([]topology.NodeID{node})
		}
	case received.isPing():
		s.receivePingAnswer(relay, node)
	default:
		if reply := received.decodeBody(); reply != nil {
			consume(node, reply)
		}
	}
}
