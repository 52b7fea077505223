package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
)

func (s *simulation) isQuiescent() bool {
	return !slices.ContainsFunc(s.nodes, func(node *simulatedNode) bool { return !node.getReplica().quiescence.isSuspended })
}

// runQuiescentShard calls scenario once all replicas have suspended their ticks. The client stays paused during it.
func runQuiescentShard(t *testing.T, scenario func(s *simulation, leader *simulatedNode, followers []*simulatedNode)) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		s.runUntil("the preferred replica leads", progressTimeout, func() bool { return s.nodes[0].getStatus().IsReadyLeader })
		s.register.isClientPaused = true
		s.runForDuration(time.Second)
		s.runUntil("the shard is quiescent", time.Second, s.isQuiescent)
		scenario(s, s.nodes[0], s.nodes[1:])
		s.register.isClientPaused = false
	})
}

func waitForNewLeader(s *simulation, candidates []*simulatedNode, timeoutTicks time.Duration) {
	s.t.Helper()
	s.runUntil("another node leads", timeoutTicks*simulatedTick, func() bool {
		return slices.ContainsFunc(candidates, func(node *simulatedNode) bool { return node.getStatus().IsReadyLeader })
	})
}

func TestQuiescentShardKeepsItsLeaderAndServesAtOnce(t *testing.T) {
	runQuiescentShard(t, func(s *simulation, leader *simulatedNode, _ []*simulatedNode) {
		expectedTerm, activeCount := leader.getStatus().Term, 0
		for range 10 * maxQuiescentTicks {
			s.runForDuration(simulatedTick)
			for _, node := range s.nodes {
				require.Equal(t, leader.id, node.getStatus().Leader)
			}
			if !s.isQuiescent() {
				activeCount++
			}
		}
		require.Positive(t, activeCount, "the leader sends a heartbeat now and then")
		require.Less(t, activeCount, maxQuiescentTicks)
		startedCount := s.register.startedWriteCount
		leader.runStep(func() { s.startRead(leader) })
		s.runUntil("the write is acknowledged", simulatedTick, func() bool { return s.register.lastAcknowledgedID > startedCount })
		s.runForDuration(2 * heartbeatTicks * simulatedTick)
		require.Equal(t, expectedTerm, leader.getStatus().Term)
		require.False(t, leader.getStatus().IsQuorumStalled)
	})
}

func TestQuiescentShardReplacesASilentLeaderWithinTheUsualTime(t *testing.T) {
	runQuiescentShard(t, func(s *simulation, leader *simulatedNode, followers []*simulatedNode) {
		s.partitionNodes([]*simulatedNode{leader}, followers)
		waitForNewLeader(s, followers, electionTicks+2*heartbeatTicks)
		s.runUntil("the former leader steps down", 3*electionTicks*simulatedTick, func() bool { return leader.getStatus().Role != RoleLeader })
	})
}

func TestQuiescentFollowerKeepsALeaderWhoseFramesReturnWithinTheElectionTimeout(t *testing.T) {
	runQuiescentShard(t, func(s *simulation, leader *simulatedNode, followers []*simulatedNode) {
		follower := followers[0]
		session := follower.getReplica().findPeer(leader.id).session
		s.blockLinks([]*simulatedNode{leader}, followers[:1])
		s.runForDuration(simulatedTick) // The frames in transit arrive.
		silentSinceTick := session.receiveTick
		runUntilSilenceHas := func(tickCount uint64) {
			s.runUntil("the follower has taken its ticks", time.Second, func() bool { return follower.incarnation.tickCount >= silentSinceTick+tickCount })
		}
		runUntilSilenceHas(quiescentSilenceTicks - 1)
		s.blockLinks(followers[:1], []*simulatedNode{leader})
		runUntilSilenceHas(quiescentSilenceTicks)
		s.network.blockedLinks = [][2]NodeID{{follower.id, leader.id}} // The leader lacks the revocation, and sends only empty frames.
		require.False(t, follower.getReplica().quiescence.isSuspended)
		runUntilSilenceHas(electionTicks)
		require.True(t, leader.getReplica().quiescence.isSuspended)
		require.Equal(t, leader.id, follower.getStatus().Leader)
		s.removeFaults()
	})
}

// The leader has resumed, and none of its heartbeats arrives, so the follower sends only empty frames.
func TestSuspendedFollowerOfAResumedLeaderRemainsASuccessor(t *testing.T) {
	runQuiescentShard(t, func(_ *simulation, leader *simulatedNode, followers []*simulatedNode) {
		leader.runStep(func() {
			r := leader.getReplica()
			r.quiescence.resumeTicks()
			peer := r.findPeer(followers[0].id)
			peer.receiveTick -= electionTicks + 1
			require.Positive(t, r.getSuccessorMatch(peer))
		})
	})
}

func TestQuiescentFollowersLearnThatTheirLeaderHasSteppedDown(t *testing.T) {
	runQuiescentShard(t, func(s *simulation, leader *simulatedNode, followers []*simulatedNode) {
		leader.runStep(func() {
			leader.getReplica().markDirty()
			leader.getReplica().stepDown()
		})
		s.runForDuration(simulatedTick / 2)
		for _, follower := range followers {
			require.False(t, follower.getReplica().quiescence.isSuspended)
		}
	})
}

func TestQuiescentLeaderStepsDownWhenItLacksAKnownCommit(t *testing.T) {
	runQuiescentShard(t, func(s *simulation, leader *simulatedNode, _ []*simulatedNode) {
		table := leader.incarnation.config.KnownCommits
		commit := table.GetLatestCommit(0)
		commit.CommitIndex = leader.getReplica().log.last.Index + 1
		table.AddCommit(0, commit)
		s.runForDuration(2 * simulatedTick)
		require.NotEqual(t, RoleLeader, leader.getStatus().Role)
		s.restartNodes(leader)
	})
}

func TestShardIsNotQuiescentBeforeTheVersionIsFinalized(t *testing.T) {
	runSimulationWithConfig(t, 0, func(config *Config) { config.VersionGate = &version.Gate{} }, func(s *simulation) {
		s.waitUntilConverged()
		s.register.isClientPaused = true
		s.runForDuration(10 * time.Second)
		for _, node := range s.nodes {
			require.False(t, slices.ContainsFunc(node.getReplica().peers, func(peer *replicaPeer) bool { return peer.quiescentTick != 0 }))
		}
		s.register.isClientPaused = false
	})
}

// Each fault arrives after a period without requests.
func TestSimulationOfIdleShard(t *testing.T) {
	faults := slices.Clone(simulatedFaults)
	for index, fault := range simulatedFaults {
		faults[index].inject = func(s *simulation, nodes []*simulatedNode) {
			s.register.isClientPaused = true
			s.runForDuration(s.drawDuration(3 * time.Second))
			s.register.isClientPaused = false
			fault.inject(s, nodes)
		}
	}
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount/3; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) { runSimulation(t, seed, func(s *simulation) { s.injectFaults(faults) }) })
	}
}
