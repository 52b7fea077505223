package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

// demoteThirdNode crashes node 3, and waits until the other two have stored its demotion.
func (s *simulation) demoteThirdNode() {
	s.waitUntilConverged()
	s.crashNodes(s.nodes[2])
	s.runForDuration(10 * time.Second)
	require.Equal(s.t, []NodeID{1, 2}, s.history.latest.Voters)
}

// requireNoLeader runs for a minute of simulated time.
func (s *simulation) requireNoLeader() {
	s.runForDuration(time.Second)
	expectedCount := len(s.history.leaders)
	s.runForDuration(time.Minute)
	require.Len(s.t, s.history.leaders, expectedCount, "terms with a leader")
	require.False(s.t, slices.ContainsFunc(s.nodes, func(node *simulatedNode) bool { return node.getStatus().Role == RoleLeader }))
}

func TestTwoReplicasRestartWhileTheThirdIsDown(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.demoteThirdNode()
		for _, nodes := range [][]*simulatedNode{s.nodes[:1], s.nodes[1:2], s.nodes[:2]} {
			s.restartNodes(nodes...)
			s.waitForWrite(5 * time.Second)
		}
		s.replaceDisk(s.nodes[0], -1)
		s.waitForWrite(5 * time.Second)
	})
}

func TestOldCopiesFromADemotionWaitForTheThirdReplica(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.demoteThirdNode()
		s.copyDisks()
		s.waitUntilConverged()
		s.crashNodes(s.nodes...)
		s.replaceDisk(s.nodes[0], 0)
		s.replaceDisk(s.nodes[1], 0)
		s.requireNoLeader()
		s.restartNodes(s.nodes[:2]...)
		s.requireNoLeader()
		require.Equal(s.t, []NodeID{3}, s.nodes[0].getStatus().WaitingFor)
	})
}

// Node 3 has caught up as a learner, but is not promoted yet, so the generation has not changed. After
// its restart it no longer knows that its last entries are committed.
func TestOldCopiesStayDownIfALearnerHasALaterEntry(t *testing.T) {
	runSimulation(t, 4, func(s *simulation) {
		s.demoteThirdNode()
		s.copyDisks()
		s.waitForWrite(progressTimeout)
		s.register.isClientPaused = true
		s.removeFaults()
		s.runUntil("node 3 has synced all entries", progressTimeout, func() bool { return s.nodes[2].getReplica().synced == s.nodes[0].getReplica().log.last })
		require.Equal(s.t, []NodeID{1, 2}, s.history.latest.Voters)
		s.crashNodes(s.nodes...)
		s.replaceDisk(s.nodes[0], 0)
		s.replaceDisk(s.nodes[1], 0)
		s.rebootNodes(s.nodes...)
		s.register.isClientPaused = false
		s.requireNoLeader()
		require.True(s.t, s.nodes[0].getStatus().IsIncomplete && s.nodes[1].getStatus().IsIncomplete)
		s.acceptLossIfBlocked(false)
	})
}

// The voters have slow disks, so node 3 would sync an entry before them. No disk is old, so the shard must serve without an operator.
func TestPowerLossJustBeforeAPromotionNeedsNoOperator(t *testing.T) {
	runSimulation(t, 4, func(s *simulation) {
		s.demoteThirdNode()
		s.removeFaults()
		s.nodes[0].syncLatency, s.nodes[1].syncLatency = time.Second, time.Second
		leader, learner := s.nodes[0].getReplica(), s.nodes[2].getReplica()
		s.runUntil("node 3 lacks only unsynced entries", progressTimeout, func() bool {
			return learner.synced.Index >= leader.synced.Index && leader.log.last.Index > leader.synced.Index
		})
		s.runForDuration(20 * time.Millisecond)
		require.Equal(s.t, []NodeID{1, 2}, s.history.latest.Voters)
		require.Greater(s.t, leader.log.last.Index, max(leader.synced.Index, s.nodes[1].getReplica().synced.Index))
		s.removeFaults()
		s.rebootNodes(s.nodes...)
		s.waitForWrite(5 * time.Second)
	})
}

