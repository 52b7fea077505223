package storage

import (
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/raftlog"
)

type simulatedFault struct {
	name   string
	weight int
	inject func(s *simulation, nodes []*simulatedNode)
}

// simulatedFaults receive all nodes in random order. A fault lasts until a later one replaces or removes it.
var simulatedFaults = []simulatedFault{
	{"remove all faults", 5, func(s *simulation, _ []*simulatedNode) { s.removeFaults() }},
	{"recover", 3, func(s *simulation, _ []*simulatedNode) { s.removeFaults(); s.waitForWrite(progressTimeout) }},
	{"lossy messages", 2, func(s *simulation, _ []*simulatedNode) { s.network.isLossy = true }},
	{"isolate", 5, func(s *simulation, nodes []*simulatedNode) { s.partitionNodes(nodes[:1], nodes[1:]) }},
	{"cut one link", 2, func(s *simulation, nodes []*simulatedNode) { s.partitionNodes(nodes[:1], nodes[1:2]) }},
	{"block outgoing", 1, func(s *simulation, nodes []*simulatedNode) { s.blockLinks(nodes[:1], nodes) }},
	{"block incoming", 1, func(s *simulation, nodes []*simulatedNode) { s.blockLinks(nodes, nodes[:1]) }},
	{"pause", 2, func(s *simulation, nodes []*simulatedNode) {
		nodes[0].resumeTime = time.Now().Add(s.drawDuration(10 * time.Second))
	}},
	{"slow disk", 2, func(_ *simulation, nodes []*simulatedNode) { nodes[0].syncLatency = 500 * time.Millisecond }},
	{"crash", 2, func(s *simulation, nodes []*simulatedNode) { s.crashNodes(nodes[0]) }},
	{"restart", 5, func(s *simulation, nodes []*simulatedNode) { s.restartNodes(nodes[:1+s.random.IntN(len(nodes))]...) }},
	{"reboot", 2, func(s *simulation, nodes []*simulatedNode) { s.rebootNodes(nodes[:1+s.random.IntN(len(nodes))]...) }},
	{"lose one disk", 6, (*simulation).loseOneDisk},
	{"move", 4, (*simulation).reassignShard},
	{"restart during an outage", 1, (*simulation).restartDuringOutage},
	{"roll back two disks to an outage", 2, (*simulation).rollBackToOutage},
	{"lose two disks of three current ones", 1, (*simulation).loseTwoRedundantDisks},
	{"erase two disks", 1, (*simulation).eraseTwoDisks},
	{"give up the only current disk", 1, (*simulation).acceptLossOfCurrentDisk},
	{"fence a running node", 1, (*simulation).fenceRunningNode},
	{"return a given-up disk", 1, (*simulation).returnGivenUpDisk},
	{"return a disk after a bootstrap", 1, (*simulation).returnDiskAfterBootstrap},
}

func (s *simulation) injectRandomFaults() { s.injectFaults(simulatedFaults) }

func (s *simulation) injectFaults(faults []simulatedFault) {
	var candidates []int
	for index, fault := range faults {
		candidates = append(candidates, slices.Repeat([]int{index}, fault.weight)...)
	}
	// The first election survives a power failure at any instant.
	s.runUntil("a node leads", progressTimeout, func() bool { return len(s.history.leaders) > 0 || s.random.IntN(200) == 0 })
	s.runForDuration(s.drawDuration(3 * time.Millisecond))
	s.restartNodes(s.nodes...)
	s.waitUntilConverged()
	for range 30 {
		fault, nodes := faults[candidates[s.random.IntN(len(candidates))]], slices.Clone(s.nodes)
		s.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		s.copyDisks()
		s.logEvent("fault %q, nodes %d, %d, %d", fault.name, nodes[0].id, nodes[1].id, nodes[2].id)
		fault.inject(s, nodes)
		s.runUntilNextFault()
	}
}

