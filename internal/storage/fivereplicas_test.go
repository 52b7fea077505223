package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"

	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

func listUnscriptedFaults() []simulatedFault {
	scriptedIndex := slices.IndexFunc(simulatedFaults, func(fault simulatedFault) bool { return fault.name == "restart during an outage" })
	return slices.Clone(simulatedFaults[:scriptedIndex])
}

func runWithFiveReplicas(t *testing.T, seed uint64, scenario func(*simulation)) {
	runSimulationWithVoters(t, seed, []NodeID{1, 2, 3, 4, 5}, func(*Config) {}, scenario)
}

// selectFaultsOfFiveReplicas replaces the scripted faults of three replicas.
func selectFaultsOfFiveReplicas(mayRestoreImages bool) []simulatedFault {
	faults := slices.DeleteFunc(listUnscriptedFaults(), func(fault simulatedFault) bool { return fault.name == "lose one disk" })
	var lostNodes []*simulatedNode
	loseTwoDisks := func(s *simulation, nodes []*simulatedNode) {
		lostNodes = slices.DeleteFunc(lostNodes, s.hasRecovered)
		lostNodes = append(lostNodes, nodes[:2-len(lostNodes)]...)
		for _, node := range lostNodes[s.random.IntN(2):] {
			imageIndex := -1
			if mayRestoreImages && s.random.IntN(3) > 0 {
				imageIndex = s.random.IntN(len(node.images))
			}
			if s.random.IntN(2) == 0 {
				node.memory = nil
			}
			s.replaceDisk(node, imageIndex)
		}
	}
	isolateTwo := func(s *simulation, nodes []*simulatedNode) { s.partitionNodes(nodes[:2], nodes[2:]) }
	faults = append(faults, simulatedFault{"lose up to two disks", 6, loseTwoDisks}, simulatedFault{"isolate two", 5, isolateTwo})
	if !mayRestoreImages {
		return faults
	}
	return append(faults,
		simulatedFault{"restart during an outage of two", 2, (*simulation).restartDuringOutageOfTwo},
		simulatedFault{"roll back two disks beside a silent node", 2, (*simulation).rollBackTwoBesideSilentNode},
		simulatedFault{"fence two running nodes", 1, (*simulation).fenceTwoRunningNodes},
		simulatedFault{"return a given-up disk of five", 2, (*simulation).returnGivenUpDiskOfFive})
}

// restartDuringOutageOfTwo checks that two nodes that have been down for 10 s delay no restart or rebuild of the others.
func (s *simulation) restartDuringOutageOfTwo(nodes []*simulatedNode) {
	s.removeFaults()
	s.runForDuration(maxSimulatedDelay) // A late message of a node would restart its timeout.
	voters := s.selectConvergedVoters(nodes)
	s.copyDisks()
	s.crashNodes(voters[:2]...)
	s.runForDuration(10 * time.Second)
	for _, node := range voters[3+s.random.IntN(3):] {
		s.replaceDisk(node, []int{-1, len(node.images) - 1}[s.random.IntN(2)])
	}
	s.rebootNodes(voters[2+s.random.IntN(3):]...)
	s.waitForWrite(5 * time.Second)
	s.waitUntilConverged()
}

// rollBackTwoBesideSilentNode leaves writes only on a silent node. To the others, that is a power loss after which it does not return.
func (s *simulation) rollBackTwoBesideSilentNode(nodes []*simulatedNode) {
	voters := s.selectConvergedVoters(nodes)
	s.partitionNodes(voters[:2], s.nodes)
	s.runForDuration(s.drawDuration(time.Millisecond << s.random.IntN(15)))
	s.copyDisks()
	s.waitForWrite(progressTimeout)
	s.runForDuration(s.drawDuration(time.Millisecond << s.random.IntN(15)))
	s.partitionNodes(voters[2:3], s.nodes)
	for _, node := range voters[3:] {
		s.replaceDisk(node, len(node.images)-1)
	}
	s.rebootNodes(voters...)
	s.runForDuration(10 * time.Second)
	s.waitUntilConverged()
}

// fenceTwoRunningNodes checks that no write is lost if the operator gives up two nodes that still reach the forced voters.
func (s *simulation) fenceTwoRunningNodes(nodes []*simulatedNode) {
	voters := s.selectConvergedVoters(nodes)
	s.partitionNodes(voters[:1], voters[1:])
	s.runForDuration(s.drawDuration(4 * time.Second))
	s.forceConfiguration(voters[0], voters[1], voters[2])
	s.runForDuration(s.drawDuration(2 * time.Second))
	s.partitionNodes(voters[:1], voters[3:])
	s.runUntilNextFault()
	s.waitUntilConverged()
}

