package placement

import (
	"maps"
	"slices"
)

// balanceLeaders reorders the replicas of shards until no node can pass one of its leaderships, through
// any chain of shards, to a node that has at least two fewer.
func (p *planner) balanceLeaders() {
	ledShards := map[*nodeState][]int{}
	for _, node := range p.nodes {
		if node.isRetained() {
			ledShards[node] = nil
		}
	}
	for shard := range p.replicas {
		if position := slices.IndexFunc(p.replicas[shard][:], (*nodeState).isRetained); position >= 0 {
			leader := p.replicas[shard][position]
			p.setLeader(shard, leader)
			ledShards[leader] = append(ledShards[leader], shard)
		}
	}
	for isChanged := len(ledShards) > 0; isChanged; {
		isChanged = false
		minCount := len(slices.MinFunc(slices.Collect(maps.Values(ledShards)), func(a, b []int) int { return len(a) - len(b) }))
		for _, node := range p.nodes {
			if len(ledShards[node]) >= minCount+2 && p.shiftLeadership(node, ledShards) {
				isChanged = true
			}
		}
	}
}

// shiftLeadership searches breadth-first for a chain from first, and shifts one leadership along it.
func (p *planner) shiftLeadership(first *nodeState, ledShards map[*nodeState][]int) bool {
	reachedThrough := map[*nodeState]int{first: -1}
	for queue := []*nodeState{first}; len(queue) > 0; queue = queue[1:] {
		node := queue[0]
		if len(ledShards[node])+2 <= len(ledShards[first]) {
			for node != first {
				shard := reachedThrough[node]
				previous := p.replicas[shard][0]
				p.setLeader(shard, node)
				ledShards[node] = append(ledShards[node], shard)
				ledShards[previous] = slices.DeleteFunc(ledShards[previous], func(other int) bool { return other == shard })
				node = previous
			}
			return true
		}
		for _, shard := range ledShards[node] {
			for _, follower := range p.replicas[shard][1:] {
				if _, isReached := reachedThrough[follower]; !isReached && follower.isRetained() {
					reachedThrough[follower] = shard
					queue = append(queue, follower)
				}
			}
		}
	}
	return false
}

func (p *planner) setLeader(shard int, leader *nodeState) {
	replicas, ids := &p.replicas[shard], p.table.Shards[shard].Replicas
	position := slices.Index(replicas[:], leader)
	if position == 0 {
		return
	}
	keepInitialReplicas(p.table.Shards[shard])
	replicas[0], replicas[position] = replicas[position], replicas[0]
	ids[0], ids[position] = ids[position], ids[0]
}