// returnLearnerAndStopFollower copies the disks during a demotion, starts node 3, and crashes node 2. It returns the leader,
// which has an entry that node 2 lacks.
func (s *simulation) returnLearnerAndStopFollower() *simulatedNode {
	s.demoteThirdNode()
	s.copyDisks()
	s.waitForWrite(progressTimeout)
	leader, follower := s.nodes[0], s.nodes[1]
	require.Equal(s.t, RoleLeader, leader.getStatus().Role)
	s.nodes[2].startProcess()
	s.runUntil("node 3 joins", progressTimeout, func() bool { return s.nodes[2].getReplica().raft != nil })
	s.crashNodes(follower)
	leader.runStep(func() { s.startWrite(leader, 0, 0) })
	s.runForDuration(2 * time.Second)
	require.Equal(s.t, []NodeID{1, 2}, s.history.latest.Voters)
	require.Greater(s.t, leader.getReplica().synced.Index, s.history.syncedPositions[follower.id].Index)
	return leader
}

func TestUncommittedEntryDoesNotMarkARebootedVoterAsLost(t *testing.T) {
	for name, imageIndex := range map[string]int{"empty disk": -1, "old disk": 0} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 4, func(s *simulation) {
				leader, follower := s.returnLearnerAndStopFollower(), s.nodes[1]
				s.replaceDisk(leader, imageIndex)
				s.rebootNodes(follower)
				s.runForDuration(time.Second)
				require.False(s.t, follower.getStatus().IsIncomplete, "IsIncomplete of the intact voter")
				s.waitForWrite(5 * time.Second)
			})
		})
	}
}

// Node 3 returns while it is an outgoing voter. Node 2 crashes once the demotion is committed, and can lack the next entry.
func TestReturnDuringJointDemotionDoesNotMarkARebootedVoterAsLost(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runSimulation(t, seed, func(s *simulation) {
				leader, follower := s.nodes[0], s.nodes[1]
				s.waitUntilConverged()
				s.runUntil("node 1 leads", progressTimeout, func() bool { return leader.getStatus().IsReadyLeader })
				s.register.isClientPaused, follower.syncLatency = true, time.Second
				r := leader.getReplica()
				s.partitionNodes(s.nodes[2:3], s.nodes)
				s.runUntil("the configuration is joint", progressTimeout, func() bool { return r.configuration.IsJoint() })
				s.network.blockedLinks = nil
				s.runForDuration(50 * time.Millisecond)
				leader.runStep(func() {
					leader.submitOperation(kv.Operation{Kind: kv.CompareAndSwap, Key: "other", Value: []byte{1}}, func(kv.Result) {})
				})
				s.runUntil("the demotion is committed", progressTimeout, func() bool { return r.configuration.HasTwoVoters() })
				s.crashNodes(follower)
				s.runForDuration(2 * time.Second)
				s.replaceDisk(leader, -1)
				s.rebootNodes(follower)
				s.removeFaults()
				s.register.isClientPaused = false
				s.runForDuration(time.Second)
				require.False(s.t, follower.getStatus().IsIncomplete, "IsIncomplete of the intact voter")
				s.waitForWrite(5 * time.Second)
			})
		})
	}
}

// One voter stops at a random time of the demoted replica's return, and later reboots. The other one loses its data.
func TestSimulationOfOneLostDiskBesideALearner(t *testing.T) {
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runSimulation(t, seed, func(s *simulation) {
				s.demoteThirdNode()
				s.copyDisks()
				s.waitForWrite(progressTimeout)
				intactIndex := s.random.IntN(2)
				intact, other := s.nodes[intactIndex], s.nodes[1-intactIndex]
				s.nodes[s.random.IntN(3)].syncLatency = s.drawDuration(time.Millisecond << s.random.IntN(10))
				s.nodes[2].startProcess()
				s.runForDuration(s.drawDuration(time.Millisecond << s.random.IntN(10)))
				s.crashNodes(intact)
				s.runForDuration(s.drawDuration(3 * time.Second))
				s.replaceDisk(other, s.random.IntN(2)-1)
				s.rebootNodes(intact)
				s.restartNodes(s.nodes[2 : 2+s.random.IntN(2)]...)
			})
		})
	}
}

// The leader's first append to node 3 has committed entries and an uncommitted one.
func TestLearnerReceivesAllCommittedEntriesWhileAVoterIsDown(t *testing.T) {
	runSimulation(t, 4, func(s *simulation) {
		leader := s.returnLearnerAndStopFollower()
		require.Equal(s.t, leader.getReplica().getCommitIndex(), s.nodes[2].getReplica().log.last.Index)
	})
}

