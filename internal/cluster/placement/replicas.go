package placement

import (
	"cmp"
	"slices"
)

// evacuateNodes moves replicas off the nodes that should hold none, first off those that are out of
// service. It reports whether every such replica that can move is moving.
func (p *planner) evacuateNodes() (isEvacuated bool) {
	isEvacuated = true
	for _, isInService := range []bool{false, true} {
		for shard := range p.replicas {
			for position, node := range p.replicas[shard] {
				if !node.isRetained() && node.IsInService == isInService && p.table.Shards[shard].Move == nil {
					isEvacuated = !p.evacuateReplica(shard, position) && isEvacuated
				}
			}
		}
	}
	return isEvacuated
}

// evacuateReplica starts a move of the replica at position of shard. It reports whether only the limits on concurrent moves prevent that.
func (p *planner) evacuateReplica(shard, position int) (isThrottled bool) {
	switch sourceNode, target := p.replicas[shard][position], p.chooseReplacement(shard, position); {
	case target == nil:
		p.notePendingWork("no node in service can take the replica of shard %d from node %d", shard, sourceNode.Id)
	case !target.IsInService:
		p.notePendingWork("node %d, which replaces node %d, is not in service", target.Id, sourceNode.Id)
	case !p.hasQuorum(shard):
		p.notePendingWork("shard %d cannot move, because fewer than %d of its replicas vote", shard, len(p.replicas[shard])/2+1)
	// Until its move starts, a replica that is out of service keeps the others from restarting.
	case p.canStart(target) || !sourceNode.IsInService && p.freeMoveCount > 0:
		p.applyMove(candidateMove{shard, position, target})
	default:
		return true
	}
	return false
}

// chooseReplacement returns the target for a replica that must leave its node, or nil. Only that node's successor may be
// out of service. The successors of other nodes come last, but are not excluded: their reservations may depend on this move.
// A node without the disk space is the last resort, because a snapshot omits the replaced values that the size includes.
func (p *planner) chooseReplacement(shard, position int) *nodeState {
	if successor := p.getSuccessor(p.replicas[shard][position]); successor != nil && p.hasSpace(successor, shard) && !slices.Contains(p.replicas[shard], successor) {
		return successor
	}
	for _, hasSpace := range []bool{true, false} {
		if target := p.chooseTarget(shard, position, func(node *nodeState) bool { return node.canReceive() && p.hasSpace(node, shard) == hasSpace }); target != nil {
			return target
		}
		if target := p.chooseTarget(shard, position, func(node *nodeState) bool {
			return node.isReserved && node.IsInService && p.hasSpace(node, shard) == hasSpace
		}); target != nil {
			return target
		}
	}
	return nil
}

// chooseTarget returns the best eligible node for the replica at position of shard, or nil. It ignores the
// limits on concurrent moves: waiting for the best node saves a later move.
func (p *planner) chooseTarget(shard, position int, isEligible func(*nodeState) bool) (best *nodeState) {
	var bestCost [5]int
	for _, target := range p.nodes {
		if !isEligible(target) || slices.Contains(p.replicas[shard], target) {
			continue
		}
		move := candidateMove{shard, position, target}
		cost := [...]int{
			max(0, target.replicaCount+1-p.capacity), -p.getZoneGain(move), target.replicaCount, p.getPeerCost(move), target.incomingCount,
		}
		if best == nil || slices.Compare(cost[:], bestCost[:]) < 0 {
			best, bestCost = target, cost
		}
	}
	return best
}

// getZoneGain returns by how many pairs move reduces topology.CountSameZonePairs.
func (p *planner) getZoneGain(move candidateMove) int {
	return p.countOthersInZone(move.shard, move.position, p.getSourceNode(move).Zone) -
		p.countOthersInZone(move.shard, move.position, move.target.Zone)
}

// countOthersInZone counts the replicas of shard in zone, except the one at position.
func (p *planner) countOthersInZone(shard, position int, zone string) (replicaCount int) {
	for index, node := range p.replicas[shard] {
		if index != position && node.Zone == zone {
			replicaCount++
		}
	}
	return replicaCount
}

// getPeerCost is lower for a move that concentrates the shards of each node on fewer peers. Its first
// term counts the pairs of peers that the move creates and dissolves. Among equals, the second prefers
// a move from a pair with few shards in common to one with many.
func (p *planner) getPeerCost(move candidateMove) int {
	const pairCost = 1 << 20
	sourceNode, cost := p.getSourceNode(move), 0
	for _, peer := range p.replicas[move.shard] {
		if peer == sourceNode {
			continue
		}
		sourceCount, targetCount := sourceNode.sharedCounts[peer], move.target.sharedCounts[peer]
		if targetCount == 0 {
			cost += pairCost
		}
		if sourceCount == 1 {
			cost -= pairCost
		}
		cost += sourceCount - targetCount
	}
	return cost
}

