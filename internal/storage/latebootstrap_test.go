package storage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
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

// delayLastReplica cuts off the last of voters to join a bootstrap until the other two have committed a write, and returns it.
func (s *simulation) delayLastReplica(voters []*simulatedNode) *simulatedNode {
	var lateNodes []*simulatedNode
	s.runUntil("two replicas have joined", progressTimeout, func() bool {
		lateNodes = slices.DeleteFunc(slices.Clone(voters), func(node *simulatedNode) bool { return node.getReplica() != nil && node.getReplica().raft != nil })
		return len(lateNodes) == 1
	})
	s.partitionNodes(voters, lateNodes)
	s.waitForWrite(progressTimeout)
	s.network.blockedLinks = nil
	return lateNodes[0]
}

// failLeaderAfterLateBootstrap fails the leader before or while a late replica joins. No disk has lost data, so the shard must continue.
func (s *simulation) failLeaderAfterLateBootstrap(nodes []*simulatedNode) {
	voters := s.eraseAndBootstrapShard(nodes)
	s.delayLastReplica(voters)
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
	testtier.SkipUnlessIntegration(t)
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

// In a new cluster, an empty log without a term would count as lost after a restart.
func TestLateReplicaOfABootstrapJoinsWithTheReportedTerm(t *testing.T) {
	runScenarioWithSeeds(t, func(s *simulation, nodes []*simulatedNode) {
		late := s.delayLastReplica(s.eraseAndBootstrapShard(nodes))
		s.runUntil("the late replica has joined", progressTimeout, func() bool { return late.getReplica() != nil && late.getReplica().raft != nil })
		if r := late.getReplica(); slices.ContainsFunc(r.peers, func(peer *replicaPeer) bool { return r.recovery.getReport(peer).GetLast().GetIndex() > 0 }) {
			require.Greater(s.t, r.log.term, r.configuration.HistoryId)
		}
		s.waitUntilConverged()
	})
}
