package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/storagepb"
)

// machineImage holds both disks of a machine that is down.
type machineImage struct{ data, records faultfs.Image }

// swapMachine starts node on its former machine, or on a new one if there is none. The present one becomes the former.
func (s *simulation) swapMachine(node *simulatedNode) {
	s.logEvent("node %d restarts on another machine", node.id)
	s.crashNodes(node)
	next := node.formerMachine
	node.formerMachine, node.memory = &machineImage{node.disk.TakeImage(), node.recordDisk.TakeImage()}, nil
	node.disk.Wipe()
	if node.recordDisk.Wipe(); next != nil {
		node.disk.Restore(next.data)
		node.recordDisk.Restore(next.records)
	}
	node.startProcess()
}

// requireFormerMachineIsDistrusted commits a write on the leader and node 2, and then leaves only lagging and the former machine of node 2.
func (s *simulation) requireFormerMachineIsDistrusted(leader, lagging *simulatedNode) {
	s.partitionNodes([]*simulatedNode{lagging}, s.nodes)
	s.waitForWrite(progressTimeout)
	s.crashNodes(leader)
	s.swapMachine(s.nodes[1])
	s.network.blockedLinks = nil
	for range 2 {
		s.rebootNodes(s.nodes[1], lagging)
		s.requireNoLeader()
	}
}

// runWithoutClaims enables the setting after the first recovery, in which a replica would claim a disk.
func runWithoutClaims(t *testing.T, seed uint64, scenario func(*simulation)) {
	runSimulation(t, seed, func(s *simulation) {
		s.waitUntilConverged()
		s.switchAssumption(true)
		s.waitUntilConverged()
		scenario(s)
	})
}

func (s *simulation) waitUntilJoined(node *simulatedNode) {
	s.runUntil("the node has all reports", progressTimeout, func() bool { return node.getReplica().raft != nil })
}

// Node 3 gets no configuration after its report, and loses its unsynced writes at once.
func TestFormerMachineIsNotIntactBesideAVoterThatMissedTheRebuild(t *testing.T) {
	runWithoutClaims(t, 0, func(s *simulation) {
		s.waitUntilFirstNodeLeads()
		s.setMinSyncLatency(time.Second, s.nodes[2])
		s.swapMachine(s.nodes[1])
		s.waitUntilJoined(s.nodes[1])
		s.crashNodes(s.nodes[2])
		s.setMinSyncLatency(0, s.nodes[2])
		s.requireFormerMachineIsDistrusted(s.nodes[0], s.nodes[2])
	})
}

// Only the second report exposes the machine as a former one.
func TestReturnedMachineUsesNoReportFromBeforeItsClaim(t *testing.T) {
	runWithoutClaims(t, 0, func(s *simulation) {
		r := s.nodes[1].getReplica()
		r.recovery.IsCaughtUp, r.recovery.IsDiskVerified = false, true
		r.peers[0].report = &storagepb.StateReport{ExpectedDiskId: new(uint64(0))}
		require.False(s.t, r.disks.verifyReport(r.peers[1], &storagepb.StateReport{ExpectedDiskId: new(uint64(7))}))
		require.Nil(s.t, r.peers[0].report)
		s.restartNodes(s.nodes[1])
	})
}

func TestFormerMachineIsNotIntactBesideALaterVoter(t *testing.T) {
	runWithoutClaims(t, 2, func(s *simulation) {
		s.swapMachine(s.nodes[1])
		s.waitUntilConverged()
		s.runForDuration(time.Second)
		require.NotZero(s.t, findMember(s.history.latest, 2).DiskId)
		s.placement.Version, s.placement.Shards = s.placement.Version+1, []Assignment{{Replicas: []NodeID{1, 2, 4}}}
		s.waitUntilConverged()
		s.requireFormerMachineIsDistrusted(s.nodes[0], s.nodes[3])
	})
}

// The leader proposes no configuration with the claim of node 2 before node 3 has been rebuilt too.
func TestFormerMachineIsNotIntactBesideARebuiltVoter(t *testing.T) {
	runWithoutClaims(t, 0, func(s *simulation) {
		s.waitUntilFirstNodeLeads()
		s.nodes[0].getReplica().leadership.configurationIndex = 1 << 62
		for _, node := range s.nodes[1:] {
			s.swapMachine(node)
			s.waitUntilConverged()
		}
		s.requireFormerMachineIsDistrusted(s.nodes[0], s.nodes[2])
	})
}

