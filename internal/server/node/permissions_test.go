package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/server/remotestore/remotestorepb"
)

// sendAsRole returns the payloads that node 1 sends back on channel, and the connection.
func (c *testCluster) sendAsRole(role credentials.Role, channel transport.Channel, payload transport.Payload) (chan []byte, *transport.Connection) {
	network := transport.New(transport.Config{Cluster: c.Config, Credentials: c.LoadCredentials(c.t, role, 0)})
	c.t.Cleanup(network.Close)
	replies := make(chan []byte, 16)
	connection, err := network.Dial(c.ctx, 1, func(_ *transport.Connection, frames []transport.Frame) {
		for _, frame := range frames {
			if frame.Channel == channel {
				replies <- append([]byte{}, frame.Payload...)
			}
		}
	})
	require.NoError(c.t, err)
	require.True(c.t, connection.Send(channel, payload, 0))
	return replies, connection
}

func TestClientCertificatePermitsOnlyTransactions(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, true)
	for name, request := range map[string]struct {
		channel transport.Channel
		payload transport.Payload
		// permittedRole is answered, which shows that only the role causes the refusal.
		permittedRole credentials.Role
	}{
		"raw scan":   {transport.ChannelStore, &remotestorepb.Request{ScanLimit: 1}, credentials.RoleAgent},
		"Raft":       {transport.ChannelRaft, transport.Bytes{}, ""},
		"gossip":     {transport.ChannelGossip, transport.Bytes{}, ""},
		"status":     {transport.ChannelAdmin, &adminpb.Request{Body: &adminpb.Request_GetStatus{GetStatus: &adminpb.StatusOptions{}}}, credentials.RoleAdmin},
		"profile":    {transport.ChannelAdmin, &adminpb.Request{Body: &adminpb.Request_GetProfile{GetProfile: &adminpb.ProfileOptions{Kind: "heap"}}}, credentials.RoleAdmin},
		"faults":     {transport.ChannelAdmin, &adminpb.Request{Body: &adminpb.Request_SetFaults{SetFaults: &adminpb.Faults{}}}, credentials.RoleAdmin},
		"membership": {transport.ChannelAdmin, &adminpb.Request{Body: &adminpb.Request_ChangeMembership{ChangeMembership: &topologypb.Change{}}}, credentials.RoleAdmin},
	} {
		replies, connection := c.sendAsRole(credentials.RoleClient, request.channel, request.payload)
		transporttest.Receive(t, connection.GetContext().Done())
		// The client's own transport would also refuse a reply on these channels, with this error.
		require.NotContains(t, context.Cause(connection.GetContext()).Error(), "invalid frame", name)
		require.Empty(t, replies, name)
		if request.permittedRole != "" {
			replies, _ = c.sendAsRole(request.permittedRole, request.channel, request.payload)
			transporttest.Receive(t, replies)
		}
	}

	replies, _ := c.sendAsRole(credentials.RoleClient, transport.ChannelProtocol, &message.Message{Body: &message.Message_Snapshot{Snapshot: &message.SnapshotRequest{}}})
	reply := &message.Message{}
	require.NoError(t, reply.UnmarshalVT(transporttest.Receive(t, replies)))
	require.Equal(t, "a snapshot request needs the admin role", reply.GetFailure().GetDetail())

	for _, request := range []*message.SnapshotRequest{
		{Action: message.SnapshotRequest_UPDATE_FEEDS}, {Action: message.SnapshotRequest_PURGE}, {Action: message.SnapshotRequest_BEGIN_RESTORE},
		{Action: message.SnapshotRequest_PIN, BarrierTimeoutMs: 1},
	} {
		request.FeedId = 1 // This admits a client, so the agent must refuse what a consumer does not need.
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			replies, _ := c.sendAsRole(credentials.RoleClient, transport.ChannelProtocol, &message.Message{Body: &message.Message_Snapshot{Snapshot: request}})
			require.NoError(collect, reply.UnmarshalVT(transporttest.Receive(t, replies)))
			require.Contains(collect, reply.GetFailure().GetDetail(), "cannot have")
		}, time.Minute, 50*time.Millisecond)
	}
}
