package admin

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/admin/adminpb"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

func TestStoppableZoneIsRecheckedOnlyAtTheShardsThatFail(t *testing.T) {
	const nodeCount = 30
	config := &topology.Config{ShardCount: nodeCount}
	var zone []topology.NodeID
	for id := topology.NodeID(1); id <= nodeCount; id++ {
		config.StorageNodes = append(config.StorageNodes, topology.Node{ID: id, Zone: string(rune('a' + id%3))})
		if id%3 == 0 {
			zone = append(zone, id)
		}
	}
	current := topology.NewPlacement(config)
	checkZone := func(isServing func(shard, queryIndex int) bool) (queriedCounts []int, err error) {
		err = recheckStoppable(context.Background(), current, current.GetNodes(), zone, func(nodes []topology.Node) (reports []NodeReport) {
			for _, node := range nodes {
				status := &adminpb.NodeStatus{}
				for _, shard := range current.GetShards(node.ID) {
					isLeader := current.GetPreferredLeader(shard) == node.ID
					status.Replicas = append(status.Replicas, &adminpb.ReplicaStatus{Shard: uint32(shard), Role: "follower", IsServing: isLeader && isServing(shard, len(queriedCounts))})
				}
				reports = append(reports, NodeReport{ID: node.ID, Status: status})
			}
			queriedCounts = append(queriedCounts, len(nodes))
			return reports
		})
		return queriedCounts, err
	}
	synctest.Test(t, func(t *testing.T) {
		// Each query of all nodes would meet a handover.
		distantShard := slices.IndexFunc(current.GetTable().Shards, func(shard *topologypb.Shard) bool {
			return !slices.Contains(shard.Replicas, current.GetPreferredLeader(0))
		})
		counts, err := checkZone(func(shard, queryIndex int) bool { return shard != []int{0, distantShard}[queryIndex%2] })
		require.NoError(t, err)
		require.Equal(t, []int{nodeCount, 3}, counts)

		counts, err = checkZone(func(shard, _ int) bool { return shard != 0 })
		require.ErrorContains(t, err, "shard 0 is not serving")
		require.Len(t, counts, 1+maxRecheckCount)

		counts, err = checkZone(func(int, int) bool { return false })
		require.Error(t, err)
		require.Len(t, counts, 1)
	})
}
