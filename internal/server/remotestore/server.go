// Package remotestore carries Get, CAS and Scan between an agent node and the bundled store of another
// cluster. It uses transport.ChannelStore, which only credentials.RoleAgent may use.
package remotestore

import (
	"fmt"

	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/server/remotestore/remotestorepb"
	"jubilee.example/jubilee/kv"
)

// Server answers the requests on transport.ChannelStore.
type Server struct {
	// Store is nil if the node runs agents itself. Every request is then refused.
	Store kv.Store
	// GetLeader returns 0 if the leader of shard is unknown, or if there is no such shard.
	GetLeader func(shard int) uint32
	// GetHistoryID is called only for a shard that has completed a request.
	GetHistoryID func(shard int) uint64
}

// HandleRequest starts the request in payload and does not block.
func (s Server) HandleRequest(connection *transport.Connection, payload []byte) {
	request := &remotestorepb.Request{}
	if err := request.UnmarshalVT(payload); err != nil {
		connection.Refuse(fmt.Errorf("decode store request: %w", err))
		return
	}
	shard := int(request.Shard)
	sendReply := func(reply *remotestorepb.Reply, err error) {
		if err != nil {
			reply = &remotestorepb.Reply{Error: err.Error(), Leader: s.GetLeader(shard)}
		}
		if reply.Id = request.Id; reply.SizeVT() > transport.MaxPayloadBytes {
			reply = &remotestorepb.Reply{Id: request.Id, IsTooLarge: true}
		}
		if err == nil && !reply.IsRefused {
			reply.HistoryId = s.GetHistoryID(shard)
		}
		connection.Send(transport.ChannelStore, reply, 0) // If it is lost, the call times out.
	}
	switch {
	case s.Store == nil:
		sendReply(&remotestorepb.Reply{IsRefused: true}, nil)
	case request.ScanLimit > 0:
		s.Store.Scan(shard, kv.ScanRequest{Start: string(request.ScanStart), End: string(request.ScanEnd), Limit: int(request.ScanLimit)}, func(page kv.ScanResult, err error) {
			sendReply(&remotestorepb.Reply{HasMore: page.HasMore, Items: encodeItems(page.Entries, func(entry kv.Entry, item *remotestorepb.Item) {
				item.Key, item.Version, item.Value = []byte(entry.Key), uint64(entry.Version), entry.Value
			})}, err)
		})
	default:
		batch := kv.Batch{Operations: make([]kv.Operation, len(request.Operations)), HasFinalGet: request.HasFinalGet}
		for index, item := range request.Operations {
			batch.Operations[index] = kv.Operation{Kind: kv.OperationKind(item.Kind), Key: string(item.Key), ExpectedVersion: kv.Version(item.Version), Value: item.Value}
		}
		s.Store.Submit(shard, batch, func(results []kv.Result, err error) {
			sendReply(&remotestorepb.Reply{Items: encodeItems(results, func(result kv.Result, item *remotestorepb.Item) {
				item.Version, item.Value, item.Mismatch = uint64(result.Version), result.Value, result.Mismatch
			})}, err)
		})
	}
}

// encodeItems allocates all items together.
func encodeItems[T any](sources []T, encode func(T, *remotestorepb.Item)) []*remotestorepb.Item {
	items, pointers := make([]remotestorepb.Item, len(sources)), make([]*remotestorepb.Item, len(sources))
	for index, source := range sources {
		pointers[index] = &items[index]
		encode(source, pointers[index])
	}
	return pointers
}
