package topology

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func newPlacementConfig(nodeCount, shardCount int) *Config {
	return &Config{ShardCount: shardCount, StorageNodes: numberNodes(make([]string, nodeCount))}
}

func getSpread(counts map[NodeID]int) int {
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

func TestPlacementIsBalancedWithFewPeers(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 5, 6, 7, 8, 10, 11, 12, 50, 400} {
		for _, shardCount := range []int{1, 2, 15, 16, 5 * nodeCount, 5*nodeCount + nodeCount/2, 2000} {
			description := fmt.Sprintf("%d nodes, %d shards", nodeCount, shardCount)
			config := newPlacementConfig(nodeCount, shardCount)
			placement := NewPlacement(config)
			leaderCounts, replicaCounts := map[NodeID]int{}, map[NodeID]int{}
			for _, node := range config.StorageNodes {
				leaderCounts[node.ID], replicaCounts[node.ID] = 0, len(placement.GetShards(node.ID))
				require.LessOrEqual(t, len(placement.GetPeers(node.ID)), 4, description)
			}
			for shard := range shardCount {
				replicas := placement.GetReplicas(shard)
				leaderCounts[replicas[0]]++
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(replicas))), DefaultReplicaCount, description)
			}
			maxLeaderSpread, maxReplicaSpread := 1, 2
			if shardCount%nodeCount == 0 {
				maxLeaderSpread, maxReplicaSpread = 0, 0
			}
			require.LessOrEqual(t, getSpread(leaderCounts), maxLeaderSpread, description)
			require.LessOrEqual(t, getSpread(replicaCounts), maxReplicaSpread, description)
		}
	}
}

func TestPlacementSeparatesZonesOfEqualSize(t *testing.T) {
	for _, getZoneIndex := range []func(int) int{func(i int) int { return i % 3 }, func(i int) int { return i / 4 }} {
		config := newPlacementConfig(12, 60)
		for index := range config.StorageNodes {
			config.StorageNodes[index].Zone = fmt.Sprint("zone-", getZoneIndex(index))
		}
		placement := NewPlacement(config)
		for shard := range config.ShardCount {
			zones := map[string]bool{}
			for _, id := range placement.GetReplicas(shard) {
				zones[config.StorageNodes[id-1].Zone] = true
			}
			require.Len(t, zones, DefaultReplicaCount, "shard %d", shard)
		}
	}
}

// Stored data depends on these values. A change needs a new FormatVersion and a migration.
func TestPlacementIsStableAcrossReleases(t *testing.T) {
	expected := [][]NodeID{{1, 3, 5}, {2, 4, 6}, {3, 5, 7}, {4, 6, 2}, {5, 7, 1}, {6, 2, 4}, {7, 1, 3}, {1, 5, 3}}
	require.Equal(t, expected, computeInitialReplicas(newPlacementConfig(7, 8)))
	require.Equal(t, "5deae9c98134483b", fmt.Sprintf("%016x", NewPlacement(newPlacementConfig(400, 2000)).GetFingerprint()))
}

func TestFingerprintChangesOnlyWithPlacement(t *testing.T) {
	original := NewPlacement(newPlacementConfig(6, 30)).GetFingerprint()
	for name, test := range map[string]struct {
		edit     func(*Config)
		isStable bool
	}{
		"node order":  {func(c *Config) { slices.Reverse(c.StorageNodes) }, true},
		"address":     {func(c *Config) { c.StorageNodes[0].Address = "moved:1" }, true},
		"shard count": {func(c *Config) { c.ShardCount++ }, false},
		"zone":        {func(c *Config) { c.StorageNodes[0].Zone = "b" }, false},
		"added node":  {func(c *Config) { c.StorageNodes = append(c.StorageNodes, Node{ID: 7}) }, false},
	} {
		config := newPlacementConfig(6, 30)
		test.edit(config)
		require.Equal(t, test.isStable, NewPlacement(config).GetFingerprint() == original, name)
	}
}
