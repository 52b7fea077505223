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

func TestLongPauseOfUnconditionalWritesDefersTheNextRound(t *testing.T) {
	for pause, isDeferred := range map[time.Duration]bool{time.Millisecond: false, 200 * time.Millisecond: true} {
		h := newHarness(nil)
		for index := range 2 { // The second pause finds the duration of the first.
			h.startSyncMember(uint64(index + 1))
			h.startSyncStep(message.SyncStep_SYNC_PAUSE)
			writer := transaction(index + 2)
			writer.sendPrepare(setField("a")).run(h)
			h.advanceTime(pause)
			h.startSyncStep(message.SyncStep_SYNC_CANCEL)
			writer.sendCommit().run(h)
		}
		h.startSyncMember(3)
		require.Equal(t, isDeferred, len(h.heldQueries) == 0, "pause %s", pause)
	}
}
