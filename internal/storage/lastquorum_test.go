package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// delayMessages delivers each message in order, after delay.
func (c *cluster) delayMessages(delay time.Duration) {
	var sequence time.Duration
	c.network.setFilter(func(sent sentMessage) bool {
		sequence++
		time.AfterFunc(delay+sequence, func() { c.deliverMessage(sent) })
		return false
	})
}

func (c *cluster) hasReadyLeader(ids ...NodeID) bool {
	for _, id := range ids {
		if c.getStatus(id).Shards[0].IsReadyLeader {
			return true
		}
	}
	return false
}

func TestFollowerWithinItsGraceElectsALeaderThatHasSteppedDown(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1) // It measures no load, so nothing replaces the grace that the test sets.
		c.waitUntilBalanced()
		c.isolateNode(nodeC)
		advanceClock(t, 2*electionTimeout)
		term := c.getStatus(nodeA).Shards[0].Term
		c.runOnReplica(nodeB, func(r *replica) { r.findPeer(nodeA).session.grace.tickCount = maxGraceTicks })
		c.network.blockLinks([]NodeID{nodeB}, []NodeID{nodeA})
		c.waitUntil("the leader steps down", func() bool { return !c.hasReadyLeader(nodeA) })
		c.network.unblockLinks()
		c.isolateNode(nodeC)
		advanceClock(t, 4*electionTimeout)
		require.Greater(t, c.getStatus(nodeA).Shards[0].Term, term)
		require.True(t, c.hasReadyLeader(nodeA, nodeB))
	})
}

func TestLeaderOutlastsASilenceOfItsLastFollower(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.waitUntilBalanced()
		c.isolateNode(nodeC)
		advanceClock(t, 3*electionTimeout)
		term := c.getStatus(nodeA).Shards[0].Term
		c.isolateNode(nodeB)
		advanceClock(t, 5*electionTimeout)
		c.reconnectNode(nodeB)
		advanceClock(t, 3*electionTimeout)
		require.True(t, c.hasReadyLeader(nodeA))
		require.Equal(t, term, c.getStatus(nodeA).Shards[0].Term)

		c.isolateNode(nodeB)
		advanceClock(t, 9*electionTimeout)
		require.False(t, c.hasReadyLeader(nodeA), "the silence has no end")
	})
}

func TestLeaderReportsTheSilenceOfItsLastFollower(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.waitUntilBalanced()
		c.isolateNode(nodeC)
		advanceClock(t, 3*electionTimeout)
		require.False(t, c.getNode(nodeA).IsQuorumSilent(0))
		c.isolateNode(nodeB)
		advanceClock(t, electionTimeout)
		require.False(t, c.getNode(nodeA).IsQuorumSilent(0))
		advanceClock(t, 2*electionTimeout)
		require.True(t, c.getNode(nodeA).IsQuorumSilent(0))
		c.reconnectNode(nodeB)
		advanceClock(t, electionTimeout)
		require.False(t, c.getNode(nodeA).IsQuorumSilent(0))
	})
}

func TestLeaderThatLosesBothFollowersAtOnceStepsDownWithoutDelay(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startCluster(t, 1)
		c.waitUntilBalanced()
		c.isolateNode(nodeA)
		advanceClock(t, 4*electionTimeout)
		require.False(t, c.hasReadyLeader(nodeA))
	})
}

// The two survivors have equal logs, and each campaigns before the request of the other arrives.
func TestTwoNodesElectAndKeepALeaderOverASlowLink(t *testing.T) {
	for _, delayTicks := range []int{3, 6, 12, 20} {
		for _, hasConnectionLoss := range []bool{false, true} {
			t.Run(fmt.Sprint("delay_ticks=", delayTicks, ",connection_loss=", hasConnectionLoss), func(t *testing.T) {
				runWithSimulatedClock(t, func(t *testing.T) {
					c := startCluster(t, 1)
					c.waitUntilBalanced()
					advanceClock(t, electionTimeout)
					delay := time.Duration(delayTicks) * testTick
					c.delayMessages(delay)
					if hasConnectionLoss {
						c.isolateNode(nodeA)
						c.getNode(nodeB).HandlePeerLoss(nodeA)
						c.getNode(nodeC).HandlePeerLoss(nodeA)
					} else { // The failover ends long before the survivors reach each other.
						c.isolateNode(nodeA)
						c.isolateNode(nodeC)
						advanceClock(t, 10*electionTimeout)
						c.reconnectNode(nodeC)
					}
					advanceClock(t, 10*electionTimeout+20*delay)
					require.True(t, c.hasReadyLeader(nodeB, nodeC), c.describeNodes())
					term := c.getStatus(nodeB).Shards[0].Term
					advanceClock(t, 20*electionTimeout)
					require.LessOrEqual(t, c.getStatus(nodeB).Shards[0].Term, term+1, "only a handover may follow")
				})
			})
		}
	}
}

// Node B keeps reporting a short delay, as if its later reports were still in the link.
func TestSuddenDelayBetweenTheLastTwoNodesMovesNoLeader(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startBusyCluster(t, 1)
		c.isolateNode(nodeC)
		advanceClock(t, 10*electionTimeout)
		c.network.setFilter(func(sent sentMessage) bool {
			if sent.from == nodeB {
				sent.frame.DelayUs = 1
				sent.data = encodeFrame(nil, sent.frame)
			}
			time.AfterFunc(2*testTick, func() { c.deliverMessage(sent) })
			return false
		})
		term := c.getStatus(nodeA).Shards[0].Term
		for range 4 * loadSampleTicks * delayWindowSamples {
			advanceClock(t, testTick)
			require.False(t, c.getNode(nodeA).IsSlow())
		}
		require.Equal(t, term, c.getStatus(nodeA).Shards[0].Term)
	})
}
