package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

const testStartTimeUs = 1000

// newStatusWithSecondNode returns the status of an empty node, and of one with secondStatus.
func newStatusWithSecondNode(secondStatus *adminpb.NodeStatus) *ClusterStatus {
	firstStatus := &adminpb.NodeStatus{StartTimeNs: testStartTimeUs * 1000, DataEvidence: &adminpb.DataEvidence{}}
	return &ClusterStatus{Nodes: []NodeReport{{ID: 1, Status: firstStatus}, {ID: 2, Status: secondStatus}}}
}

// newNodeWithData has data of shard 1.
func newNodeWithData(generation uint64) *adminpb.NodeStatus {
	return &adminpb.NodeStatus{
		DataEvidence: &adminpb.DataEvidence{CommittedShards: []uint32{1}},
		Replicas:     []*adminpb.ReplicaStatus{{Shard: 1, LastIndex: 1, Generation: generation}},
	}
}

func TestBootstrapRefusalNamesTheEvidence(t *testing.T) {
	for expected, node := range map[string]*adminpb.NodeStatus{
		"sync records":         {DataEvidence: &adminpb.DataEvidence{Traces: []string{"sync records"}}},
		"a known commit":       {DataEvidence: &adminpb.DataEvidence{CommittedShards: []uint32{0}}},
		"data of other shards": newNodeWithData(testStartTimeUs),
		"unknown contents, since they do not answer":    nil,
		"unknown contents, since releases before 0.5.0": {},
	} {
		status := newStatusWithSecondNode(node)
		err := status.checkBootstrapIsLossless([]int{0}, nil, false)
		require.ErrorIs(t, err, ErrRefused, expected)
		require.ErrorContains(t, err, "nodes [2] have "+expected)
		require.NoError(t, status.checkBootstrapIsLossless(nil, nil, false), "the command starts no shard")
	}
}

func TestInterruptedFirstBootstrapNeedsNoFlag(t *testing.T) {
	require.NoError(t, newStatusWithSecondNode(newNodeWithData(testStartTimeUs+1)).checkBootstrapIsLossless([]int{0}, nil, false))
	require.NoError(t, newStatusWithSecondNode(newNodeWithData(1)).checkBootstrapIsLossless([]int{0}, []int{1}, false))
}

func TestPermitReplacesOnlyTheReportOfAnEarlierRelease(t *testing.T) {
	require.NoError(t, newStatusWithSecondNode(&adminpb.NodeStatus{}).checkBootstrapIsLossless([]int{0}, nil, true))
	require.ErrorIs(t, newStatusWithSecondNode(newNodeWithData(1)).checkBootstrapIsLossless([]int{0}, nil, true), ErrRefused)
}

func TestBootstrapWaitsForANodeWithADiskError(t *testing.T) {
	err := newStatusWithSecondNode(&adminpb.NodeStatus{DiskError: "EIO"}).checkBootstrapIsLossless([]int{0}, nil, true)
	require.ErrorContains(t, err, "node 2 cannot read its disk: EIO")
	require.NotErrorIs(t, err, ErrRefused)
}

// Node 1 is an intact voter, and node 3 is down unless the test has its replica.
func TestOnlyALossyResumptionIsRefused(t *testing.T) {
	type replicasByNode = map[topology.NodeID]*adminpb.ReplicaStatus
	for name, test := range map[string]struct {
		voters     []topology.NodeID
		replicas   replicasByNode
		isLossless bool
	}{
		"two intact voters":        {[]uint32{1, 2, 3}, replicasByNode{2: {LastIndex: 1}}, true},
		"and a new learner":        {[]uint32{1, 2, 3}, replicasByNode{2: {LastIndex: 1}, 4: {IsIncomplete: true}}, true},
		"intact demoted voter":     {[]uint32{1, 3}, replicasByNode{2: {LastIndex: 1}}, true},
		"empty demoted voter":      {[]uint32{1, 3}, replicasByNode{2: {}}, false},
		"incomplete demoted voter": {[]uint32{1, 3}, replicasByNode{2: {LastIndex: 1, IsIncomplete: true}}, false},
		"copied demoted voter":     {[]uint32{1, 3}, replicasByNode{2: {LastIndex: 1, IsUnconfirmedCopy: true}}, false},
		"two lost voters":          {[]uint32{1, 2, 3}, replicasByNode{4: {LastIndex: 1}}, false},
		"reported loss":            {[]uint32{1, 2, 3}, replicasByNode{2: {LastIndex: 1}, 3: {IsIncomplete: true, IsQuorumIncomplete: true}}, false},
	} {
		test.replicas[1] = &adminpb.ReplicaStatus{LastIndex: 2}
		var replicas []nodeReplica
		isRunning := map[topology.NodeID]bool{}
		for node, replica := range test.replicas {
			replica.Voters, isRunning[node] = test.voters, true
			replicas = append(replicas, nodeReplica{node, replica})
		}
		if err := checkResumptionIsLossless([]ShardReport{{Outage: findOutage(replicas, test.voters, isRunning)}}); test.isLossless {
			require.NoError(t, err, name)
		} else {
			require.ErrorIs(t, err, ErrRefused, name)
		}
	}
}
