package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
)

// learnCommitLatency commits enough attempts, each latency after its Prepare, for the agent's mean to approach that.
func (h *harness) learnCommitLatency(latency time.Duration) {
	for index := range transaction(100) {
		(t5 + 1 + index).sendPrepare(setField("a")).run(h)
		h.advanceTime(latency)
		(t5 + 1 + index).sendCommit().run(h)
	}
	h.events = nil
}

// prepareGuard returns the time from now to the maxCommitTs of a conditional Prepare of t1.
func (h *harness) prepareGuard(attemptNumber uint32) time.Duration {
	t1.sendPrepare(requireAbsent("b"), func(request *message.PrepareRequest) { request.Attempt = t1.getAttempt(attemptNumber) }).run(h)
	return h.agent.clock.GetTimeUntil(h.lastReply.GetPrepareReply().MaxCommitTs)
}

func TestGuardOfSlowCommitsLastsUntilTheCeiling(t *testing.T) {
	for latency, isExtended := range map[time.Duration]bool{10 * time.Millisecond: false, 300 * time.Millisecond: true} {
		h := newHarness(nil)
		h.learnCommitLatency(latency)
		ceilingTs, expected := h.agent.storedShard.CeilingTs, h.agent.config.GuardWindow
		if isExtended {
			expected = h.agent.clock.GetTimeUntil(ceilingTs)
			require.Greater(t, expected, h.agent.config.GuardWindow*5/4)
		}
		require.InDelta(t, expected, h.prepareGuard(1), float64(time.Millisecond), latency)
		require.Equal(t, ceilingTs, h.agent.storedShard.CeilingTs)
	}
}

func TestOrphanTimeoutFollowsSlowCommitsUpToTwiceItsValue(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{
		100 * time.Millisecond: time.Second, 300 * time.Millisecond: 1500 * time.Millisecond, 900 * time.Millisecond: 2 * time.Second,
	} {
		h := newHarness(nil)
		h.learnCommitLatency(latency)
		t1.sendPrepare(setField("a")).run(h)
		h.advanceTime(expected - 100*time.Millisecond)
		require.NotContains(t, h.events, "T1 aborted", latency)
		h.advanceTime(400 * time.Millisecond)
		require.Contains(t, h.events, "T1 aborted", latency)
	}
}

func TestHandoverAfterTheRequestedDelayHardlyMovesTheClock(t *testing.T) {
	for _, attemptNumber := range []uint32{1, 4} {
		h := newHarness(nil)
		h.prepareGuard(attemptNumber)
		h.advanceTime(h.agent.ExpectHandover())
		h.advanceTime(100 * time.Millisecond) // The handover waits for a tick, and for the election.
		t2.sendPrepare(requireAbsent("c")).run(h)
		require.Less(t, h.agent.storedShard.CeilingTs, h.agent.clock.Read()+hlc.ConvertDuration(70*time.Millisecond), attemptNumber)
	}
}

func TestFrequentAbortsPauseTheRequiredOrder(t *testing.T) {
	for abortPeriod, isPaused := range map[transaction]bool{2 * orderAbortCost: false, orderAbortCost / 2: true} {
		h := newOrderingHarness(t)
		t1.sendPrepare(setField("a")).run(h)
		for index := range transaction(200) {
			writer := t2 + index
			if writer.sendPrepare(setField("b"), acceptSequencer).run(h); index%abortPeriod == 0 {
				writer.sendRetraction().run(h)
			} else {
				writer.sendCommit().run(h)
			}
		}
		require.Equal(t, isPaused, h.lastReply.GetPrepareReply().RequiredSequencer == 0, abortPeriod)
	}
}
