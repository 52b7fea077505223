package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

func TestDiskBetweenRecurringFailuresIsNoIntactReplica(t *testing.T) {
	current := topology.NewPlacement(&topology.Config{ShardCount: 1, StorageNodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}}})
	var reports []NodeReport
	for index, replica := range []*adminpb.ReplicaStatus{{Role: "leader", IsServing: true}, {Role: "follower"}, {Role: "follower"}} {
		reports = append(reports, NodeReport{ID: topology.NodeID(index + 1), Status: &adminpb.NodeStatus{Replicas: []*adminpb.ReplicaStatus{replica}}})
	}
	reports[2].Status.RecurringDiskError = "no space left"
	require.ErrorContains(t, checkStoppable(current, reports, []topology.NodeID{1}), "no space left")
	require.NoError(t, checkStoppable(current, reports, []topology.NodeID{3}))
	require.Contains(t, describeState(reports[2].Status), "no space left")
}
