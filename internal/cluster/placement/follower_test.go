package placement

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// newConnectedFollower returns a Follower with its own Transport, which passes it all frames.
func newConnectedFollower(t *testing.T, config *topology.Config, identity credentials.Identity, initial *topology.Placement) (follower *Follower) {
	certificate, err := credentials.Load(config, identity)
	require.NoError(t, err)
	network := transport.New(transport.Config{Cluster: config, Credentials: certificate, Handler: func(connection *transport.Connection, frames []transport.Frame) {
		for _, frame := range frames {
			follower.Receive(connection, frame.Payload)
		}
	}})
	t.Cleanup(network.Close)
	return NewFollower(FollowerConfig{Cluster: config, Initial: initial, Transport: network})
}

func changeTable(t *testing.T, initial *topology.Placement, change func(*topologypb.Table)) *topology.Placement {
	table := proto.CloneOf(initial.GetTable())
	change(table)
	changed, err := topology.NewPlacementFromTable(table)
	require.NoError(t, err)
	return changed
}

// requireAdoption requires that a client with the table known gets served, which node 1 has.
func requireAdoption(t *testing.T, cluster *transporttest.Cluster, known, served *topology.Placement) {
	newConnectedFollower(t, cluster.Config, credentials.Identity{Role: credentials.RoleStorage, NodeID: 1}, served).config.Transport.Serve(cluster.TakeListener(t, 1))
	client := newConnectedFollower(t, cluster.Config, credentials.Identity{Role: credentials.RoleClient}, known)
	client.config.Transport.SetNodes(known)
	client.Start()
	defer client.Close()
	require.Eventually(t, func() bool {
		client.RequestRefresh()
		return client.GetPlacement().GetVersion() == served.GetVersion()
	}, time.Minute, 10*time.Millisecond)
}

func TestClientAdoptsOlderTableOfErasedCluster(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	cluster := transporttest.NewCluster(t, 3, 3)
	initial := topology.NewPlacement(cluster.Config)
	requireAdoption(t, cluster, changeTable(t, initial, func(table *topologypb.Table) { table.Version = 10 }), initial)
}

func TestClientFindsARestoredClusterOnNodesThatItsTableLacks(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	cluster := transporttest.NewCluster(t, 6, 3)
	addedNodes := cluster.StorageNodes[3:]
	cluster.StorageNodes = cluster.StorageNodes[:3]
	initial := topology.NewPlacement(cluster.Config)
	replaced := changeTable(t, initial, func(table *topologypb.Table) {
		table.Version = 10
		for index, added := range addedNodes {
			table.Nodes[index].State = topologypb.Node_REMOVED
			table.Nodes = append(table.Nodes, &topologypb.Node{Id: added.ID, Address: added.Address})
		}
		for _, shard := range table.Shards {
			for index := range shard.Replicas {
				shard.Replicas[index] += 3
			}
		}
	})
	requireAdoption(t, cluster, replaced, changeTable(t, initial, func(table *topologypb.Table) { table.Version = 20 }))
}

func TestOnlyStorageNodesCanReplaceThePlacementTable(t *testing.T) {
	t.Parallel()
	for identity, expectedTableCount := range map[credentials.Identity]int{
		{Role: credentials.RoleClient}: 0, {Role: credentials.RoleAgent}: 0, {Role: credentials.RoleAdmin}: 0, {Role: credentials.RoleStorage, NodeID: 2}: 1,
	} {
		cluster := transporttest.NewCluster(t, 3, 3)
		// It is not started, so a table that it accepts stays in its queue.
		receiver := newTestFollower(t, cluster, cluster.Config, 1)
		sender := transport.New(transport.Config{Cluster: cluster.Config, Credentials: cluster.LoadCredentials(t, identity.Role, identity.NodeID)})
		t.Cleanup(sender.Close)
		table := proto.CloneOf(receiver.GetPlacement().GetTable())
		table.Version += 1000
		newer, err := topology.NewPlacementFromTable(table)
		require.NoError(t, err)
		replies := make(chan struct{}, 2)
		connection, err := sender.Dial(t.Context(), 1, func(*transport.Connection, []transport.Frame) { replies <- struct{}{} })
		require.NoError(t, err)
		// The second reply shows that the first message has been handled completely.
		for _, request := range []*topologypb.Message{{Version: table.Version, Table: newer.Encode(), RequestsTable: true}, receiver.NewRequest()} {
			require.True(t, connection.Send(transport.ChannelPlacement, request, 0))
			transporttest.Receive(t, replies)
		}
		require.Len(t, receiver.received, expectedTableCount, "sender %v", identity)
	}
}

func TestSilentSeedsDoNotDelayLaterSeedsByTheirTimeout(t *testing.T) {
	t.Parallel()
	const silentSeedCount = 31
	cluster := transporttest.NewCluster(t, 3, 3)
	newTestFollower(t, cluster, cluster.Config, 1)
	config := *cluster.Config
	config.StorageNodes = nil
	for range silentSeedCount {
		listener, err := transport.Listen("127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		config.Seeds = append(config.Seeds, listener.Addr().String())
	}
	config.Seeds = append(config.Seeds, cluster.StorageNodes[0].Address)
	ctx, cancel := context.WithTimeout(t.Context(), (silentSeedCount/fetchWidth-1)*fetchTimeout)
	defer cancel()
	require.NoError(t, newTestFollower(t, cluster, &config, 0).Fetch(ctx))
}

func TestConsecutivePollsAskDifferentNodes(t *testing.T) {
	nodes, previous := []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}}, topology.NodeID(0)
	for range 100 {
		next := drawOtherNode(nodes, previous)
		require.NotEqual(t, previous, next)
		previous = next
	}
}

func TestOnlyAConfirmedTableIsReturned(t *testing.T) {
	t.Parallel()
	cluster := transporttest.NewCluster(t, 3, 3)
	client, node := newTestFollower(t, cluster, cluster.Config, 0), newTestFollower(t, cluster, cluster.Config, 1)
	client.isClient = true
	var isConfirmed atomic.Bool
	node.config.IsTableConfirmed = isConfirmed.Load
	replies := make(chan struct{}, 1)
	connection, err := client.config.Transport.Dial(t.Context(), 1, func(connection *transport.Connection, frames []transport.Frame) {
		client.Receive(connection, frames[0].Payload)
		replies <- struct{}{}
	})
	require.NoError(t, err)
	for _, expected := range []bool{false, true} {
		isConfirmed.Store(expected)
		require.Equal(t, !expected, node.NewAnnouncement().IsUnconfirmed, "a client takes an announcement for a confirmation too")
		require.True(t, connection.Send(transport.ChannelPlacement, client.NewRequest(), 0))
		transporttest.Receive(t, replies)
		require.Equal(t, expected, client.GetConfirmedPlacement(time.Time{}) != nil)
	}
	require.Nil(t, client.GetConfirmedPlacement(time.Now().Add(time.Second)), "the confirmation is too old")
}
