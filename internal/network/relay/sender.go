package relay

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// minNodeCount is the size of a cluster from which requests are relayed.
	minNodeCount = 64
	// maxRelayedBytes is the size above which a request fills its own packets.
	maxRelayedBytes = 32 << 10

	// The write interval of relayed frames is the latency of a client's calls divided by their frames, about
	// a tenth of that latency, within these bounds. A round trip waits four times for half of it.
	minInterval  = time.Millisecond
	maxInterval  = 8 * time.Millisecond
	intervalUnit = 100 * time.Microsecond
	// Relays add latency, so a client starts to use them only when it sends many packets and its calls are
	// slow anyway. It stops when either figure falls below stopShare of these.
	startFrameRate = 15000
	startInterval  = 3 * time.Millisecond
	stopShare      = 0.7
)

// Config configures a Sender.
type Config struct {
	Transport *transport.Transport
	Placement *topology.Placement
	// Self is the ID of this storage node, or zero in a client.
	Self topology.NodeID
	// OnDetour, if set, is called when requests to node start to use a detour. It must not block.
	OnDetour func(node topology.NodeID)

	// minNodeCount replaces the constant of that name, in tests.
	minNodeCount int
}

// Sender is the origin of relayed requests. A storage node of a large cluster always uses relays, and
// a client while that saves packets. Its methods are safe for concurrent use.
type Sender struct {
	config     Config
	pacer      *transport.Pacer
	grid       atomic.Pointer[grid]
	isActive   atomic.Bool
	detours    detourTable
	getElapsed func() time.Duration
}

// grid is the part of a Sender that the set of nodes determines. It is empty in a small cluster.
type grid struct {
	division [][]topology.NodeID
	members  map[topology.NodeID]*member
	// neighbors are the first relays of a storage node, and the other nodes of its cell.
	neighbors   []topology.NodeID
	connectOnce sync.Once
}

// NewSender returns a Sender, which needs no closing. A Transport may have only one.
func NewSender(config Config) *Sender {
	config.minNodeCount = cmp.Or(config.minNodeCount, minNodeCount)
	origin := time.Now().Add(-time.Hour) // Every initial time, 0, is long past.
	s := &Sender{config: config, pacer: transport.NewPacer(minInterval), getElapsed: func() time.Duration { return time.Since(origin) }}
	s.detours.self, s.detours.sendPing, s.detours.isClosed = config.Self, s.sendPing, config.Transport.IsClosed
	s.isActive.Store(config.Self != 0)
	s.grid.Store(&grid{})
	s.SetPlacement(config.Placement)
	return s
}

