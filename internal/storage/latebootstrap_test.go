package storage

import (
	"slices"
	"testing"
)

func (s *simulation) eraseAndBootstrapShard(nodes []*simulatedNode) []*simulatedNode {
	voters := s.selectConvergedVoters(nodes)
	s.crashNodes(voters...)
	for _, node := range voters {
		s.replaceHost(node)
	}
	s.bootstrapShard(voters[0])
	return voters
}

// failLeaderAfterLateBootstrap delays one replica of a bootstrap until the other two have committed a write. The leader then
// fails, before or while that replica joins. No disk has lost data, so the shard must continue.
func (s *simulation) failLeaderAfterLateBootstrap(nodes []*simulatedNode) {
	voters := s.eraseAndBootstrapShard(nodes)
	var lateNodes []*simulatedNode
	s.runUntil("two replicas have joined", progressTimeout, func() bool {
		lateNodes = slices.DeleteFunc(slices.Clone(voters), func(node *simulatedNode) bool { return node.getReplica() != nil && node.getReplica().raft != nil })
		return len(lateNodes) <= 1
	})
	s.partitionNodes(voters, lateNodes)
	s.waitForWrite(progressTimeout)
	s.network.blockedLinks = nil
	if s.random.IntN(2) == 0 {
		s.runForDuration(s.drawDuration(2 * simulatedTick))
	}
	s.crashNodes(voters[slices.IndexFunc(voters, func(node *simulatedNode) bool { return node.getStatus().Role == RoleLeader })])
	s.waitForWrite(progressTimeout)
	s.waitUntilConverged()
}

func TestLateReplicaOfABootstrapVotesWhenTheLeaderFails(t *testing.T) {
	runScenarioWithSeeds(t, (*simulation).failLeaderAfterLateBootstrap)
}

func TestReplicaThatIsErasedAfterABootstrapDoesNotJoinAsALateOne(t *testing.T) {
	runScenarioWithSeeds(t, func(s *simulation, nodes []*simulatedNode) {
		voters := s.eraseAndBootstrapShard(nodes)
		s.waitUntilConverged()
		s.partitionNodes(voters[:2], voters[2:])
		s.waitForWrite(progressTimeout)
		s.crashNodes(voters[:2]...)
		s.replaceHost(voters[0])
		s.network.blockedLinks = nil
		s.requireNoLeader()
		s.waitUntilConverged()
	})
}
