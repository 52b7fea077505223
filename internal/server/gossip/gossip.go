// Package gossip spreads each shard's resolvedTs (G7) and latest commit, and each node's estimate of wall time, among
// the storage nodes. A node's cost depends on neither the number of nodes nor that of shards.
package gossip

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/cluster/clustertime"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	record "jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/server/gossip/gossippb"
	"jubilee.example/jubilee/internal/storage/commitgossip"
)

const (
	roundInterval = time.Second
	// startupInterval replaces roundInterval for at most maxStartupRounds, until the time is known.
	startupInterval   = 100 * time.Millisecond
	maxStartupRounds  = 50
	exchangesPerRound = 2
	// maxUnansweredCount requests in a row without any message from a node make it silent.
	maxUnansweredCount = 3
	// meanCopiesPerExchange bounds the mean size of an exchange. With more shards, some carry only the time.
	meanCopiesPerExchange = 400
	// maxExchangeBytes bounds a message. At the bound it carries a random range of the shards.
	maxExchangeBytes = 4 << 20
)

// Network is the part of transport.Transport that a Gossiper uses.
type Network interface {
	Send(node topology.NodeID, channel transport.Channel, payload transport.Payload, maxDelay time.Duration) bool
}

// Gossiper is one node's side of the gossip. Receive may be called concurrently.
type Gossiper struct {
	// ListHostedShards returns the shards of which this node has a replica. It may be replaced before the first exchange.
	ListHostedShards func() []int

	network       Network
	self          topology.NodeID
	neighbors     atomic.Pointer[[]topology.NodeID]
	resolvedState *record.ResolvedStateTable
	time          *clustertime.Estimator
	knownCommits  *commitgossip.Table
	// copyCredit counts the copies that this node may still send. It belongs to Run.
	copyCredit int

	mutex sync.Mutex
	nodes []topology.NodeID
	// unansweredCounts holds the number of requests to each node since its last message.
	unansweredCounts map[topology.NodeID]int
}

// New returns the Gossiper of the node self. Every node must pass the same set of nodes.
func New(self topology.NodeID, nodes []topology.NodeID, network Network, resolvedState *record.ResolvedStateTable, estimator *clustertime.Estimator) *Gossiper {
	gossiper := &Gossiper{network: network, self: self, resolvedState: resolvedState, time: estimator, unansweredCounts: map[topology.NodeID]int{}}
	gossiper.knownCommits, gossiper.ListHostedShards = commitgossip.NewTable(resolvedState.GetShardCount()), func() []int { return nil }
	gossiper.SetNodes(nodes)
	return gossiper
}

// SetNodes replaces the set of nodes, which need not include this node.
func (g *Gossiper) SetNodes(nodes []topology.NodeID) {
	g.neighbors.Store(new(findNeighbors(g.self, nodes)))
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.nodes = slices.Clone(nodes)
}

// GetNeighbors returns the neighbors among all nodes, silent or not. The caller must not modify the result.
func (g *Gossiper) GetNeighbors() []topology.NodeID { return *g.neighbors.Load() }

// findNeighbors returns the nodes whose distance from self, on the ring of node IDs, is a power of
// two. With n nodes, that limits a node to 2 log2(n) connections and a path to log2(n) steps.
func findNeighbors(self topology.NodeID, nodes []topology.NodeID) (neighbors []topology.NodeID) {
	ring := slices.Compact(slices.Sorted(slices.Values(append([]topology.NodeID{self}, nodes...))))
	index := slices.Index(ring, self)
	for distance := 1; distance < len(ring); distance *= 2 {
		neighbors = append(neighbors, ring[(index+distance)%len(ring)], ring[(index-distance+len(ring))%len(ring)])
	}
	slices.Sort(neighbors)
	return slices.Compact(neighbors)
}

// Run starts exchanges until ctx ends.
func (g *Gossiper) Run(ctx context.Context) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	for _, neighbor := range g.GetNeighbors() { // Their commits should precede the first election.
		g.network.Send(neighbor, transport.ChannelGossip, g.buildTimeOnlyRequest(), 0)
	}
	for round := 0; ; round++ {
		g.runRound(random)
		interval := roundInterval
		if round < maxStartupRounds && g.time.GetClusterTimeMs() == 0 {
			interval = startupInterval
		}
		select {
		case <-time.After(interval*3/4 + rand.N(interval/2)):
		case <-ctx.Done():
			return
		}
	}
}

func (g *Gossiper) runRound(random *rand.Rand) {
	g.time.Update()
	buildCopies := sync.OnceValue(func() *gossippb.Exchange { return g.buildExchange(nil) })
	for _, peer := range g.choosePeers(random) {
		g.network.Send(peer, transport.ChannelGossip, g.buildRequest(buildCopies), 0)
	}
	g.forwardDistantCommits()
}

