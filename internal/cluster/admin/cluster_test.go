package admin

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

// summarizeExample returns a cluster whose node 3 is down, and whose node 1 is a deposed leader of shard 0.
func summarizeExample(options *adminpb.StatusOptions) *ClusterStatus {
	placement := topology.NewPlacement(&topology.Config{ShardCount: 2, StorageNodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}}})
	newAgent := func(count uint32, id string) *adminpb.AgentStatus {
		return &adminpb.AgentStatus{
			IsScanned: true, TentativeVersions: count, Tombstones: 2 * count, StatusRecords: new(3 * count), UndecidedAttempts: 1,
			OldestUndecidedId: id, OldestUndecidedSeconds: float64(count), HotKeys: []*adminpb.HotKey{{Key: "key of " + id, WritesPerSecond: count}},
			LargestItem: &adminpb.ItemUsage{Key: id, UsageRatio: float64(count) / 100},
		}
	}
	return summarizeNodes("cluster", placement, []NodeReport{
		{ID: 2, Status: &adminpb.NodeStatus{ClusterTimeMs: 1, ClockOffsetSeconds: 3600, Replicas: []*adminpb.ReplicaStatus{
			{Shard: 0, Role: "leader", Term: 5, IsServing: true, Agent: newAgent(1, "newer")},
			{Shard: 1, Role: "leader", Term: 1, IsServing: true, Agent: newAgent(10, "older")},
		}}},
		{ID: 1, Status: &adminpb.NodeStatus{Replicas: []*adminpb.ReplicaStatus{
			{Shard: 0, Role: "leader", Term: 4, IsServing: true, Agent: newAgent(100, "deposed")},
			{Shard: 1, Role: "recovering", WaitingFor: []uint32{3}},
		}}},
		{ID: 3, Error: "connection refused"},
	}, options)
}

func TestSummaryCountsEachShardOnce(t *testing.T) {
	status := summarizeExample(&adminpb.StatusOptions{CountStatusRecords: true})
	require.Equal(t, []int64{11, 22, 33}, []int64{status.TentativeVersions, status.Tombstones, *status.StatusRecords})
	require.True(t, status.AreCountsComplete)
	require.Equal(t, 2, status.ReachableNodeCount)
	require.Equal(t, &UndecidedTransaction{TransactionID: "older", Shard: 1, AgeSeconds: 10}, status.OldestUndecided)
	require.Equal(t, []ShardReport{
		{Shard: 0, Replicas: []uint32{1, 2, 3}, Leader: 2, IsServing: true, VotingReplicaCount: 2},
		{Shard: 1, Replicas: []uint32{2, 3, 1}, Leader: 2, IsServing: true, VotingReplicaCount: 1},
	}, status.Shards)
	require.Equal(t, "key of older", status.HotKeys[0].Key)
	require.Equal(t, "older", status.LargestItem.GetKey())
	require.Nil(t, summarizeExample(nil).StatusRecords)
}

func TestCountsAreIncompleteWithoutAnAgentOrAScan(t *testing.T) {
	for _, agent := range []*adminpb.AgentStatus{nil, {StatusRecords: new(uint32)}, {IsScanned: true}} {
		status := summarizeExample(&adminpb.StatusOptions{CountStatusRecords: true})
		status.addAgent(0, agent)
		require.False(t, status.AreCountsComplete)
		require.Regexp(t, `status records +at least 33`, status.Format(false))
	}
}

func TestTextNamesEachProblem(t *testing.T) {
	actual := summarizeExample(nil).Format(false)
	for _, expected := range []string{
		"2 of 3 reachable", "shard 1 is recovering, waiting for nodes [3]", "connection refused",
		"differs from the cluster time by +3600s", `"key of older"`, "older on shard 1, for 10.000s", "not counted",
	} {
		require.Contains(t, actual, expected)
	}
}

func TestJSONRoundTripKeepsZeroFields(t *testing.T) {
	encoded, err := json.Marshal(summarizeExample(nil))
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"is_serving":false`)
	var decoded ClusterStatus
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, uint64(5), decoded.Nodes[0].Status.Replicas[0].Term)
}
