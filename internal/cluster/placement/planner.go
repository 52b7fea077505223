package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/config/topology/topologypb"
)

const (
	// maxIncomingMoves bounds the moves in progress to one node, except from nodes that are out of service.
	maxIncomingMoves = 2
	// maxStabilityPeriod is how long a move waits for a target that is out of service, and how long a
	// dead node must be in service to count as alive. A shorter dead node timeout replaces it.
	maxStabilityPeriod = 30 * time.Second
	// No node is declared dead while more than minOutageLimit nodes, and more than one in
	// outageLimitDivisor, are out of service: that suggests a partition or the outage of a zone.
	minOutageLimit     = 2
	outageLimitDivisor = 10
)

// Health says that a node has been in service, or out of it, for Duration. The zero value is unknown.
type Health struct {
	IsInService bool
	Duration    time.Duration
	// PreviousOutage is how long a node in service was out of it before.
	PreviousOutage time.Duration
	// RecoveringShards lists the replicas of a node in service that do not vote yet.
	RecoveringShards []uint32
	// WaitDurations says for how long those replicas have lacked the answer of each node.
	WaitDurations map[topology.NodeID]time.Duration
	// Space is nil if the node reports none. Every shard then counts as fitting.
	Space *topologypb.SpaceReport
}

// Observation is what the controller knows of the cluster.
type Observation struct {
	Health map[topology.NodeID]Health
	// Convergences is indexed by shard.
	Convergences map[int]Convergence
	// NewHistories merges topologypb.Report.NewHistories.
	NewHistories map[uint32][]byte
}

// Convergence says that the voters of a shard were its desired replicas in the given version of the table.
type Convergence struct {
	Version       uint64
	Configuration []byte
}

// Plan is the result of ComputePlan.
type Plan struct {
	// Next is the next version of the table, or nil if nothing changes now.
	Next *topologypb.Table
	// PendingWork is empty if the placement is final, and otherwise says what it waits for.
	PendingWork string
}

// nodeState is the planner's record of a node that is not removed.
type nodeState struct {
	*topologypb.Node
	Health
	// replicaCount counts desired replicas, and holdingCount also those that are moving away.
	replicaCount, holdingCount, incomingCount int
	// plannedShards lists the desired replicas for which the node has allocated no disk space yet.
	plannedShards []int
	// sharedCounts maps each Raft peer to the number of shards in common.
	sharedCounts map[*nodeState]int
	// isReserved marks the successor of a leaving node, which receives only that node's replicas, and those that have no other target.
	isReserved bool
}

// isRetained reports whether the node should hold replicas.
func (n *nodeState) isRetained() bool { return n.State == topologypb.Node_ACTIVE && !n.IsDead }

func (n *nodeState) canReceive() bool { return n.isRetained() && n.IsInService && !n.isReserved }

func (n *nodeState) isVoting(shard int) bool {
	return n.IsInService && !slices.Contains(n.RecoveringShards, uint32(shard))
}

// planner edits a copy of the table.
type planner struct {
	table      *topologypb.Table
	nodes      []*nodeState
	nodesByID  map[topology.NodeID]*nodeState
	replicas   [][]*nodeState // By shard: the desired replicas, after the reserved moves.
	shardBytes map[uint32]int64

	// replicaCount is the setting, which is per shard. meanReplicaCount and capacity are per node.
	replicaCount, freeMoveCount, meanReplicaCount, capacity int
	stabilityPeriod                                         time.Duration
	pendingWork                                             string
}

