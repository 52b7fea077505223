package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func TestNodeIsStoppableOnlyWithTwoCurrentPeers(t *testing.T) {
	type cluster struct {
		shard          *topologypb.Shard
		replicas       []*adminpb.ReplicaStatus // Of nodes 1 to 3.
		stopped        []topology.NodeID
		unverifiedNode int
	}
	for expected, edit := range map[string]func(*cluster){
		"":                                   func(c *cluster) { c.replicas[0].Role, c.unverifiedNode = "recovering", 1 },
		"node 3 has not verified":            func(c *cluster) { c.unverifiedNode = 3 },
		"on node 3 is recovering":            func(c *cluster) { c.replicas[2].Role = "recovering" },
		"on node 3 is behind its leader":     func(c *cluster) { c.replicas[1].LaggingNodes = []uint32{3} },
		"node 3 reports no replica":          func(c *cluster) { c.replicas = c.replicas[:2] },
		"shard 0 is not serving":             func(c *cluster) { c.replicas[1].IsServing = false },
		"is moving from node 2 to node 3":    func(c *cluster) { c.shard.Move = &topologypb.Move{Source: 2, Target: 3} },
		"only one may stop at a time":        func(c *cluster) { c.stopped = append(c.stopped, 3) },
		"the cluster has no node with id 40": func(c *cluster) { c.stopped = append(c.stopped, 40) },
	} {
		current := topology.NewPlacement(&topology.Config{ShardCount: 1, StorageNodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}}})
		c := &cluster{current.GetTable().Shards[0], []*adminpb.ReplicaStatus{{Role: "follower"}, {Role: "leader", IsServing: true}, {Role: "follower"}}, []topology.NodeID{1}, 0}
		edit(c)
		var reports []NodeReport
		for index, replica := range c.replicas {
			reports = append(reports, NodeReport{ID: topology.NodeID(index + 1), Status: &adminpb.NodeStatus{Replicas: []*adminpb.ReplicaStatus{replica}}})
			reports[index].Status.HasUnverifiedFiles = index+1 == c.unverifiedNode
		}
		if err := checkStoppable(current, reports, c.stopped); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expected)
		}
	}
}
