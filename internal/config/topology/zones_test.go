package topology

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func newZonedConfig(shardCount int, zoneSizes ...int) *Config {
	config := &Config{ShardCount: shardCount}
	for zone, size := range zoneSizes {
		for range size {
			config.StorageNodes = append(config.StorageNodes, Node{ID: NodeID(len(config.StorageNodes) + 1), Zone: fmt.Sprint(zone)})
		}
	}
	return config
}

// nodeLoads has an entry for every node in each map.
type nodeLoads struct{ replicaCounts, leaderCounts, peerCounts map[NodeID]int }

func measureLoads(nodes []Node, shards [][]NodeID) nodeLoads {
	loads, groups := nodeLoads{map[NodeID]int{}, map[NodeID]int{}, map[NodeID]int{}}, map[NodeID][]NodeID{}
	for _, node := range nodes {
		loads.replicaCounts[node.ID], loads.leaderCounts[node.ID], groups[node.ID] = 0, 0, []NodeID{node.ID}
	}
	for _, replicas := range shards {
		loads.leaderCounts[replicas[0]]++
		for _, id := range replicas {
			loads.replicaCounts[id]++
			groups[id] = append(groups[id], replicas...)
		}
	}
	for id, group := range groups {
		slices.Sort(group)
		loads.peerCounts[id] = len(slices.Compact(group)) - 1
	}
	return loads
}

// requireEvenZones accepts a zone with two replicas fewer than another only if none of its nodes can take one more.
func requireEvenZones(t *testing.T, nodes []Node, shards [][]NodeID, description string) nodeLoads {
	loads, capacity := measureLoads(nodes, shards), GetNodeCapacity(len(shards)*len(shards[0])/len(nodes))
	for shard, replicas := range shards {
		counts, maxCount := map[string]int{}, 0
		for index, id := range replicas {
			if slices.Contains(replicas[:index], id) || loads.replicaCounts[id] > capacity || len(replicas) != len(shards[0]) {
				t.Fatalf("%s: shard %d has replicas %v, and node %d has %d", description, shard, replicas, id, loads.replicaCounts[id])
			}
			counts[nodes[id-1].Zone]++
			maxCount = max(maxCount, counts[nodes[id-1].Zone])
		}
		for _, node := range nodes {
			if maxCount > 1 && counts[node.Zone]+2 <= maxCount && loads.replicaCounts[node.ID] < capacity && !slices.Contains(replicas, node.ID) {
				t.Fatalf("%s: shard %d has replica counts %v, and could use node %d", description, shard, counts, node.ID)
			}
		}
	}
	return loads
}

func TestEveryNodeCountSpansThreeZones(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for nodeCount := replicaCount; nodeCount <= 403; nodeCount += 1 + nodeCount/40*9 {
			description := fmt.Sprintf("%d nodes, %d replicas", nodeCount, replicaCount)
			config := newZonedConfig(5*nodeCount, (nodeCount+2)/3, (nodeCount+1)/3, nodeCount/3)
			shards := computeZonedReplicas(config.StorageNodes, config.ShardCount, replicaCount)
			loads, table := requireEvenZones(t, config.StorageNodes, shards, description), NewPlacement(config).GetTable()
			for shard, replicas := range shards {
				table.Shards[shard].Replicas = replicas
			}
			require.Len(t, shards[0], replicaCount)
			require.Empty(t, ListZoneDependentShards(table), description)
			require.Zero(t, getSpread(loads.leaderCounts), description)
			require.True(t, nodeCount < 30 || getSpread(loads.replicaCounts) <= 2, description)
			for _, peerCount := range loads.peerCounts {
				require.LessOrEqual(t, peerCount, 2*(replicaCount-1), description)
			}
		}
	}
}

func TestRandomZoneSizesAreUsedEvenly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		zoneSizes := make([]int, 1+random.IntN(6))
		for zone := range zoneSizes {
			zoneSizes[zone] = 1 + random.IntN(12)
		}
		config, replicaCount := newZonedConfig(1+random.IntN(150), zoneSizes...), 3+2*random.IntN(3)
		nodes := config.StorageNodes
		if len(nodes) < replicaCount {
			continue
		}
		description := fmt.Sprintf("zones %v, %d shards, %d replicas", zoneSizes, config.ShardCount, replicaCount)
		shards := computeZonedReplicas(nodes, config.ShardCount, replicaCount)
		loads := requireEvenZones(t, nodes, shards, description)
		for index, node := range nodes[1:] {
			if node.Zone == nodes[index].Zone {
				require.InDelta(t, loads.replicaCounts[node.ID-1], loads.replicaCounts[node.ID], 1, description)
			}
		}
		slices.Reverse(nodes)
		require.True(t, slices.EqualFunc(shards, computeZonedReplicas(nodes, config.ShardCount, replicaCount), slices.Equal), description)
	}
}

