package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
)

func TestZoneReportNamesDependentShards(t *testing.T) {
	nodes := []topology.Node{{ID: 1, Zone: "a"}, {ID: 2, Zone: "a"}, {ID: 3, Zone: "b"}, {ID: 4, Zone: "c"}}
	client := &Client{cluster: &topology.Config{ShardCount: 4, StorageNodes: nodes}}
	current := topology.NewPlacement(client.cluster)
	const expected = "shards [0 3] have a majority of their replicas in one zone"
	status := ClusterStatus{Zones: client.describeZones(current)}
	require.EqualError(t, status.Zones.CheckTolerance(), expected)
	require.Contains(t, status.Format(false), expected)

	client.cluster.Store = &topology.Store{}
	require.NoError(t, client.describeZones(current).CheckTolerance())
}
