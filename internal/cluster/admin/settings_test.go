package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func TestOnlyDisablingTheRollbackSettingNeedsEveryNode(t *testing.T) {
	disabled := topology.NewPlacement(&topology.Config{ShardCount: 1, StorageNodes: []topology.Node{
		{ID: 1, Address: "a:1"}, {ID: 2, Address: "b:1"}, {ID: 3, Address: "c:1"},
	}})
	enabled := disabled
	for _, settings := range []*topologypb.Change_SetSettings{{AssumesNoDiskRollback: new(true)}, {MaxMoves: new(uint32(1))}} {
		var err error
		enabled, err = placement.ApplyChange(enabled, &topologypb.Change{Body: &topologypb.Change_SetSettings_{SetSettings: settings}})
		require.NoError(t, err)
	}
	newReport := func(id topology.NodeID, isStored bool) NodeReport {
		return NodeReport{ID: id, Status: &adminpb.NodeStatus{Replicas: []*adminpb.ReplicaStatus{{AssumesNoDiskRollback: isStored}}}}
	}
	for _, silent := range []NodeReport{{ID: 3, Error: "timeout"}, {ID: 3, Status: &adminpb.NodeStatus{DiskError: "failed"}}} {
		require.NoError(t, checkRollbackSetting(enabled, []NodeReport{newReport(1, true), silent}, true))
		require.ErrorContains(t, checkRollbackSetting(disabled, []NodeReport{newReport(1, false), silent}, false), "nodes [3]")
	}
	mixed := []NodeReport{newReport(1, false), newReport(2, true)}
	require.ErrorContains(t, checkRollbackSetting(enabled, mixed, true), "node 1")
	require.ErrorContains(t, checkRollbackSetting(disabled, mixed, false), "node 2")
	require.NoError(t, checkRollbackSetting(disabled, mixed[:1], false))
	require.ErrorIs(t, checkRollbackSetting(disabled, mixed[1:], true), ErrRefused)
}

func TestStatusNamesNodesWithoutTheRollbackSetting(t *testing.T) {
	status := summarizeExample(nil)
	require.NoError(t, status.CheckRollbackSetting())
	status.Membership.AssumesNoDiskRollback = true
	status.Nodes[1].Status.Replicas[0].AssumesNoDiskRollback = true // The other replica of node 1 is recovering.
	require.ErrorContains(t, status.CheckRollbackSetting(), "nodes [2]")
	require.Contains(t, status.Format(false), "not in effect on nodes [2]")
	for _, replica := range status.Nodes[0].Status.Replicas {
		replica.AssumesNoDiskRollback = true
	}
	require.NoError(t, status.CheckRollbackSetting())
}