func TestNewClusterOf400NodesSurvivesEveryZone(t *testing.T) {
	config := newZonedConfig(2000, 134, 133, 133)
	require.Len(t, ListZoneDependentShards(NewPlacement(config).GetTable()), 10, "a file without placement_version keeps its placement")
	config.SelectPlacementVersion()
	require.Empty(t, ListZoneDependentShards(NewPlacement(config).GetTable()))

	loads, nodeCounts := measureLoads(config.StorageNodes, computeInitialReplicas(config)), map[string]int{}
	for id, peerCount := range loads.peerCounts {
		nodeCounts[fmt.Sprint(peerCount, " peers")]++
		nodeCounts[fmt.Sprint(loads.replicaCounts[id], " replicas")]++
		nodeCounts[fmt.Sprint(loads.leaderCounts[id], " leaders")]++
	}
	require.Equal(t, map[string]int{
		"2 peers": 374, "3 peers": 18, "4 peers": 8, "14 replicas": 10, "15 replicas": 380, "16 replicas": 10, "5 leaders": 400,
	}, nodeCounts)
}

// Stored data depends on these values. A change needs a new placement version.
func TestZonedPlacementIsStableAcrossReleases(t *testing.T) {
	var fingerprints []string
	for _, zoneSizes := range [][]int{{134, 133, 133}, {4, 4, 3}, {10, 10, 1}, {9, 2}, {9, 3, 3, 2}} {
		config := newZonedConfig(2000, zoneSizes...)
		config.SelectPlacementVersion()
		require.Equal(t, ZonedPlacementVersion, config.PlacementVersion, zoneSizes)
		fingerprints = append(fingerprints, fmt.Sprintf("%016x", NewPlacement(config).GetFingerprint()))
	}
	require.Equal(t, []string{"161240e8ee4cfb05", "75258efb39345b7e", "5c4632c24047cd14", "6080ccec2fc695e1", "5a9a826f6a9930b9"}, fingerprints)
}

func TestDefaultPlacementStaysWhereItSpansTheZones(t *testing.T) {
	for _, zoneSizes := range [][]int{{7}, {3, 3}, {133, 133, 133}, {100, 100, 100, 100}} {
		config := newZonedConfig(2000, zoneSizes...)
		config.SelectPlacementVersion()
		require.Zero(t, config.PlacementVersion, zoneSizes)
	}
}

func TestListZoneDependentShards(t *testing.T) {
	for name, test := range map[string]struct {
		zones       []string
		shard       *topologypb.Shard
		isDependent bool
	}{
		"no zones":            {[]string{"", "", ""}, nil, false},
		"one zone":            {[]string{"a", "a", "a"}, nil, false},
		"two zones":           {[]string{"a", "a", "b"}, nil, false},
		"one of two zones":    {[]string{"a", "a", "a", "b"}, nil, true},
		"three zones":         {[]string{"a", "b", "c"}, nil, false},
		"two of three zones":  {[]string{"a", "a", "b", "c"}, nil, true},
		"nodes without zones": {[]string{"", "", "a", "b", "c"}, nil, false},
		"2, 2, 1":             {[]string{"a", "a", "b", "b", "c"}, &topologypb.Shard{Replicas: []NodeID{1, 2, 3, 4, 5}}, false},
		"3, 1, 1":             {[]string{"a", "a", "a", "b", "c"}, &topologypb.Shard{Replicas: []NodeID{1, 2, 3, 4, 5}}, true},
		"unfinished growth":   {[]string{"a", "a", "b", "c", "c"}, &topologypb.Shard{Replicas: []NodeID{1, 2, 3, 4, 5}, Move: &topologypb.Move{}}, true},
		"tolerant growth":     {[]string{"a", "b", "c", "a", "b"}, &topologypb.Shard{Replicas: []NodeID{1, 2, 3, 4, 5}, Move: &topologypb.Move{}}, false},
		"growth to 3, 1, 1":   {[]string{"a", "b", "c", "a", "a"}, &topologypb.Shard{Replicas: []NodeID{1, 2, 3, 4, 5}, Move: &topologypb.Move{}}, true},
		"growth that replaces a previous replica": {
			[]string{"a", "c", "b", "b", "c", "a"}, &topologypb.Shard{Replicas: []NodeID{1, 2, 3, 4, 5}, Move: &topologypb.Move{Target: 2, AbandonedTargets: []NodeID{6}}}, true,
		},
		"unfinished reduction":  {[]string{"a", "b", "c", "a", "a"}, &topologypb.Shard{Replicas: []NodeID{1, 2, 3}, Move: &topologypb.Move{AbandonedTargets: []NodeID{4, 5}}}, true},
		"tolerant reduction":    {[]string{"a", "b", "c", "a", "b"}, &topologypb.Shard{Replicas: []NodeID{1, 2, 3}, Move: &topologypb.Move{AbandonedTargets: []NodeID{4, 5}}}, false},
		"move into a used zone": {[]string{"a", "b", "a", "c"}, &topologypb.Shard{Replicas: []NodeID{1, 2, 3}, Move: &topologypb.Move{Source: 4, Target: 3}}, true},
		"unfinished repair": {
			[]string{"a", "b", "c", "a"}, &topologypb.Shard{Replicas: []NodeID{1, 2, 3}, Move: &topologypb.Move{Source: 4, Target: 3}}, true,
		},
	} {
		table := &topologypb.Table{Shards: []*topologypb.Shard{cmp.Or(test.shard, &topologypb.Shard{Replicas: []NodeID{1, 2, 3}})}}
		for index, zone := range test.zones {
			table.Nodes = append(table.Nodes, &topologypb.Node{Id: NodeID(index + 1), Zone: zone})
		}
		t.Run(name, func(t *testing.T) { require.Equal(t, test.isDependent, len(ListZoneDependentShards(table)) > 0) })
	}
}
