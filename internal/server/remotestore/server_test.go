package remotestore

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/server/remotestore/remotestorepb"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
	"jubilee.example/jubilee/kv/memory"
)

// startServer runs node 1 of a new cluster over store. Its other nodes are down.
func startServer(t *testing.T, store kv.Store) *topology.Config {
	return startServerWithHistory(t, store, &atomic.Uint64{})
}

func startServerWithHistory(t *testing.T, store kv.Store, historyID *atomic.Uint64) *topology.Config {
	listener, err := transport.Listen("127.0.0.1:0")
	require.NoError(t, err)
	addresses := []string{listener.Addr().String(), transporttest.ReserveAddress(t), transporttest.ReserveAddress(t)}
	configPath, err := credentials.InitializeCluster(t.TempDir(), topology.NewConfig(1, time.Minute, addresses, nil))
	require.NoError(t, err)
	cluster, err := topology.Load(configPath)
	require.NoError(t, err)
	server := Server{Store: store, GetLeader: func(int) uint32 { return 1 }, GetHistoryID: func(int) uint64 { return historyID.Load() }}
	newTransport(t, cluster, credentials.Identity{Role: credentials.RoleStorage, NodeID: 1}, func(connection *transport.Connection, frames []transport.Frame) {
		for _, frame := range frames {
			server.HandleRequest(connection, frame.Payload)
		}
	}).Serve(listener)
	return cluster
}

func newTransport(t *testing.T, cluster *topology.Config, identity credentials.Identity, handler transport.Handler) *transport.Transport {
	loaded, err := credentials.Load(cluster, identity)
	require.NoError(t, err)
	created := transport.New(transport.Config{Cluster: cluster, Credentials: loaded, Handler: handler, DeadPeerTimeout: time.Minute})
	t.Cleanup(created.Close)
	return created
}

func TestOnlyTheAgentRoleMayUseTheStore(t *testing.T) {
	store := memory.NewStore(1)
	cluster := startServer(t, store)
	for _, role := range []credentials.Role{credentials.RoleClient, credentials.RoleAdmin, credentials.RoleAgent} {
		replies := make(chan struct{}, 1)
		connection, err := newTransport(t, cluster, credentials.Identity{Role: role}, nil).Dial(t.Context(), 1, func(*transport.Connection, []transport.Frame) { replies <- struct{}{} })
		require.NoError(t, err)
		require.True(t, connection.Send(transport.ChannelStore, &remotestorepb.Request{Operations: []*remotestorepb.Item{{Kind: uint32(kv.CompareAndSwap), Key: []byte(role)}}}, 0))
		select {
		case <-replies:
		case <-connection.GetContext().Done():
		}
	}
	store.Scan(0, kv.ScanRequest{Limit: 10}, func(page kv.ScanResult, err error) {
		require.NoError(t, err)
		require.Len(t, page.Entries, 1)
		require.Equal(t, string(credentials.RoleAgent), page.Entries[0].Key)
	})
}

func TestNewHistoryIsReportedAsALoss(t *testing.T) {
	var historyID atomic.Uint64
	client, err := NewClient(startServerWithHistory(t, memory.NewStore(1), &historyID), nil)
	require.NoError(t, err)
	defer client.Close()
	server := &shardClient{client: client}
	server.route.Store(&route{target: 1})
	for _, id := range []uint64{5, 5, 6} {
		historyID.Store(id)
		_, err := server.Execute(t.Context(), []adapter.Operation{{Operation: kv.Operation{Kind: kv.Get, Key: "key"}}}, nil)
		require.NoError(t, err)
		require.Equal(t, id == 6, client.GetLoss() != nil)
	}
}

func TestRequestLeavesALeaderThatDoesNotAnswer(t *testing.T) {
	cluster := startServer(t, memory.NewStore(1))
	listener, err := transport.Listen(cluster.StorageNodes[1].Address)
	require.NoError(t, err)
	newTransport(t, cluster, credentials.Identity{Role: credentials.RoleStorage, NodeID: 2}, func(connection *transport.Connection, _ []transport.Frame) {
		go func() { // Replies to no request keep the transport from declaring the node dead.
			for wait.ForDuration(connection.GetContext(), 100*time.Millisecond) == nil {
				connection.Send(transport.ChannelStore, &remotestorepb.Reply{}, 0)
			}
		}()
	}).Serve(listener)
	client, err := NewClient(cluster, nil)
	require.NoError(t, err)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	server := &shardClient{client: client}
	server.route.Store(&route{target: 2})
	_, err = server.Scan(ctx, 0, kv.ScanRequest{Limit: 1})
	require.NoError(t, err)
}

func TestReadsBeyondTheFrameSizeAreSplit(t *testing.T) {
	store, value := memory.NewStore(1), make([]byte, transport.MaxPayloadBytes/4)
	store.Submit(0, kv.Batch{Operations: []kv.Operation{{Kind: kv.CompareAndSwap, Key: "key", Value: value}}}, func(_ []kv.Result, err error) { require.NoError(t, err) })
	client, err := NewClient(startServer(t, store), nil)
	require.NoError(t, err)
	defer client.Close()
	server := &shardClient{client: client}
	server.route.Store(&route{target: 2})
	read := adapter.Operation{Operation: kv.Operation{Kind: kv.Get, Key: "key"}}
	results, err := server.Execute(t.Context(), slices.Repeat([]adapter.Operation{read}, 4), nil)
	require.NoError(t, err)
	require.Len(t, results, 4)
	require.Equal(t, len(value), len(results[3].Value))
}