// ComputePlan is a pure function that takes the next step toward a placement in which, in descending
// priority: no dead, draining or leaving node has a replica; each shard has the replica count, divided evenly among the
// zones; nodes have equal numbers of replicas; nodes have few Raft peers; and they lead equal
// numbers of shards. The initial table stays as it is until a node dies, unless a shard can gain a zone.
func ComputePlan(current *topologypb.Table, observation Observation) Plan {
	p := newPlanner(proto.CloneOf(current), observation)
	p.table.Version++
	p.updateDeaths()
	p.countReplicas()
	if current.Version == topology.InitialVersion {
		p.spreadOverZones()
	} else {
		p.shrinkShards()
		p.redirectMoves()
		if isEvacuated := p.evacuateNodes(); isEvacuated && p.growShards() {
			p.spreadOverZones()
			p.balanceReplicas()
		}
		p.removeEmptyNodes()
		if moveCount := CountMoves(p.table); moveCount > 0 {
			p.notePausedMoves()
			p.notePendingWork("%d moves are in progress", moveCount)
		} else if p.table.Settings.GetMaxMoves() > 0 {
			p.balanceLeaders()
		}
	}
	for _, node := range p.nodes {
		if node.isRetained() && !node.IsInService {
			p.notePendingWork("node %d is not in service", node.Id)
		} else if node.IsInService && len(node.RecoveringShards) > 0 {
			p.notePendingWork("node %d is recovering", node.Id)
		}
	}
	p.table.Version--
	if proto.Equal(p.table, current) {
		return Plan{PendingWork: p.pendingWork}
	}
	p.table.Version++
	return Plan{Next: p.table, PendingWork: cmp.Or(p.pendingWork, "the table is changing")}
}

// CountMoves returns the number of moves in progress.
func CountMoves(table *topologypb.Table) (moveCount int) {
	for _, shard := range table.Shards {
		if shard.GetMove() != nil {
			moveCount++
		}
	}
	return moveCount
}

// newPlanner also ends the moves that have converged.
func newPlanner(table *topologypb.Table, observation Observation) *planner {
	p := &planner{
		table: table, nodesByID: map[topology.NodeID]*nodeState{}, replicas: make([][]*nodeState, len(table.Shards)),
		replicaCount:    topology.GetReplicaCount(table),
		stabilityPeriod: min(cmp.Or(getDeadNodeTimeout(table), maxStabilityPeriod), maxStabilityPeriod),
	}
	for _, node := range table.Nodes {
		if node.State != topologypb.Node_REMOVED {
			p.nodesByID[node.Id] = &nodeState{Node: node, Health: observation.Health[node.Id], sharedCounts: map[*nodeState]int{}}
			p.nodes = append(p.nodes, p.nodesByID[node.Id])
		}
	}
	for index, shard := range table.Shards {
		if configuration := observation.NewHistories[uint32(index)]; configuration != nil {
			shard.Configuration = configuration // Any node can then tell an abandoned replica of it.
		}
		if convergence := observation.Convergences[index]; shard.Move != nil && convergence.Version >= shard.Move.Version {
			shard.Move, shard.Configuration = nil, convergence.Configuration
		}
		for position, id := range topology.ListHolders(shard) {
			p.nodesByID[id].holdingCount++
			if position < len(shard.Replicas) {
				p.replicas[index] = append(p.replicas[index], p.nodesByID[id])
			}
		}
	}
	return p
}

func getDeadNodeTimeout(table *topologypb.Table) time.Duration {
	return time.Duration(table.Settings.GetDeadNodeTimeoutMs()) * time.Millisecond
}

// notePendingWork keeps the first reason.
func (p *planner) notePendingWork(format string, arguments ...any) {
	if p.pendingWork == "" {
		p.pendingWork = fmt.Sprintf(format, arguments...)
	}
}

