package node

import (
	"errors"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// entryBytes is what an entry counts as, for its cache misses.
	entryBytes = 256
	// maxQueuedReplyBytes bounds the large replies that wait. They share their values with the caches.
	maxQueuedReplyBytes = 512 << 20
)

// estimateReplyBytes visits the entries only of small items.
func estimateReplyBytes(reply *message.Message) (sizeBytes int) {
	for _, state := range reply.GetReadReply().GetStates() {
		if sizeBytes += len(state.Value) + len(state.Entries)*entryBytes; len(state.Entries)*entryBytes < bulk.MinBytes {
			for _, entry := range state.Entries {
				sizeBytes += len(entry.Field)
			}
		}
	}
	return sizeBytes
}

// sendReply does not block. If a large reply cannot be queued, it sends the reason.
func sendReply(connection *transport.Connection, reply *message.Message) {
	if sizeBytes := estimateReplyBytes(reply); sizeBytes >= bulk.MinBytes {
		reply.HasWaited = true // Its latency is no reason for the client to delay small requests.
		failure := &message.Failure{}
		switch err := connection.SendLarge(reply, sizeBytes); {
		case errors.Is(err, transport.ErrAlreadyQueued):
			failure.Reason, failure.BlockingShard = message.Failure_IN_PROGRESS, reply.Shard
		case errors.Is(err, transport.ErrQueueFull):
			failure.Reason, failure.Detail = message.Failure_OVERLOADED, "the node's queue of large replies is full"
		default:
			return
		}
		reply = &message.Message{Shard: reply.Shard, RequestId: reply.RequestId, Body: &message.Message_Failure{Failure: failure}}
	}
	connection.Send(transport.ChannelProtocol, reply, 0)
}
