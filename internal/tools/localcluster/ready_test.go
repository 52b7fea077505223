package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin"
	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

// A stop would leave the replica empty, and the copies of the other two would then not serve.
func TestStartWaitsForAReplicaWhoseEntriesAreUnsynced(t *testing.T) {
	c, replica := &Cluster{Config: &topology.Config{}}, &adminpb.ReplicaStatus{Role: "follower", LastIndex: 2, CommitIndex: 2}
	status := &admin.ClusterStatus{Nodes: []admin.NodeReport{{Status: &adminpb.NodeStatus{Replicas: []*adminpb.ReplicaStatus{replica}}}}}
	require.ErrorContains(t, c.checkReplicas(status), "no log entry")
	replica.AppliedIndex = 1
	require.NoError(t, c.checkReplicas(status))
}