func (p *planner) updateDeaths() {
	outageCount, outageLimit := 0, max(minOutageLimit, len(p.nodes)/outageLimitDivisor)
	timeout, returnedCount := getDeadNodeTimeout(p.table), 0
	for _, node := range p.nodes {
		switch {
		case node.holdingCount == 0:
		case !node.IsInService:
			outageCount++
		case node.PreviousOutage >= timeout/2 && node.Duration < timeout:
			returnedCount++
		}
	}
	for _, node := range p.nodes {
		switch {
		case node.IsInService && node.IsDead:
			if node.IsDead = node.Duration < p.stabilityPeriod; node.IsDead {
				p.notePendingWork("dead node %d has returned, and must stay in service for %s", node.Id, p.stabilityPeriod)
			}
		case node.IsInService || node.IsDead || timeout == 0 || node.Duration < timeout:
		case outageCount > outageLimit:
			p.notePendingWork("the automatic rebuild is suspended: %d nodes are out of service, limit %d", outageCount, outageLimit)
		case outageCount+returnedCount > outageLimit: // The last nodes of a zone that returns get a timeout of their own.
			p.notePendingWork("the automatic rebuild is suspended for up to %s: %d nodes have returned from a wide outage", timeout, returnedCount)
		default:
			node.IsDead, node.WasEmptyAtDeath = true, node.holdingCount == 0
		}
	}
}

func (p *planner) countReplicas() {
	p.freeMoveCount, p.shardBytes = int(p.table.Settings.GetMaxMoves()), measureShards(p.nodes)
	for index, shard := range p.table.Shards {
		p.addReplicas(index, 1)
		// A move of a shard without a quorum transfers nothing, and must not delay other moves.
		if shard.Move != nil && p.hasQuorum(index) {
			isRefused := false
			for _, id := range topology.ListMoveTargets(shard) {
				p.nodesByID[id].incomingCount++
				isRefused = isRefused || !p.hasSpace(p.nodesByID[id], index)
			}
			if !isRefused { // A refused move delays only the moves to its own targets.
				p.freeMoveCount--
			}
		}
	}
	retainedCount := 0
	for _, node := range p.nodes {
		if node.isRetained() {
			retainedCount++
		}
		if successor := p.getSuccessor(node); successor != nil {
			successor.isReserved = true
		}
	}
	p.meanReplicaCount = p.replicaCount * len(p.table.Shards) / max(retainedCount, 1)
	p.capacity = topology.GetNodeCapacity(p.meanReplicaCount)
}

// addReplicas adds sign to the counts that the desired replicas of shard contribute to.
func (p *planner) addReplicas(shard, sign int) {
	for _, node := range p.replicas[shard] {
		node.replicaCount += sign
		node.setPlanned(shard, sign > 0)
		for _, peer := range p.replicas[shard] {
			if peer != node {
				node.sharedCounts[peer] += sign
			}
		}
	}
}

func (p *planner) getSuccessor(node *nodeState) *nodeState {
	if successor := p.nodesByID[node.Successor]; successor != nil && successor.isRetained() {
		return successor
	}
	return nil
}

// hasQuorum considers the replicas of shard as they were before any move in progress.
func (p *planner) hasQuorum(shard int) bool {
	count, move := 0, p.table.Shards[shard].Move
	for _, node := range p.replicas[shard] {
		if node.Id == move.GetTarget() && move.Source != 0 {
			node = p.nodesByID[move.Source]
		}
		if node.isVoting(shard) {
			count++
		}
	}
	return count > len(p.replicas[shard])/2
}

// candidateMove is a possible replacement of the desired replica at position of shard.
type candidateMove struct {
	shard, position int
	target          *nodeState
}

func (p *planner) getSourceNode(move candidateMove) *nodeState {
	return p.replicas[move.shard][move.position]
}

func (p *planner) notePausedMoves() {
	if p.table.Settings.GetMaxMoves() == 0 {
		p.notePendingWork("moves are paused: max moves is 0")
	}
}

// canStart reports whether the limits on concurrent moves permit another one to target.
func (p *planner) canStart(target *nodeState) bool {
	p.notePausedMoves()
	return p.freeMoveCount > 0 && target.incomingCount < maxIncomingMoves
}

