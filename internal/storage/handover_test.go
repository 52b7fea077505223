package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// announceReturn makes node 2 the leader of a shard with requests, and runs until it has planned to return that to node 1.
func (s *simulation) announceReturn() {
	s.waitUntilConverged()
	isAnnounced, config := false, s.nodes[1].incarnation.config
	config.OnHandoverPlanned = func(int) { isAnnounced = true }
	config.TakeRequestCount, config.MinBalancedRate = func(int) uint64 { return 1 }, 1000
	s.nodes[0].runStep(func() { s.nodes[0].getReplica().handovers.startHandover(2) })
	s.runUntil("node 2 announces a handover", progressTimeout, func() bool { return isAnnounced })
}

func TestLeaderServesBetweenTheAnnouncementAndTheHandover(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.announceReturn()
		s.runForDuration((noticeTicks - 2) * simulatedTick)
		require.True(s.t, s.nodes[1].getStatus().IsReadyLeader)
		s.runUntil("node 1 leads", handoverTicks*simulatedTick, func() bool { return s.nodes[0].getStatus().IsReadyLeader })
	})
}

func TestPlannedHandoverWaitsForTheAgentButNotForever(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.nodes[1].incarnation.config.IsReadyForHandover = func(int) bool { return false }
		s.announceReturn()
		s.runForDuration((noticeTicks + maxReadinessTicks - 2) * simulatedTick)
		require.True(s.t, s.nodes[1].getStatus().IsReadyLeader)
		s.runUntil("node 1 leads", handoverTicks*simulatedTick, func() bool { return s.nodes[0].getStatus().IsReadyLeader })
	})
}

func TestPlannedHandoverToASilentReplicaIsCanceled(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.announceReturn()
		s.crashNodes(s.nodes[0])
		s.runForDuration(2 * time.Second)
		require.Zero(s.t, s.nodes[1].getReplica().leadership.handoverTick)
	})
}

func TestClosingLeaderWaitsUntilItKnowsItsSuccessor(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		leader := s.nodes[0]
		leader.runStep(leader.incarnation.startClosing)
		s.runUntil("node 1 may close", progressTimeout, leader.incarnation.isReadyToClose)
		require.Contains(s.t, []NodeID{2, 3}, leader.getStatus().Leader)
		s.crashNodes(leader)
	})
}
