package node

import (
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/agent"
	"jubilee.example/jubilee/internal/protocol/message"
)

// relayHandler implements relay.Handler.
type relayHandler struct{ node *Node }

func (h relayHandler) HandleRequest(returnAddress uint64, request *message.Message) {
	if query := request.GetLeaderQuery(); query != nil { // Every role may ask. An invalid query is no fault of the relay.
		_ = h.node.answerLeaderQuery(query, func(answer []byte) {
			h.node.relays.SendReply(returnAddress, &message.Message{Body: &message.Message_LeaderAnswer{LeaderAnswer: answer}})
		})
		return
	}
	if message.IsReply(request) { // Only agents answer an agent.
		return
	}
	//mutation:A3.relayed false
	if isPermitted, refusal := h.node.authorizer.AuthorizeRequest(request); !isPermitted {
		if refusal != nil {
			h.node.relays.SendReply(returnAddress, refusal)
		}
		return
	}
	for _, refusal := range h.node.agents.Deliver(agent.Address(returnAddress), []*message.Message{request}) {
		h.node.relays.SendReply(returnAddress, refusal)
	}
}

func (h relayHandler) HandleReply(from topology.NodeID, reply *message.Message) {
	if replies := []*message.Message{reply}; message.IsReply(reply) {
		h.node.routes.Observe(from, replies)
		h.node.agents.Deliver(0, replies)
	}
}

func (n *Node) isSlow() bool {
	store := n.store.Load()
	return store != nil && store.IsSlow()
}
