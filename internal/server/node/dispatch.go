package node

import (
	"slices"

	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/storage"
)

// handleFrames passes each frame to the component of its channel. The transport has authorized it.
func (n *Node) handleFrames(connection *transport.Connection, frames []transport.Frame) {
	peerNode := connection.GetPeer().NodeID // 0 unless the peer is a storage node.
	if peerNode != 0 {
		n.membership.contactTable.recordFrame(connection, frames[0].Channel)
	}
	// A large frame is the only one of its read.
	if frames[0].Channel == transport.ChannelProtocol {
		release, refusal := n.agents.AdmitPayload(agent.Address(connection.GetID()), frames[0].Payload)
		if refusal != nil {
			connection.Send(transport.ChannelProtocol, refusal, 0)
			frames = frames[1:]
		} else if release != nil {
			defer release()
		}
	}
	router.DecodeFrames(connection, frames, func(messages []*message.Message) {
		if peerNode == 0 {
			messages = slices.DeleteFunc(messages, message.IsReply) // Only agents answer an agent.
		}
		n.routes.Observe(peerNode, messages)
		if peerNode == 0 {
			//mutation:A3.direct skip
			messages = authorizeRequests(n.authorizer, connection, messages)
		}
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
			n.handleGossip(connection, frame.Payload)
		case transport.ChannelLease:
			n.handleLeaseReport(connection, frame.Payload)
		case transport.ChannelLeaders:
			n.handleLeaderQuery(connection, frame.Payload)
		case transport.ChannelStore:
			n.handleStoreRequest(connection, frame.Payload)
		case transport.ChannelPlacement:
			n.handlePlacementMessage(connection, frame.Payload)
		case transport.ChannelAdmin:
			n.adminServer.HandleRequest(connection, frame.Payload)
		}
	}
}
