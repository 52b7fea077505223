package node

import (
	"cmp"
	"slices"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/server/authorizer"
)

// authorizeRequests answers the requests that their credential does not permit, and returns the others.
func authorizeRequests(a *authorizer.Authorizer, connection *transport.Connection, requests []*message.Message) []*message.Message {
	certifiedID := connection.GetPeer().CredentialID
	return slices.DeleteFunc(requests, func(request *message.Message) bool {
		//mutation:A2.direct replace certifiedID => cmp.Or(request.CredentialId, certifiedID)
		request.CredentialId = cmp.Or(certifiedID, request.CredentialId)
		isPermitted, refusal := a.AuthorizeRequest(request)
		if refusal != nil {
			connection.Send(transport.ChannelProtocol, refusal, 0)
		}
		return !isPermitted
	})
}

// newAuthorizer lets an agent node, whose table never changes, refuse every service credential.
func (n *Node) newAuthorizer(current *topology.Placement) *authorizer.Authorizer {
	isFixed := n.config.External.Store != nil
	return authorizer.New(authorizer.Config{
		HasComparedTable: func(shard uint32) bool { return isFixed || n.hasComparedTable(shard) },
		HasLatestTable:   n.isTableConfirmed,
		GetOtherLeader: func(shard uint32) uint32 {
			if leader := n.getLeaderHint(shard); leader != n.config.NodeID {
				return leader
			}
			return 0
		},
		Logger: n.config.Logger,
	}, current.GetTable().GetCredentials())
}

// isTableConfirmed reports whether the node may state that a credential does not exist.
func (n *Node) isTableConfirmed() bool {
	return n.config.External.Store != nil || n.membership.hasCurrentTable() && !n.isIsolated()
}

// hasComparedTable needs no other node than a quorum of shard, since their votes have named the latest revocation (A4).
func (n *Node) hasComparedTable(shard uint32) bool {
	m := &n.membership
	//mutation:A4.leader true 2 of 3
	//mutation:A4.announcedTable true 3 of 3
	isCompared := m.isCurrent.Load() || n.getLeaderHint(shard) == n.config.NodeID && m.hasAnnouncedTable()
	return isCompared && m.hasKnownRevocations()
}

// getLeaderHint accepts the shard of a request that is not validated yet.
func (n *Node) getLeaderHint(shard uint32) topology.NodeID {
	if uint64(shard) >= uint64(len(n.leaders)) {
		return 0
	}
	return n.leaders[shard].Load()
}

func collectCredentialMetrics(sink metricSink, status *adminpb.NodeStatus) {
	for _, load := range status.Credentials {
		emitCount := func(name, help string, count uint64) {
			sink.emitMetric(name, help, float64(count), "credential", load.Name)
		}
		emitCount("credential_requests_total", "Permitted requests that name keys.", load.Total.Requests)
		emitCount("credential_read_keys_total", "Keys in permitted reads, once per round.", load.Total.ReadKeys)
		emitCount("credential_written_keys_total", "Written keys in permitted commits, once per attempt.", load.Total.WrittenKeys)
		emitCount("credential_denied_requests_total", "Requests that the credential does not permit.", load.Total.DeniedRequests)
	}
	var highestRate uint64
	for _, hotKey := range status.ReadHotKeys {
		highestRate = max(highestRate, hotKey.ReadsPerSecond)
	}
	sink.emitMetric("node_hottest_key_reads_per_second", "Highest rate at which one credential reads one key; 0 if no key is hot.", float64(highestRate))
}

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