// runUntilNextFault often returns just after an election or a change of configuration, where most rules apply.
func (s *simulation) runUntilNextFault() {
	countChanges := func() int { return len(s.history.leaders) + len(s.history.configurations) }
	if s.random.IntN(2) == 0 {
		expectedCount, deadline := countChanges()+1+s.random.IntN(2), time.Now().Add(s.drawDuration(12*time.Second))
		s.runUntil("the next fault", progressTimeout, func() bool { return countChanges() >= expectedCount || time.Now().After(deadline) })
	}
	s.runForDuration(s.drawDuration(time.Millisecond << s.random.IntN(13)))
}

func (s *simulation) copyDisks() {
	for _, node := range s.nodes {
		node.images, node.recordImages = append(node.images, node.disk.TakeImage()), append(node.recordImages, node.recordDisk.TakeImage())
	}
}

func (s *simulation) removeFaults() {
	s.network = simulatedNetwork{}
	for _, node := range s.nodes {
		node.minSyncLatency, node.syncLatency = 0, 2*time.Millisecond
		node.startProcess()
	}
	s.deliverPlacement(s.nodes)
}

func (s *simulation) blockLinks(senders, recipients []*simulatedNode) {
	for _, sender := range senders {
		for _, recipient := range recipients {
			s.network.blockedLinks = append(s.network.blockedLinks, [2]NodeID{sender.id, recipient.id})
		}
	}
}

// partitionNodes replaces all blocked links.
func (s *simulation) partitionNodes(first, second []*simulatedNode) {
	s.network.blockedLinks = nil
	s.blockLinks(first, second)
	s.blockLinks(second, first)
}

// crashNodes reports the broken connections to about half of the other nodes.
func (s *simulation) crashNodes(nodes ...*simulatedNode) {
	for _, node := range nodes {
		node.crashProcess()
		for _, other := range s.nodes {
			if s.random.IntN(2) == 0 {
				other.scheduleStep(s.drawDuration(simulatedTick), func() { other.incarnation.node.HandlePeerLoss(node.id) })
			}
		}
	}
}

func (s *simulation) restartNodes(nodes ...*simulatedNode) {
	s.crashNodes(nodes...)
	for _, node := range nodes {
		node.startProcess()
	}
}

// rebootNodes also empties their runtime directories.
func (s *simulation) rebootNodes(nodes ...*simulatedNode) {
	for _, node := range nodes {
		node.memory = nil
	}
	s.restartNodes(nodes...)
}

// replaceDisk restarts node with an empty disk, or with the copy at imageIndex if that is not negative.
func (s *simulation) replaceDisk(node *simulatedNode, imageIndex int) {
	s.logEvent("node %d restarts with disk image %d", node.id, imageIndex)
	s.crashNodes(node)
	if node.disk.Wipe(); imageIndex >= 0 {
		node.disk.Restore(node.images[imageIndex])
	}
	node.startProcess()
}

// selectDataLossNode stays within what the store tolerates without an operator: one node at a time lacks data that it had synced.
func (s *simulation) selectDataLossNode(nodes []*simulatedNode) *simulatedNode {
	if s.dataLossNode == nil || s.hasRecovered(s.dataLossNode) {
		s.dataLossNode = nodes[0]
	}
	return s.dataLossNode
}

func (s *simulation) loseOneDisk(nodes []*simulatedNode) {
	imageCount := len(s.selectDataLossNode(nodes).images)
	s.replaceDisk(s.dataLossNode, []int{-1, s.random.IntN(imageCount), imageCount - 2}[s.random.IntN(3)])
}

// reassignShard replaces up to two of the assigned nodes, and tells some nodes.
func (s *simulation) reassignShard(nodes []*simulatedNode) {
	assignment := Assignment{Replicas: slices.Clone(s.placement.Shards[0].Replicas)}
	for _, node := range nodes[:2] {
		if !slices.Contains(assignment.Replicas, node.id) {
			assignment.Replicas[s.random.IntN(len(assignment.Replicas))] = node.id
		}
	}
	if slices.Reverse(assignment.Replicas); s.random.IntN(2) == 0 {
		assignment.Configuration = describeConfiguration(s.history.latest).Encoded
	}
	s.logEvent("assign nodes %v", assignment.Replicas)
	s.placement.Version, s.placement.Shards = s.placement.Version+1, []Assignment{assignment}
	s.deliverPlacement(nodes[s.random.IntN(2):])
}

