package topology

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newFiveReplicaConfig(nodeCount, zoneCount int) *Config {
	var addresses []string
	for index := range nodeCount {
		addresses = append(addresses, fmt.Sprintf("db%d:1", index))
	}
	config := NewConfig(5*nodeCount, time.Minute, addresses, nil)
	config.ReplicaCount = MaxReplicaCount
	for index := range config.StorageNodes {
		config.StorageNodes[index].Zone = fmt.Sprint(index % zoneCount)
	}
	return config
}

func TestFiveInitialReplicasSurviveAnyZone(t *testing.T) {
	for _, nodeCount := range []int{5, 6, 7, 8, 9, 10, 11, 23, 99, 400} {
		for _, zoneCount := range []int{1, 3, 4, 5} {
			table := NewPlacement(newFiveReplicaConfig(nodeCount, zoneCount)).GetTable()
			current, err := NewPlacementFromTable(table)
			require.NoError(t, err)
			require.Empty(t, ListZoneDependentShards(table), "%d nodes in %d zones", nodeCount, zoneCount)
			require.Equal(t, MaxReplicaCount, GetReplicaCount(table))
			var replicaCounts []int
			for _, node := range current.GetNodes() {
				replicaCounts = append(replicaCounts, len(current.GetShards(node.ID)))
			}
			require.Len(t, current.GetReplicas(0), MaxReplicaCount)
			require.LessOrEqual(t, slices.Max(replicaCounts), GetNodeCapacity(5*MaxReplicaCount), "%d nodes in %d zones", nodeCount, zoneCount)
		}
	}
}

// Data directories store the fingerprint.
func TestInitialPlacementOfFiveReplicasIsStable(t *testing.T) {
	require.Equal(t, "cb504fd10aa5e648", fmt.Sprintf("%016x", NewPlacement(newFiveReplicaConfig(10, 3)).GetFingerprint()))
}

func TestInvalidReplicaCountIsRefused(t *testing.T) {
	for expected, edit := range map[string]func(*Config){
		"replica_count 4 is neither 3 nor 5":             func(c *Config) { c.ReplicaCount = 4 },
		"storage_nodes has 4 nodes, below the minimum 5": func(c *Config) { c.StorageNodes = c.StorageNodes[:4] },
		"replica_count 5 has no effect with store":       func(c *Config) { c.Store = &Store{} },
	} {
		config := newFiveReplicaConfig(5, 3)
		require.NoError(t, config.Validate())
		edit(config)
		require.ErrorContains(t, config.Validate(), expected)
	}
}
