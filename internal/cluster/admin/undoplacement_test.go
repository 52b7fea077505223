package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func TestUndoRefusesToStopAShardThatItOmits(t *testing.T) {
	config := topology.NewConfig(1, topology.MinIDRetention, []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, nil)
	header, err := (&topologypb.ConfigurationHeader{Generation: 2 * maxHistorySpan}).MarshalVT()
	require.NoError(t, err)
	current := topology.NewPlacement(config)
	current.GetTable().Shards[0].Configuration = append([]byte{1}, header...)
	original := &adminpb.NodeStatus{Replicas: []*adminpb.ReplicaStatus{{Voters: []topology.NodeID{1, 2, 3}, LastTerm: 1, LastIndex: 1}}}
	status := &ClusterStatus{Shards: make([]ShardReport, 1), Nodes: []NodeReport{{ID: 1, Status: original}, {ID: 2, Status: original}}}
	ids, omissionErrs := []topology.NodeID{1, 2}, []error{ErrTooFewOriginals}

	err = status.checkUnlistedShards(current, nil, omissionErrs, ids)
	require.ErrorIs(t, err, ErrTooFewOriginals)
	require.ErrorContains(t, err, "shard 0 would stop without an undo")
	require.NoError(t, status.checkUnlistedShards(current, nil, omissionErrs, ids[:1]), "two replicas stay in service")
	require.NoError(t, status.checkUnlistedShards(current, map[int]*ShardOutage{0: {}}, []error{nil}, ids))
}
