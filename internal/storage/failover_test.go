package storage

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// TestHeartbeatResponsesOfALaggingFollowerCauseFewAppends elects a leader while one follower receives
// no appends, and then delivers that follower's heartbeat responses in a burst.
func TestHeartbeatResponsesOfALaggingFollowerCauseFewAppends(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c, lagging, others, _ := startScriptedCluster(t)
		c.isolateNode(lagging.id)
		c.writeValue("new", others...)
		leader := c.waitForLeader(others...)

		responses, appendCount := make(chan sentMessage, 1), 0
		c.network.setFilter(func(sent sentMessage) bool {
			if sent.link == (link{lagging.id, leader.id}) && sent.hasRaftMessage(raftpb.MsgHeartbeatResp) && len(responses) == 0 {
				responses <- sent
			}
			for _, raftMessage := range sent.frame.RaftMessages {
				if sent.to == lagging.id && len(raftMessage.Entries) > 0 {
					appendCount++
				}
			}
			return sent.to != lagging.id || !sent.hasRaftMessage(raftpb.MsgApp)
		})
		startTime := time.Now()
		c.network.unblockLinks()
		c.waitUntil("the follower answers a heartbeat", func() bool { return len(responses) > 0 })
		response := <-responses
		for range 2000 {
			c.deliverMessage(response)
		}
		c.requireValue("new", others...)
		c.network.setFilter(nil)
		require.Positive(t, appendCount)
		require.LessOrEqual(t, appendCount, 10+int(time.Since(startTime)/testTick), "one append per tick")
	})
}

// TestSpuriousPeerLossesPreserveLinearizability reports losses of live leaders, at one follower or both.
func TestSpuriousPeerLossesPreserveLinearizability(t *testing.T) {
	c, load := startLoadedCluster(t)
	for round := range 30 {
		lost := c.ids[round%3]
		for _, id := range c.ids[:2+round%2] {
			if id != lost {
				c.getNode(id).HandlePeerLoss(lost)
			}
		}
		time.Sleep(3 * testTick)
	}
	load.waitForProgress()
	load.finishAndCheck()
}

// TestPeerLossElectsWhileHeartbeatsArrive lets no election timeout expire: the followers keep
// receiving heartbeats, so only the reports can cause the election.
func TestPeerLossElectsWhileHeartbeatsArrive(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		c, leader, followers, _ := startScriptedCluster(t)
		var hasVoteRequest atomic.Bool
		c.network.setFilter(func(sent sentMessage) bool {
			hasVoteRequest.CompareAndSwap(false, sent.hasRaftMessage(raftpb.MsgVote))
			return true
		})
		c.waitUntil("a follower requests votes", func() bool {
			for _, id := range followers {
				c.getNode(id).HandlePeerLoss(leader.id)
			}
			return hasVoteRequest.Load()
		})
		c.requireValue("old", c.ids...)
	})
}

// Raft's random timeout alone takes up to twice as long.
func TestSilentLeaderIsReplacedAfterOneElectionTimeout(t *testing.T) {
	for seed := range uint64(12) {
		runSimulation(t, seed, func(s *simulation) {
			s.waitUntilConverged()
			s.runForDuration(10 * time.Second)
			require.True(s.t, s.nodes[0].getStatus().IsReadyLeader)
			s.nodes[0].resumeTime = time.Now().Add(5 * time.Second)
			s.runUntil("a follower leads", (electionTicks+3)*simulatedTick, func() bool {
				return s.nodes[1].getStatus().IsReadyLeader || s.nodes[2].getStatus().IsReadyLeader
			})
		})
	}
}

// The followers learn of the loss in either order or together, and have equal logs or not.
func TestLostLeaderIsReplacedWithoutATickOrASplitVote(t *testing.T) {
	const maxMessageDelay = 2 * time.Millisecond
	for seed := range uint64(18) {
		runSimulation(t, seed, func(s *simulation) {
			s.waitUntilConverged()
			s.runForDuration(10 * time.Second)
			leader, followers, expectedWinner := s.nodes[0], s.nodes[1:3], s.nodes[1]
			if laggingIndex := seed / 3 % 3; laggingIndex < 2 {
				s.blockLinks(s.nodes[:1], followers[laggingIndex:][:1])
				s.waitForWrite(progressTimeout)
				expectedWinner = followers[1-laggingIndex]
			}
			s.register.isClientPaused = true
			s.runForDuration(2 * simulatedTick)
			term := leader.getStatus().Term
			require.True(s.t, leader.getStatus().IsReadyLeader)
			leader.crashProcess()
			s.runForDuration(maxMessageDelay)
			for index, follower := range followers {
				var delay time.Duration
				if uint64(index) == seed%3 {
					delay = 2 * maxMessageDelay
				}
				follower.scheduleStep(delay, func() { follower.incarnation.node.HandlePeerLoss(leader.id) })
			}
			s.runUntil("a follower requests votes", 5*maxMessageDelay, func() bool { return expectedWinner.getStatus().Term > term })
			s.runUntil("that follower leads", progressTimeout, func() bool { return expectedWinner.getStatus().IsReadyLeader })
			require.Equal(s.t, term+1, expectedWinner.getStatus().Term)
			s.register.isClientPaused = false
		})
	}
}
