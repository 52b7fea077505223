package storage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/verify/knownbug"
)

// lostHost is the state of a machine that an operator has given up.
type lostHost struct {
	node   *simulatedNode
	image  faultfs.Image
	memory vfs.FS
}

// replaceHost restarts node on a machine with an empty disk, and returns the previous machine.
func (s *simulation) replaceHost(node *simulatedNode) lostHost {
	s.crashNodes(node)
	host := lostHost{node, node.disk.TakeImage(), node.memory}
	node.memory = nil
	s.replaceDisk(node, -1)
	return host
}

// restoreHost restarts the node of host with its disk, and possibly its runtime directory.
func (s *simulation) restoreHost(host lostHost) {
	s.logEvent("node %d returns with a given-up disk", host.node.id)
	s.crashNodes(host.node)
	host.node.disk.Wipe()
	host.node.disk.Restore(host.image)
	host.node.memory = []vfs.FS{nil, host.memory, host.node.memory}[s.random.IntN(3)]
	host.node.startProcess()
}

// abandonWrites gives up writes that only voters[1] and voters[2] hold. The latter stays down.
func (s *simulation) abandonWrites(voters []*simulatedNode) lostHost {
	s.crashNodes(voters[0])
	for range 1 + s.random.IntN(40) {
		s.waitForWrite(progressTimeout)
	}
	s.crashNodes(voters[2])
	if s.random.IntN(2) == 0 {
		require.NoError(s.t, voters[1].applier.store.Flush())
	}
	host := s.replaceHost(voters[1])
	voters[0].startProcess()
	s.runUntilNextFault()
	s.forgetWrites()
	s.forceConfiguration(voters[0], voters[1])
	return host
}

// returnGivenUpDisk checks that the original disk of the second voter causes no loss, at any time after the command.
func (s *simulation) returnGivenUpDisk(nodes []*simulatedNode) {
	voters := s.selectConvergedVoters(nodes)
	host := s.abandonWrites(voters)
	s.runUntilNextFault()
	s.restoreHost(host)
	// Two given-up disks that reach only each other cannot know of the command.
	s.runUntil("the returned node knows of the command", progressTimeout, func() bool { return s.hasRecovered(voters[1]) })
	s.waitUntilConverged()
}

// returnDiskAfterBootstrap checks that a disk from before a bootstrap causes no loss, at any time after the first write.
func (s *simulation) returnDiskAfterBootstrap(nodes []*simulatedNode) {
	voters := s.selectConvergedVoters(nodes)
	var hosts []lostHost
	s.crashNodes(voters...)
	for _, node := range voters {
		hosts = append(hosts, s.replaceHost(node))
	}
	s.bootstrapShard(voters[s.random.IntN(len(voters))])
	s.waitUntilConverged()
	s.restoreHost(hosts[0])
	s.runUntilNextFault()
	s.restartNodes(voters[1:]...)
	s.waitUntilConverged()
}

// bootstrapShard acts as the operator after the loss of all disks.
func (s *simulation) bootstrapShard(node *simulatedNode) {
	s.removeFaults()
	s.runUntil("the shard awaits a bootstrap", progressTimeout, func() bool {
		index := slices.IndexFunc(s.nodes, func(other *simulatedNode) bool { return other.getStatus().IsAwaitingBootstrap })
		if index >= 0 && node.getReplica() == nil {
			node = s.nodes[index] // The tombstone of a former replica has supplied a configuration without node.
		}
		return node.getStatus().IsAwaitingBootstrap
	})
	s.forgetWrites()
	s.register.observedCount = 0
	node.runStep(func() {
		require.NoError(s.t, node.incarnation.bootstrapShard(ShardBootstrap{ExpectedGeneration: node.getReplica().configuration.Generation, RequestTime: time.Now()}))
	})
}

func runScenarioWithSeeds(t *testing.T, scenario func(*simulation, []*simulatedNode)) {
	for seed := range *simulationSeedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runSimulation(t, seed, func(s *simulation) {
				for range 3 {
					scenario(s, slices.Clone(s.nodes))
				}
			})
		})
	}
}

func TestGivenUpDiskDoesNotReplaceLaterWrites(t *testing.T) {
	runScenarioWithSeeds(t, (*simulation).returnGivenUpDisk)
}

func TestDiskFromBeforeABootstrapDoesNotReplaceLaterWrites(t *testing.T) {
	runScenarioWithSeeds(t, (*simulation).returnDiskAfterBootstrap)
}

