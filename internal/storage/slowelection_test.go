package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowSyncLatency exceeds Raft's longest election timeout, and the time after which a disk counts as stalled.
const slowSyncLatency = 3 * time.Second

func (s *simulation) setMinSyncLatency(latency time.Duration, nodes ...*simulatedNode) {
	for _, node := range nodes {
		node.minSyncLatency = latency
	}
}

func (s *simulation) waitUntilFirstNodeLeads() {
	s.waitUntilConverged()
	s.runUntil("node 1 leads", progressTimeout, s.nodes[0].getReplica().isReadyLeader)
}

// Node 2 campaigns first, so its slow disk delays the vote of the candidate, and that of node 3 the vote of the voter.
func TestOneElectionEndsAlthoughVotesSyncSlowly(t *testing.T) {
	for _, slowIndexes := range [][]int{{1}, {2}, {1, 2}} {
		t.Run(fmt.Sprint("slow_indexes=", slowIndexes), func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation) {
				s.waitUntilFirstNodeLeads()
				s.register.isClientPaused = true
				s.runForDuration(time.Second)
				for _, index := range slowIndexes {
					s.setMinSyncLatency(slowSyncLatency, s.nodes[index])
				}
				term := s.nodes[0].getStatus().Term
				s.crashNodes(s.nodes[0])
				s.runUntil("node 2 leads", 2*slowSyncLatency, func() bool { return s.nodes[1].getStatus().Leader == 2 })
				s.runForDuration(time.Second)
				require.Equal(s.t, term+1, s.nodes[1].getStatus().Term)
				s.register.isClientPaused = false
				s.waitForWrite(progressTimeout)
			})
		})
	}
}

func TestCandidateRepeatsAnElectionWhoseVoteWasLost(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilFirstNodeLeads()
		s.register.isClientPaused = true
		s.runForDuration(time.Second)
		term := s.nodes[0].getStatus().Term
		s.crashNodes(s.nodes[0])
		s.runUntil("node 2 is a candidate", progressTimeout, func() bool { return s.nodes[1].getStatus().Term > term })
		s.blockLinks(s.nodes[2:], s.nodes)
		s.runForDuration(time.Second)
		s.network.blockedLinks = nil
		s.nodes[2].incarnation.closeDeadlineTick = 1 << 62 // It no longer campaigns.
		s.runUntil("node 2 leads", 2*time.Second, func() bool { return s.nodes[1].getStatus().Leader == 2 })
		s.restartNodes(s.nodes[2])
		s.register.isClientPaused = false
	})
}

func TestLeaderWithASlowDiskHandsOverOnlyToAFasterOne(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilFirstNodeLeads()
		term := s.nodes[0].getStatus().Term
		s.setMinSyncLatency(slowSyncLatency, s.nodes[0])
		s.setMinSyncLatency(slowSyncLatency-10*simulatedTick, s.nodes[1:]...)
		s.runForDuration(10 * slowSyncLatency)
		require.Equal(s.t, term, s.nodes[0].getStatus().Term)
		require.Zero(s.t, s.nodes[0].getReplica().leadership.handoverTick)

		s.setMinSyncLatency(0, s.nodes[2])
		s.runUntil("node 3 leads", 4*slowSyncLatency, func() bool { return s.nodes[2].getStatus().Leader == 3 })
	})
}
