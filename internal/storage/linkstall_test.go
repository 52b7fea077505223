package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stallNode delays all frames of node for longer than an election timeout, and then lets it run for
// healthyDuration. It reports whether the node leads afterwards.
func (s *simulation) stallNode(node *simulatedNode, healthyDuration time.Duration) (isLeader bool) {
	const stallDuration = 2 * electionTicks * simulatedTick
	node.resumeTime = time.Now().Add(stallDuration)
	s.runForDuration(stallDuration + healthyDuration)
	return node.getStatus().IsReadyLeader
}

func TestLeadershipReturnsOnlyAfterRepeatedStallsEnd(t *testing.T) {
	for seed := range uint64(2) {
		runSimulation(t, seed, func(s *simulation) {
			preferred := s.nodes[0]
			s.waitUntilConverged()
			s.runForDuration(3 * time.Second)
			require.True(s.t, s.stallNode(preferred, 3*time.Second), "the preferred replica leads after a single stall")
			for stallIndex := range 5 {
				require.False(s.t, s.stallNode(preferred, 3*time.Second), "the preferred replica leads after repeated stall %d", stallIndex)
			}
			s.runUntil("the preferred replica leads", unstableLinkTicks*simulatedTick, func() bool { return preferred.getStatus().IsReadyLeader })
		})
	}
}

func TestLeaderWithoutAStableLinkRefusesNoSuccessor(t *testing.T) {
	r := &replica{incarnation: &incarnation{tickCount: 100}}
	for range 2 {
		r.peers = append(r.peers, &replicaPeer{isVoter: true, session: &peerSession{}})
	}
	for index, peer := range r.peers {
		peer.session.stalls.recordStall(10)
		peer.session.stalls.recordStall(50)
		require.Equal(t, index == 0, r.hasUnstableLink(r.peers[0]), "%d unstable links", index+1)
	}
}
