package node

import (
	"context"
	"errors"
	"time"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/lease"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/server/gossip"
)

// acceptanceReplyTimeout bounds the delay of a restart by an administrator that does not close its connection.
const acceptanceReplyTimeout = 5 * time.Second

// AcceptStoreLoss implements admin.StoreLossAcceptor. ctx ends when the administrator has received the reply.
func (n *Node) AcceptStoreLoss(ctx context.Context, request *adminpb.StoreLossAcceptance) error {
	if n.guardedStore == nil {
		return errors.New("this is not an agent node")
	}
	if request.GetRecreatesMissingShards() {
		if err := n.guardedStore.RecreateMissingShards(ctx, request.GetExpectedNumber()); err != nil {
			return err
		}
	}
	if !request.GetIsCommit() {
		return n.guardedStore.PrepareAcceptance(ctx, request.GetExpectedNumber())
	}
	n.pendingAcceptanceCount.Add(1)
	err := n.guardedStore.CommitAcceptance(ctx, request.GetExpectedNumber())
	replyContext, cancel := context.WithTimeout(ctx, acceptanceReplyTimeout)
	context.AfterFunc(replyContext, func() {
		cancel()
		n.pendingAcceptanceCount.Add(-1)
	})
	return err
}

// reportAcceptedLoss is called in every poll. A restart would lose a reply that is still pending.
func (n *Node) reportAcceptedLoss() {
	if report := n.config.External.OnLossAccepted; report != nil && n.pendingAcceptanceCount.Load() == 0 {
		report()
	}
}

func (n *Node) getStoreHalt() *adminpb.StoreHalt {
	number, needsAcceptance := n.guardedStore.GetHaltState()
	return &adminpb.StoreHalt{AcceptanceNumber: number, NeedsAcceptance: needsAcceptance}
}

// gossipNetwork sends nothing for a halted agent node. Its resolved states describe lost writes,
// and would let a node that has resumed collect status records that the store still needs.
type gossipNetwork struct {
	gossip.Network
	guard *lease.GuardedStore // nil in a storage node.
}

// Send implements gossip.Network.
func (g gossipNetwork) Send(node topology.NodeID, channel transport.Channel, payload transport.Payload, maxDelay time.Duration) bool {
	//mutation:lease.sendNoGossip true 1 of 2
	return !g.guard.IsHalted() && g.Network.Send(node, channel, payload, maxDelay)
}
