package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

// ChangeMembership takes every other error reply for a final refusal.
func TestRequestBeyondTheConcurrencyLimitIsRetryable(t *testing.T) {
	cluster, server := transporttest.NewCluster(t, 3, 3), NewServer(nil)
	for range maxConcurrentRequests {
		server.permits <- struct{}{}
	}
	network := transport.New(transport.Config{
		Cluster: cluster.Config, Credentials: cluster.LoadCredentials(t, credentials.RoleStorage, 1),
		Handler: func(connection *transport.Connection, frames []transport.Frame) {
			server.HandleRequest(connection, frames[0].Payload)
		},
	})
	defer network.Close()
	network.Serve(cluster.TakeListener(t, 1))
	client, err := NewClient(cluster.Config)
	require.NoError(t, err)
	defer client.Close()

	reply, err := client.sendRequest(t.Context(), 1, &adminpb.Request{Body: &adminpb.Request_ChangeMembership{ChangeMembership: &topologypb.Change{}}})
	require.ErrorContains(t, err, "32 admin requests are in progress")
	require.True(t, reply.IsRetryable)
}
