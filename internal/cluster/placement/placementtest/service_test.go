package placementtest

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/record"
)

// serviceTransactionTimeout is long, so that a busy machine fails no transaction.
const serviceTransactionTimeout = 30 * time.Second

func TestRollingRestartFailsNoTransaction(t *testing.T) {
	c := startCluster(t, 12, "a", "b", "c", "a", "b", "c")
	require.Empty(t, c.runUnderLoad(serviceTransactionTimeout, func() {
		for _, ids := range [][]any{{1}, {2}, {3}, {4}, {5}, {6}, {1, 4}, {2, 5}, {3, 6}} {
			c.runNodeCommand(append([]any{"wait-stoppable"}, ids...)...)
			for _, id := range ids {
				require.NoError(t, c.StorageNodes[id.(int)-1].Stop())
			}
			for _, id := range ids {
				require.NoError(t, c.StorageNodes[id.(int)-1].Start())
			}
		}
	}))
	peers := c.admin.GetPlacement().GetPeers(1)
	require.ErrorIs(t, c.admin.WaitUntilStoppable(c.ctx, []topology.NodeID{1, peers[0]}), admin.ErrRefused)
	require.NoError(t, c.getNode(peers[0]).Kill())
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	require.ErrorIs(t, c.admin.WaitUntilStoppable(ctx, []topology.NodeID{1}), context.DeadlineExceeded)
}

func TestClientsFollowTheReplacementOfEveryNode(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	idleClient := c.openClient(c.ConfigPath)
	require.Empty(t, c.runUnderLoad(serviceTransactionTimeout, func() {
		for id := range topology.NodeID(3) {
			c.addNode("", id+1)
		}
		require.Equal(t, map[topology.NodeID]int{4: 3, 5: 3, 6: 3}, c.waitUntilFinal())
	}))
	c.checkMarkers(idleClient)

	seedConfig := c.runNodeCommand("print-config")
	require.NotContains(t, seedConfig, c.getNode(1).Address)
	seedConfigPath := filepath.Join(c.Directory, "seeds.yaml")
	require.NoError(t, os.WriteFile(seedConfigPath, []byte(seedConfig), 0o600))

	// The removed nodes return with empty disks, and with a file that still lists them as the replicas.
	mixedConfig := *c.Config
	mixedConfig.Seeds = []string{c.getNode(1).Address, c.getNode(6).Address}
	content, err := mixedConfig.Encode()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(c.Directory, "mixed.yaml"), content, 0o600))
	for _, node := range c.StorageNodes[:3] {
		require.NoError(t, node.Wipe())
		node.Command[slices.Index(node.Command, c.ConfigPath)] = filepath.Join(c.Directory, "mixed.yaml")
	}
	for _, node := range c.StorageNodes[:3] {
		require.NoError(t, node.Start())
	}
	c.checkMarkers(c.openClient(c.ConfigPath))
	for _, node := range c.StorageNodes {
		require.NoError(t, node.Kill())
	}

	// The nodes restart from their cached tables, or with an empty disk from the seeds.
	require.NoError(t, c.getNode(5).Wipe())
	for _, node := range c.StorageNodes[3:] {
		node.Command[slices.Index(node.Command, c.ConfigPath)] = seedConfigPath
	}
	earlyClient := c.openClient(seedConfigPath)
	for _, node := range c.StorageNodes[3:] {
		require.NoError(t, node.Start())
	}
	for _, client := range []*jubilee.Client{c.client, earlyClient, c.openClient(seedConfigPath)} {
		c.checkMarkers(client)
	}
}

func TestNodesInNewZonesReceiveAReplicaOfEveryShard(t *testing.T) {
	c := startCluster(t, 3, "a", "a", "a")
	require.Empty(t, c.runUnderLoad(serviceTransactionTimeout, func() {
		c.addNode("b", 0)
		c.addNode("c", 0)
		require.Equal(t, map[topology.NodeID]int{1: 1, 2: 1, 3: 1, 4: 3, 5: 3}, c.waitUntilFinal())
	}))
}

func TestRequestsFlowWhileTheTableIsUnreachable(t *testing.T) {
	c := startCluster(t, 6, "", "", "", "", "", "")
	c.addNode("", 2)
	c.waitUntilFinal()
	current := c.admin.GetPlacement()
	tableNodes := current.GetHolders(placement.TableShard)
	for _, id := range tableNodes {
		require.NoError(t, c.getNode(id).Kill())
	}
	// A survivor restarts, and a client that has only the initial table starts.
	require.NoError(t, c.getNode(7).Restart())
	client, commitCount := c.openClient(c.ConfigPath), 0
	for index := range 100 {
		key, value := getMarker(index)
		if slices.Contains(tableNodes, current.GetReplicas(record.GetKeyShard(key, c.Config.ShardCount))[0]) {
			continue
		}
		_, err := client.NewSession().Commit(c.ctx, jubilee.CommitRequest{
			Conditions: []jubilee.Condition{jubilee.RequireKeyExists(key)}, Writes: []jubilee.Write{jubilee.PutValue(key, value)},
		})
		require.NoError(t, err)
		commitCount++
	}
	require.Positive(t, commitCount)
	require.Zero(t, c.admin.GetClusterStatus(c.ctx, nil).Membership.Controller)
}

func TestPartitionOfManyNodesMovesNothing(t *testing.T) {
	c := startCluster(t, 9, "a", "a", "a", "b", "b", "b", "c", "c", "c")
	c.runNodeCommand("configure", "--dead-node-timeout=5s")
	c.waitUntilFinal()
	version, controller := c.admin.GetPlacement().GetVersion(), c.admin.GetPlacement().GetReplicas(placement.TableShard)[0]
	isolatedNodes := []topology.NodeID{7, 8, 9}
	require.NotContains(t, isolatedNodes, controller)
	// The controller comes first, so that it loses all isolated nodes at the same instant.
	setFaults := func(faults *adminpb.Faults) {
		for _, id := range []topology.NodeID{controller, 1, 2, 3, 4, 5, 6} {
			require.NoError(t, c.admin.SetFaults(c.ctx, id, faults))
		}
	}
	c.runUnderLoad(crashTransactionTimeout, func() {
		setFaults(&adminpb.Faults{BlockedSources: isolatedNodes, BlockedDestinations: isolatedNodes})
		status := c.waitForStatus("the controller has decided", func(status *admin.ClusterStatus) bool {
			return strings.Contains(status.Membership.PendingWork, "suspended") || status.Membership.Version != version
		})
		require.Equal(t, version, status.Membership.Version)
		setFaults(nil)
		c.waitUntilFinal()
	})
}