func TestNewMachineIsIntactOnceItHasCaughtUp(t *testing.T) {
	runWithoutClaims(t, 0, func(s *simulation) {
		s.waitUntilFirstNodeLeads()
		s.nodes[0].getReplica().leadership.configurationIndex = 1 << 62
		s.swapMachine(s.nodes[1])
		s.waitUntilConverged()
		s.crashNodes(s.nodes...)
		s.rebootNodes(s.nodes[1:]...)
		s.waitForWrite(intactMajorityTimeout)
	})
}

// Node 3 has the first claim of node 2, whose disk is replaced again while the setting is off.
func TestClaimDoesNotOutlastTheSetting(t *testing.T) {
	runWithoutClaims(t, 0, func(s *simulation) {
		s.swapMachine(s.nodes[1])
		s.waitUntilConverged()
		s.switchAssumption(false)
		s.replaceDisk(s.nodes[1], -1)
		s.waitUntilConverged()
		s.switchAssumption(true)
		s.waitUntilConverged()
		s.crashNodes(s.nodes...)
		s.rebootNodes(s.nodes[1:]...)
		s.waitForWrite(intactMajorityTimeout)
	})
}

func TestFormerMachineOfAReleaseWithoutClaimsIsNotIntact(t *testing.T) {
	runWithoutClaims(t, 0, func(s *simulation) {
		s.editFrame = func(frame *storagepb.Frame) {
			for _, notice := range frame.Notices {
				notice.ClaimedDiskId = 0
			}
			for _, report := range frame.Reports {
				report.ExpectedDiskId, report.DiskId = nil, 0
			}
		}
		s.swapMachine(s.nodes[1])
		s.waitUntilConverged()
		s.requireFormerMachineIsDistrusted(s.nodes[0], s.nodes[2])
	})
}

// Release 0.5.0 ignores disk IDs and ClaimTrustedPosition, so it trusts any log that reaches TrustedPosition.
func TestClaimAlsoRevokesAFormerMachineThatIgnoresClaims(t *testing.T) {
	runWithoutClaims(t, 0, func(s *simulation) {
		for range 2 {
			s.crashNodes(s.nodes[1])
			s.nodes[1].formerMachine = nil
			formerLast := s.nodes[0].getReplica().log.last
			s.swapMachine(s.nodes[1])
			s.waitUntilConverged()
			s.runForDuration(time.Second)
			c := s.nodes[2].getReplica().configuration
			require.NotZero(s.t, findMember(c, 2).DiskId)
			require.True(s.t, formerLast.IsBefore(c.TrustedPosition.DecodePosition()), "former log %v, configuration %v", formerLast, c)
		}
	})
}

// The log is not empty, so no revocation carries the ID.
func TestLeaderPublishesTheClaimOfADiskWithoutRecords(t *testing.T) {
	runWithoutClaims(t, 0, func(s *simulation) {
		s.crashNodes(s.nodes[1])
		s.nodes[1].recordDisk.Wipe()
		s.rebootNodes(s.nodes[1])
		s.waitUntilConverged()
		s.runForDuration(time.Second)
		require.NotZero(s.t, findMember(s.history.latest, 2).DiskId)
	})
}

// The claim of node 2 is the last write of node 3.
func TestFormerMachineIsNotIntactBesideAVoterWhoseClaimIsDamaged(t *testing.T) {
	runWithoutClaims(t, 0, func(s *simulation) {
		s.waitUntilFirstNodeLeads()
		s.nodes[0].getReplica().leadership.configurationIndex = 1 << 62
		s.register.isClientPaused = true
		s.runForDuration(time.Second)
		s.swapMachine(s.nodes[1])
		s.waitUntilJoined(s.nodes[1])
		s.crashNodes(s.nodes[2])
		s.nodes[2].damageLogTail()
		s.register.isClientPaused = false
		s.requireFormerMachineIsDistrusted(s.nodes[0], s.nodes[2])
	})
}
