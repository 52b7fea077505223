package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

// startSyncMember sends a synchronized Read whose root is on shard 1. The harness holds its reports.
func (h *harness) startSyncMember(groupID uint64) {
	h.holdsQueries, h.heldQueries = true, nil
	read := newMetadataRead(testKey)
	read.GetRead().SyncMember = &message.SyncMember{GroupId: groupID, RootShard: 1, MemberCount: 2}
	t1.sendMessage(read).run(h)
}

func (h *harness) startSyncStep(step message.SyncStep) {
	reply := wrapSyncReply(&message.SyncReply{Step: step})
	reply.RequestId = h.heldQueries[len(h.heldQueries)-1].RequestId
	h.agent.Receive(0, reply)
	h.runUntilIdle()
}

func TestSyncReportBacksOffWhileRoundTripsAreSlow(t *testing.T) {
	for roundTrip, expectedCount := range map[time.Duration]int{0: 9, 50 * time.Millisecond: 3, 600 * time.Millisecond: 1} {
		h := newHarness(nil)
		h.agent.queryRoundTrip = roundTrip
		h.startSyncMember(1)
		h.advanceTime(850 * time.Millisecond)
		require.Len(t, h.heldQueries, expectedCount, "round trip %s", roundTrip)
	}
}

// runPause runs a round that pauses testKey for duration, and delays the write of writer.
func (h *harness) runPause(writer transaction, duration time.Duration) {
	h.startSyncMember(uint64(writer))
	for len(h.heldQueries) == 0 {
		h.advanceTime(time.Millisecond)
	}
	h.startSyncStep(message.SyncStep_SYNC_PAUSE)
	writer.sendPrepare(setField("a")).run(h)
	h.advanceTime(duration)
	h.startSyncStep(message.SyncStep_SYNC_CANCEL)
	writer.sendCommit().run(h)
}

func TestPausesOfUnconditionalWritesTakeAtMostAThirdOfTheTime(t *testing.T) {
	const pauseCount = 20
	for _, pause := range []time.Duration{10 * time.Millisecond, 60 * time.Millisecond, 150 * time.Millisecond} {
		h := newHarness(nil)
		for index := range 3 { // The second pause finds the duration of the first.
			h.runPause(t2+transaction(index), pause)
		}
		startTime := h.agent.now
		for index := range pauseCount {
			h.runPause(t5+transaction(index), pause)
		}
		require.InDelta(t, 0.25, float64(pauseCount*pause)/float64(h.agent.now-startTime), 0.085, "pause %s", pause)
	}
}

func TestPauseIntervalsOfDifferentKeysEndTogether(t *testing.T) {
	h := newHarness(nil)
	h.agent.clock.Observe(h.agent.clock.Read() | (1<<40 - 1))
	keys := []*keyState{{lastPauseDuration: 100 * time.Millisecond}, {lastPauseDuration: 150 * time.Millisecond}}
	for _, k := range keys {
		h.advanceTime(100 * time.Millisecond)
		h.agent.startPauseInterval(k, unconditionalPauseFactor)
	}
	require.Greater(t, keys[0].nextPauseAt, h.agent.now)
	require.InDelta(t, keys[0].nextPauseAt, keys[1].nextPauseAt, float64(time.Millisecond))
}

func TestPauseThatBeginsLateStillHasTimeToFinish(t *testing.T) {
	h := newHarness(nil)
	timeout := h.agent.getSyncTimeout()
	h.startSyncMember(1)
	h.advanceTime(timeout * 9 / 10)
	h.startSyncStep(message.SyncStep_SYNC_PAUSE)
	k := h.agent.findKey(testKey)
	h.advanceTime(timeout * 7 / 10)
	require.Len(t, k.pausingMembers, 1)
	h.advanceTime(timeout / 10)
	require.Empty(t, k.pausingMembers)
}