// splitNodes returns the nodes that are not silent, and the others.
func (g *Gossiper) splitNodes() (activeNodes, silentNodes []topology.NodeID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, node := range g.nodes {
		if g.unansweredCounts[node] >= maxUnansweredCount {
			silentNodes = append(silentNodes, node)
		} else {
			activeNodes = append(activeNodes, node)
		}
	}
	return activeNodes, silentNodes
}

// choosePeers returns neighbors on the ring without the silent nodes, which connects all running nodes. It adds
// one silent node, so that the two sides of a partition find each other again.
func (g *Gossiper) choosePeers(random *rand.Rand) (peers []topology.NodeID) {
	activeNodes, silentNodes := g.splitNodes()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	neighbors := findNeighbors(g.self, activeNodes)
	for _, index := range random.Perm(len(neighbors))[:min(exchangesPerRound, len(neighbors))] {
		peers = append(peers, neighbors[index])
		g.unansweredCounts[neighbors[index]]++
	}
	if len(silentNodes) > 0 {
		peers = append(peers, silentNodes[random.IntN(len(silentNodes))])
	}
	return peers
}

// buildRequest returns the result of buildCopies, or a request with only the time.
func (g *Gossiper) buildRequest(buildCopies func() *gossippb.Exchange) *gossippb.Exchange {
	if g.copyCredit += meanCopiesPerExchange; g.copyCredit < g.resolvedState.GetShardCount() {
		return g.buildTimeOnlyRequest()
	}
	g.copyCredit %= g.resolvedState.GetShardCount()
	return buildCopies()
}

func (g *Gossiper) buildTimeOnlyRequest() *gossippb.Exchange {
	return &gossippb.Exchange{IsTimeOnly: true, TimeMs: g.time.GetOwnEstimateMs(), MinIdTimeMs: g.time.MinIDTime.RaiseTimeMs(0), Commits: g.listCommits(false)}
}

// buildExchange returns a request or, if peerVersions is not nil, the reply to a peer that has those.
func (g *Gossiper) buildExchange(peerVersions []record.ResolvedStateVersion) *gossippb.Exchange {
	exchange := &gossippb.Exchange{IsReply: peerVersions != nil, TimeMs: g.time.GetOwnEstimateMs(), MinIdTimeMs: g.time.MinIDTime.RaiseTimeMs(0)}
	if !exchange.IsReply {
		exchange.Commits = g.listCommits(true)
	}
	shardCount := g.resolvedState.GetShardCount()
	firstShard, byteCount := rand.N(shardCount), 0
	for offset := 0; offset < shardCount && byteCount < maxExchangeBytes; offset++ {
		shard := (firstShard + offset) % shardCount
		known := g.resolvedState.Get(shard)
		if known == nil || exchange.IsReply && !known.Version.IsNewerThan(peerVersions[shard]) {
			continue
		}
		encoded := &gossippb.Copy{Shard: uint32(shard), Epoch: known.Version.Epoch, Sequence: known.Version.Sequence, ResolvedState: known.ResolvedState}
		exchange.Copies = append(exchange.Copies, encoded)
		byteCount += encoded.SizeVT()
	}
	return exchange
}

// Receive merges the message in payload, which the node from sent, and returns the reply or nil.
func (g *Gossiper) Receive(from topology.NodeID, payload []byte) (*gossippb.Exchange, error) {
	exchange := &gossippb.Exchange{}
	if err := exchange.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("decode gossip: %w", err)
	}
	g.mutex.Lock()
	delete(g.unansweredCounts, from)
	g.mutex.Unlock()
	g.time.Observe(from, exchange.TimeMs)
	g.time.MinIDTime.RaiseTimeMs(exchange.MinIdTimeMs)
	replyCommits, err := g.mergeCommits(exchange)
	if err != nil {
		return nil, err
	}
	if exchange.IsTimeOnly {
		return &gossippb.Exchange{IsReply: true, TimeMs: g.time.GetOwnEstimateMs(), MinIdTimeMs: g.time.MinIDTime.RaiseTimeMs(0), Commits: replyCommits}, nil
	}
	peerVersions := make([]record.ResolvedStateVersion, g.resolvedState.GetShardCount())
	for _, received := range exchange.Copies {
		if err := g.checkShard(received.Shard); err != nil {
			return nil, err
		}
		version := record.ResolvedStateVersion{Epoch: received.Epoch, Sequence: received.Sequence}
		peerVersions[received.Shard] = version
		g.resolvedState.Update(int(received.Shard), &record.ResolvedStateCopy{Version: version, ResolvedState: received.ResolvedState})
	}
	if exchange.IsReply {
		return nil, nil
	}
	reply := g.buildExchange(peerVersions)
	reply.Commits = replyCommits
	return reply, nil
}

func (g *Gossiper) checkShard(shard uint32) error {
	if shardCount := g.resolvedState.GetShardCount(); int(shard) >= shardCount {
		return fmt.Errorf("gossip names shard %d, which is not below the shard count %d", shard, shardCount)
	}
	return nil
}
