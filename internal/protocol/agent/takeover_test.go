package agent

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// newWaitingSuccessor returns a harness whose agent has just taken the shard, and the ceilingTs of its predecessor.
func newWaitingSuccessor() (h *harness, ceilingTs hlc.Timestamp) {
	return newSuccessorAfterRoundTrips(time.Second)
}

// newSuccessorAfterRoundTrips is newWaitingSuccessor on a node whose status queries have taken roundTrip.
func newSuccessorAfterRoundTrips(roundTrip time.Duration) (h *harness, ceilingTs hlc.Timestamp) {
	h = newHarness(func(config *Config) { config.MaxTakeoverWait, config.NodeRoundTrip = 4*time.Second, &atomic.Int64{} })
	for range 100 {
		h.agent.observeRoundTrip(roundTrip)
	}
	h.advanceTime(10 * time.Second)
	t1.sendMessage(t1.newPlainRead(0)).run(h)
	ceilingTs = h.agent.storedShard.CeilingTs
	h.replaceAgent()
	h.events = nil
	return h, ceilingTs
}

func setClockBelow(m *message.Message, ceilingTs hlc.Timestamp, distance time.Duration) *message.Message {
	m.Clock = ceilingTs - hlc.ConvertDuration(distance)
	return m
}

func newLocalStatusQuery(idTimeMs int64, attemptNumber uint32) *message.Message {
	attempt := record.Attempt{ID: record.NewID(idTimeMs, 0, 1<<40).MoveToShard(0, testShardCount), Number: attemptNumber}
	request := &message.StatusRequest{Queries: []*message.StatusQuery{{Attempt: attempt.Encode()}}}
	return &message.Message{Body: &message.Message_Status{Status: request}}
}

func TestOnlyLargeClustersWaitAtTakeover(t *testing.T) {
	require.Zero(t, NewConfig(0, statusOffloadShardCount-1, 1, time.Hour).MaxTakeoverWait)
	require.Positive(t, NewConfig(0, statusOffloadShardCount, 1, time.Hour).MaxTakeoverWait)
}

func TestSuccessorHoldsPrepareUntilClockReachesCeiling(t *testing.T) {
	h, ceilingTs := newWaitingSuccessor()
	t3.sendMessage(t3.newPlainRead(0)).run(h) // Its clock is 0.
	t2.sendMessage(setClockBelow(t2.newPrepare(setField("a")), ceilingTs, 800*time.Millisecond)).run(h)
	h.advanceTime(700 * time.Millisecond)
	require.Empty(t, h.events)
	require.Less(t, h.agent.clock.Read(), ceilingTs)
	h.advanceTime(100 * time.Millisecond)
	require.ElementsMatch(t, []string{"T3 answered", "T2 prepared"}, h.events)
	require.Greater(t, h.agent.findKey(testKey).undecided[0].stored.PrepareTs, ceilingTs)
	require.Zero(t, h.agent.GetStatistics().PathCounts["O9 takeover moved the clock"])
	h.requireCleanup(t)
}

func TestWaitingSuccessorAnswersStatusWithoutMovingClock(t *testing.T) {
	for name, query := range map[string]*message.Message{
		"query": newLocalStatusQuery(testTimeMs, 1),
		"probe": newLocalStatusQuery(1, record.FinalAttemptNumber),
	} {
		h, ceilingTs := newWaitingSuccessor()
		t2.sendMessage(setClockBelow(query, ceilingTs, 800*time.Millisecond)).run(h)
		require.Equal(t, []string{"T2 answered"}, h.events, name)
		require.Less(t, h.lastReply.Clock, ceilingTs-hlc.ConvertDuration(700*time.Millisecond), name)
	}
}

func TestExpiredOutcomeEndsTakeoverWait(t *testing.T) {
	h, ceilingTs := newWaitingSuccessor()
	t2.sendMessage(setClockBelow(newLocalStatusQuery(1, 1), ceilingTs, 800*time.Millisecond)).run(h)
	require.Equal(t, message.Outcome_EXPIRED, h.lastReply.GetStatusReply().Outcomes[0].State)
	require.Greater(t, h.lastReply.WatermarkTs, ceilingTs)
}

