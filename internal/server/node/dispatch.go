package node

import (
	"slices"
	"sync/atomic"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/relay"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/storage"
	"jubilee.example/jubilee/kv"
)

// handleFrames passes each frame to the component of its channel. The transport has authorized it.
func (n *Node) handleFrames(connection *transport.Connection, frames []transport.Frame) {
	peerNode := connection.GetPeer().NodeID // 0 unless the peer is a storage node.
	router.DecodeFrames(connection, frames, func(messages []*message.Message) {
		if peerNode == 0 {
			messages = slices.DeleteFunc(messages, message.IsReply) // Only agents answer an agent.
		}
		n.routes.Observe(peerNode, messages)
		messages = authorizeSnapshotRequests(connection, messages)
		refusals := n.agents.Deliver(agent.Address(connection.GetID()), messages)
		for _, refusal := range refusals {
			connection.Send(transport.ChannelProtocol, refusal, 0)
		}
		// The sender may have an older table, in which this node still holds the shard.
		if len(refusals) > 0 && n.GetPlacement().GetVersion() > topology.InitialVersion {
			connection.Send(transport.ChannelPlacement, n.membership.follower.NewAnnouncement(), 0)
		}
	})
	n.relays.Receive(connection, frames, relayHandler{n})
	for _, frame := range frames {
		switch frame.Channel {
		case transport.ChannelRaft:
			if store := n.store.Load(); store != nil {
				store.Receive(storage.NodeID(peerNode), frame.Payload)
			}
		case transport.ChannelGossip:
			if reply, err := n.gossiper.Receive(peerNode, frame.Payload); err != nil {
				connection.Refuse(err)
			} else if reply != nil {
				connection.Send(transport.ChannelGossip, reply, 0)
			}
		case transport.ChannelStore:
			n.handleStoreRequest(connection, frame.Payload)
		case transport.ChannelPlacement:
			n.handlePlacementMessage(connection, frame.Payload)
		case transport.ChannelAdmin:
			n.adminServer.HandleRequest(connection, frame.Payload)
		}
	}
}

// outbox implements agenthost.Outbox. An agent.Address is the ID of a connection, or the return address of a relayed request.
type outbox struct{ node *Node }

func (o outbox) SendRequest(request *message.Message, isRetry bool) {
	o.node.routes.Send(request, isRetry, 0)
}

func (o outbox) SendReply(to agent.Address, reply *message.Message) {
	if relay.IsReturnAddress(uint64(to)) {
		o.node.relays.SendReply(uint64(to), reply)
	} else if connection := o.node.transport.GetConnection(uint64(to)); connection != nil {
		o.node.encoder.sendReply(connection, reply)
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