// abandonWritesOfFive gives up writes that only voters[2:] hold. It restarts voters[2] with an empty disk.
func (s *simulation) abandonWritesOfFive(voters []*simulatedNode) lostHost {
	s.crashNodes(voters[:2]...)
	for range 1 + s.random.IntN(40) {
		s.waitForWrite(progressTimeout)
	}
	s.crashNodes(voters[3:]...)
	require.NoError(s.t, voters[2].applier.store.Flush())
	host := s.replaceHost(voters[2])
	s.restartNodes(voters[:2]...)
	s.runUntilNextFault()
	s.forgetWrites()
	s.forceConfiguration(voters[0], voters[1], voters[2])
	return host
}

func (s *simulation) returnGivenUpDiskOfFive(nodes []*simulatedNode) {
	voters := s.selectConvergedVoters(nodes)
	host := s.abandonWritesOfFive(voters)
	s.runUntilNextFault()
	s.restoreHost(host)
	// Three given-up disks that reach only each other cannot know of the command.
	s.runUntil("the returned node knows of the command", progressTimeout, func() bool { return s.hasRecovered(voters[2]) })
	s.waitUntilConverged()
}

// toggleReplicaCount assigns five nodes instead of three, or three of the five, and tells some nodes.
func (s *simulation) toggleReplicaCount(nodes []*simulatedNode) {
	assigned := s.placement.Shards[0].Replicas
	var next []NodeID
	for _, node := range nodes {
		if slices.Contains(assigned, node.id) == (len(assigned) == maxReplicaCount) {
			next = append(next, node.id)
		}
	}
	if len(assigned) == maxReplicaCount {
		next, s.minReplicaCount = next[:defaultReplicaCount], defaultReplicaCount
	} else {
		next = slices.Concat(assigned, next[:2])
	}
	s.logEvent("assign nodes %v", next)
	s.placement.Version, s.placement.Shards = s.placement.Version+1, []Assignment{{Replicas: next}}
	s.deliverPlacement(nodes[s.random.IntN(2):])
}

// The faults are those that three replicas tolerate.
func TestSimulationOfReplicaCountChanges(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	faults := append(listUnscriptedFaults(), simulatedFault{"change the replica count", 10, (*simulation).toggleReplicaCount})
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount/2; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runWithFiveReplicas(t, seed, func(s *simulation) { s.injectFaults(faults) })
		})
	}
}

func TestReplicaCountChangesInOneStep(t *testing.T) {
	runWithFiveReplicas(t, 1, func(s *simulation) {
		for range 2 {
			s.waitUntilConverged()
			s.toggleReplicaCount(s.nodes)
		}
		s.waitUntilConverged()
		for _, c := range s.history.configurations {
			require.True(s.t, c.GetVoterSet().IsComplete(), "configuration %v", c)
		}
	})
}

func TestScriptedFaultsOfFiveReplicas(t *testing.T) {
	for _, fault := range selectFaultsOfFiveReplicas(true)[len(selectFaultsOfFiveReplicas(false)):] {
		for seed := range *simulationSeedCount / 4 {
			t.Run(fmt.Sprintf("%s/seed=%d", fault.name, seed), func(t *testing.T) {
				runWithFiveReplicas(t, seed, func(s *simulation) { fault.inject(s, slices.Clone(s.nodes)) })
			})
		}
	}
}

// Two of the three commit nothing, neither while the third is cut off nor when the leader resets its progress.
func TestThreeVotersOfFiveNeedEachOther(t *testing.T) {
	for name, reduceVoters := range map[string]func(*simulation){
		"demoted": func(s *simulation) { s.runForDuration(10 * time.Second) },
		"forced":  func(s *simulation) { s.forceConfiguration(s.nodes[0], s.nodes[1], s.nodes[2]) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFiveReplicas(t, 0, func(s *simulation) {
				s.waitUntilConverged()
				s.crashNodes(s.nodes[3:]...)
				reduceVoters(s)
				for _, node := range s.nodes[:3] {
					s.waitForWrite(progressTimeout)
					require.Equal(s.t, []NodeID{1, 2, 3}, s.history.latest.Voters)
					s.partitionNodes([]*simulatedNode{node}, s.nodes)
					for _, other := range s.nodes[:3] {
						write := kv.Operation{Kind: kv.CompareAndSwap, Key: fmt.Sprint(node.id), Value: []byte{1}}
						other.runStep(func() { other.submitOperation(write, func(kv.Result) {}) })
					}
					s.runForDuration(100 * time.Millisecond) // checkDurability fails if two voters commit.
					s.network = simulatedNetwork{}
					s.restartNodes(node)
				}
			})
		})
	}
}

