package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// forkLeaderLog commits three writes on node 1 and the nodes that are not in laggingNodes. It then blocks all links, and
// resumes node 1 from before those writes with entryCount other entries.
func (s *simulation) forkLeaderLog(entryCount int, laggingNodes ...*simulatedNode) {
	s.waitUntilConverged()
	leader := s.nodes[0]
	require.True(s.t, leader.getStatus().IsReadyLeader)
	s.partitionNodes(laggingNodes, s.nodes)
	resumeProcess := leader.takeMemorySnapshot()
	for range 3 {
		s.waitForWrite(progressTimeout)
	}
	s.register.isClientPaused = true
	s.runForDuration(2 * heartbeatTicks * simulatedTick)
	s.blockLinks(s.nodes, s.nodes)
	s.runForDuration(simulatedTick)
	resumeProcess()
	leader.runStep(func() { leader.getReplica().resumeLeadership(s, entryCount) })
	s.runForDuration(simulatedTick)
	s.register.isClientPaused = false
}

// truncateAppliedEntries does what a purge does to the log.
func (n *simulatedNode) truncateAppliedEntries() {
	n.runStep(func() {
		r := n.getReplica()
		require.NoError(n.simulation.t, r.applier.store.Flush())
		r.writeUpdate(raftlog.Update{Truncate: new(r.log.applied)})
	})
	n.simulation.runForDuration(simulatedTick)
}

// Each scenario ends with the checks of runSimulation: no acknowledged write is lost, and the replicas are equal.
func TestForkedLogOfAResumedLeaderIsDiscarded(t *testing.T) {
	for name, runScenario := range map[string]func(s *simulation, entryCount int){
		"leader restarts": func(s *simulation, entryCount int) {
			s.forkLeaderLog(entryCount)
			s.restartNodes(s.nodes[0])
		},
		"all reboot and one lags": func(s *simulation, entryCount int) {
			s.forkLeaderLog(entryCount, s.nodes[2])
			s.rebootNodes(s.nodes...)
		},
		"power fails at the detection": func(s *simulation, entryCount int) {
			s.forkLeaderLog(entryCount)
			s.copyDisks()
			s.removeFaults()
			s.runUntil("node 1 detects the snapshot", progressTimeout, func() bool { return s.history.resumedProcess.lifetime.Err() != nil })
			s.nodes[0].memory = nil
			s.replaceDisk(s.nodes[0], 0)
		},
		"peers truncate and reboot": func(s *simulation, entryCount int) {
			s.forkLeaderLog(entryCount)
			s.nodes[1].truncateAppliedEntries()
			s.nodes[2].truncateAppliedEntries()
			s.rebootNodes(s.nodes[1:]...)
		},
		"lagging peer restarts": func(s *simulation, entryCount int) {
			s.forkLeaderLog(entryCount, s.nodes[2])
			s.partitionNodes(s.nodes[:1], s.nodes[1:2])
			s.restartNodes(s.nodes[2])
			s.runUntil("node 3 joins or node 1 stops", progressTimeout, func() bool {
				return s.nodes[2].getReplica().raft != nil || s.history.resumedProcess.lifetime.Err() != nil
			})
			require.Error(s.t, s.history.resumedProcess.lifetime.Err())
		},
		"lagging peer catches up and leads": func(s *simulation, entryCount int) {
			s.forkLeaderLog(entryCount, s.nodes[2])
			s.partitionNodes(s.nodes[:1], s.nodes)
			s.waitForWrite(progressTimeout)
			s.partitionNodes(s.nodes[1:2], s.nodes)
			s.runForDuration(3 * time.Second)
		},
	} {
		for _, entryCount := range []int{1, 3, 100} { // The resumed log is shorter than the original, as long, or longer.
			t.Run(fmt.Sprintf("%s, %d entries", name, entryCount), func(t *testing.T) {
				runSimulation(t, 0, func(s *simulation) { runScenario(s, entryCount) })
			})
		}
	}
}

// Raft would keep the follower's entries, because they have the same positions.
func TestForkedEntriesAreNotSkippedAsDuplicates(t *testing.T) {
	for name, deliverEntry := range map[string]func(sender, resumed *replica, entry *raftpb.Entry){
		"append": func(sender, resumed *replica, entry *raftpb.Entry) {
			message := encodeRaftMessage(0, &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), Term: new(entry.GetTerm() + 1), LogTerm: entry.Term, Index: new(entry.GetIndex() - 1), Entries: []*raftpb.Entry{entry},
			})
			sender.conflicts.attachSample(message)
			resumed.handleRaftMessage(resumed.peers[0], message)
		},
		"snapshot": func(sender, resumed *replica, entry *raftpb.Entry) {
			chunk := &storagepb.SnapshotChunk{Term: entry.GetTerm() + 1, State: &storagepb.ShardState{Applied: storagepb.EncodePosition(getEntryPosition(entry))}}
			(&outgoingChunk{chunk: chunk}).sendToPeer(sender, sender.peers[0])
			resumed.applier.receiver.handleChunk(resumed.peers[0], chunk)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 0, func(s *simulation) {
				s.forkLeaderLog(1)
				resumed, sender := s.nodes[0].getReplica(), s.nodes[1].getReplica()
				entries, err := sender.log.Entries(resumed.log.last.Index, resumed.log.last.Index+1, maxAppendBytes)
				require.NoError(s.t, err)
				s.nodes[0].runStep(func() { deliverEntry(sender, resumed, entries[0]) })
				require.Error(s.t, resumed.incarnation.lifetime.Err())
				s.runForDuration(2 * simulatedTick) // The blocked link drops the sender's frame.
			})
		})
	}
}

// replicateForkedLog gives node 3 the entries of the resumed leader, which does not hear the acknowledgments.
func (s *simulation) replicateForkedLog() {
	s.forkLeaderLog(maxProposalsInFlight, s.nodes[2])
	leader, lagging := s.nodes[0].getReplica(), s.nodes[2].getReplica()
	entries, err := leader.log.Entries(lagging.log.last.Index+1, leader.log.last.Index+1, maxAppendBytes)
	require.NoError(s.t, err)
	s.nodes[2].runStep(func() { lagging.writeUpdate(raftlog.Update{Entries: entries}) })
	s.runUntil("node 3 has synced", progressTimeout, func() bool { return len(lagging.unsynced) == 0 })
}

func TestForkedLogOfTwoVotersYieldsToAKnownCommit(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.replicateForkedLog()
		s.restartNodes(s.nodes...)
	})
}

func TestConflictingLogsWithoutAKnownCommitWaitForAnOperator(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.replicateForkedLog()
		s.rebootNodes(s.nodes...)
		s.removeFaults()
		s.requireNoLeader()
		require.True(s.t, slices.ContainsFunc(s.nodes[1].getReplica().peers, func(peer *replicaPeer) bool { return peer.isConflictLogged }))
		s.replaceDisk(s.nodes[2], -1)
		s.acceptLossIfBlocked(false)
	})
}
