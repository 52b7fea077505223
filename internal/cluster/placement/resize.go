package placement

import (
	"slices"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

// One move takes a shard from three replicas to five, or back. It has no source.

// shrinkShards also replaces a move in progress, which may wait for a node that the shard no longer needs.
func (p *planner) shrinkShards() {
	for index, shard := range p.table.Shards {
		if len(shard.Replicas) <= p.replicaCount {
			continue
		}
		p.notePausedMoves()
		if shard.Move == nil && p.freeMoveCount <= 0 {
			p.notePendingWork("shards wait to change to %d replicas", p.replicaCount)
			continue
		}
		targets, holders := topology.ListMoveTargets(shard), topology.ListHolders(shard)
		p.addReplicas(index, -1)
		for len(p.replicas[index]) > p.replicaCount {
			position := p.chooseSurplusReplica(index, targets)
			p.replicas[index] = slices.Delete(p.replicas[index], position, position+1)
		}
		p.startResize(index, holders)
	}
}

// chooseSurplusReplica returns the position of the replica that shard needs least. targets may have no data yet.
func (p *planner) chooseSurplusReplica(shard int, targets []topology.NodeID) (best int) {
	var bestRank []int
	for position, node := range p.replicas[shard] {
		usability := slices.Index([]bool{
			!node.IsInService, slices.Contains(targets, node.Id), !node.isVoting(shard), !node.isRetained(), true,
		}, true)
		rank := []int{-usability, p.countOthersInZone(shard, position, node.Zone), node.replicaCount, position}
		if slices.Compare(rank, bestRank) > 0 {
			best, bestRank = position, rank
		}
	}
	return best
}

// growShards reports whether no shard waits only for the limits on concurrent moves.
func (p *planner) growShards() (isComplete bool) {
	isComplete = true
	for index, shard := range p.table.Shards {
		if len(shard.Replicas) >= p.replicaCount || shard.Move != nil {
			continue
		}
		p.notePausedMoves()
		if p.freeMoveCount <= 0 {
			p.notePendingWork("shards wait to change to %d replicas", p.replicaCount)
			return false
		}
		p.addReplicas(index, -1)
		switch targets := p.chooseAddedReplicas(index); {
		case targets == nil:
			p.notePendingWork("shard %d needs %d nodes that are in service and have disk space", index, p.replicaCount)
		case !p.canStart(targets[0]) || !p.canStart(targets[1]):
			isComplete = false
		default:
			p.replicas[index] = append(p.replicas[index], targets...)
			for _, target := range targets {
				target.holdingCount++
				target.incomingCount++
			}
			p.startResize(index, nil)
			continue
		}
		p.addReplicas(index, 1)
	}
	return isComplete
}

// chooseAddedReplicas returns two nodes, or nil if the shard cannot grow now.
func (p *planner) chooseAddedReplicas(shard int) []*nodeState {
	if !p.isMovable(shard) {
		return nil
	}
	defer func(original []*nodeState) { p.replicas[shard] = original }(p.replicas[shard])
	isEligible := func(node *nodeState) bool { return node.canReceive() && p.hasSpace(node, shard) }
	for position := topology.DefaultReplicaCount; position < p.replicaCount; position++ {
		p.replicas[shard] = append(slices.Clip(p.replicas[shard]), &nodeState{Node: &topologypb.Node{}})
		target := p.chooseTarget(shard, position, isEligible)
		if target == nil {
			return nil
		}
		p.replicas[shard][position] = target
	}
	return p.replicas[shard][topology.DefaultReplicaCount:]
}

// startResize stores and counts the changed p.replicas of a shard. The other previousHolders keep theirs until the move ends.
func (p *planner) startResize(index int, previousHolders []topology.NodeID) {
	shard := p.table.Shards[index]
	if shard.Move == nil {
		p.freeMoveCount--
	}
	keepInitialReplicas(shard)
	shard.Replicas = nil
	for _, node := range p.replicas[index] {
		shard.Replicas = append(shard.Replicas, node.Id)
	}
	isDesired := func(id topology.NodeID) bool { return slices.Contains(shard.Replicas, id) }
	shard.Move = &topologypb.Move{Version: p.table.Version, AbandonedTargets: slices.DeleteFunc(slices.Clone(previousHolders), isDesired)}
	p.addReplicas(index, 1)
}

// redirectResize replaces a replica that keeps the move of shard from ending.
func (p *planner) redirectResize(shard int) {
	targets := topology.ListMoveTargets(p.table.Shards[shard])
	position := slices.IndexFunc(p.replicas[shard], func(node *nodeState) bool {
		if slices.Contains(targets, node.Id) {
			return p.hasFailed(node) || !p.hasSpace(node, shard)
		}
		return p.isAbandoned(node)
	})
	if position < 0 {
		return
	}
	if target := p.chooseReplacement(shard, position); target != nil && target.IsInService && p.hasSpace(target, shard) {
		p.applyMove(candidateMove{shard, position, target})
	}
}
