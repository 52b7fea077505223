package node

import (
	"context"

	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// largeReplyEntries is the number of entries from which a reply is encoded off the agents' loop.
	// Each entry costs cache misses, and a hot list's loop has no time to spare.
	largeReplyEntries = 256
	// maxQueuedReplies bounds the large replies that wait. Further ones are encoded on the loop.
	maxQueuedReplies = 256
	encoderCount     = 2
)

type queuedReply struct {
	connection *transport.Connection
	reply      *message.Message
}

// replyEncoder encodes and sends the replies to reads of large items.
type replyEncoder chan queuedReply

// offerReply reports whether the encoder has taken reply.
func (e replyEncoder) offerReply(connection *transport.Connection, reply *message.Message) bool {
	entryCount := 0
	for _, state := range reply.GetReadReply().GetStates() {
		entryCount += len(state.Entries)
	}
	if entryCount < largeReplyEntries {
		return false
	}
	select {
	case e <- queuedReply{connection, reply}:
		return true
	default:
		return false
	}
}

// runWorker sends replies until ctx ends. It encodes before Send, which holds the connection's lock.
func (e replyEncoder) runWorker(ctx context.Context) {
	for {
		select {
		case queued := <-e:
			if encoded, err := queued.reply.MarshalVT(); err == nil { // Otherwise the client retransmits.
				queued.connection.Send(transport.ChannelProtocol, transport.Bytes(encoded), nil)
			}
		case <-ctx.Done():
			return
		}
	}
}