func (s *simulation) deliverPlacement(nodes []*simulatedNode) {
	for _, node := range nodes {
		if node.incarnation != nil {
			require.NoError(s.t, node.incarnation.node.SetPlacement(s.placement))
			node.isPlacementCurrent = true
		}
	}
}

// selectConvergedVoters ends all faults and pauses, and returns the voters in the order of nodes.
func (s *simulation) selectConvergedVoters(nodes []*simulatedNode) []*simulatedNode {
	s.removeFaults()
	for _, node := range nodes {
		s.runForDuration(time.Until(node.resumeTime))
	}
	s.waitUntilConverged()
	return slices.DeleteFunc(slices.Clone(nodes), func(node *simulatedNode) bool { return node.getReplica() == nil })
}

// restartDuringOutage checks that a node that has been down for 10 s delays a restart of the other two by less than 5 s.
func (s *simulation) restartDuringOutage(nodes []*simulatedNode) {
	s.removeFaults()
	s.runForDuration(maxSimulatedDelay) // A late message of the node would restart its timeout.
	voters := s.selectConvergedVoters(nodes)
	s.crashNodes(voters[0])
	s.runForDuration(10 * time.Second)
	s.restartNodes(voters[1+s.random.IntN(2):]...)
	s.waitForWrite(5 * time.Second)
}

// rollBackToOutage checks that two copies from a demotion do not serve while the third node is silent. That node
// has meanwhile received none, some or all of the later writes, and may have been promoted.
func (s *simulation) rollBackToOutage(nodes []*simulatedNode) {
	s.removeFaults()
	s.runForDuration(maxSimulatedDelay) // A late message of the node would restart its timeout.
	voters := s.selectConvergedVoters(nodes)
	s.crashNodes(voters[0])
	s.runForDuration(10 * time.Second)
	s.copyDisks()
	generation := s.history.latest.Generation
	s.waitForWrite(progressTimeout)
	voters[0].startProcess()
	s.runForDuration(s.drawDuration(time.Millisecond << s.random.IntN(12)))
	s.blockLinks(voters[:1], s.nodes)
	s.blockLinks(s.nodes, voters[:1])
	s.runForDuration(s.drawDuration(time.Millisecond << s.random.IntN(14)))
	for _, node := range voters[1:] {
		s.replaceDisk(node, len(node.images)-1)
	}
	s.rebootNodes(voters[1 : 1+s.random.IntN(3)]...)
	for range 1 + s.random.IntN(2) {
		s.runForDuration(s.drawDuration(10 * time.Second))
		s.restartNodes(voters[1+s.random.IntN(3):]...)
	}
	s.crashNodes(voters[1:]...)
	s.restartNodes(voters[:s.random.IntN(2)]...)
	s.forgetHistoryAfter(voters[0].getReplica(), generation)
	s.acceptLossIfBlocked(false)
}

// forgetHistoryAfter lets the oracles accept the loss of what survivor lacks. Other disks still have generation.
func (s *simulation) forgetHistoryAfter(survivor *replica, generation uint64) {
	h := &s.history
	if survivor.log.last.IsBefore(h.applied) {
		s.forgetWrites()
	}
	generation = max(generation, survivor.configuration.Generation)
	maps.DeleteFunc(h.configurations, func(stored uint64, _ *configuration) bool { return stored > generation })
	maps.DeleteFunc(h.leaders, func(term uint64, _ NodeID) bool { return term > survivor.log.term })
	h.latest = h.configurations[generation]
	clear(h.minTerms)
}

// loseTwoRedundantDisks checks that one reachable disk with all writes is enough. The two copies are from the same instant.
func (s *simulation) loseTwoRedundantDisks(nodes []*simulatedNode) {
	if len(s.nodes) > len(s.initialVoters) {
		return // Together with a former replica, two old copies can form a stale group.
	}
	voters := s.selectConvergedVoters(nodes)
	imageIndex := s.random.IntN(len(voters[0].images))
	s.replaceDisk(voters[0], imageIndex)
	s.replaceDisk(voters[1], []int{-1, imageIndex}[s.random.IntN(2)])
	s.acceptLossIfBlocked(false)
}

