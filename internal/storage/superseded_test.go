package storage

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/commitgossip"
	"jubilee.example/jubilee/internal/storage/raftlog"
	"jubilee.example/jubilee/internal/storage/recovery"
)

// undoHistory gives up two or three disks by mistake, and returns them while only the table states the mistaken history.
func (s *simulation) undoHistory(nodes []*simulatedNode) {
	voters := s.selectConvergedVoters(nodes)
	s.waitForWrite(progressTimeout)
	s.crashNodes(voters...)
	savedCount, savedIDs := s.register.observedCount, maps.Clone(s.register.writeIDs)
	hosts := []lostHost{s.replaceHost(voters[0]), s.replaceHost(voters[1])}
	if s.random.IntN(2) == 0 {
		hosts = append(hosts, s.replaceHost(voters[2]))
		s.bootstrapShard(voters[0])
	} else {
		voters[2].startProcess()
		s.forgetWrites()
		s.forceConfiguration(voters[2], voters[0])
	}
	s.waitUntilConverged()
	s.placement = Placement{Version: s.placement.Version + 1, Shards: []Assignment{{Replicas: s.placement.Shards[0].Replicas, Configuration: encodeConfiguration(s.history.latest)}}}

	s.crashNodes(voters...)
	s.partitionNodes(s.nodes, s.nodes) // Until a node has the table, it cannot know of the mistaken history.
	s.replaceHost(voters[2])
	for _, host := range hosts {
		s.restoreHost(host)
	}
	s.deliverPlacement(s.nodes)
	s.runForDuration(time.Second)
	s.network.blockedLinks = nil
	s.runForDuration(3 * time.Second)
	for _, host := range hosts {
		require.True(s.t, host.node.getStatus().IsQuorumIncomplete, s.describeNodes())
		require.NotZero(s.t, host.node.getStatus().LastIndex, s.describeNodes())
	}

	source := slices.MaxFunc(hosts, func(a, b lostHost) int {
		return raftlog.ComparePositions(a.node.getReplica().log.last, b.node.getReplica().log.last)
	}).node
	others := slices.DeleteFunc(voters, func(node *simulatedNode) bool { return node == source })
	s.forgetWrites()
	s.register.observedCount, s.register.writeIDs = savedCount, savedIDs
	source.runStep(func() { // Without a RequestTime, the order of the histories depends on no clock.
		require.NoError(s.t, source.incarnation.forceConfiguration(ForcedConfiguration{ExpectedGeneration: s.history.latest.Generation, SecondVoter: others[s.random.IntN(2)].id}))
	})
	s.waitUntilConverged()
}

func TestForcedConfigurationUndoesAHistoryWithoutData(t *testing.T) {
	for seed := range *simulationSeedCount {
		runSimulation(t, seed, func(s *simulation) { s.undoHistory(slices.Clone(s.nodes)) })
	}
}

// Only one follower gets the table, and no node has the data of its history.
func TestSupersededLeaderStopsServingAndKeepsItsLog(t *testing.T) {
	runSimulation(t, 0, func(s *simulation) {
		voters := s.selectConvergedVoters(slices.Clone(s.nodes))
		later := newInitialConfiguration([]NodeID{1, 2, 3})
		later.Generation, later.HistoryId = 2*recovery.MinHistoryStep, 2*recovery.MinHistoryStep
		s.placement = Placement{Version: 1, Shards: []Assignment{{Replicas: later.Voters, Configuration: encodeConfiguration(later)}}}
		index := slices.IndexFunc(voters, func(node *simulatedNode) bool { return node.getStatus().Role == RoleFollower })
		s.deliverPlacement(voters[index : index+1])
		s.runForDuration(3 * time.Second)
		for _, node := range voters {
			require.Nil(s.t, node.getReplica().leadership)
			require.NotNil(s.t, node.getStatus().SupersedingConfiguration)
		}
		voters[0].runStep(func() {
			require.NoError(s.t, voters[0].incarnation.forceConfiguration(ForcedConfiguration{ExpectedGeneration: later.Generation, SecondVoter: voters[1].id}))
		})
		s.waitUntilConverged()
	})
}

func TestSupersededReplicaReportsThatItLacksAKnownCommit(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, disableSyncRecords, shareCommits(commitgossip.NewTable(1)))
		c.rollBackNodeBAfterGossip()
		later := newInitialConfiguration(c.ids)
		later.Generation, later.HistoryId = 2*recovery.MinHistoryStep, 2*recovery.MinHistoryStep
		require.NoError(t, c.getNode(nodeB).SetPlacement(Placement{Version: 1, Shards: []Assignment{{Replicas: later.Voters, Configuration: encodeConfiguration(later)}}}))
		advanceClock(t, electionTimeout)
		status := c.machines[nodeB].getShardStatus(0)
		require.NotNil(t, status.SupersedingConfiguration)
		require.True(t, status.LacksKnownCommit)
	})
}
