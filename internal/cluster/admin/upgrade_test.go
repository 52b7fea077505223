package admin

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

type upgradingNode struct {
	Node
	gate version.Gate
	// isReverted makes the node act as one that went back just after its status.
	isOld, isReverted atomic.Bool
	fenceDelay        time.Duration
}

func (n *upgradingNode) GetStatus(context.Context, *adminpb.StatusOptions) (*adminpb.NodeStatus, error) {
	if n.isOld.Load() {
		return &adminpb.NodeStatus{}, nil
	}
	state := n.gate.GetState()
	return &adminpb.NodeStatus{Version: &adminpb.VersionStatus{
		MaxVersion: uint32(version.Current), MinNodeVersion: uint32(state.MinNodeVersion), ClusterVersion: uint32(state.ClusterVersion),
	}}, nil
}

func (n *upgradingNode) RaiseVersionState(_ context.Context, state version.State) error {
	if n.isReverted.Load() {
		return errors.New("admin request has no known body")
	}
	if state == version.Fenced {
		time.Sleep(n.fenceDelay)
	}
	n.gate.RaiseState(state)
	return nil
}

func TestNoNodeIsFinalizedUntilAllAreFenced(t *testing.T) {
	cluster, nodes := transporttest.NewCluster(t, 3, 3), make([]upgradingNode, 3)
	var client *Client
	for index := range nodes {
		client = startServer(t, cluster, topology.NodeID(index+1), NewServer(&nodes[index]))
	}
	nodes[2].isOld.Store(true)
	err := client.FinalizeUpgrade(t.Context())
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, "nodes [3] run release 0.4.0")
	require.Contains(t, client.GetClusterStatus(t.Context(), nil).Format(false), "4; 1 of 3 nodes run release 0.4.0")

	nodes[2].isOld.Store(false)
	reports := client.GetClusterStatus(t.Context(), nil).Nodes
	withSilentNode := []NodeReport{reports[0], reports[1], {ID: 3, Error: "no answer"}}
	require.ErrorContains(t, client.finalizeNodes(t.Context(), client.GetPlacement(), withSilentNode), "no answer")
	require.Equal(t, version.Unfinalized, nodes[0].gate.GetState())

	nodes[2].isReverted.Store(true)
	require.ErrorContains(t, client.finalizeNodes(t.Context(), client.GetPlacement(), reports), "storage node 3")
	require.Equal(t, version.Fenced, nodes[0].gate.GetState())
	require.Contains(t, client.GetClusterStatus(t.Context(), nil).Format(false), "no node can go back")

	nodes[2].isReverted.Store(false)
	require.NoError(t, client.FinalizeUpgrade(t.Context()))
	for index := range nodes {
		require.Equal(t, version.Finalized, nodes[index].gate.GetState())
	}
	require.NotContains(t, client.GetClusterStatus(t.Context(), nil).Format(false), "no node can go back")
}

func TestFinalizationWaitsForASlowNode(t *testing.T) {
	t.Parallel()
	cluster, nodes := transporttest.NewCluster(t, 3, 3), make([]upgradingNode, 3)
	nodes[2].fenceDelay = attemptTimeout + time.Second
	var client *Client
	for index := range nodes {
		client = startServer(t, cluster, topology.NodeID(index+1), NewServer(&nodes[index]))
	}
	require.NoError(t, client.finalizeNodes(t.Context(), client.GetPlacement(), client.GetClusterStatus(t.Context(), nil).Nodes))
}

func TestDiskErrorDelaysTheFenceUnlessItsNodeIsRebuilt(t *testing.T) {
	current := topology.NewPlacement(transporttest.NewCluster(t, 4, 1).Config)
	var reports []NodeReport
	for _, node := range current.GetNodes() {
		reports = append(reports, NodeReport{ID: node.ID, Status: &adminpb.NodeStatus{Version: &adminpb.VersionStatus{MaxVersion: uint32(version.Current)}}})
	}
	emptyIndex := slices.IndexFunc(reports, func(report NodeReport) bool { return len(current.GetShards(report.ID)) == 0 })
	reports[emptyIndex].Status.DiskError = "the volume is detached"
	_, err := selectUpgradedNodes(current, reports)
	require.ErrorContains(t, err, "the volume is detached")

	topology.FindNode(current.GetTable(), reports[emptyIndex].ID).IsDead = true
	nodes, err := selectUpgradedNodes(current, reports)
	require.NoError(t, err)
	require.ElementsMatch(t, current.GetHolders(0), nodes)
}
