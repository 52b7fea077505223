package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// The nodes from 1 run, the last emptyCount of them without data, and the others are down.
func TestOutageOfFiveReplicasIsLosslessWithThreeIntactOnes(t *testing.T) {
	voters := []topology.NodeID{1, 2, 3, 4, 5}
	for _, test := range []struct {
		runningCount, emptyCount int
		isResumable, isLossless  bool
	}{{4, 0, true, true}, {3, 0, true, true}, {4, 1, true, true}, {3, 1, true, false}, {4, 2, true, false}, {2, 0, false, false}} {
		var replicas []nodeReplica
		isRunning := map[topology.NodeID]bool{}
		for index, node := range voters[:test.runningCount] {
			status := &adminpb.ReplicaStatus{Voters: voters, QuorumSize: 3, LastIndex: uint64(node)}
			if index >= test.runningCount-test.emptyCount {
				status.LastIndex, status.IsIncomplete = 0, true
			}
			replicas, isRunning[node] = append(replicas, nodeReplica{node, status}), true
		}
		outage := findOutage(replicas, voters, isRunning)
		require.Equal(t, test.isResumable, outage.isResumable(), "%+v", test)
		require.Equal(t, test.isLossless, outage.isLossless(), "%+v", test)
		require.EqualValues(t, test.runningCount-test.emptyCount, outage.survivors[0], "the most recent log of %+v", test)
	}
}

func TestTwoOfFiveReplicasAreStoppable(t *testing.T) {
	config := &topology.Config{ShardCount: 1, ReplicaCount: 5, StorageNodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}}}
	current := topology.NewPlacement(config)
	var reports []NodeReport
	for _, node := range config.StorageNodes[:4] {
		replica := &adminpb.ReplicaStatus{Role: "follower", IsServing: node.ID == 1}
		reports = append(reports, NodeReport{ID: node.ID, Status: &adminpb.NodeStatus{Replicas: []*adminpb.ReplicaStatus{replica}}})
	}
	require.NoError(t, checkStoppable(current, reports, []topology.NodeID{4, 5}))
	require.ErrorContains(t, checkStoppable(current, reports, []topology.NodeID{3, 4}), "node 5 reports no replica")
	require.ErrorContains(t, checkStoppable(current, reports, []topology.NodeID{3, 4, 5}), "only two may stop at a time")
}

func TestFiveReplicasAreRefusedWhileOldClientsAreConnected(t *testing.T) {
	require.NoError(t, (&ClusterStatus{}).checkClientsAreUpgraded())
	require.ErrorIs(t, (&ClusterStatus{OldClientConnectionCount: 1}).checkClientsAreUpgraded(), ErrRefused)
}

func TestStatusListsEachAddedAndRemovedReplica(t *testing.T) {
	table := &topologypb.Table{Shards: []*topologypb.Shard{
		{Replicas: []uint32{1, 2, 3, 4, 5}, Move: &topologypb.Move{}},
		{Replicas: []uint32{1, 2, 3}, Move: &topologypb.Move{AbandonedTargets: []uint32{6, 7}}},
	}}
	status := &ClusterStatus{}
	status.addMembership(table, make([]*adminpb.ReplicaStatus, 2))
	require.Equal(t, []Move{{Target: 4}, {Target: 5}, {Shard: 1, Source: 6}, {Shard: 1, Source: 7}}, status.Membership.Moves)
}