// The disk returns within the first election and commit of the history, before any later configuration.
func TestGivenUpDiskReturnsAtTheStartOfAHistory(t *testing.T) {
	runScenarioWithSeeds(t, func(s *simulation, nodes []*simulatedNode) {
		voters := s.selectConvergedVoters(nodes)
		host := s.abandonWrites(voters)
		s.runUntil("the survivor leads", progressTimeout, func() bool { return voters[0].getStatus().Role == RoleLeader })
		s.runForDuration(s.drawDuration(2 * simulatedTick))
		s.restoreHost(host)
		s.runForDuration(5 * time.Second)
		s.waitUntilConverged()
	})
}

// The second voter has applied entries that an earlier command has given up.
func TestGivenUpDiskIsRebuiltAsASecondVoter(t *testing.T) {
	runScenarioWithSeeds(t, func(s *simulation, nodes []*simulatedNode) {
		voters := s.selectConvergedVoters(nodes)
		host := s.abandonWrites(voters)
		s.waitForWrite(progressTimeout)
		s.partitionNodes(voters[:1], voters[1:])
		s.restoreHost(host)
		s.runForDuration(time.Second)
		s.forceConfiguration(voters[0], voters[1])
		s.network.blockedLinks = nil
		s.waitForWrite(progressTimeout)
		s.waitUntilConverged()
	})
}

func TestPowerFailureDuringAcceptLossDeletesNoSurvivor(t *testing.T) {
	runScenarioWithSeeds(t, func(s *simulation, nodes []*simulatedNode) {
		voters := s.selectConvergedVoters(nodes)
		s.crashNodes(voters[2])
		s.forceConfiguration(voters[0], voters[1])
		s.runUntil("one node has stored the configuration", progressTimeout, func() bool { return len(voters[0].getReplica().unsynced) == 0 })
		for range 8 {
			deadline, leaderCount := time.Now().Add(s.drawDuration(time.Millisecond<<s.random.IntN(11))), len(s.history.leaders)
			s.runUntil("the next power failure", progressTimeout, func() bool {
				require.NotZero(s.t, min(voters[0].getStatus().LastIndex, voters[1].getStatus().LastIndex), s.describeNodes())
				return time.Now().After(deadline) || len(s.history.leaders) > leaderCount
			})
			s.restartNodes(voters[s.random.IntN(2):2]...)
		}
		s.waitUntilConverged()
	})
}

func TestForcedConfigurationWithoutAHistoryIDReplacesAGivenUpDisk(t *testing.T) {
	forced := &configuration{Generation: 5 + recovery.MinHistoryStep, Members: newInitialConfiguration([]NodeID{1, 2}).Members}
	givenUp, survivor := recovery.Log{Configuration: &configuration{Generation: 7}}, recovery.Log{Configuration: forced}
	require.False(t, givenUp.IsAbandonedBy(forced, 1), "it may be the second voter")
	require.True(t, givenUp.IsAbandonedBy(addLearner(forced, 3), 1))
	require.False(t, survivor.IsAbandonedBy(addLearner(forced, 3), 1))
}

// Nodes 1 and 2 return with the disks and sync records of a demotion, while node 3 is down.
func TestGivenUpHostsDoNotServe(t *testing.T) {
	for _, hasTable := range []bool{true, false} {
		runSimulation(t, 0, func(s *simulation) {
			s.demoteThirdNode()
			s.crashNodes(s.nodes[1])
			host := s.replaceHost(s.nodes[0])
			s.nodes[2].startProcess()
			s.forgetWrites()
			s.forceConfiguration(s.nodes[2], s.nodes[0])
			s.waitForWrite(progressTimeout)
			s.crashNodes(s.nodes...)
			s.register.isClientPaused = true
			clear(s.history.leaders)
			host.node.disk.Wipe()
			host.node.disk.Restore(host.image)
			host.node.memory = host.memory
			if s.restartNodes(s.nodes[:2]...); hasTable {
				s.placement.Shards = []Assignment{{Replicas: []NodeID{1, 2, 3}, Configuration: encodeConfiguration(s.history.latest)}}
				s.deliverPlacement(s.nodes[1:2])
			}
			s.runForDuration(10 * time.Second)
			requireNoLeader := func(t require.TestingT) {
				require.False(t, s.nodes[0].getStatus().IsReadyLeader || s.nodes[1].getStatus().IsReadyLeader)
			}
			if hasTable {
				requireNoLeader(s.t)
			} else {
				knownbug.ExpectFailure(s.t, "given-up-node-keeps-serving", requireNoLeader)
			}
			s.nodes[2].startProcess()
			s.runForDuration(time.Second)
			s.register.isClientPaused = false
		})
	}
}
