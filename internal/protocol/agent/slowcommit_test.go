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
	const attemptCount = 200
	for abortPeriod, isPaused := range map[int]bool{2 * orderAbortCost: false, orderAbortCost / 2: true} {
		var policy orderPolicy
		for statusShard := range attemptCount {
			policy.recordOutcome(statusShard, statusShard%abortPeriod != 0, time.Second)
		}
		require.Equal(t, isPaused, policy.isPaused(attemptCount, time.Second), abortPeriod)
	}
}

func TestPauseOfTheRequiredOrderGrowsOnlyWhileAbortsRecur(t *testing.T) {
	var account orderAccount
	now := time.Minute
	measurePause := func() time.Duration {
		startTime := now
		account.recordOutcome(false, 0, now)
		now = account.pausedUntil
		return now - startTime
	}
	for _, expectedMs := range []int64{500, 1000, 2000, 4000, 8000, 8000} {
		require.Equal(t, expectedMs, measurePause().Milliseconds())
	}
	now += maxOrderPause + time.Second
	require.Equal(t, minOrderPause, measurePause())
}

func TestAbortsPauseTheRequiredOrderForTheirStatusShard(t *testing.T) {
	h := newOrderingHarness(t)
	t1.sendPrepare(setField("a")).run(h)
	for _, writer := range []transaction{t2, t5} {
		writer.sendPrepare(setField("b"), acceptSequencer).run(h)
		require.NotZero(t, h.lastReply.GetPrepareReply().RequiredSequencer)
		writer.sendRetraction().run(h)
	}
	t3.sendPrepare(setField("b"), acceptSequencer).run(h)
	require.Zero(t, h.lastReply.GetPrepareReply().RequiredSequencer)
	t4.sendPrepare(setField("b"), acceptSequencer, func(request *message.PrepareRequest) { request.Attempt = newLocalAttempt(1) }).run(h)
	require.NotZero(t, h.lastReply.GetPrepareReply().RequiredSequencer)
}

func TestPrepareThatHasWaitedTooLongYieldsToTheNextUpdate(t *testing.T) {
	for wait, expected := range map[time.Duration]string{100 * time.Millisecond: "T2 prepared", 700 * time.Millisecond: "T2 BLOCKED"} {
		h := newHarness(func(config *Config) { config.MinBlockerTimeout, config.OverloadedLockWait = time.Minute, time.Minute })
		for _, writer := range []transaction{t1, t2, t3} {
			writer.sendPrepare(requireAbsent("a"), setField("a")).run(h)
		}
		h.advanceTime(wait)
		t1.sendRetraction().run(h)
		require.Contains(t, h.events, expected)
	}
}

func TestAttemptWithASlowNodeGetsLongerTimeouts(t *testing.T) {
	for latencyMs, expected := range map[uint32]time.Duration{2000: 7 * time.Second, 1 << 31: 31 * time.Second} {
		h := newHarness(nil)
		t1.sendPrepare(setField("a"), func(request *message.PrepareRequest) { request.BulkLatencyMs = latencyMs }).run(h)
		require.Greater(t, h.agent.clock.GetTimeUntil(h.lastReply.GetPrepareReply().MaxCommitTs), expected)
		h.advanceTime(expected - 100*time.Millisecond)
		require.NotContains(t, h.events, "T1 aborted")
		h.advanceTime(400 * time.Millisecond)
		require.Contains(t, h.events, "T1 aborted")
	}
}

func TestGuardOfAnAttemptWithASlowNodeLastsLonger(t *testing.T) {
	for latencyMs, extension := range map[uint32]time.Duration{2000: 4 * time.Second, 1 << 31: 8 * time.Second} {
		h := newHarness(nil)
		t1.sendPrepare(requireAbsent("a"), func(request *message.PrepareRequest) { request.BulkLatencyMs = latencyMs }).run(h)
		duration := h.agent.clock.GetTimeUntil(h.lastReply.GetPrepareReply().MaxCommitTs)
		require.InDelta(t, h.agent.config.GuardWindow+extension, duration, float64(time.Millisecond))
	}
}

func TestGuardOfASlowWriterLastsUpToTheUsualCeiling(t *testing.T) {
	for durationMs, expected := range map[uint32]time.Duration{0: 400 * time.Millisecond, 600: 900 * time.Millisecond, 5000: time.Second} {
		h := newHarness(nil)
		t1.sendPrepare(requireAbsent("a"), func(request *message.PrepareRequest) { request.ExpectedDurationMs = durationMs }).run(h)
		require.InDelta(t, expected, h.agent.clock.GetTimeUntil(h.lastReply.GetPrepareReply().MaxCommitTs), float64(time.Millisecond))
	}
}

func TestSlowWriterOfAHotKeyGetsItsExpectedDuration(t *testing.T) {
	for durationMs, expected := range map[uint32]time.Duration{0: 250 * time.Millisecond, 1000: 1250 * time.Millisecond} {
		h := newHarness(nil)
		for range 2 {
			h.learnCommitLatency(time.Millisecond)
		}
		t1.sendPrepare(setField("a"), func(request *message.PrepareRequest) { request.ExpectedDurationMs = durationMs }).run(h)
		h.advanceTime(expected - 200*time.Millisecond)
		require.NotContains(t, h.events, "T1 aborted", durationMs)
		h.advanceTime(400 * time.Millisecond)
		require.Contains(t, h.events, "T1 aborted", durationMs)
	}
}

func TestQueryTimeoutFollowsTheOwnStore(t *testing.T) {
	for writeLatency, expected := range map[time.Duration]time.Duration{0: 100 * time.Millisecond, 100 * time.Millisecond: 600 * time.Millisecond} {
		h := newHarness(nil)
		h.holdsQueries = true
		t1.sendPrepare(setField("a")).run(h)
		h.agent.writeLatency = writeLatency
		t2.sendMessage(t2.newPlainRead(0)).run(h)
		h.advanceTime(expected - time.Millisecond)
		require.Len(t, h.heldQueries, 1)
		h.advanceTime(2 * time.Millisecond)
		require.Len(t, h.heldQueries, 2)
	}
}
