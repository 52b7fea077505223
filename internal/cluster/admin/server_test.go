package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

// startServer runs server as node, and returns a client.
func startServer(t *testing.T, cluster *transporttest.Cluster, node topology.NodeID, server *Server) *Client {
	network := transport.New(transport.Config{
		Cluster: cluster.Config, Credentials: cluster.LoadCredentials(t, credentials.RoleStorage, node),
		Handler: func(connection *transport.Connection, frames []transport.Frame) {
			server.HandleRequest(connection, frames[0].Payload)
		},
	})
	t.Cleanup(network.Close)
	network.Serve(cluster.TakeListener(t, node))
	client, err := NewClient(cluster.Config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

// ChangeMembership takes every other error reply for a final refusal.
func TestRequestBeyondTheConcurrencyLimitIsRetryable(t *testing.T) {
	cluster, server := transporttest.NewCluster(t, 3, 3), NewServer(nil)
	for range maxConcurrentRequests {
		server.permits <- struct{}{}
	}
	client := startServer(t, cluster, 1, server)

	reply, err := client.sendRequest(t.Context(), 1, &adminpb.Request{Body: &adminpb.Request_ChangeMembership{ChangeMembership: &topologypb.Change{}}})
	require.ErrorContains(t, err, "32 admin requests are in progress")
	require.True(t, reply.IsRetryable)
}

type emptyNode struct{ Node }

func (emptyNode) GetStatus(context.Context, *adminpb.StatusOptions) (*adminpb.NodeStatus, error) {
	return &adminpb.NodeStatus{}, nil
}

func TestSilentNodesDoNotDelayTheQueryOfAnother(t *testing.T) {
	const nodeCount = maxConcurrentNodes + 1
	client := startServer(t, transporttest.NewCluster(t, nodeCount, 1), nodeCount, NewServer(emptyNode{}))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, reports := client.queryNodes(ctx, nil, func(*adminpb.NodeStatus) { cancel() })
	require.NotNil(t, reports[nodeCount-1].Status)
	for _, report := range reports[:nodeCount-1] {
		require.Contains(t, report.Error, "canceled", "the query of node %d ended before the last node was asked", report.ID)
	}
}
