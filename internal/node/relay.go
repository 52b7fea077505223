package node

import (
	"jubilee.example/jubilee/internal/agent"
	"jubilee.example/jubilee/internal/message"
	"jubilee.example/jubilee/internal/router"
	"jubilee.example/jubilee/internal/topology"
)

// relayHandler implements relay.Handler.
type relayHandler struct{ node *Node }

func (h relayHandler) HandleRequest(returnAddress uint64, request *message.Message) {
	if router.IsReply(request) { // Only agents answer an agent.
		return
	}
	for _, refusal := range h.node.agents.Deliver(agent.Address(returnAddress), []*message.Message{request}) {
		h.node.relays.SendReply(returnAddress, refusal, nil)
	}
}

func (h relayHandler) HandleReply(from topology.NodeID, reply *message.Message) {
	if replies := []*message.Message{reply}; router.IsReply(reply) {
		h.node.routes.Observe(from, replies)
		h.node.agents.Deliver(0, replies)
	}
}

func (n *Node) isSlow() bool {
	store := n.store.Load()
	return store != nil && store.IsSlow()
}