// applyMove starts a move, or gives the shard's move in progress another target.
func (p *planner) applyMove(move candidateMove) {
	shard, sourceNode := p.table.Shards[move.shard], p.getSourceNode(move)
	if shard.Move == nil {
		shard.Move = &topologypb.Move{Source: sourceNode.Id}
		p.freeMoveCount--
	} else if sourceNode.Id != shard.Move.Source && !slices.Contains(shard.Move.AbandonedTargets, sourceNode.Id) {
		shard.Move.AbandonedTargets = append(shard.Move.AbandonedTargets, sourceNode.Id)
	}
	shard.Move.Target, shard.Move.Version = move.target.Id, p.table.Version
	keepInitialReplicas(shard)
	shard.Replicas[move.position] = move.target.Id
	move.target.holdingCount++
	p.reserveMove(move)
}

// reserveMove lets the rest of this plan assume move. It does not change the table.
func (p *planner) reserveMove(move candidateMove) {
	p.addReplicas(move.shard, -1)
	p.replicas[move.shard][move.position] = move.target
	p.addReplicas(move.shard, 1)
	move.target.incomingCount++
}

// keepInitialReplicas precedes every change of the desired replicas.
func keepInitialReplicas(shard *topologypb.Shard) {
	if len(shard.InitialReplicas) == 0 {
		shard.InitialReplicas = slices.Clone(shard.Replicas)
	}
}

func (p *planner) hasFailed(node *nodeState) bool {
	return node.IsDead || !node.IsInService && node.Duration >= p.stabilityPeriod
}

// isAbandoned reports whether node has failed and should hold no replica.
func (p *planner) isAbandoned(node *nodeState) bool {
	return !node.isRetained() && !node.IsInService && p.hasFailed(node)
}

// isRebuildCutOff reports whether the source of the move of shard has failed, and its target gets no answer from a replica in service.
func (p *planner) isRebuildCutOff(shard int) bool {
	move := p.table.Shards[shard].Move
	return p.hasFailed(p.nodesByID[move.Source]) && slices.ContainsFunc(p.replicas[shard], func(node *nodeState) bool {
		return node.IsInService && min(node.Duration, p.nodesByID[move.Target].WaitDurations[node.Id]) >= p.stabilityPeriod
	})
}

// redirectMoves undoes each move whose target has failed, lacks disk space or is to be emptied, or else finds another target.
// A move cannot end either while a replica that stays is out of service, so one that is not retained is replaced.
func (p *planner) redirectMoves() {
	for index, shard := range p.table.Shards {
		if shard.Move == nil {
			continue
		} else if topology.IsResizing(shard) {
			p.redirectResize(index)
			continue
		}
		source, target := p.nodesByID[shard.Move.Source], p.nodesByID[shard.Move.Target]
		position := slices.IndexFunc(p.replicas[index], p.isAbandoned)
		isUrgent, needsOtherTarget, isTargetValid := position >= 0, !p.hasSpace(source, index), false
		if !isUrgent {
			isTargetValid = !p.hasFailed(target) && !p.isRebuildCutOff(index) && (target.isRetained() || target == source && target.IsInService)
			if isTargetValid && p.hasSpace(target, index) {
				continue
			}
			needsOtherTarget = needsOtherTarget || isTargetValid && !source.isRetained()
			position = slices.Index(shard.Replicas, target.Id)
		}
		move := candidateMove{shard: index, position: position, target: source}
		if needsOtherTarget || slices.Contains(shard.Replicas, source.Id) || !source.IsInService || source.IsDead {
			move.target = p.chooseReplacement(index, position)
		}
		if move.target == nil || isTargetValid && !p.hasSpace(move.target, index) {
			if isTargetValid {
				p.notePendingWork("no node has disk space for the %d MiB of shard %d", p.shardBytes[uint32(index)]>>20, index)
			}
			continue
		}
		if move.target.IsInService && (move.target == source || isUrgent || move.target.incomingCount < maxIncomingMoves) {
			p.applyMove(move)
		}
	}
}

func (p *planner) removeEmptyNodes() {
	for _, node := range p.nodes {
		if node.State == topologypb.Node_LEAVING && node.holdingCount == 0 {
			// The address stays, because topology.DeploymentID may depend on it.
			node.State, node.ListenAddress, node.IsDead, node.Successor = topologypb.Node_REMOVED, "", false, 0
		}
	}
}
