package node

import (
	"sync/atomic"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/relay"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/kv"
)

// outbox implements agenthost.Outbox. An agent.Address is the ID of a connection, or the return address of a relayed request.
type outbox struct{ node *Node }

func (o outbox) SendRequest(request *message.Message, isRetry bool) {
	o.node.routes.Send(request, isRetry, 0)
}

func (o outbox) SendReply(to agent.Address, reply *message.Message) {
	if reply.Owner != 0 {
		o.node.addPosition(reply)
	}
	if relay.IsReturnAddress(uint64(to)) {
		o.node.relays.SendReply(uint64(to), reply)
	} else if connection := o.node.transport.GetConnection(uint64(to)); connection != nil {
		relay.SendDirectReply(connection, reply)
	}
}

func (n *Node) handleUnreachableNode(peer topology.NodeID) {
	n.membership.controller.HandleConnectionLoss(peer)
	if store := n.store.Load(); store != nil {
		store.HandlePeerLoss(storage.NodeID(peer))
	}
}

// raftNetwork implements storage.Network.
type raftNetwork struct{ transport *transport.Transport }

func (r raftNetwork) Send(to storage.NodeID, message []byte) {
	r.transport.Send(transport.NodeID(to), transport.ChannelRaft, transport.Bytes(message), 0)
}

// lateBoundStore is a kv.Store that is unavailable until storage.Open has returned. The store may
// report a leadership, and so start an agent, before that.
type lateBoundStore struct{ atomic.Pointer[storage.Node] }

func (s *lateBoundStore) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	if store := s.Load(); store != nil {
		store.Submit(shard, batch, done)
	} else {
		done(nil, kv.ErrUnavailable)
	}
}

func (s *lateBoundStore) Scan(shard int, request kv.ScanRequest, done func(kv.ScanResult, error)) {
	if store := s.Load(); store != nil {
		store.Scan(shard, request, done)
	} else {
		done(kv.ScanResult{}, kv.ErrUnavailable)
	}
}