func TestSuccessorDoesNotWaitForDistantCeiling(t *testing.T) {
	h, ceilingTs := newWaitingSuccessor()
	t2.sendMessage(setClockBelow(t2.newPrepare(setField("a")), ceilingTs, 5*time.Second)).run(h)
	h.advanceTime(h.agent.config.RetryInterval)
	require.Equal(t, []string{"T2 prepared"}, h.events)
	require.Greater(t, h.lastReply.GetPrepareReply().MinCommitTs, ceilingTs)
}

func TestTakeoverWaitOfIdleShardEnds(t *testing.T) {
	h, ceilingTs := newWaitingSuccessor()
	h.advanceTime(h.agent.config.MaxTakeoverWait)
	require.Greater(t, h.agent.clock.Read(), ceilingTs)
	require.True(t, h.agent.collector.isScanned())
}

func TestWaitingSuccessorDoesNotReportFeedAsMissing(t *testing.T) {
	h, ceilingTs := newWaitingSuccessor()
	pin := &message.SnapshotRequest{Action: message.SnapshotRequest_PIN, SnapshotTs: 1, LeaseMs: 1000, FeedId: 1}
	t2.sendMessage(setClockBelow(&message.Message{Body: &message.Message_Snapshot{Snapshot: pin}}, ceilingTs, 800*time.Millisecond)).run(h)
	h.advanceTime(time.Second)
	require.Equal(t, []string{"T2 BLOCKED"}, h.events)
}

func TestTakeoverWaitFollowsRoundTripsOfNode(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{
		0:                     1975 * time.Millisecond,
		10 * time.Millisecond: 0,
		25 * time.Millisecond: 100 * time.Millisecond,
		50 * time.Millisecond: 1975 * time.Millisecond,
	} {
		h, ceilingTs := newSuccessorAfterRoundTrips(roundTrip)
		sentAt := h.now
		t2.sendMessage(setClockBelow(t2.newPrepare(setField("a")), ceilingTs, 2*time.Second)).run(h)
		for len(h.events) == 0 {
			h.advanceTime(time.Millisecond)
		}
		require.Equal(t, []string{"T2 prepared"}, h.events, roundTrip)
		require.InDelta(t, expected, h.now-sentAt, float64(2*time.Millisecond), roundTrip)
	}
}

func TestCeilingOfSlowStoreApproachesClockBeforeHandover(t *testing.T) {
	const writeDuration = 500 * time.Millisecond
	h := newHarness(nil)
	h.interceptBatch = func(batch kv.Batch, done func([]kv.Result, error)) bool {
		h.agent.scheduleAfter(writeDuration, func() { h.store.Submit(0, batch, deferCompletion(h, done)) })
		return true
	}
	getLookahead := func() time.Duration {
		return hlc.SubtractTimestamps(h.agent.proposedShard.CeilingTs, h.agent.clock.Read())
	}
	h.advanceTime(4 * time.Second)
	require.Greater(t, getLookahead(), 3*time.Second)
	h.advanceTime(h.agent.ExpectHandover() + 200*time.Millisecond)
	require.Less(t, getLookahead(), 2*writeDuration+100*time.Millisecond)
}

func TestWriteOfShardRecordEndsTakeoverWait(t *testing.T) {
	h, ceilingTs := newWaitingSuccessor()
	require.Less(t, h.agent.clock.Read(), ceilingTs)
	h.agent.isShardDirty = true
	h.runUntilIdle()
	require.Greater(t, h.agent.clock.Read(), ceilingTs)
}

func TestHandoverDelayOfAWaitingSuccessorExcludesTheAgeOfTheCluster(t *testing.T) {
	h, _ := newWaitingSuccessor()
	require.True(t, h.agent.isWaitingForClock)
	require.LessOrEqual(t, h.agent.ExpectHandover(), 2*h.agent.config.CeilingLookahead)
}
