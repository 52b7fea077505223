package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
)

func TestAcceptLossWithoutAControllerWaitsForOtherNodes(t *testing.T) {
	running := &adminpb.NodeStatus{UptimeSeconds: 60}
	status := &ClusterStatus{Nodes: []NodeReport{{ID: 1, Status: running}, {ID: 2}, {ID: 3}, {ID: 4}}}
	outage := &ShardOutage{DownNodes: []topology.NodeID{2, 3}}
	require.ErrorContains(t, status.checkUnnamedNodes(outage, []topology.NodeID{2, 3}), "node 4 is down")
	require.NoError(t, status.checkUnnamedNodes(outage, []topology.NodeID{2, 3, 4}))
	status.unknownNodes = []topology.NodeID{5}
	require.ErrorContains(t, status.checkUnnamedNodes(outage, []topology.NodeID{2, 3, 4}), "nodes [5] have certificates")
	running.Controller = &adminpb.ControllerStatus{}
	require.NoError(t, status.checkUnnamedNodes(outage, []topology.NodeID{2, 3}))
}
