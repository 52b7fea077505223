package storage

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *simulation) assignReplicas(ids ...NodeID) {
	s.placement = Placement{Version: s.placement.Version + 1, Shards: []Assignment{{Replicas: ids}}}
	s.deliverPlacement(s.nodes)
}

func TestMoveFinishesWhileItsSourceIsPartlyReachable(t *testing.T) {
	for name, scenario := range map[string]struct {
		assigned   []NodeID
		blockLinks func(*simulation)
	}{
		"follower and target": {[]NodeID{1, 2, 4}, func(s *simulation) { s.partitionNodes(s.nodes[2:3], s.nodes[3:4]) }},
		"leader and target":   {[]NodeID{4, 2, 3}, func(s *simulation) { s.partitionNodes(s.nodes[:1], s.nodes[3:4]) }},
		"target to leader":    {[]NodeID{4, 2, 3}, func(s *simulation) { s.blockLinks(s.nodes[3:4], s.nodes[:1]) }},
		"all to follower":     {[]NodeID{1, 2, 4}, func(s *simulation) { s.blockLinks(s.nodes, s.nodes[2:3]) }},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 2, func(s *simulation) {
				s.waitUntilConverged()
				require.True(s.t, s.nodes[0].getStatus().IsReadyLeader)
				scenario.blockLinks(s)
				s.assignReplicas(scenario.assigned...)
				s.runUntil("node 4 votes", progressTimeout, func() bool {
					return slices.Contains(s.history.latest.Voters, 4) && len(s.history.latest.Members) == defaultReplicaCount
				})
			})
		})
	}
}

// A demotion would not help node 4, and the shard would tolerate no further failure.
func TestSourceKeepsItsVoteWhileTheTargetWaitsForAnotherVoter(t *testing.T) {
	runSimulation(t, 2, func(s *simulation) {
		s.waitUntilConverged()
		s.partitionNodes(s.nodes[1:2], s.nodes[3:4])
		s.assignReplicas(1, 2, 4)
		s.runForDuration(30 * time.Second)
		require.EqualValues(s.t, 1, s.history.latest.Generation)
	})
}
