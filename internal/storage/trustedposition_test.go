package storage

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
)

// intactMajorityTimeout is the promised time until an intact majority serves.
const intactMajorityTimeout = 5 * time.Second

// switchAssumption acts as `node configure`: it returns once every running replica has synced the setting.
func (s *simulation) switchAssumption(isEnabled bool) {
	s.placement.Version++
	s.placement.AssumesNoDiskRollback = isEnabled
	s.deliverPlacement(s.nodes)
	s.waitForAssumption()
}

func (s *simulation) waitForAssumption() {
	s.runUntil("the replicas have stored the setting", progressTimeout, func() bool {
		return !slices.ContainsFunc(s.nodes, func(node *simulatedNode) bool {
			return node.getReplica() != nil && node.getStatus().AssumesNoDiskRollback != s.placement.AssumesNoDiskRollback
		})
	})
	s.waitForWrite(progressTimeout)
}

func runWithoutDiskRollback(t *testing.T, seed uint64, scenario func(*simulation)) {
	runSimulation(t, seed, func(s *simulation) {
		s.switchAssumption(true)
		s.waitUntilConverged()
		scenario(s)
	})
}

// listFaultsWithoutRollback replaces the faults that restore more than one disk image.
func listFaultsWithoutRollback() []simulatedFault {
	faults := slices.DeleteFunc(slices.Clone(simulatedFaults), func(fault simulatedFault) bool {
		return strings.HasPrefix(fault.name, "lose ") || strings.HasPrefix(fault.name, "roll back ")
	})
	return append(faults,
		simulatedFault{"erase one disk", 5, (*simulation).eraseOneDisk},
		simulatedFault{"reboot with a wrong or damaged disk", 6, (*simulation).rebootWithWrongDisk},
		simulatedFault{"leave a lagging replica and a wrong or damaged disk", 3, (*simulation).leaveLaggingReplicaAndWrongDisk},
		simulatedFault{"leave an intact majority", 5, (*simulation).leaveIntactMajority},
		simulatedFault{"restore an image while the setting is off", 2, (*simulation).restoreImageBetweenSwitches})
}

func TestSimulationWithoutDiskRollback(t *testing.T) {
	for seed := *firstSimulationSeed; seed < *firstSimulationSeed+*simulationSeedCount/2; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runWithoutDiskRollback(t, seed, func(s *simulation) { s.injectFaults(listFaultsWithoutRollback()) })
		})
	}
}

func (s *simulation) eraseOneDisk(nodes []*simulatedNode) {
	s.replaceDisk(s.selectDataLossNode(nodes), -1)
}

// rebootWithWrongDisk keeps the record directory, unless it replaces the whole machine.
func (s *simulation) rebootWithWrongDisk(nodes []*simulatedNode) {
	node := s.selectDataLossNode(nodes)
	s.crashNodes(node)
	switch node.memory = nil; s.random.IntN(3) {
	case 0:
		s.replaceDisk(node, s.random.IntN(len(node.images)))
	case 1:
		s.swapMachine(node)
	default:
		node.damageLogTail()
		node.startProcess()
	}
}

func (s *simulation) leaveLaggingReplicaAndWrongDisk(nodes []*simulatedNode) {
	voters := s.selectConvergedVoters(nodes)
	s.partitionNodes(voters[2:], s.nodes)
	s.waitForWrite(progressTimeout)
	s.partitionNodes(voters[1:2], s.nodes)
	s.rebootWithWrongDisk(voters)
	s.runForDuration(s.drawDuration(intactMajorityTimeout))
}

// leaveIntactMajority takes two minorities out of service without a gap, and reboots any of the other voters.
func (s *simulation) leaveIntactMajority(nodes []*simulatedNode) {
	s.removeFaults()
	s.waitForAssumption()
	voters := s.selectConvergedVoters(nodes)
	minorityCount := len(voters) / 2
	s.partitionNodes(voters[minorityCount+1:], s.nodes)
	s.runForDuration(s.drawDuration(time.Millisecond << s.random.IntN(16)))
	s.partitionNodes(voters[:minorityCount], s.nodes)
	for _, node := range voters[minorityCount:] {
		if s.random.IntN(2) == 0 {
			s.rebootNodes(node)
		}
	}
	s.waitForWrite(intactMajorityTimeout)
}

// restoreImageBetweenSwitches enables the setting again although the restored disk may not have caught up.
func (s *simulation) restoreImageBetweenSwitches(nodes []*simulatedNode) {
	voters := s.selectConvergedVoters(nodes)
	s.switchAssumption(false)
	s.partitionNodes(voters[1:2], s.nodes)
	s.waitForWrite(progressTimeout)
	s.partitionNodes(voters[2:3], s.nodes)
	s.dataLossNode = voters[0]
	s.replaceDisk(voters[0], s.random.IntN(len(voters[0].images)))
	s.placement.Version++
	s.placement.AssumesNoDiskRollback = true
	s.deliverPlacement(nodes)
	s.runForDuration(s.drawDuration(intactMajorityTimeout))
}

func TestIntactMajorityServesAfterAPowerLoss(t *testing.T) {
	runWithoutDiskRollback(t, 0, func(s *simulation) {
		s.crashNodes(s.nodes...)
		s.rebootNodes(s.nodes[1:]...)
		s.waitForWrite(intactMajorityTimeout)
	})
}

func TestReturnedReplicaVotesWithoutALeader(t *testing.T) {
	runWithoutDiskRollback(t, 0, func(s *simulation) {
		s.partitionNodes(s.nodes[2:], s.nodes)
		s.runForDuration(10 * time.Second)
		s.partitionNodes(s.nodes[:1], s.nodes)
		s.waitForWrite(intactMajorityTimeout)
	})
}

