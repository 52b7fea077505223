package admin

import (
	"context"
	"errors"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
)

// submitChange makes one attempt to obtain the controller's answer to change. A new address must also reach a controller that
// has moved, and the replicas of the table's shard that need it to elect one.
func (c *Client) submitChange(ctx context.Context, change *topologypb.Change) (*adminpb.Reply, error) {
	moved := change.GetSetAddress()
	if moved != nil {
		c.transport.SetFallbackAddress(moved.Id, moved.Address)
	}
	request := &adminpb.Request{Body: &adminpb.Request_ChangeMembership{ChangeMembership: change}}
	reply, err := c.askController(ctx, request, isFinalReply)
	if moved != nil && err != nil && !errors.Is(err, ErrRefused) {
		if reply := c.askSeeds(ctx, request); reply != nil {
			return reply, nil
		}
	}
	return reply, err
}

func isFinalReply(reply *adminpb.Reply) bool { return reply != nil && !reply.IsRetryable }

// askSeeds sends request to all seeds, and returns the first final reply, or nil.
func (c *Client) askSeeds(ctx context.Context, request *adminpb.Request) *adminpb.Reply {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	replies := make(chan *adminpb.Reply, len(c.cluster.Seeds))
	for _, address := range c.cluster.Seeds {
		go func() {
			reply, _ := exchangeMessages(ctx, request, func(handler transport.Handler) (*transport.Connection, error) {
				return c.transport.DialSeed(ctx, address, handler)
			})
			replies <- reply // The caller reports the error of askController.
		}()
	}
	for range c.cluster.Seeds {
		if reply := <-replies; isFinalReply(reply) {
			return reply
		}
	}
	return nil
}