// isMovable reports whether shard may move although none of its replicas has to.
func (p *planner) isMovable(shard int) bool {
	return !slices.ContainsFunc(p.replicas[shard], func(node *nodeState) bool { return !node.canReceive() || !node.isVoting(shard) })
}

// findZoneSurplus returns the position of the replica of shard that shares its zone with the most others, and their
// number. Among equals it prefers the fullest node.
func (p *planner) findZoneSurplus(shard int) (position, maxOtherCount int) {
	for index, node := range p.replicas[shard] {
		otherCount := p.countOthersInZone(shard, index, node.Zone)
		if cmp.Or(otherCount-maxOtherCount, node.replicaCount-p.replicas[shard][position].replicaCount) >= 0 {
			position, maxOtherCount = index, otherCount
		}
	}
	return position, maxOtherCount
}

// spreadOverZones moves a replica of each shard that has at least two more in one zone than in another.
func (p *planner) spreadOverZones() {
	var zones []string
	for _, node := range p.nodes {
		if node.canReceive() && node.replicaCount < p.capacity && !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
	}
	for shard := range p.replicas {
		position, otherCount := p.findZoneSurplus(shard)
		hasFewerReplicas := func(zone string) bool { return p.countOthersInZone(shard, position, zone) < otherCount }
		if otherCount == 0 || p.table.Shards[shard].Move != nil || !p.isMovable(shard) || !slices.ContainsFunc(zones, hasFewerReplicas) {
			continue
		}
		isEligible := func(node *nodeState) bool { return node.canReceive() && p.hasSpace(node, shard) }
		move := candidateMove{shard, position, p.chooseTarget(shard, position, isEligible)}
		if move.target == nil || move.target.replicaCount >= p.capacity || p.getZoneGain(move) <= 0 {
			continue
		}
		if p.canStart(move.target) {
			p.applyMove(move)
		} else if p.freeMoveCount <= 0 {
			return
		}
	}
}

// balanceReplicas moves replicas to the nodes with the fewest, from nodes that have at least two more.
func (p *planner) balanceReplicas() {
	targets := slices.DeleteFunc(slices.Clone(p.nodes), func(node *nodeState) bool { return !node.canReceive() })
	compareLoad := func(a, b *nodeState) int {
		return cmp.Or(cmp.Compare(a.replicaCount, b.replicaCount), cmp.Compare(a.Id, b.Id))
	}
	isAnyWaiting := false
	for len(targets) > 0 {
		target := slices.MinFunc(targets, compareLoad)
		// While an emptier node waits, a move to a node at the mean could prove unnecessary.
		if slices.MaxFunc(p.nodes, compareLoad).replicaCount < target.replicaCount+2 || isAnyWaiting && target.replicaCount >= p.meanReplicaCount {
			return
		}
		move, isFound := p.chooseSourceNode(target)
		if isFound && p.canStart(target) {
			if p.table.Shards[move.shard].Move == nil {
				p.applyMove(move)
			} else {
				// The target waits for this shard. New nodes then take whole shards, and form groups.
				p.reserveMove(move)
			}
			continue
		}
		if isAnyWaiting = isAnyWaiting || isFound; isFound && p.freeMoveCount <= 0 {
			return
		}
		targets = slices.DeleteFunc(targets, func(node *nodeState) bool { return node == target })
	}
}

// chooseSourceNode returns the best move that improves the balance by giving target a replica. It costs a
// shard a zone only to relieve a node above its capacity.
func (p *planner) chooseSourceNode(target *nodeState) (best candidateMove, isFound bool) {
	var bestCost [3]int
	for shard := range p.replicas {
		for position, sourceNode := range p.replicas[shard] {
			if sourceNode.replicaCount < target.replicaCount+2 || slices.Contains(p.replicas[shard], target) || !p.isMovable(shard) {
				continue
			}
			if sourceNode.Id == p.table.Shards[shard].Move.GetTarget() || !p.hasSpace(target, shard) {
				continue
			}
			move := candidateMove{shard, position, target}
			zoneGain := p.getZoneGain(move)
			if zoneGain < 0 && (sourceNode.replicaCount <= p.capacity || target.replicaCount >= p.capacity) {
				continue
			}
			cost := [...]int{-zoneGain, -sourceNode.replicaCount, p.getPeerCost(move)}
			if !isFound || slices.Compare(cost[:], bestCost[:]) < 0 {
				best, bestCost, isFound = move, cost, true
			}
		}
	}
	return best, isFound
}
