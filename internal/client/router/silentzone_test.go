package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/message"
)

// newZonedFixture has 12 nodes, of which 1, 4, 7 and 10 are in zone b.
func newZonedFixture(t *testing.T) *tableFixture {
	cluster := &topology.Config{ShardCount: 60}
	for id := range topology.NodeID(12) {
		cluster.StorageNodes = append(cluster.StorageNodes, topology.Node{ID: id + 1, Zone: string(rune('a' + (id+1)%3))})
	}
	f := &tableFixture{t: t, elapsed: time.Hour}
	f.Table = NewTable(topology.NewPlacement(cluster), fakeNetwork{f})
	f.getElapsed = func() time.Duration { return f.elapsed }
	return f
}

func (f *tableFixture) sendToShard(shard int, isRetry bool) []topology.NodeID {
	f.destinations = nil
	f.Send(&message.Message{Shard: uint32(shard)}, isRetry, 0)
	return f.destinations
}

// timeOutNodes lets a request for one shard of each node time out.
func (f *tableFixture) timeOutNodes(nodes ...topology.NodeID) {
	for _, node := range nodes {
		shard := f.findOwnShard(node)
		f.sendToShard(shard, firstCopy)
		f.elapsed += time.Second
		require.Len(f.t, f.sendToShard(shard, afterTimeout), 2)
	}
}

// isRerouted sends the first request for a shard of node, and reports whether another replica gets it too.
func (f *tableFixture) isRerouted(node topology.NodeID) bool {
	destinations := f.sendToShard(f.findOwnShard(node), firstCopy)
	require.Contains(f.t, destinations, node)
	return len(destinations) == 2
}

func TestOneTimeoutReroutesAllShardsOfTheNode(t *testing.T) {
	f := newZonedFixture(t)
	f.timeOutNodes(1)
	require.True(t, f.isRerouted(1))
	require.True(t, f.isRerouted(1))
	require.False(t, f.isRerouted(4), "one node does not make its zone silent")
	f.observeSuccess(1, uint32(f.findOwnShard(1)))
	require.False(t, f.isRerouted(1))
}

func TestTwoSilentNodesRerouteTheirZone(t *testing.T) {
	f := newZonedFixture(t)
	f.timeOutNodes(1, 4)
	require.True(t, f.isRerouted(7))
	require.False(t, f.isRerouted(2), "it is in another zone")
	f.observeSuccess(10, uint32(f.findOwnShard(10)))
	require.False(t, f.isRerouted(7))
	f.timeOutNodes(10)
	require.False(t, f.isRerouted(7), "the zone has replied since the earlier timeouts")
}

func TestHintToAReturnedNodeOutweighsAnEarlierTimeout(t *testing.T) {
	f := newZonedFixture(t)
	f.timeOutNodes(1, 4)
	shard := f.findOwnShard(7)
	successor := f.sendToShard(shard, firstCopy)[1]
	f.observeSuccess(successor, uint32(shard))
	f.elapsed += time.Minute
	failure := &message.Failure{Reason: message.Failure_NOT_OWNER, OwnerNode: 7}
	f.Observe(successor, []*message.Message{{Shard: uint32(shard), Body: &message.Message_Failure{Failure: failure}}})
	require.Equal(t, []topology.NodeID{7}, f.sendToShard(shard, firstCopy))
}

func TestIsolatedProcessKeepsItsRoutes(t *testing.T) {
	f := newZonedFixture(t)
	f.timeOutNodes(1, 2, 3, 4, 5, 6)
	require.False(t, slices.ContainsFunc([]topology.NodeID{7, 8, 9}, f.isRerouted))
}

// findOwnShard returns a shard that is still routed to its preferred leader node.
func (f *tableFixture) findOwnShard(node topology.NodeID) int {
	isOther := func(shard int) bool { return f.GetPlacement().GetPreferredLeader(shard) != node }
	return slices.DeleteFunc(f.GetRoutedShards(node), isOther)[0]
}

func TestReplicaWithoutALeaderPassesOverASilentZoneForAWhile(t *testing.T) {
	f := newZonedFixture(t)
	f.timeOutNodes(1, 4)
	shard := f.findOwnShard(7)
	visitReplicas := func() (targets []topology.NodeID) {
		for range 6 {
			target := f.shards[shard].route.Load().target
			targets = append(targets, target)
			failure := &message.Failure{Reason: message.Failure_NOT_OWNER}
			f.Observe(target, []*message.Message{{Shard: uint32(shard), Body: &message.Message_Failure{Failure: failure}}})
		}
		return targets
	}
	f.elapsed += time.Second
	f.observeSuccess(f.GetPlacement().GetReplicas(shard)[1], uint32(shard))
	require.NotContains(t, visitReplicas(), topology.NodeID(7))
	f.elapsed += timeoutLifetime
	require.Contains(t, visitReplicas(), topology.NodeID(7))
}
