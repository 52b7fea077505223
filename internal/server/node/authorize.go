package node

import (
	"slices"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
)

// authorizeSnapshotRequests refuses the snapshot requests of every role but admin, since they list
// keys and pin storage. It returns the other messages, and the EXPIRE_IDS of an import: a client can also abort any ID.
func authorizeSnapshotRequests(connection *transport.Connection, messages []*message.Message) []*message.Message {
	return slices.DeleteFunc(messages, func(m *message.Message) bool {
		if _, isSnapshot := m.Body.(*message.Message_Snapshot); !isSnapshot || m.GetSnapshot().GetAction() == message.SnapshotRequest_EXPIRE_IDS || connection.GetPeer().Role == credentials.RoleAdmin {
			return false
		}
		failure := &message.Failure{Reason: message.Failure_INVALID, Detail: "a snapshot request needs the admin role"}
		connection.Send(transport.ChannelProtocol, &message.Message{Shard: m.Shard, RequestId: m.RequestId, Body: &message.Message_Failure{Failure: failure}}, 0)
		return true
	})
}
