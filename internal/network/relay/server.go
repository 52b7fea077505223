package relay

import (
	"cmp"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

// A return address has addressFlag, the ID of the connection on which the request arrived, and the ID of the
// origin's connection at the relay. The latter is zero if this node is the relay.
const (
	addressFlag     = 1 << 62
	connectionBits  = 31
	maxConnectionID = 1<<connectionBits - 1
)

// IsReturnAddress distinguishes the addresses that a Server creates from the IDs of connections.
func IsReturnAddress(address uint64) bool { return address&addressFlag != 0 }

// Handler consumes the messages that reach a storage node through relays. Its methods must not block.
type Handler interface {
	// HandleRequest may pass returnAddress, which is below 1<<63, to Server.SendReply at any later time.
	HandleRequest(returnAddress uint64, request *message.Message)
	HandleReply(from topology.NodeID, reply *message.Message)
}

// Server is a storage node's part as origin, relay and destination. Its methods are safe for concurrent use.
type Server struct {
	*Sender
	meter          loadMeter
	forwardedCount atomic.Uint64
}

// NewServer returns the Server of the node config.Self. While isSlow returns true, origins prefer other relays.
func NewServer(config Config, isSlow func() bool) *Server {
	return &Server{Sender: NewSender(config), meter: loadMeter{isSlow: isSlow, clients: map[uint64]struct{}{}}}
}

// Receive forwards the envelopes among frames, or passes their messages to handler.
func (s *Server) Receive(connection *transport.Connection, frames []transport.Frame, handler Handler) {
	hasRequest, forwardedCount, batch := false, uint64(0), requestBatch{}
	visitEnvelopes(connection, frames, func(received *envelope) {
		switch {
		case received.isPing() && (received.hop == hopForward || received.hop == hopRequest && received.address == s.config.Self):
			answerPing(connection, received)
		case received.hop == hopForward:
			hasRequest, batch.ownCount = true, batch.ownCount+1
			batch.relay, batch.relayReport = connection.GetPeer().NodeID, workReport{requestRate(received.relayLoad), uint8(received.destinationLoad)}
			executeRequest(connection, received.address, received, handler)
		case received.hop == hopRequest && received.address == s.config.Self:
			hasRequest, batch.ownCount = true, batch.ownCount+1
			executeRequest(connection, 0, received, handler)
		case received.hop == hopRequest:
			hasRequest, forwardedCount = true, forwardedCount+1
			s.forwardRequest(connection, received)
		case received.hop == hopReturn:
			s.returnReply(connection, received)
		default:
			s.receiveReply(connection, received, handler.HandleReply)
		}
	})
	if forwardedCount > 0 {
		s.forwardedCount.Add(forwardedCount)
	}
	if hasRequest {
		s.connectNeighbors(s.grid.Load())
		if isClient(connection) {
			batch.clientID = connection.GetID()
		}
		loop := s.config.Transport.GetLoop()
		batch.period, batch.utilizationPercent = loop.GetPeriod(), loop.GetUtilizationPercent()
		s.meter.addRequests(time.Now(), batch)
	}
}

// GetForwardedCount returns the number of requests that this node has received as the relay of another.
func (s *Server) GetForwardedCount() uint64 { return s.forwardedCount.Load() }

// executeRequest drops a request that it cannot answer. The origin then finds a detour.
func executeRequest(connection *transport.Connection, originID uint32, received *envelope, handler Handler) {
	request := received.decodeBody()
	if isRelayable(request) && max(connection.GetID(), uint64(originID)) <= maxConnectionID {
		//mutation:A2.relayed replace received.credentialID => cmp.Or(request.CredentialId, received.credentialID)
		request.CredentialId = cmp.Or(received.credentialID, request.CredentialId)
		handler.HandleRequest(addressFlag|connection.GetID()<<connectionBits|uint64(originID), request)
	}
}

func (s *Server) forwardRequest(origin *transport.Connection, received *envelope) {
	network, node, report := s.config.Transport, received.address, s.meter.getReport()
	received.hop, received.address = hopForward, uint32(origin.GetID())
	received.relayLoad, received.destinationLoad = load(report.rate), load(report.utilizationPercent)
	if origin.GetID() <= maxConnectionID && network.GetFailure(node) == nil && sendEnvelope(network.GetNodeConnection(node), received, 0) {
		return
	}
	received.hop, received.address, received.relayLoad = hopRefusal, node, s.meter.getLoad()
	sendEnvelope(origin, received, 0)
}

func (s *Server) returnReply(destination *transport.Connection, received *envelope) {
	if origin := s.config.Transport.GetConnection(uint64(received.address)); origin != nil {
		received.hop, received.address, received.relayLoad = hopReply, destination.GetPeer().NodeID, s.meter.getLoad()
		s.sendToOrigin(origin, received)
	}
}

func isClient(connection *transport.Connection) bool {
	return connection.GetPeer().Role != credentials.RoleStorage
}

func (s *Server) sendToOrigin(origin *transport.Connection, reply *envelope) {
	var maxDelay time.Duration
	if isClient(origin) {
		maxDelay = reply.relayLoad.getReplyDelay(len(s.grid.Load().cells) > 0)
	}
	sendEnvelope(origin, reply, maxDelay)
}

// IsAvoided reports whether this node asks the origins to use other relays.
func (s *Server) IsAvoided() bool { return s.meter.getLoad().isSlow() }

// SendReply answers a request that Handler.HandleRequest has received.
func (s *Server) SendReply(returnAddress uint64, reply *message.Message) {
	connection := s.config.Transport.GetConnection(returnAddress >> connectionBits & maxConnectionID)
	if connection == nil {
		return
	}
	sent := &envelope{hop: hopReturn, address: uint32(returnAddress & maxConnectionID), destinationLoad: s.meter.getLoad(), decoded: reply}
	if sent.address == 0 {
		sent.hop, sent.address, sent.relayLoad = hopReply, s.config.Self, sent.destinationLoad
		s.sendToOrigin(connection, sent)
	} else {
		sendEnvelope(connection, sent, 0)
	}
}
