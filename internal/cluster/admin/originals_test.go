package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

func TestUndoRequiresALogWithTheKnownCommit(t *testing.T) {
	replicas := []nodeReplica{{1, &adminpb.ReplicaStatus{LastIndex: 5, LacksKnownCommit: true}}, {2, &adminpb.ReplicaStatus{LastIndex: 6}}}
	require.NoError(t, checkOriginals(replicas, nil))
	replicas[1].LacksKnownCommit = true
	require.ErrorIs(t, checkOriginals(replicas, []topology.NodeID{1, 2}), ErrTooFewOriginals)
}

func TestUndoCountsCopiesOfAllThreeLogs(t *testing.T) {
	var replicas []nodeReplica
	for node := range topology.NodeID(3) {
		replicas = append(replicas, nodeReplica{node + 1, &adminpb.ReplicaStatus{LastIndex: 5, IsEarlierCopy: true}})
	}
	require.NoError(t, checkOriginals(replicas, nil))
	require.ErrorContains(t, checkOriginals(replicas[:2], []topology.NodeID{1}), "nodes [2] run on copied files")
}
