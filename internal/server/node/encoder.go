package node

import (
	"fmt"
	"slices"
	"sync"

	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	// A reply with largeReplyBytes is encoded beside the event loop. An entry counts as entryBytes, for its cache misses.
	largeReplyBytes = 64 << 10
	entryBytes      = 256
	// maxQueuedReplyBytes bounds the large replies that wait. They share their values with the caches.
	maxQueuedReplyBytes = 512 << 20
	// encoderCount is the number of replies that are encoded at a time.
	encoderCount = 2
)

// replyEncoder sends large replies as fast as each connection accepts them, so small replies pass them and
// connections take turns. Its methods are safe for concurrent use.
type replyEncoder struct {
	limitBytes int
	permits    chan struct{}

	mutex sync.Mutex
	// The first reply of each queue is being sent.
	queues      map[*transport.Connection][]*message.Message
	queuedBytes int
}

func newReplyEncoder(memoryBudgetBytes int64) *replyEncoder {
	return &replyEncoder{
		limitBytes: int(min(maxQueuedReplyBytes, memoryBudgetBytes/8)),
		permits:    make(chan struct{}, encoderCount), queues: map[*transport.Connection][]*message.Message{},
	}
}

// estimateReplyBytes visits the entries only of small items.
func estimateReplyBytes(reply *message.Message) (sizeBytes int) {
	for _, state := range reply.GetReadReply().GetStates() {
		if sizeBytes += len(state.Value) + len(state.Entries)*entryBytes; len(state.Entries)*entryBytes < largeReplyBytes {
			for _, entry := range state.Entries {
				sizeBytes += len(entry.Field)
			}
		}
	}
	return sizeBytes
}

// sendReply does not block.
func (e *replyEncoder) sendReply(connection *transport.Connection, reply *message.Message) {
	if sizeBytes := estimateReplyBytes(reply); sizeBytes >= largeReplyBytes {
		failure := e.enqueueReply(connection, reply, sizeBytes)
		if failure == nil {
			return
		}
		reply = &message.Message{Shard: reply.Shard, RequestId: reply.RequestId, Body: &message.Message_Failure{Failure: failure}}
	}
	connection.Send(transport.ChannelProtocol, reply, 0)
}

func (e *replyEncoder) enqueueReply(connection *transport.Connection, reply *message.Message, sizeBytes int) *message.Failure {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	queue := e.queues[connection]
	switch {
	case slices.ContainsFunc(queue, func(queued *message.Message) bool { return queued.RequestId == reply.RequestId }):
		return &message.Failure{Reason: message.Failure_IN_PROGRESS, BlockingShard: reply.Shard}
	case e.queuedBytes >= e.limitBytes && len(queue) > 0:
		return &message.Failure{Reason: message.Failure_OVERLOADED, Detail: fmt.Sprintf("%d bytes of large replies are waiting on the node", e.queuedBytes)}
	}
	reply.HasWaited = true // Its latency is no reason for the client to delay small requests.
	e.queues[connection], e.queuedBytes = append(queue, reply), e.queuedBytes+sizeBytes
	if len(queue) == 0 {
		go e.sendQueue(connection, reply)
	}
	return nil
}

// sendQueue encodes before Send, which holds the connection's lock.
func (e *replyEncoder) sendQueue(connection *transport.Connection, first *message.Message) {
	for reply := first; reply != nil; reply = e.removeFirst(connection) {
		if !connection.WaitForCapacity() {
			continue
		}
		e.permits <- struct{}{}
		if encoded, err := reply.MarshalVT(); err == nil { // Otherwise the client retransmits.
			connection.Send(transport.ChannelProtocol, transport.Bytes(encoded), 0)
		}
		<-e.permits
	}
}

// removeFirst returns the next reply of connection, or nil.
func (e *replyEncoder) removeFirst(connection *transport.Connection) *message.Message {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	queue := e.queues[connection]
	if e.queuedBytes -= estimateReplyBytes(queue[0]); len(queue) == 1 {
		delete(e.queues, connection)
		return nil
	}
	queue[0], e.queues[connection] = nil, queue[1:]
	return queue[1]
}