// Node 2 misses the configuration that follows the rebuild of node 3.
func TestIntactMajorityServesAfterAPartitionDuringARebuild(t *testing.T) {
	runWithoutDiskRollback(t, 0, func(s *simulation) {
		s.runUntil("node 1 leads", progressTimeout, s.nodes[0].getReplica().isReadyLeader)
		s.dataLossNode = s.nodes[2]
		s.replaceDisk(s.nodes[2], -1)
		s.runUntil("node 3 has all reports", progressTimeout, func() bool { return s.nodes[2].getReplica().raft != nil })
		s.partitionNodes(s.nodes[1:2], s.nodes)
		s.runUntil("node 3 has caught up", progressTimeout, func() bool { return s.hasRecovered(s.nodes[2]) })
		s.runForDuration(intactMajorityTimeout)

		s.partitionNodes(s.nodes[:1], s.nodes)
		s.rebootNodes(s.nodes[1])
		s.waitForWrite(intactMajorityTimeout)
	})
}

func TestDeadVoterIsReplacedWithoutADemotion(t *testing.T) {
	runWithoutDiskRollback(t, 2, func(s *simulation) {
		s.crashNodes(s.nodes[2])
		s.placement.Version, s.placement.Shards = s.placement.Version+1, []Assignment{{Replicas: []NodeID{1, 2, 4}}}
		s.deliverPlacement(s.nodes)
		s.runUntil("node 3 is removed", progressTimeout, func() bool {
			require.Len(s.t, s.history.latest.Voters, 3)
			return findMember(s.history.latest, 3) == nil
		})
	})
}

// Nodes 2 and 3 take their floor from an uncommitted entry of node 1, which fails before it sends that entry.
func TestIntactReplicasDropTheFloorOfAFailedNode(t *testing.T) {
	runWithoutDiskRollback(t, 0, func(s *simulation) {
		leader := s.nodes[0].getReplica()
		s.runUntil("node 1 leads", progressTimeout, leader.isReadyLeader)
		s.crashNodes(s.nodes[1:]...)
		s.nodes[0].runStep(func() {
			require.NoError(s.t, leader.raft.Propose(nil))
			leader.markDirty()
		})
		s.runForDuration(3 * time.Second)
		s.rebootNodes(s.nodes[1:]...)
		second, third := s.nodes[1].getReplica(), s.nodes[2].getReplica()
		s.runUntil("both have joined", progressTimeout, func() bool { return second.raft != nil && third.raft != nil })
		s.crashNodes(s.nodes[0])
		require.False(s.t, second.recovery.IsCaughtUp || third.recovery.IsCaughtUp)
		s.waitForWrite(intactMajorityTimeout)
	})
}

// requireImageIsDistrusted commits a write on nodes 1 and 2, and then leaves only node 3 and the first image of both disks of node 2.
func (s *simulation) requireImageIsDistrusted() {
	s.waitUntilConverged()
	s.partitionNodes(s.nodes[2:], s.nodes)
	s.waitForWrite(progressTimeout)
	s.partitionNodes(s.nodes[:1], s.nodes)
	s.crashNodes(s.nodes[1])
	s.nodes[1].memory = nil
	s.nodes[1].recordDisk.Restore(s.nodes[1].recordImages[0])
	s.replaceDisk(s.nodes[1], 0)
	for range 2 { // The second start finds the configuration of node 3 on the disk.
		s.runForDuration(2 * time.Second)
		s.requireNoLeader()
		s.rebootNodes(s.nodes[1:]...)
	}
}

func TestImageFromBeforeTheSettingIsNotTrusted(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.waitUntilConverged()
		s.copyDisks()
		s.switchAssumption(true)
		s.requireImageIsDistrusted()
	})
}

func TestImageFromAnEarlierPeriodOfTheSettingIsNotTrusted(t *testing.T) {
	runWithoutClaims(t, 0, func(s *simulation) {
		s.copyDisks()
		s.switchAssumption(false)
		s.switchAssumption(true)
		s.requireImageIsDistrusted()
	})
}

func TestImageIsNotTrustedOnceANodeThatWasDownHasDisabledTheSetting(t *testing.T) {
	runWithoutDiskRollback(t, 0, func(s *simulation) {
		s.copyDisks()
		s.crashNodes(s.nodes[2])
		s.switchAssumption(false)
		s.runUntil("node 3 is demoted", progressTimeout, func() bool { return s.history.latest.HasTwoVoters() })
		s.nodes[2].startProcess()
		require.True(s.t, s.nodes[2].getStatus().AssumesNoDiskRollback)
		s.waitForAssumption()
		s.requireImageIsDistrusted()
	})
}

func TestSettingThatIsEnabledDuringAnOutageCoversBothVoters(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		s.demoteThirdNode()
		s.switchAssumption(true)
		s.rebootNodes(s.nodes[:2]...)
		s.waitForWrite(intactMajorityTimeout)
	})
}

func TestVolumeThatWasUnmountedAtAStartIsNotTrusted(t *testing.T) {
	runWithoutDiskRollback(t, 0, func(s *simulation) {
		s.copyDisks()
		s.replaceDisk(s.nodes[1], -1)
		s.requireImageIsDistrusted()
	})
}

func TestSettingChangesNoConfigurationBeforeTheUpgradeIsFinalized(t *testing.T) {
	runSimulationWithConfig(t, 0, func(config *Config) { config.VersionGate = &version.Gate{} }, func(s *simulation) {
		s.placement.Version, s.placement.AssumesNoDiskRollback = 1, true
		s.waitUntilConverged()
		s.runForDuration(time.Second)
		require.Zero(s.t, s.history.latest.Generation)
	})
}
