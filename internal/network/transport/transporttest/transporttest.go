// Package transporttest creates cluster configurations on loopback for tests.
package transporttest

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/freeport"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
)

// Timeout bounds every wait of a test. Only a failing test reaches it.
const Timeout = 30 * time.Second

// Cluster is a configuration with credentials, whose storage nodes have free loopback ports.
type Cluster struct {
	*topology.Config
	ConfigPath string
	listeners  map[topology.NodeID]net.Listener
}

// NewCluster writes the files of a new cluster to a temporary directory.
func NewCluster(t testing.TB, nodeCount, shardCount int) *Cluster {
	cluster := &Cluster{listeners: map[topology.NodeID]net.Listener{}}
	addresses := make([]string, nodeCount)
	for index := range addresses {
		listener := openListener(t, ReserveAddress(t))
		cluster.listeners[topology.NodeID(index+1)], addresses[index] = listener, listener.Addr().String()
	}
	var err error
	cluster.ConfigPath, err = credentials.InitializeCluster(t.TempDir(), topology.NewConfig(shardCount, time.Minute, addresses, nil))
	require.NoError(t, err)
	cluster.Config, err = topology.Load(cluster.ConfigPath)
	require.NoError(t, err)
	return cluster
}

// ReserveAddress returns a loopback address that no other test receives until t ends.
func ReserveAddress(t testing.TB) string {
	address, err := freeport.ReserveAddress(t.Context())
	require.NoError(t, err)
	return address
}

func openListener(t testing.TB, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// TakeListener returns a listener on the address of node. Until the first call the port accepts
// connections but never answers, like a paused process.
func (c *Cluster) TakeListener(t testing.TB, node topology.NodeID) net.Listener {
	if listener := c.listeners[node]; listener != nil {
		delete(c.listeners, node)
		return listener
	}
	return openListener(t, c.StorageNodes[node-1].Address)
}

// LoadCredentials returns the credentials of role. node is 0 unless role is RoleStorage.
func (c *Cluster) LoadCredentials(t testing.TB, role credentials.Role, node topology.NodeID) *credentials.Credentials {
	loaded, err := credentials.Load(c.Config, credentials.Identity{Role: role, NodeID: node})
	require.NoError(t, err)
	return loaded
}

// WaitUntil polls condition on the calling goroutine, and fails the test after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(2 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// Receive returns the next value of channel, and fails the test after Timeout.
func Receive[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(Timeout):
		require.FailNowf(t, "timeout", "no %T arrived within %s", value, Timeout)
	}
	return value
}
