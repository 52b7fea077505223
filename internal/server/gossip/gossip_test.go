package gossip

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/clustertime"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/server/gossip/gossippb"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// simulatedNetwork delivers each exchange at once, or loses it. gossipers is indexed by node ID - 1.
type simulatedNetwork struct {
	t               *testing.T
	random          *rand.Rand
	lossProbability float64
	gossipers       []*Gossiper
	sender          topology.NodeID
	// reachableNodes, unless it is nil, holds the only nodes that send and receive.
	reachableNodes []topology.NodeID
}

func newSimulatedNetwork(t *testing.T, nodeCount, shardCount int) *simulatedNetwork {
	network := &simulatedNetwork{t: t, random: rand.New(rand.NewPCG(1, 2))}
	nodes := make([]topology.NodeID, nodeCount)
	for index := range nodes {
		nodes[index] = topology.NodeID(index + 1)
	}
	clock := clustertime.Clock{GetElapsedMs: func() int64 { return 0 }, GetSystemMs: func() int64 { return 1234 }}
	for _, node := range nodes {
		network.gossipers = append(network.gossipers, New(node, nodes, network, record.NewResolvedStateTable(shardCount), clustertime.New(nodeCount, clock)))
	}
	return network
}

func (n *simulatedNetwork) Send(node topology.NodeID, _ transport.Channel, payload transport.Payload, _ time.Duration) bool {
	if reply := n.deliver(n.sender, node, payload.(*gossippb.Exchange)); reply != nil {
		require.Nil(n.t, n.deliver(node, n.sender, reply))
	}
	return true
}

func (n *simulatedNetwork) deliver(from, to topology.NodeID, exchange *gossippb.Exchange) *gossippb.Exchange {
	isCutOff := n.reachableNodes != nil && (!slices.Contains(n.reachableNodes, from) || !slices.Contains(n.reachableNodes, to))
	if n.random.Float64() < n.lossProbability || isCutOff {
		return nil
	}
	encoded, err := exchange.MarshalVT()
	require.NoError(n.t, err)
	reply, err := n.gossipers[to-1].Receive(from, encoded)
	require.NoError(n.t, err)
	return reply
}

func (n *simulatedNetwork) runRound() {
	for _, index := range n.random.Perm(len(n.gossipers)) {
		n.sender = topology.NodeID(index + 1)
		n.gossipers[index].runRound(n.random)
	}
}

func newCopy(epoch, sequence uint64, unresolvedCount int) *record.ResolvedStateCopy {
	unresolved := &record.UnresolvedVersion{Attempt: &record.AttemptRef{IdHigh: 1, IdLow: 2, Number: 3, Nonce: 4}, PrepareTs: 5}
	return &record.ResolvedStateCopy{
		Version:       record.ResolvedStateVersion{Epoch: epoch, Sequence: sequence},
		ResolvedState: &record.ResolvedState{ResolvedTs: 100, UnresolvedVersions: slices.Repeat([]*record.UnresolvedVersion{unresolved}, unresolvedCount)},
	}
}

func TestCopiesAndTimeReachEveryNode(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for _, test := range []struct {
		nodeCount, shardCount, maxRounds int
		lossProbability                  float64
	}{{6, 30, 3, 0}, {400, 30, 10, 0}, {400, 30, 20, 0.3}, {400, 2000, 30, 0}} {
		shardCount := test.shardCount
		network := newSimulatedNetwork(t, test.nodeCount, shardCount)
		network.lossProbability = test.lossProbability
		for shard := range shardCount {
			network.gossipers[shard*13%test.nodeCount].resolvedState.Update(shard, newCopy(1, 1, 0))
		}
		isIncomplete := func(g *Gossiper) bool {
			return len(g.buildExchange(nil).Copies) < shardCount || g.time.GetClusterTimeMs() != 1234
		}
		roundCount := 0
		for ; slices.ContainsFunc(network.gossipers, isIncomplete); roundCount++ {
			require.Less(t, roundCount, test.maxRounds, "%+v", test)
			network.runRound()
		}
		require.LessOrEqual(t, len(network.gossipers[0].GetNeighbors()), 18)
		t.Logf("%+v: %d rounds", test, roundCount)
	}
}

