package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/cluster/placement"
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

// The current table is then only in the directories that the originals have replaced.
func TestUndoOfAllNodesRequiresTheTableOfEachHolderOfShardZero(t *testing.T) {
	config := topology.NewConfig(1, topology.MinIDRetention, []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, nil)
	original := topology.NewPlacement(config)
	client := &Client{cluster: config, follower: placement.NewFollower(placement.FollowerConfig{Cluster: config, Initial: original})}
	running := &adminpb.NodeStatus{Replicas: []*adminpb.ReplicaStatus{{LastTerm: 1, LastIndex: 1}}}
	status := &ClusterStatus{Shards: make([]ShardReport, 1), Nodes: []NodeReport{{ID: 1, Status: running}, {ID: 2, Status: running}, {ID: 3, Status: running}}}
	shards, ids := []int{0}, []topology.NodeID{1, 2, 3}

	for _, tables := range []StoppedTables{nil, {1: original, 2: original, 3: original}} {
		err := client.checkTableCurrent(status, tables, shards, ids)
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorContains(t, err, "nodes [1 2 3] hold shard 0")
	}
	require.NoError(t, client.checkTableCurrent(status, StoppedTables{1: nil, 2: nil, 3: nil}, shards, ids), "all files are lost")
	require.NoError(t, client.checkTableCurrent(status, nil, shards, ids[:2]), "node 3 runs on its current directory")
}
