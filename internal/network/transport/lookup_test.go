package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestConnectionsWithEqualRemaindersAreFound(t *testing.T) {
	network := startClient(t, transporttest.NewCluster(t, 3, 3)).Transport
	older := network.newConnection(credentials.Identity{}, nil)
	network.lastConnectionID.Add(recentConnectionCount - 1)
	newer := network.newConnection(credentials.Identity{}, nil)
	require.Same(t, older, network.GetConnection(older.id))
	require.Same(t, newer, network.GetConnection(newer.id))
	older.releaseResources(ErrClosed)
	require.Nil(t, network.GetConnection(older.id))
	require.Same(t, newer, network.GetConnection(newer.id))
	newer.releaseResources(ErrClosed)
	require.Nil(t, network.GetConnection(newer.id))
}