// eraseTwoDisks checks that the shard either keeps every write or stays down. The first node may be partly rebuilt.
func (s *simulation) eraseTwoDisks(nodes []*simulatedNode) {
	voters := s.selectConvergedVoters(nodes)
	s.partitionNodes(voters[:1], voters[1:])
	s.runUntilNextFault()
	s.replaceDisk(voters[1], -1)
	s.network.blockedLinks, s.network.isLossy, voters[0].syncLatency = nil, s.random.IntN(2) == 0, time.Second
	s.runForDuration(s.drawDuration(time.Millisecond << s.random.IntN(11)))
	s.replaceDisk(voters[2], -1)
	s.restartNodes(voters[:s.random.IntN(3)]...)
	s.acceptLossIfBlocked(true)
}

// acceptLossIfBlocked acts as the operator if the shard reports an incomplete quorum instead of serving.
func (s *simulation) acceptLossIfBlocked(mayLoseWrites bool) {
	s.removeFaults()
	s.runForDuration(3 * time.Second)
	if slices.ContainsFunc(s.nodes, func(node *simulatedNode) bool { return node.getStatus().IsQuorumIncomplete }) {
		s.acceptLoss(mayLoseWrites)
	}
	s.waitUntilConverged()
}

func (s *simulation) acceptLoss(mayLoseWrites bool) {
	survivors := slices.DeleteFunc(slices.Clone(s.nodes), func(node *simulatedNode) bool { return node.getReplica() == nil })
	slices.SortStableFunc(survivors, func(a, b *simulatedNode) int {
		return raftlog.ComparePositions(b.getReplica().log.last, a.getReplica().log.last)
	})
	if mayLoseWrites {
		s.forgetWrites()
	}
	s.forceConfiguration(survivors[0], survivors[1:s.history.latest.GetMinQuorumSize()]...)
}

// forgetWrites lets the oracles accept that acknowledged writes are lost.
func (s *simulation) forgetWrites() {
	s.register.observedCount, s.register.writeIDs = 1, nil
	clear(s.history.appliedTerms)
	s.history.applied = position{}
}

// acceptLossOfCurrentDisk checks that a lost node rejoins although the survivors have reused its terms and indexes.
func (s *simulation) acceptLossOfCurrentDisk(nodes []*simulatedNode) {
	voters := s.selectConvergedVoters(nodes)
	s.crashNodes(voters[0])
	s.runUntilNextFault()
	s.crashNodes(voters[2])
	s.replaceDisk(voters[1], -1)
	voters[0].startProcess()
	s.runUntilNextFault()
	s.forgetWrites()
	s.forceConfiguration(voters[0], voters[1])
	s.runUntilNextFault()
	s.waitUntilConverged()
}

// fenceRunningNode checks that no write is lost if the operator gives up a node that still reaches the second voter.
func (s *simulation) fenceRunningNode(nodes []*simulatedNode) {
	voters := s.selectConvergedVoters(nodes)
	s.partitionNodes(voters[:1], voters[1:])
	s.runUntilNextFault()
	s.forceConfiguration(voters[0], voters[1])
	s.runForDuration(s.drawDuration(2 * time.Second))
	s.partitionNodes(voters[:1], voters[2:])
	s.runUntilNextFault()
	s.waitUntilConverged()
}

func (s *simulation) forceConfiguration(source *simulatedNode, others ...*simulatedNode) {
	var otherIDs [2]NodeID
	for index, node := range others {
		otherIDs[index] = node.id
	}
	s.logEvent("force voters %d and %v", source.id, otherIDs[:len(others)])
	clear(s.history.leaders)
	clear(s.history.minTerms)
	source.runStep(func() {
		require.NoError(s.t, source.incarnation.forceConfiguration(ForcedConfiguration{
			ExpectedGeneration: source.getReplica().configuration.Generation, RequestTime: time.Now(),
			SecondVoter: otherIDs[0], ThirdVoter: otherIDs[1],
		}))
	})
}
