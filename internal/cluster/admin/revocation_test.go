package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

func TestRevocationIsConfirmedOnlyIfNoShardCanServeWithoutIt(t *testing.T) {
	current := topology.NewPlacement(&topology.Config{ShardCount: 1, StorageNodes: []topology.Node{{ID: 1}, {ID: 2}, {ID: 3}}})
	newStatus := func(savedVersion *uint64, leader topology.NodeID) *adminpb.NodeStatus {
		return &adminpb.NodeStatus{SavedPlacementVersion: savedVersion, Replicas: []*adminpb.ReplicaStatus{{Leader: leader}}}
	}
	saved, unsaved := new(current.GetVersion()), new(uint64(0))
	for name, test := range map[string]struct {
		statuses    [3]*adminpb.NodeStatus
		isConfirmed bool
	}{
		"all nodes, without a leader":  {[3]*adminpb.NodeStatus{newStatus(saved, 0), newStatus(saved, 0), newStatus(saved, 0)}, true},
		"a silent follower":            {[3]*adminpb.NodeStatus{newStatus(saved, 1), newStatus(saved, 1)}, true},
		"nodes of release 0.5.0":       {[3]*adminpb.NodeStatus{newStatus(nil, 1), newStatus(nil, 1)}, true},
		"a silent leader":              {[3]*adminpb.NodeStatus{newStatus(saved, 3), newStatus(saved, 3)}, false},
		"a deposed leader":             {[3]*adminpb.NodeStatus{newStatus(saved, 1), newStatus(saved, 3)}, false},
		"a silent majority":            {[3]*adminpb.NodeStatus{newStatus(saved, 1)}, false},
		"a majority that may lose it":  {[3]*adminpb.NodeStatus{newStatus(saved, 1), newStatus(unsaved, 1), newStatus(unsaved, 1)}, false},
		"one node that cannot save it": {[3]*adminpb.NodeStatus{newStatus(saved, 1), newStatus(saved, 1), newStatus(unsaved, 1)}, true},
	} {
		var reports []NodeReport
		for index, status := range test.statuses {
			if reports = append(reports, NodeReport{ID: topology.NodeID(index + 1), Status: status}); status == nil {
				reports[index].Error = "no answer"
			}
		}
		require.Equal(t, test.isConfirmed, checkRevocations(current, reports) == nil, name)
	}
}