// Node 1 is an old copy from the demotion. Node 2 can tell that it has lost data, so the pair is not two intact replicas.
func TestIncompleteVoterAndRestartedVoterWaitForTheThirdReplica(t *testing.T) {
	for _, imageIndex := range []int{-1, 0} {
		runSimulation(t, 0, func(s *simulation) {
			s.waitUntilConverged()
			s.copyDisks()
			s.demoteThirdNode()
			s.copyDisks()
			s.waitUntilConverged()
			s.crashNodes(s.nodes...)
			s.replaceDisk(s.nodes[0], 1)
			s.replaceDisk(s.nodes[1], imageIndex)
			s.requireNoLeader()
			require.Equal(s.t, []NodeID{3}, s.nodes[0].getStatus().WaitingFor)
		})
	}
}

func TestVoterThatReachesOnlyAFollowerKeepsItsVote(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		require.True(s.t, s.nodes[0].getStatus().IsReadyLeader)
		s.partitionNodes(s.nodes[:1], s.nodes[2:])
		s.runForDuration(time.Minute)
		s.crashNodes(s.nodes[0])
		s.waitForWrite(3 * time.Second)
	})
}

func TestLeaderWithoutATableDemotesAndPromotesAVoter(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.placement.Version = 2
		s.demoteThirdNode()
		s.restartNodes(s.nodes...) // They forget the table.
		s.runUntil("node 3 votes", progressTimeout, func() bool { return s.nodes[2].getStatus().Role == RoleFollower })
		s.crashNodes(s.nodes[0])
		s.runForDuration(10 * time.Second)
		require.Equal(s.t, []NodeID{2, 3}, s.history.latest.Voters)
	})
}

// Node 3 is cut off and returns. Node 2 crashes before node 3 has been silent for DemotionTimeout, so nodes 1 and 3 must serve.
func TestShortOutageAndCrashLeaveAQuorum(t *testing.T) {
	for _, isLeaving := range []bool{false, true} {
		for _, crashDelay := range []time.Duration{1800 * time.Millisecond, 4 * time.Second, 5700 * time.Millisecond} {
			t.Run(fmt.Sprintf("leaving=%t/delay=%v", isLeaving, crashDelay), func(t *testing.T) {
				runSimulation(t, 2, func(s *simulation) {
					s.waitUntilConverged()
					s.runForDuration(10 * time.Second)
					require.True(s.t, s.nodes[0].getStatus().IsReadyLeader)
					s.partitionNodes(s.nodes[2:3], s.nodes)
					if isLeaving {
						s.placement = Placement{Version: 1, Shards: []Assignment{{Replicas: []NodeID{1, 2, 4}}}}
						s.deliverPlacement(s.nodes)
					}
					s.runForDuration(crashDelay)
					s.crashNodes(s.nodes[1])
					s.runForDuration(2 * time.Second)
					s.network.blockedLinks = nil
					s.runForDuration(3 * time.Second)
					s.waitForWrite(3 * time.Second)
				})
			})
		}
	}
}

// Node 3 runs, but has restarted and never joins Raft, because it cannot reach node 2.
func TestMoveDemotesALeavingVoterThatSendsNoRaftMessages(t *testing.T) {
	runSimulation(t, 2, func(s *simulation) {
		s.waitUntilConverged()
		s.partitionNodes(s.nodes[2:3], []*simulatedNode{s.nodes[1], s.nodes[3]})
		s.restartNodes(s.nodes[2])
		s.placement = Placement{Version: 1, Shards: []Assignment{{Replicas: []NodeID{1, 2, 4}}}}
		s.deliverPlacement(s.nodes)
		s.runUntil("node 4 votes", progressTimeout, func() bool { return slices.Equal(s.history.latest.Voters, []NodeID{1, 2, 4}) })
	})
}

func TestNodeThatReceivesNothingIsDemoted(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilFirstNodeLeads()
		s.blockLinks(s.nodes, s.nodes[2:])
		s.runForDuration(10 * time.Second)
		s.restartNodes(s.nodes[1])
		s.waitForWrite(5 * time.Second)
	})
}

func TestNodeThatReceivesOnlyFromTheOtherFollowerKeepsItsVote(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilFirstNodeLeads()
		s.blockLinks(s.nodes[:1], s.nodes[2:])
		s.runForDuration(20 * time.Second)
		require.Zero(s.t, s.history.latest.Generation)
	})
}
