package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/raftlog"
)

// resumeLeadership makes a resumed follower lead in its current term again, and append entryCount entries that its original never had.
func (r *replica) resumeLeadership(s *simulation, entryCount int) {
	t := s.t
	s.history.hasResumedLeader = true
	self, voter, term := r.incarnation.config.NodeID, r.peers[0].session.peer, r.log.term
	r.writeUpdate(raftlog.Update{HardState: &raftpb.HardState{Term: new(term - 1)}})
	r.startRaft()
	require.NoError(t, r.raft.Campaign())
	for _, messageType := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		for _, from := range []NodeID{self, voter} {
			r.stepRaft(&raftpb.Message{Type: &messageType, From: &from, To: &self, Term: &term})
		}
	}
	for range entryCount - 1 { // Raft has appended the first.
		require.NoError(t, r.raft.Propose(nil))
	}
	r.processReady()
}

func TestLeaderFromAMemorySnapshotReusesNoIndex(t *testing.T) {
	for _, peerRestart := range []string{"none", "in the same term", "after an election"} {
		for _, entryCount := range []int{1, 100} { // The resumed log is shorter or longer than the original.
			t.Run(fmt.Sprintf("peer restart %s, %d entries", peerRestart, entryCount), func(t *testing.T) {
				runSimulation(t, 0, func(s *simulation) {
					s.waitUntilConverged()
					leader, peers := s.nodes[0], s.nodes[1:]
					require.True(s.t, leader.getStatus().IsReadyLeader)
					resumeProcess := leader.takeMemorySnapshot()
					for range 3 {
						s.waitForWrite(progressTimeout)
					}
					if s.partitionNodes(s.nodes[:1], peers); peerRestart == "after an election" {
						s.runForDuration(2 * time.Second)
					}
					leader.crashProcess()
					s.runForDuration(simulatedTick) // The frames in flight would reveal the snapshot.
					resumeProcess()
					resumed := leader.incarnation
					leader.runStep(func() { leader.getReplica().resumeLeadership(s, entryCount) })
					if s.runForDuration(simulatedTick); peerRestart != "none" {
						s.restartNodes(peers...)
					}
					s.waitUntilConverged()
					require.Error(s.t, resumed.lifetime.Err())
					s.runUntil("node 1 leads", progressTimeout, func() bool { return leader.getStatus().IsReadyLeader })
					s.waitForWrite(progressTimeout)
				})
			})
		}
	}
}

func TestDemotedLeaderFromAMemorySnapshotReusesNoIndex(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		leader, peers := s.nodes[0], s.nodes[1:]
		require.True(s.t, leader.getStatus().IsReadyLeader)
		resumeProcess := leader.takeMemorySnapshot()
		for range 3 {
			s.waitForWrite(progressTimeout)
		}
		s.partitionNodes(s.nodes[:1], peers)
		leader.crashProcess()
		s.runUntil("node 1 is demoted", progressTimeout, func() bool {
			return len(peers[0].getStatus().Configuration.Voters) == 2 && len(peers[1].getStatus().Configuration.Voters) == 2
		})
		s.waitForWrite(progressTimeout)
		s.restartNodes(peers...)
		s.runUntil("a peer leads", progressTimeout, func() bool { return peers[0].getStatus().IsReadyLeader || peers[1].getStatus().IsReadyLeader })
		resumeProcess()
		resumed := leader.getReplica()
		leader.runStep(func() { resumed.resumeLeadership(s, 1) })
		reusedIndex := resumed.log.last.Index
		s.removeFaults()
		s.runUntil("node 1 restarts or commits reusedIndex", progressTimeout, func() bool {
			return resumed.incarnation.lifetime.Err() != nil || resumed.commitIndex >= reusedIndex
		})
		require.Less(s.t, resumed.commitIndex, reusedIndex)
	})
}
