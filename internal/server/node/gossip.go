package node

import (
	"slices"

	"jubilee.example/jubilee/internal/network/transport"
)

// maxGossipHandlers bounds the exchanges that are handled at a time. Further ones are dropped.
const maxGossipHandlers = 4

// handleGossip works beside the event loop, because an exchange can list thousands of unresolved versions.
func (n *Node) handleGossip(connection *transport.Connection, payload []byte) {
	if n.gossipHandlerCount.Add(1) > maxGossipHandlers {
		n.gossipHandlerCount.Add(-1)
		return
	}
	payload = slices.Clone(payload)
	go func() {
		defer n.gossipHandlerCount.Add(-1)
		if reply, err := n.gossiper.Receive(connection.GetPeer().NodeID, payload); err != nil {
			connection.Refuse(err)
			//mutation:lease.answerNoGossip true 2 of 2
		} else if reply != nil && !n.guardedStore.IsHalted() { // The reply could describe lost writes.
			connection.Send(transport.ChannelGossip, reply, 0)
		}
	}()
}
