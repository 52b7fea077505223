package gossip

import (
	"cmp"
	"math"
	"slices"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/server/gossip/gossippb"
	"jubilee.example/jubilee/internal/storage/commitgossip"
)

// GetKnownCommits returns the table for storage.Config.KnownCommits.
func (g *Gossiper) GetKnownCommits() *commitgossip.Table { return g.knownCommits }

// SendCommit passes a commit that is not the latest one to node, once.
func (g *Gossiper) SendCommit(node topology.NodeID, shard int, commit commitgossip.Commit) {
	g.sendCommits(node, []*gossippb.Commit{encodeCommit(shard, commit)})
}

func (g *Gossiper) sendCommits(node topology.NodeID, commits []*gossippb.Commit) {
	request := g.buildTimeOnlyRequest()
	request.Commits = commits
	g.network.Send(node, transport.ChannelGossip, request, 0)
}

// forwardDistantCommits routes the distant commits of other nodes' shards to their voters, through neighbors. Each step gets closer to a voter.
func (g *Gossiper) forwardDistantCommits() {
	hostedShards, commitsByNode := g.ListHostedShards(), map[topology.NodeID][]*gossippb.Commit{}
	activeNodes, _ := g.splitNodes()
	neighbors := findNeighbors(g.self, activeNodes)
	for shard := range g.resolvedState.GetShardCount() {
		if slices.Contains(hostedShards, shard) {
			continue
		}
		latest, commits := g.knownCommits.TakeDistantCommits(shard)
		if len(commits) == 0 {
			continue
		}
		if next := selectNextNode(g.self, neighbors, activeNodes, latest.Voters[:]); next != g.self {
			commitsByNode[next] = append(commitsByNode[next], encodeCommit(shard, commits[0]))
			for _, commit := range commits[1:] { // An exchange has one commit per shard.
				g.knownCommits.AddCommit(shard, commit)
			}
		}
	}
	for _, neighbor := range neighbors {
		if commits := commitsByNode[neighbor]; commits != nil {
			g.sendCommits(neighbor, commits)
		}
	}
}

// selectNextNode returns the one of self and neighbors whose ID is closest to that of a voter in activeNodes.
func selectNextNode(self topology.NodeID, neighbors, activeNodes []topology.NodeID, voters []uint64) topology.NodeID {
	getDistance := func(node topology.NodeID) uint64 {
		distance := uint64(math.MaxUint64)
		for _, voter := range voters {
			if slices.Contains(activeNodes, topology.NodeID(voter)) {
				distance = min(distance, max(voter, uint64(node))-min(voter, uint64(node)))
			}
		}
		return distance
	}
	return slices.MinFunc(append([]topology.NodeID{self}, neighbors...), func(a, b topology.NodeID) int { return cmp.Compare(getDistance(a), getDistance(b)) })
}

// listCommits returns the commits of a request.
func (g *Gossiper) listCommits(includesAllShards bool) (commits []*gossippb.Commit) {
	hasReplica := make([]bool, g.resolvedState.GetShardCount())
	for _, shard := range g.ListHostedShards() {
		hasReplica[shard] = true
	}
	for shard := range hasReplica {
		if known := g.knownCommits.GetLatestCommit(shard); hasReplica[shard] || (includesAllShards && known.CommitIndex > 0) {
			encoded := encodeCommit(shard, known)
			encoded.HasReplica = hasReplica[shard]
			commits = append(commits, encoded)
		}
	}
	return commits
}

// mergeCommits returns the commits of the reply. They are from before the merge, since the sender may have overtaken a commit that it has lost.
func (g *Gossiper) mergeCommits(exchange *gossippb.Exchange) (replyCommits []*gossippb.Commit, err error) {
	receivedCommits := make([]*gossippb.Commit, g.resolvedState.GetShardCount())
	for _, encoded := range exchange.Commits {
		if err := g.checkShard(encoded.Shard); err != nil {
			return nil, err
		}
		receivedCommits[encoded.Shard] = encoded
	}
	for shard, encoded := range receivedCommits {
		if encoded == nil && (exchange.IsReply || exchange.IsTimeOnly) {
			continue
		}
		known, received := g.knownCommits.GetLatestCommit(shard), decodeCommit(encoded)
		g.knownCommits.AddCommit(shard, received)
		if !exchange.IsReply && known.CommitIndex > 0 && known != received && (encoded.GetHasReplica() || known.IsForked || continuity.ComparePositions(known.Position, received.Position) > 0) {
			replyCommits = append(replyCommits, encodeCommit(shard, known))
		}
	}
	return replyCommits, nil
}

func encodeCommit(shard int, c commitgossip.Commit) *gossippb.Commit {
	return &gossippb.Commit{
		Shard: uint32(shard), HistoryId: c.HistoryID, GenerationOffset: c.Generation - c.HistoryID, TermOffset: c.Term - c.HistoryID, Index: c.CommitIndex,
		StartIndex: c.StartIndex, PreviousTerm: c.PreviousTerm, LeaderId: c.LeaderID, Checksum: c.Checksum, IsForked: c.IsForked,
		Voters: slices.DeleteFunc(c.Voters[:], func(id uint64) bool { return id == 0 }),
	}
}

func decodeCommit(c *gossippb.Commit) commitgossip.Commit {
	if c.GetIndex() == 0 {
		return commitgossip.Commit{}
	}
	decoded := commitgossip.Commit{
		Position: continuity.Position{
			HistoryID: c.HistoryId, Generation: c.HistoryId + c.GenerationOffset, Term: c.HistoryId + c.TermOffset,
			CommitIndex: c.Index, StartIndex: c.StartIndex, PreviousTerm: c.PreviousTerm, LeaderID: c.LeaderId,
		},
		Checksum: c.Checksum, IsForked: c.IsForked,
	}
	copy(decoded.Voters[:], c.Voters)
	return decoded
}
