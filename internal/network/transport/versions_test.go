package transport

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func withVersionState(state version.State) func(*Config) {
	return func(config *Config) {
		config.VersionGate = &version.Gate{}
		config.VersionGate.RaiseState(state)
	}
}

// startOldNode starts a node that, like release 0.4.0, does not use ALPN.
func startOldNode(t *testing.T, cluster *transporttest.Cluster, node NodeID) *Transport {
	old := New(Config{Cluster: cluster.Config, Credentials: cluster.LoadCredentials(t, credentials.RoleStorage, node)})
	t.Cleanup(old.Close)
	old.protocolNames = nil
	old.Serve(cluster.TakeListener(t, node))
	return old
}

func getDialError(t *testing.T, from *Transport, to NodeID) error {
	_, err := from.Dial(t.Context(), to, func(*Connection, []Frame) {})
	return err
}

func TestFencedNodeRefusesOldNodesButNotOldClients(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, oldNode, oldClient := startNode(t, cluster, 1), startOldNode(t, cluster, 2), startClient(t, cluster)
	oldClient.protocolNames = nil
	connection, err := node.Dial(t.Context(), 2, nil)
	require.NoError(t, err)

	require.NoError(t, node.AdoptVersionState(version.Fenced))
	require.Error(t, connection.GetContext().Err())
	require.ErrorContains(t, getDialError(t, node.Transport, 2), "storage-2 runs release 0.4.0, but `jubilee upgrade finalize` requires 0.5.0")
	refused, err := oldNode.Dial(t.Context(), 1, nil)
	require.NoError(t, err)
	transporttest.Receive(t, refused.GetContext().Done())

	oldClient.Send(1, ChannelProtocol, Bytes("request"), 0)
	node.expectPayload(t, "request")
	require.Equal(t, 1, node.CountOldClients())
}

// An agent node that has restarted learns the state from a lease, which raises its Gate directly.
func TestStateFromTheStoreDisconnectsOldNodes(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node := startNode(t, cluster, 1)
	startOldNode(t, cluster, 2)
	connection, err := node.Dial(t.Context(), 2, nil)
	require.NoError(t, err)
	node.GetVersionGate().RaiseState(version.Finalized)
	require.NoError(t, node.AdoptVersionState(version.Unfinalized)) // As on each tick.
	require.ErrorIs(t, context.Cause(connection.GetContext()), ErrIncompatibleVersion)
}

func TestNodeWithEmptyDiskSavesTheStateBeforeItsFirstFrame(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	startNode(t, cluster, 1, withVersionState(version.Finalized))
	var isDiskWritable atomic.Bool
	joining := startNode(t, cluster, 2, func(config *Config) {
		config.SaveVersionState = func(version.State) error {
			if !isDiskWritable.Load() {
				return errors.New("disk failure")
			}
			return nil
		}
	})
	require.ErrorContains(t, getDialError(t, joining.Transport, 1), "disk failure")
	require.Equal(t, version.Unfinalized, joining.GetVersionGate().GetState())

	isDiskWritable.Store(true)
	require.NoError(t, getDialError(t, joining.Transport, 1))
	require.Equal(t, version.Finalized, joining.GetVersionGate().GetState())
}

func TestConnectedClientLearnsOfTheFinalization(t *testing.T) {
	cluster, withShortTicks := transporttest.NewCluster(t, 3, 3), withDeadPeerTimeout(3*time.Second)
	node, client := startNode(t, cluster, 1, withShortTicks), startClient(t, cluster, withShortTicks)
	require.NoError(t, getDialError(t, client.Transport, 1))
	require.Equal(t, version.Previous, client.GetVersionGate().GetVersion())
	require.NoError(t, node.AdoptVersionState(version.Finalized))
	transporttest.WaitUntil(t, "the client has the version", func() bool { return client.GetVersionGate().GetVersion() == version.Current })
}

// The peer does not acknowledge it, so the connection would close after DeadPeerTimeout.
func TestAnnouncementOnAnIdleConnectionExpectsNoAnswer(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	client.Send(1, ChannelProtocol, Bytes("request"), 0)
	connection := node.expectPayload(t, "request").connection
	require.NoError(t, node.AdoptVersionState(version.Finalized))
	connection.announceVersionState()
	transporttest.WaitUntil(t, "the client has the announcement", func() bool { return client.queuedVersions.GetState() == version.Finalized })
	for range 2 * deadPeerTicks {
		connection.checkLiveness(true)
	}
	require.NoError(t, context.Cause(connection.GetContext()))
}

func TestClientRefusesANodeThatWasRestoredToBeforeTheFinalization(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster, withVersionState(version.Finalized))
	require.ErrorContains(t, getDialError(t, client.Transport, 1), "has cluster version 4, but this process has seen version 5")
	require.Equal(t, version.Unfinalized, node.GetVersionGate().GetState())
}

func TestCheckPeerReleasesNamesBothReleases(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	older := New(Config{Cluster: cluster.Config, Credentials: cluster.LoadCredentials(t, credentials.RoleStorage, 3)})
	t.Cleanup(older.Close)
	older.wireVersion, older.protocolNames = 3, nil
	older.Serve(cluster.TakeListener(t, 3))
	startOldNode(t, cluster, 2)
	node := startNode(t, cluster, 1)
	require.NoError(t, node.CheckPeerReleases(t.Context(), []NodeID{2}))
	require.ErrorContains(t, node.CheckPeerReleases(t.Context(), []NodeID{2, 3}), "incompatible releases 0.3.0 and "+version.Release)
}