func TestGossipBypassesSilentNeighbors(t *testing.T) {
	for nodeCount, reachableNodes := range map[int][]topology.NodeID{6: {1, 2, 4}, 30: {1, 11, 21}} {
		network := newSimulatedNetwork(t, nodeCount, 1)
		network.gossipers[0].resolvedState.Update(0, newCopy(1, 1, 0))
		for _, network.reachableNodes = range [][]topology.NodeID{reachableNodes, network.gossipers[0].nodes} {
			for range 60 {
				network.runRound()
			}
			for _, node := range network.reachableNodes {
				require.EqualValues(t, 1234, network.gossipers[node-1].time.GetClusterTimeMs(), "node %d of %d", node, nodeCount)
				require.NotNil(t, network.gossipers[node-1].resolvedState.Get(0), "node %d of %d", node, nodeCount)
			}
		}
	}
}

func TestNewestWholeCopyWins(t *testing.T) {
	network := newSimulatedNetwork(t, 3, 2)
	for index, copies := range [][2]*record.ResolvedStateCopy{
		{newCopy(1, 9, 3), newCopy(4, 2, 0)},
		{newCopy(2, 1, 1), newCopy(4, 1, 2)},
		{newCopy(1, 8, 0), newCopy(3, 7, 1)},
	} {
		network.gossipers[index].resolvedState.Update(0, copies[0])
		network.gossipers[index].resolvedState.Update(1, copies[1])
	}
	network.runRound()
	for _, gossiper := range network.gossipers {
		require.Len(t, gossiper.resolvedState.Get(0).ResolvedState.UnresolvedVersions, 1)
		require.Empty(t, gossiper.resolvedState.Get(1).ResolvedState.UnresolvedVersions)
	}
	require.Empty(t, network.deliver(1, 2, network.gossipers[0].buildExchange(nil)).Copies)
}

func TestMeanExchangeSizeDoesNotGrowWithTheShardCount(t *testing.T) {
	for _, shardCount := range []int{500, 4000} {
		gossiper := newSimulatedNetwork(t, 3, shardCount).gossipers[0]
		for shard := range shardCount {
			gossiper.resolvedState.Update(shard, newCopy(1, 1, 0))
		}
		copyCount := 0
		for range 100 {
			copyCount += len(gossiper.buildRequest(func() *gossippb.Exchange { return gossiper.buildExchange(nil) }).Copies)
		}
		require.Equal(t, 100*meanCopiesPerExchange, copyCount)
	}
}

func TestExchangeSizeIsBounded(t *testing.T) {
	gossiper := newSimulatedNetwork(t, 3, 200).gossipers[0]
	for shard := range 200 {
		gossiper.resolvedState.Update(shard, newCopy(1, 1, 1024))
	}
	require.InEpsilon(t, maxExchangeBytes, gossiper.buildExchange(nil).SizeVT(), 0.02)
}

func TestMalformedExchangeIsRefused(t *testing.T) {
	gossiper := newSimulatedNetwork(t, 3, 2).gossipers[0]
	encoded, err := (&gossippb.Exchange{Copies: []*gossippb.Copy{{Shard: 2}}}).MarshalVT()
	require.NoError(t, err)
	_, err = gossiper.Receive(2, encoded)
	require.ErrorContains(t, err, "shard 2, which is not below the shard count 2")
	_, err = gossiper.Receive(2, encoded[:len(encoded)-1])
	require.ErrorContains(t, err, "decode gossip")
}

func TestHighestMinIDTimeReachesEveryNode(t *testing.T) {
	network := newSimulatedNetwork(t, 6, 1)
	network.gossipers[0].time.MinIDTime.RaiseTimeMs(5000)
	network.gossipers[1].time.MinIDTime.RaiseTimeMs(4000)
	for range 5 {
		network.runRound()
	}
	for _, gossiper := range network.gossipers {
		require.EqualValues(t, 5000, gossiper.time.MinIDTime.RaiseTimeMs(0))
	}
}
