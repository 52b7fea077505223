package relay

import (
	"bytes"
	"errors"
	"time"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

// This file applies the same rules to the large messages of direct and relayed paths.

// entryBytes is what an entry counts as, for its cache misses.
const entryBytes = 256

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

// SendDirectReply does not block. If a large reply cannot be sent in time, it sends the reason.
func SendDirectReply(connection *transport.Connection, reply *message.Message) {
	sizeBytes := estimateReplyBytes(reply)
	if sizeBytes < bulk.MinBytes {
		connection.Send(transport.ChannelProtocol, reply, 0)
		return
	}
	sendLargeReply(connection, reply, transport.LargeMessage{Channel: transport.ChannelProtocol, Payload: reply, RequestID: reply.RequestId, SizeBytes: sizeBytes},
		func(failure *message.Message) transport.Payload { return failure })
}

// sendEnvelope does not block, and keeps no reference to sent or its encoded body. connection may be nil.
func sendEnvelope(connection *transport.Connection, sent *envelope, maxDelay time.Duration) bool {
	if connection == nil {
		return false
	}
	sizeBytes := estimateReplyBytes(sent.decoded)
	if sizeBytes < bulk.MinBytes {
		sizeBytes = sent.SizeVT() - headerBytes
	}
	if sizeBytes < bulk.MinBytes {
		return connection.Send(transport.ChannelRelay, sent, maxDelay)
	}
	queued, header := *sent, sent.decoded
	if header == nil {
		queued.encoded, header = bytes.Clone(sent.encoded), message.DecodeHeader(sent.encoded)
	}
	// A message for another address is no copy.
	large := transport.LargeMessage{Channel: transport.ChannelRelay, Payload: &queued, RequestID: header.RequestId ^ uint64(sent.address)<<32, SizeBytes: sizeBytes}
	if sent.hop != hopReturn && sent.hop != hopReply {
		large.QueueTimeout = bulk.GetQueueTimeout(header.GetTimeout())
		err := connection.SendLarge(large)
		return err == nil || errors.Is(err, transport.ErrAlreadyQueued)
	}
	sendLargeReply(connection, header, large, func(failure *message.Message) transport.Payload {
		replaced := queued
		replaced.decoded, replaced.encoded = failure, nil
		return &replaced
	})
	return true
}

// sendLargeReply sends large, which has the header of reply, or else the result of wrapFailure.
func sendLargeReply(connection *transport.Connection, reply *message.Message, large transport.LargeMessage, wrapFailure func(*message.Message) transport.Payload) {
	sendFailure := func(reason message.Failure_Reason, detail string) {
		failure := &message.Message_Failure{Failure: &message.Failure{Reason: reason, Detail: detail, BlockingShard: reply.Shard}}
		connection.Send(large.Channel, wrapFailure(&message.Message{Shard: reply.Shard, RequestId: reply.RequestId, Body: failure}), 0)
	}
	reply.HasWaited = true // Its latency is no reason for the client to delay small requests.
	large.IsReply, large.QueueTimeout = true, bulk.GetQueueTimeout(time.Duration(reply.TimeoutMs)*time.Millisecond)
	large.OnTimeout = func() {
		sendFailure(message.Failure_OVERLOADED, "the reply waited for other large replies to this client for three quarters of the timeout")
	}
	if err := connection.SendLarge(large); errors.Is(err, transport.ErrAlreadyQueued) {
		sendFailure(message.Failure_IN_PROGRESS, "")
	} else if errors.Is(err, transport.ErrQueueFull) {
		sendFailure(message.Failure_OVERLOADED, "the node's queue of large replies to this client is full")
	}
}
