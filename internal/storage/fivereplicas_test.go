package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"jubilee.example/jubilee/internal/verify/testtier"
)

func runWithFiveReplicas(t *testing.T, seed uint64, scenario func(*simulation)) {
	runSimulationWithVoters(t, seed, []NodeID{1, 2, 3, 4, 5}, func(*Config) {}, scenario)
}

// selectFaultsOfFiveReplicas replaces the scripted faults of three replicas, most of which end in a forced configuration.
func selectFaultsOfFiveReplicas(mayRestoreImages bool) []simulatedFault {
	scriptedIndex := slices.IndexFunc(simulatedFaults, func(fault simulatedFault) bool { return fault.name == "restart during an outage" })
	faults := slices.DeleteFunc(slices.Clone(simulatedFaults[:scriptedIndex]), func(fault simulatedFault) bool { return fault.name == "lose one disk" })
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
	return append(faults, simulatedFault{"lose up to two disks", 6, loseTwoDisks}, simulatedFault{"isolate two", 5, isolateTwo})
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
	runWithFiveReplicas(t, 3, func(s *simulation) {
		s.waitUntilConverged()
		s.crashNodes(s.nodes[:2]...)
		s.waitForWrite(intactMajorityTimeout)
		s.runForDuration(20 * time.Second)
		require.Len(s.t, s.history.latest.Voters, 4, "every quorum must keep three disks")
		expected := []NodeID{3, 4, 5, 6, 7}
		s.placement = Placement{Version: 1, Shards: []Assignment{{Replicas: expected}}}
		s.deliverPlacement(s.nodes)
		s.runUntil("both nodes are replaced", progressTimeout, func() bool {
			return slices.Equal(s.history.latest.Voters, expected) && len(s.history.latest.Members) == len(expected)
		})
	})
}

func TestFiveReplicasAgreeOnTwoLazyFollowers(t *testing.T) {
	leader := newBusyReplicaOfGroup(2, 5, nil)
	for index, expected := range []bool{false, false, true, true} {
		follower := newBusyReplicaOfGroup(leader.peers[index].session.peer, 5, nil)
		response := encodeRaftMessage(0, &raftpb.Message{Type: raftpb.MsgAppResp.Enum()})
		require.Equal(t, expected, leader.canDelay(leader.peers[index], encodeRaftMessage(0, newAppend())), "peer %d", index)
		require.Equal(t, expected, follower.canDelay(follower.findPeer(2), response), "peer %d", index)
	}
}
