package storage

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runPreferenceSimulation starts scenario when node 1 leads a shard that has requests.
func runPreferenceSimulation(t *testing.T, scenario func(*simulation)) {
	enableBalancing := func(config *Config) {
		config.TakeRequestCount, config.MinBalancedRate = func(int) uint64 { return 1 }, 1000
	}
	runSimulationWithConfig(t, 4, enableBalancing, func(s *simulation) {
		s.waitUntilConverged()
		s.waitForLeader(1)
		scenario(s)
	})
}

func (s *simulation) setAvoidedLeaders(recipients []*simulatedNode, avoided ...NodeID) {
	s.placement = Placement{Version: s.placement.Version + 1, Shards: []Assignment{{Replicas: []NodeID{1, 2, 3}, AvoidedLeaders: avoided}}}
	s.deliverPlacement(recipients)
}

func (s *simulation) waitForLeader(id NodeID) (term uint64) {
	s.t.Helper()
	s.runUntil("the expected node leads", progressTimeout, func() bool { return s.nodes[id-1].getStatus().IsReadyLeader })
	return s.nodes[id-1].getStatus().Term
}

func TestAvoidedLeaderHandsOverWhileThePreferredNodeIsDown(t *testing.T) {
	runPreferenceSimulation(t, func(s *simulation) {
		s.crashNodes(s.nodes[1])
		s.runForDuration(10 * time.Second)
		s.setAvoidedLeaders(s.nodes, 1)
		s.waitForLeader(3)
	})
}

func TestAvoidedNodeWithAnOldTableIsRefusedTheLeadership(t *testing.T) {
	runPreferenceSimulation(t, func(s *simulation) {
		s.crashNodes(s.nodes[1])
		s.setAvoidedLeaders(s.nodes[2:], 1)
		s.nodes[0].runStep(func() { s.nodes[0].getReplica().handovers.startHandover(3) })
		term := s.waitForLeader(3)
		s.runForDuration(20 * time.Second)
		require.Equal(s.t, term, s.nodes[2].getStatus().Term)
	})
}

func TestAvoidedNodeLeadsOnlyWhileItMust(t *testing.T) {
	runPreferenceSimulation(t, func(s *simulation) {
		s.setAvoidedLeaders(s.nodes, 2, 3)
		s.crashNodes(s.nodes[0])
		s.waitForWrite(progressTimeout)
		s.waitUntilConverged()
		s.waitForLeader(1)
	})
}

func TestSuccessorOfALeaderIsNotAnAvoidedNode(t *testing.T) {
	for _, stopLeader := range []func(*simulation){
		func(s *simulation) { s.crashNodes(s.nodes[0]) },
		func(s *simulation) { s.nodes[0].runStep(s.nodes[0].incarnation.startClosing) },
	} {
		runPreferenceSimulation(t, func(s *simulation) {
			s.register.isClientPaused = true // The longer log would win the election.
			s.setAvoidedLeaders(s.nodes, 2)
			s.runForDuration(2 * time.Second)
			stopLeader(s)
			s.runUntil("another node leads", progressTimeout, func() bool {
				return s.nodes[1].getStatus().IsReadyLeader || s.nodes[2].getStatus().IsReadyLeader
			})
			require.True(s.t, s.nodes[2].getStatus().IsReadyLeader)
			s.crashNodes(s.nodes[0])
			s.register.isClientPaused = false
		})
	}
}

func TestHotNodeMovesNoLeaderToAnAvoidedNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 6
		c := startCluster(t, shardCount, func(config *Config) {
			config.TakeRequestCount, config.MinBalancedRate = func(int) uint64 { return 100 }, 100
		})
		assignment := Assignment{Replicas: testNodeIDs, AvoidedLeaders: testNodeIDs[1:]}
		for _, id := range testNodeIDs {
			require.NoError(t, c.getNode(id).SetPlacement(Placement{Version: 1, Shards: slices.Repeat([]Assignment{assignment}, shardCount)}))
		}
		listLedTerms := func() (terms []uint64) {
			for _, shard := range c.getStatus(testNodeIDs[0]).Shards {
				if shard.IsReadyLeader {
					terms = append(terms, shard.Term)
				}
			}
			return terms
		}
		c.waitUntil("one node leads every shard", func() bool { return len(listLedTerms()) == shardCount })
		expected := listLedTerms()
		time.Sleep(5 * returnMeasurementTicks * testTick)
		require.Equal(t, expected, listLedTerms())
	})
}
