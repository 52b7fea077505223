package placement

import "slices"

// measureShards returns the largest size that any node in service reports for each shard.
func measureShards(nodes []*nodeState) map[uint32]int64 {
	shardBytes := map[uint32]int64{}
	for _, node := range nodes {
		if !node.IsInService {
			continue
		}
		for shard, sizeBytes := range node.Space.GetShardBytes() {
			shardBytes[shard] = max(shardBytes[shard], sizeBytes)
		}
	}
	return shardBytes
}

// hasAllocated reports whether the node has the data of shard, or has reserved the disk space for it.
func (n *nodeState) hasAllocated(shard int) bool {
	_, isListed := n.Space.GetShardBytes()[uint32(shard)]
	return isListed
}

func (n *nodeState) setPlanned(shard int, isDesired bool) {
	if !isDesired {
		n.plannedShards = slices.DeleteFunc(n.plannedShards, func(planned int) bool { return planned == shard })
	} else if n.Space != nil && !n.hasAllocated(shard) {
		n.plannedShards = append(n.plannedShards, shard)
	}
}

// hasSpace reports whether shard fits on node after the shards that were planned for it earlier.
func (p *planner) hasSpace(node *nodeState, shard int) bool {
	if node.Space == nil || node.hasAllocated(shard) {
		return true
	}
	remainingBytes := node.Space.ReservableBytes
	for _, planned := range node.plannedShards {
		if planned == shard {
			break
		}
		//mutation:space.plannedMoves false
		if sizeBytes := p.shardBytes[uint32(planned)]; sizeBytes < remainingBytes {
			remainingBytes -= sizeBytes
		}
	}
	return p.shardBytes[uint32(shard)] < remainingBytes
}