func TestTwoEmptyDisksOfFiveNeedNoPlacementTable(t *testing.T) {
	runWithFiveReplicas(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		s.crashNodes(s.nodes[3:]...)
		s.runForDuration(10 * time.Second)
		s.replaceDisk(s.nodes[0], -1)
		s.replaceDisk(s.nodes[1], -1)
		s.nodes[0].isPlacementCurrent, s.nodes[1].isPlacementCurrent = false, false
		s.waitForWrite(5 * time.Second)
	})
}

func TestForcedConfigurationOfFiveReplicasNeedsThreeVoters(t *testing.T) {
	runWithFiveReplicas(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		request := ForcedConfiguration{ExpectedGeneration: s.history.latest.Generation, SecondVoter: 2}
		require.ErrorContains(s.t, s.nodes[0].incarnation.forceConfiguration(request), "ThirdVoter is 0")
	})
}

// Nodes 2 and 3 lag, and lose the source of their copy. The operator must be able to accept that loss too.
func TestLossOfTheOnlyDiskOfAForcedConfigurationIsReported(t *testing.T) {
	runWithFiveReplicas(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		s.partitionNodes(s.nodes[1:3], s.nodes)
		s.waitForWrite(progressTimeout)
		s.waitForWrite(progressTimeout)
		s.crashNodes(s.nodes[3:]...)
		s.network = simulatedNetwork{}
		s.blockLinks(s.nodes[1:3], s.nodes[:1])
		s.forceConfiguration(s.nodes[0], s.nodes[1], s.nodes[2])
		s.runForDuration(time.Second)
		s.network = simulatedNetwork{}
		s.replaceHost(s.nodes[0])
		s.runUntil("node 1 reports the loss", progressTimeout, func() bool { return s.nodes[0].getStatus().IsQuorumIncomplete })
		s.forgetWrites()
		s.forceConfiguration(s.nodes[1], s.nodes[0], s.nodes[2])
		s.waitForWrite(progressTimeout)
	})
}

// The candidate has the vote of an empty disk. The original of that disk returns with later commits before the last vote arrives.
func TestVoteOfAReplacedDiskElectsNoLeaderOfAForcedConfiguration(t *testing.T) {
	runWithFiveReplicas(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		s.abandonWritesOfFive(s.nodes)
		var candidate *replica
		s.runUntil("a voter campaigns", progressTimeout, func() bool {
			candidate = s.nodes[0].getReplica()
			if candidate.raft == nil || candidate.raft.BasicStatus().RaftState != raft.StateCandidate {
				candidate = s.nodes[1].getReplica()
			}
			return candidate.raft != nil && candidate.raft.BasicStatus().RaftState == raft.StateCandidate
		})
		candidate.handlePeerRestart(3)
		require.Equal(s.t, raft.StateFollower, candidate.raft.BasicStatus().RaftState)
	})
}

func TestSimulationOfFiveReplicas(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount/2; seed++ {
		t.Run(fmt.Sprintf("default/seed=%d", seed), func(t *testing.T) {
			runWithFiveReplicas(t, seed, func(s *simulation) { s.injectFaults(selectFaultsOfFiveReplicas(true)) })
		})
		t.Run(fmt.Sprintf("no disk rollback/seed=%d", seed), func(t *testing.T) {
			runWithFiveReplicas(t, seed, func(s *simulation) {
				s.switchAssumption(true)
				s.injectFaults(append(selectFaultsOfFiveReplicas(false),
					simulatedFault{"leave an intact majority", 5, (*simulation).leaveIntactMajority}))
			})
		})
	}
}

func TestFiveReplicasServeWithoutTwoNodesAndReplaceThem(t *testing.T) {
	for _, assumesNoDiskRollback := range []bool{false, true} {
		runWithFiveReplicas(t, 3, func(s *simulation) {
			s.switchAssumption(assumesNoDiskRollback)
			s.waitUntilConverged()
			s.crashNodes(s.nodes[:2]...)
			s.waitForWrite(intactMajorityTimeout)
			s.runForDuration(20 * time.Second)
			for _, assigned := range [][]NodeID{{2, 3, 4, 5, 6}, {3, 4, 5, 6, 7}} {
				s.placement.Version, s.placement.Shards = s.placement.Version+1, []Assignment{{Replicas: assigned}}
				s.deliverPlacement(s.nodes)
				s.runUntil("the new node votes", progressTimeout, func() bool { return isFullVoter(s.history.latest, assigned[4]) })
			}
			s.runUntil("both dead nodes are removed", progressTimeout, func() bool { return len(s.history.latest.Members) == 5 })
		})
	}
}

func TestFiveReplicasHaveTwoLazyFollowers(t *testing.T) {
	leader := newBusyReplicaOfGroup(2, 5)
	for index, expected := range []bool{false, false, true, true} {
		require.Equal(t, expected, leader.peers[index].isLazy(leader), "peer %d", index)
	}
}
