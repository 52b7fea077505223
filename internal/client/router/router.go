// Package router sends protocol messages to the node that leads their shard.
package router

import (
	"time"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/message"
)

// Router carries requests and notifications to shard agents, and their replies to a Receiver. It
// may lose, repeat, delay and reorder messages, and it never retransmits. Its methods are safe for
// concurrent use and do not block. NewClient returns the implementation for a real cluster, and
// agenthost.NewInProcess one that needs no sockets.
type Router interface {
	// Send queues request for the agent of request.Shard. isRetry reports that an earlier copy timed
	// out; it is false for a retransmission after a NOT_OWNER reply, whose hint the Router has
	// already applied. Send returns false if it dropped the request, because no replica is reachable
	// or a queue is full. The caller must not modify request afterwards.
	Send(request *message.Message, isRetry bool) bool
	// GetLeader returns the node that last served shard, and the longest expected interval between its replies.
	GetLeader(shard int) (node topology.NodeID, expectedReplyInterval time.Duration)
	// Close releases the connections. The Receiver is not called after Close returns.
	Close() error
}

// Receiver consumes the output of a Router. Its methods are called concurrently and must not block.
type Receiver interface {
	// ReceiveReplies handles a batch of replies, NOT_OWNER failures included. It may retain the
	// messages, but not the slice, and must not modify them.
	ReceiveReplies(replies []*message.Message)
	// HandleConnectionLoss reports that requests in flight to shards are probably lost, and that a
	// retransmission would go to another replica.
	HandleConnectionLoss(shards []int)
}
