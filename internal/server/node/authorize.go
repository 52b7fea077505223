package node

import (
	"slices"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

// authorizeSnapshotRequests refuses the snapshot requests of every role but admin, since they list
// keys and pin storage. It returns the other messages, and the EXPIRE_IDS of an import: a client can also abort any ID.
// The agent confines a request with a feed ID to that feed (F9).
func authorizeSnapshotRequests(connection *transport.Connection, messages []*message.Message) []*message.Message {
	return slices.DeleteFunc(messages, func(m *message.Message) bool {
		_, isSnapshot := m.Body.(*message.Message_Snapshot)
		isOpenToClients := m.GetSnapshot().GetAction() == message.SnapshotRequest_EXPIRE_IDS || m.GetSnapshot().GetFeedId() != 0
		if !isSnapshot || isOpenToClients || connection.GetPeer().Role == credentials.RoleAdmin {
			return false
		}
		failure := &message.Failure{Reason: message.Failure_INVALID, Detail: "a snapshot request needs the admin role"}
		connection.Send(transport.ChannelProtocol, &message.Message{Shard: m.Shard, RequestId: m.RequestId, Body: &message.Message_Failure{Failure: failure}}, 0)
		return true
	})
}