// SetPlacement replaces the set of nodes. Calls must be sequential.
func (s *Sender) SetPlacement(placement *topology.Placement) {
	s.detours.placement.Store(placement)
	next := &grid{members: map[topology.NodeID]*member{}}
	if nodes := placement.GetNodes(); len(nodes) >= s.config.minNodeCount {
		next.division = divideNodes(nodes)
	}
	if slices.EqualFunc(next.division, s.grid.Load().division, slices.Equal) {
		return
	}
	// Two nodes with the same index in their cells are each other's relays, and share one connection.
	selfIndex := -1
	for _, nodes := range next.division {
		selfIndex = max(selfIndex, slices.Index(nodes, s.config.Self))
	}
	for _, nodes := range next.division {
		if slices.Contains(nodes, s.config.Self) {
			next.neighbors = append(next.neighbors, nodes...)
			continue
		}
		c := &cell{isSticky: selfIndex >= 0}
		for _, node := range nodes {
			next.members[node] = &member{id: node, cell: c}
			c.members = append(c.members, next.members[node])
		}
		if c.relay = c.members[rand.IntN(len(nodes))]; c.isSticky {
			c.relay = c.members[selfIndex%len(nodes)]
			next.neighbors = append(next.neighbors, c.relay.id)
		}
	}
	s.grid.Store(next)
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

// AdaptToLoad decides whether a client uses relays. The arguments are those of transport.Coalescer.GetLoad.
func (s *Sender) AdaptToLoad(frameRate float64, latencyPerFrame time.Duration) {
	wasActive, share := s.isActive.Load(), 1.0
	if wasActive {
		share = stopShare
	}
	isActive := frameRate >= share*startFrameRate && float64(latencyPerFrame) >= share*float64(startInterval)
	if isActive || wasActive {
		s.pacer.SetInterval(limitInterval(latencyPerFrame))
		s.isActive.Store(isActive)
	}
}

func limitInterval(interval time.Duration) time.Duration {
	return min(max(interval, minInterval), maxInterval)
}

// Send is transport.Transport.Send, except that it may relay a request.
func (s *Sender) Send(node topology.NodeID, channel transport.Channel, payload transport.Payload, batch *transport.Batch) bool {
	network, g := s.config.Transport, s.grid.Load()
	request, _ := payload.(*message.Message)
	if relay := s.detours.getRelay(node); relay != 0 && isRelayable(request) {
		return network.Send(relay, transport.ChannelRelay, &envelope{hop: hopRequest, address: node, decoded: request}, batch)
	}
	if !s.isActive.Load() || g.members[node] == nil {
		return network.Send(node, channel, payload, batch)
	}
	if !isRelayable(request) || request.SizeVT() > maxRelayedBytes || network.GetFailure(node) != nil {
		return network.Send(node, channel, payload, batch)
	}
	s.connectNeighbors(g)
	relay, shouldBypass := g.members[node].choosePath(s.getElapsed(), request.GetResolve() == nil, network)
	if shouldBypass && network.Connect(node) {
		return network.Send(node, channel, payload, batch)
	}
	// While the direct connection is being dialled, either path may be the faster one.
	isSent := shouldBypass && network.Send(node, channel, payload, batch)
	sent := &envelope{hop: hopRequest, address: node, decoded: request}
	if s.config.Self == 0 {
		sent.intervalUnits, batch = uint8(s.pacer.GetInterval()/intervalUnit), nil // The throttle must not hold it.
	}
	connection := network.GetNodeConnection(relay)
	return connection != nil && s.pacer.Send(connection, transport.ChannelRelay, sent, batch) || isSent
}

// GetFailure is transport.Transport.GetFailure, except that it returns nil for a node with a detour.
func (s *Sender) GetFailure(node topology.NodeID) error {
	err := s.config.Transport.GetFailure(node)
	if err != nil {
		if s.CheckPath(node); s.detours.getRelay(node) != 0 {
			return nil
		}
	}
	return err
}

// ListRelayedNodes returns the other nodes whose requests pass through relay.
func (s *Sender) ListRelayedNodes(relay topology.NodeID) (nodes []topology.NodeID) {
	m := s.grid.Load().members[relay]
	if m == nil || !s.isActive.Load() {
		return nil
	}
	m.cell.mutex.Lock()
	defer m.cell.mutex.Unlock()
	for _, other := range m.cell.members {
		if m.cell.relay == m && other != m {
			nodes = append(nodes, other.id)
		}
	}
	return nodes
}

// ReceiveReplies passes each relayed reply among frames to consume, with the node that has answered.
func (s *Sender) ReceiveReplies(connection *transport.Connection, frames []transport.Frame, consume func(topology.NodeID, *message.Message)) {
	visitEnvelopes(connection, frames, func(received *envelope) { s.receiveReply(connection, received, consume) })
}

func (s *Sender) receiveReply(connection *transport.Connection, received *envelope, consume func(topology.NodeID, *message.Message)) {
	if received.hop != hopReply && received.hop != hopRefusal {
		return
	}
	if received.isPing() {
		if received.hop == hopReply && s.detours.handleAnswer(connection.GetPeer().NodeID, received.address) && s.config.OnDetour != nil {
			s.config.OnDetour(received.address)
		}
		return
	}
	if m := s.grid.Load().members[received.address]; m != nil {
		m.observeEnvelope(s.getElapsed(), connection.GetPeer().NodeID, received)
	}
	if received.hop == hopRefusal {
		s.config.Transport.Send(received.address, transport.ChannelProtocol, transport.Bytes(received.encoded), nil)
	} else if reply := received.decodeBody(); reply != nil {
		consume(received.address, reply)
	}
}
