package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/rollback"
)

// TestSimulationOfRollbacks has its own faults, so that the seeds of TestSimulation keep theirs.
func TestSimulationOfRollbacks(t *testing.T) {
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runSimulation(t, seed, func(s *simulation) {
				s.injectRollbacks(s.rollBackAndLoseSecondDisk, s.resumeFromMemorySnapshot, s.resumeWithStoppedClock)
			})
		})
	}
}

func (s *simulation) injectRollbacks(faults ...func(voters []*simulatedNode)) {
	for _, injectFault := range faults {
		nodes := slices.Clone(s.nodes)
		s.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
		s.reassignShard(nodes)
		injectFault(s.selectConvergedVoters(nodes))
	}
}

// rollBackAndLoseSecondDisk checks that the shard either keeps every write or stays down. The first disk may have partly caught up.
func (s *simulation) rollBackAndLoseSecondDisk(voters []*simulatedNode) {
	s.copyDisks()
	s.partitionNodes(voters[:1], voters[1:])
	s.waitForWrite(progressTimeout)
	s.runUntilNextFault()
	s.copyDisks()
	s.waitForWrite(progressTimeout)
	s.replaceDisk(voters[1], s.random.IntN(2))
	s.network.blockedLinks, s.network.isLossy = nil, s.random.IntN(2) == 0
	s.runForDuration(s.drawDuration(time.Millisecond << s.random.IntN(11)))
	s.replaceDisk(voters[2], s.random.IntN(3)-1)
	s.runForDuration(s.drawDuration(time.Millisecond << s.random.IntN(13)))
	s.restartNodes(voters[:s.random.IntN(4)]...)
	s.acceptLossIfBlocked(true)
}

// resumeFromMemorySnapshot checks that a lagging replica, which has had later frames from the resumed process, forms no quorum with it.
func (s *simulation) resumeFromMemorySnapshot(voters []*simulatedNode) {
	resumeProcess := voters[1].takeMemorySnapshot()
	s.restartNodes(voters[:s.random.IntN(2)]...)
	s.runForDuration(3 * maxFrameIntervalTicks * simulatedTick)
	s.network.isLossy = s.random.IntN(2) == 0
	s.partitionNodes(voters[:1], voters[1:])
	s.waitForWrite(progressTimeout)
	s.partitionNodes(voters[2:], s.nodes)
	s.blockLinks(voters[1:2], s.nodes)
	s.runForDuration(s.drawDuration(time.Second))
	resumeProcess()
	s.partitionNodes(voters[2:], s.nodes)
	s.runForDuration(5 * time.Second)
}

// resumeWithStoppedClock checks that a replica which has been cut off since the snapshot forms no quorum with the resumed process either.
// If that has led, it gives the replica entries at used positions.
func (s *simulation) resumeWithStoppedClock(voters []*simulatedNode) {
	resumed := voters[1]
	s.runForDuration(maxSimulatedDelay)
	s.waitUntilConverged()
	s.partitionNodes(voters[:1], voters[1:])
	resumeProcess, snapshotTime, wasLeader := resumed.takeMemorySnapshot(), time.Now(), resumed.getStatus().IsReadyLeader
	s.waitForWrite(progressTimeout)
	s.runForDuration(2*rollback.MaxClockLoss + s.drawDuration(time.Second))
	s.blockLinks(s.nodes, s.nodes)
	s.runForDuration(simulatedTick)
	resumeProcess()
	for _, session := range resumed.incarnation.sessions {
		if c := session.counter; c != nil {
			c.EditState(func(state *rollback.CounterState) { state.StartTime = state.StartTime.Add(time.Since(snapshotTime)) })
		}
	}
	if s.partitionNodes(voters[2:], s.nodes); wasLeader {
		resumed.runStep(func() { resumed.getReplica().resumeLeadership(s, 1+s.random.IntN(maxProposalsInFlight)) })
	}
	s.runForDuration(5 * time.Second)
}

