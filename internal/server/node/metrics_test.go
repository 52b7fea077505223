package node

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
)

func TestShardThatALossHasClosedDoesNotCountAsServing(t *testing.T) {
	collector := prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		collectReplicaMetrics(metrics, []*adminpb.ReplicaStatus{
			{IsServing: true, Agent: &adminpb.AgentStatus{}},
			{IsServing: true}, // The node has --external-agents.
			{IsServing: true, Agent: &adminpb.AgentStatus{AwaitsIdExpiry: true}},
			{},
		})
	})
	registry := prometheus.NewRegistry()
	require.NoError(t, registry.Register(collector))
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.Metric[0].GetGauge().GetValue()
	}
	require.Equal(t, 2.0, values["jubilee_node_serving_shards"])
}
