package transport

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

// copyCluster returns cluster with new addresses for movedNodes.
func copyCluster(t *testing.T, cluster *transporttest.Cluster, movedNodes ...NodeID) *transporttest.Cluster {
	config := *cluster.Config
	config.StorageNodes = slices.Clone(config.StorageNodes)
	for _, node := range movedNodes {
		config.StorageNodes[node-1].Address = transporttest.ReserveAddress(t)
	}
	copied := *cluster
	copied.Config = &config
	return &copied
}

func (e *endpoint) dialNode(t *testing.T, node NodeID) error {
	_, err := e.Dial(t.Context(), node, func(*Connection, []Frame) {})
	return err
}

func TestMovedNodeIsAcceptedUntilAProcessAnswersAtItsAddress(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	require.NoError(t, cluster.TakeListener(t, 1).Close())
	causes := make(chan error, 1024)
	peer := startNode(t, cluster, 2)
	moved := startNode(t, copyCluster(t, cluster, 1), 1, func(config *Config) { config.OnDuplicate = func(cause error) { causes <- cause } })
	moved.Send(2, ChannelRaft, Bytes("from the new address"), 0)
	movedConnection := peer.expectPayload(t, "from the new address").connection

	original := startNode(t, cluster, 1)
	require.NoError(t, original.dialNode(t, 2))
	transporttest.Receive(t, movedConnection.GetContext().Done())
	require.ErrorIs(t, moved.dialNode(t, 2), ErrDuplicateNode)
	require.ErrorIs(t, transporttest.Receive(t, causes), ErrDuplicateNode)
}

func TestCopyIsRefusedWhileItsOriginalIsDown(t *testing.T) {
	cluster := transporttest.NewCluster(t, 4, 4)
	require.NoError(t, cluster.TakeListener(t, 1).Close())
	startNode(t, cluster, 4)
	copied := copyCluster(t, cluster, 1, 2, 3)
	node, client := startNode(t, copied, 1), startClient(t, copied)
	require.ErrorIs(t, node.dialNode(t, 4), ErrOtherDeployment)
	require.NoError(t, client.dialNode(t, 1))
	require.ErrorIs(t, client.dialNode(t, 4), ErrOtherDeployment)

	// This client has the address of node 4 only from the table, which outlasts the copy.
	withoutNode := copyCluster(t, copied)
	withoutNode.StorageNodes = withoutNode.StorageNodes[:3]
	client = startClient(t, withoutNode, func(config *Config) { config.Placement = topology.NewPlacement(copied.Config) })
	require.NoError(t, client.dialNode(t, 1))
	node.Close()
	transporttest.WaitUntil(t, "the client is disconnected", func() bool { return client.GetStatistics().ConnectionCount == 0 })
	require.ErrorIs(t, client.dialNode(t, 4), ErrOtherDeployment)
}

func TestAliasesOfAllAddressesAreOneDeployment(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	aliased := copyCluster(t, cluster)
	for index, node := range aliased.StorageNodes {
		aliased.StorageNodes[index].Address = strings.Replace(node.Address, "127.0.0.1", "localhost", 1)
	}
	first, second, client := startNode(t, aliased, 1), startNode(t, cluster, 2), startClient(t, cluster)
	require.NoError(t, first.dialNode(t, 2))
	require.NoError(t, second.dialNode(t, 1))
	results := make(chan error)
	for node := range NodeID(2) {
		go func() { results <- client.dialNode(t, node+1) }()
	}
	require.NoError(t, <-results)
	require.NoError(t, <-results)
}

func TestClientOfAPartialCopyIsRefusedWhileTheOriginalAnswers(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	startNode(t, cluster, 1)
	startNode(t, cluster, 2)
	copied := copyCluster(t, cluster, 1)
	startNode(t, copied, 1)
	client := startClient(t, copied)
	require.NoError(t, client.dialNode(t, 1))
	require.ErrorIs(t, client.dialNode(t, 2), ErrOtherDeployment)
}

func TestAddressOfARemovedNodeDoesNotAdmitACopy(t *testing.T) {
	cluster := transporttest.NewCluster(t, 4, 1)
	table := topology.NewPlacement(cluster.Config).GetTable()
	table.Nodes[0].State, table.Shards[0].Replicas = topologypb.Node_REMOVED, []NodeID{2, 3, 4}
	placement, err := topology.NewPlacementFromTable(table)
	require.NoError(t, err)
	withPlacement := func(config *Config) { config.Placement = placement }
	require.NoError(t, cluster.TakeListener(t, 2).Close())
	startNode(t, cluster, 4, withPlacement)
	require.ErrorIs(t, startNode(t, copyCluster(t, cluster, 2, 3), 2, withPlacement).dialNode(t, 4), ErrOtherDeployment)
}

func TestProbeBecomesNoConnection(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	probe, err := client.dialAddress(t.Context(), cluster.Config.StorageNodes[0].Address, laneProtocol, purposeProbe, client.config.Credentials.NewClientConfig(1))
	require.NoError(t, err)
	probe.socket.Close()
	node.Close() // Waits for the goroutine that has accepted the probe.
	require.Zero(t, node.lastConnectionID.Load())
}

func TestPeerWithAnOlderTableDoesNotRefuseAMovedNode(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	table := topology.NewPlacement(cluster.Config).GetTable()
	table.Version, table.Nodes[0].FormerAddresses, table.Nodes[0].Address = 7, []string{table.Nodes[0].Address}, transporttest.ReserveAddress(t)
	placement, err := topology.NewPlacementFromTable(table)
	require.NoError(t, err)
	versions := make(chan uint64, 1)
	former := startNode(t, cluster, 1)
	startNode(t, cluster, 2, func(config *Config) {
		config.OnNewerPlacement = func(_ *Connection, version uint64) { versions <- version }
	})
	moved := startNode(t, copyCluster(t, cluster, 1), 1, func(config *Config) { config.Placement = placement })
	require.NoError(t, moved.dialNode(t, 2))
	require.Equal(t, table.Version, transporttest.Receive(t, versions))

	former.SetNodes(placement)
	require.ErrorIs(t, moved.dialNode(t, 2), ErrDuplicateNode)
}

func TestClientRefusesANodeOfAnEarlierHistory(t *testing.T) {
	cluster := transporttest.NewCluster(t, 3, 3)
	node, client := startNode(t, cluster, 1), startClient(t, cluster)
	connection, err := client.Dial(t.Context(), 1, func(*Connection, []Frame) {})
	require.NoError(t, err)
	table := topology.NewPlacement(cluster.Config).GetTable()
	table.Version = 1 << 20
	placement, err := topology.NewPlacementFromTable(table)
	require.NoError(t, err)

	client.SetNodes(placement)
	transporttest.Receive(t, connection.GetContext().Done())
	require.ErrorContains(t, client.dialNode(t, 1), "from before the `jubilee node accept-loss`")
	replacement := startClient(t, cluster, func(config *Config) { config.KnownPlacementVersion = table.Version })
	require.ErrorContains(t, replacement.dialNode(t, 1), "from before the `jubilee node accept-loss`")
	node.SetNodes(placement)
	require.NoError(t, replacement.dialNode(t, 1))
	require.NoError(t, client.dialNode(t, 1))
}