// takeMemorySnapshot requires that the replica has synced its log. The returned function replaces the process by one
// that has the disk, the incarnation and the sessions of the snapshot, and is a follower that needs no recovery. Its clock has kept running.
func (n *simulatedNode) takeMemorySnapshot() (resumeProcess func()) {
	image, snapshot := n.disk.TakeImage(), &incarnation{sessions: map[NodeID]*peerSession{}}
	copySessions(snapshot, n.incarnation)
	return func() {
		n.crashProcess()
		n.disk.Restore(image)
		n.memory = nil
		n.startProcess()
		copySessions(n.incarnation, snapshot)
		n.simulation.history.resumedProcess, n.simulation.history.minTerms[n.incarnation] = n.incarnation, 0
		n.runStep(func() {
			n.getReplica().startRaft()
			n.getReplica().recovery.updateCaughtUp()
		})
	}
}

func copySessions(target, source *incarnation) {
	target.id = source.id
	for id, original := range source.sessions {
		if c, s := original.counter, target.getSession(id); c != nil {
			s.epoch, s.peerEpoch, s.peerIncarnation, s.isEstablished = original.epoch, original.peerEpoch, original.peerIncarnation, original.isEstablished
			s.counter = target.memoryMonitor.ReplaceCounter(id, s.peerIncarnation)
			s.counter.CounterState = c.CounterState
		}
	}
}

func TestTwoOldDisksNeedNoOperatorIfTheThirdHasAllTheirWrites(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		s.copyDisks()
		for _, imageIndex := range []int{0, -1} {
			s.waitUntilConverged()
			s.replaceDisk(s.nodes[0], 0)
			s.replaceDisk(s.nodes[1], imageIndex)
			s.waitForWrite(5 * time.Second)
		}
	})
}

func TestRollbackOfAllDisksIsReportedEvenAfterALaterReboot(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		s.copyDisks()
		s.waitUntilConverged()
		for _, node := range s.nodes {
			s.replaceDisk(node, 0)
		}
		s.requireNoLeader()
		s.rebootNodes(s.nodes...)
		s.requireNoLeader()
		require.True(s.t, s.nodes[0].getStatus().IsQuorumIncomplete)
		s.acceptLossIfBlocked(true)
	})
}

// No sync record shows that node 2 has an old disk. Node 3 has rejected an append, but remembers its commit index.
func TestLaggingReplicaRevealsACommitThatAllDisksLack(t *testing.T) {
	runSimulation(t, 4, func(s *simulation) {
		s.waitUntilConverged()
		s.copyDisks()
		s.partitionNodes(s.nodes[2:], s.nodes)
		s.waitForWrite(progressTimeout)
		s.runForDuration(2 * simulatedTick)
		s.removeFaults()
		lagging, expectedTick := s.nodes[2].getReplica(), s.nodes[2].incarnation.tickCount
		s.runUntil("node 3 receives an append", progressTimeout, func() bool { return lagging.appendTick >= expectedTick })
		s.blockLinks(s.nodes, s.nodes)
		s.replaceDisk(s.nodes[0], -1)
		s.nodes[1].memory = nil
		s.replaceDisk(s.nodes[1], 0)
		s.removeFaults()
		s.requireNoLeader()
		s.acceptLossIfBlocked(true)
	})
}

func TestRebuildContinuesAfterAPauseWhileTheOtherFollowerIsDown(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		require.True(s.t, s.nodes[0].getStatus().IsReadyLeader)
		s.replaceDisk(s.nodes[2], -1)
		s.runUntil("node 3 follows node 1", progressTimeout, func() bool { return s.nodes[2].getStatus().Leader == 1 })
		s.crashNodes(s.nodes[1])
		s.partitionNodes(s.nodes[2:], s.nodes)
		s.runForDuration(3 * time.Second)
		require.True(s.t, s.nodes[2].getStatus().IsIncomplete && !s.nodes[0].getStatus().IsReadyLeader)
		s.network.blockedLinks = nil
		s.waitForWrite(5 * time.Second)
	})
}

func TestDamagedStateIsNotRetainedWhileAVoterOfTwoIsCurrent(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.demoteThirdNode()
		s.replaceDisk(s.nodes[1], -1)
		s.waitForWrite(progressTimeout)
		s.replaceDisk(s.nodes[2], -1)
		s.waitUntilConverged()
		require.False(s.t, s.nodes[1].incarnation.shouldRetainDamagedState || s.nodes[2].incarnation.shouldRetainDamagedState)

		s.demoteThirdNode()
		s.replaceDisk(s.nodes[0], -1)
		s.replaceDisk(s.nodes[1], -1)
		s.acceptLossIfBlocked(true)
		require.True(s.t, s.nodes[1].incarnation.shouldRetainDamagedState)
	})
}
