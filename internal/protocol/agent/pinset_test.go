package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const testLease = 30 * time.Second

// newPinRequest returns a PIN just above the clock, with a timestamp of its own.
func (h *harness) newPinRequest(feedID uint64, lease time.Duration) *message.SnapshotRequest {
	return &message.SnapshotRequest{
		Action: message.SnapshotRequest_PIN, SnapshotTs: h.agent.clock.Read() + hlc.ConvertDuration(time.Millisecond) + h.lastRequestID,
		LeaseMs: uint32(lease.Milliseconds()), FeedId: feedID, Limit: 10,
	}
}

func (h *harness) queueSnapshotRequest(body *message.SnapshotRequest) {
	h.queueMessage(t1, &message.Message{Body: &message.Message_Snapshot{Snapshot: body}})
}

// sendSnapshotRequest returns the failure of body, or nil.
func (h *harness) sendSnapshotRequest(body *message.SnapshotRequest) *message.Failure {
	h.queueSnapshotRequest(body)
	h.advanceTime(2 * time.Millisecond)
	return h.lastReply.GetFailure()
}

func (h *harness) requirePin(t *testing.T, feedID uint64, lease time.Duration) *message.SnapshotRequest {
	body := h.newPinRequest(feedID, lease)
	require.Nil(t, h.sendSnapshotRequest(body))
	return body
}

func deleteItem() *record.Operation { return &record.Operation{Kind: record.Operation_DELETE} }

func TestLeaseOfAPinCountsOnlyTheTimeInWhichItCouldBeRenewed(t *testing.T) {
	for name, injectFault := range map[string]func(*harness){
		"logical clock jump": (*harness).jumpLogicalClock,
		"jump of all clocks": (*harness).jumpAllClocks,
		"jump and takeover": func(h *harness) {
			h.jumpLogicalClock()
			h.replaceAgent()
		},
		"cut-off shard": func(h *harness) {
			h.holdsQueries = true
			h.advanceTime(2 * testLease)
			h.holdsQueries = false
		},
		"unavailable store": func(h *harness) {
			h.failBatches(func(kv.Operation) bool { return true })
			h.advanceTime(2 * testLease)
			h.agent.environment = h
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(nil)
			h.requirePin(t, 0, testLease)
			h.advanceTime(testLease / 3)
			injectFault(h)
			h.advanceTime(testLease / 3)
			require.Len(t, h.agent.storedShard.SnapshotPins, 1)
			h.advanceTime(testLease * 2 / 3)
			require.Empty(t, h.agent.storedShard.SnapshotPins)
		})
	}
}

func TestPinOfAFeedKeepsOnlyTheKeysOfTheFeed(t *testing.T) {
	for keyPrefix, expectedCount := range map[string]int{testKey: 1, "card/": 0} {
		h := newFeedHarness(func(definition *record.Feed) { definition.KeyPrefix = keyPrefix })
		t1.requireCommit(t, h, setField("a"))
		h.requirePin(t, testFeedID, time.Hour)
		t2.requireCommit(t, h, deleteItem())
		h.advanceTime(20 * time.Second)
		require.Len(t, h.agent.storedShard.SnapshotPins, 1)
		require.Equal(t, expectedCount, h.countRecords(record.PreImageKeyPrefix), "prefix %q", keyPrefix)
		require.Equal(t, expectedCount, h.countRecords(record.DataKeyPrefix), "prefix %q", keyPrefix)
	}
}

func TestPinOfAFeedServesNoOtherReader(t *testing.T) {
	h := newFeedHarness(func(definition *record.Feed) { definition.KeyPrefix = "card/" })
	snapshotTs := h.requirePin(t, testFeedID, time.Hour).SnapshotTs
	for _, action := range []message.SnapshotRequest_Action{message.SnapshotRequest_PIN, message.SnapshotRequest_SCAN} {
		failure := h.sendSnapshotRequest(&message.SnapshotRequest{Action: action, SnapshotTs: snapshotTs, LeaseMs: 1000, Limit: 1})
		require.Equal(t, message.Failure_SNAPSHOT_TOO_OLD, failure.GetReason(), action)
	}
}

func TestPinOfAFeedEndsWithTheRetentionOfTheChangesAfterIt(t *testing.T) {
	h := newFeedHarness(nil)
	t1.requireCommit(t, h, setField("a"))
	h.advanceTime(5 * time.Second)
	body := h.requirePin(t, testFeedID, time.Hour)
	h.advanceTime(testRetention + trimMargin)
	t2.requireCommit(t, h, deleteItem())
	h.advanceTime(testRetention)
	require.Len(t, h.agent.storedShard.SnapshotPins, 1)
	h.advanceTime(2 * trimMargin)
	require.Zero(t, h.countRecords(record.PreImageKeyPrefix)+h.countRecords(record.DataKeyPrefix))
	body.Action = message.SnapshotRequest_SCAN
	require.Equal(t, message.Failure_FEED_TRIMMED, h.sendSnapshotRequest(body).GetReason())
}

func TestPurgeEndsThePinOfAFeedOnlyIfThatKeepsReplacedData(t *testing.T) {
	for keyPrefix, expectedCount := range map[string]int{testKey: 0, "card/": 1} {
		h := newFeedHarness(func(definition *record.Feed) { definition.KeyPrefix = keyPrefix })
		t1.requireCommit(t, h, setField("a"))
		snapshotTs := h.requirePin(t, testFeedID, time.Hour).SnapshotTs
		t2.requireCommit(t, h, &record.Operation{Kind: record.Operation_PUT})
		// An agent of release 0.5.0 has also stored pre-images outside the prefix.
		for _, key := range []string{"a", "z"} {
			h.agent.encodeAndWriteRecord(record.GetPreImageKey(snapshotTs, key), 0, &record.Item{Key: key}, func(kv.Result) {})
		}
		h.agent.purger.startPurge(h.agent.clock.Read())
		for end := h.now + 30*time.Second; h.agent.purger.isPurging; h.advanceTime(10 * time.Millisecond) {
			require.Less(t, h.now, end, "prefix %q", keyPrefix)
		}
		require.Zero(t, h.countRecords(record.PreImageKeyPrefix), "prefix %q", keyPrefix)
		require.Len(t, h.agent.storedShard.SnapshotPins, expectedCount, "prefix %q", keyPrefix)
	}
}

func TestConsumersAndBackupsHaveSeparateLimitsOfPins(t *testing.T) {
	h := newFeedHarness(nil)
	countAcceptedPins := func(feedID uint64, isTransient bool) int {
		h.events = nil
		for range 6 { // They arrive before the same Flush.
			body := h.newPinRequest(feedID, time.Hour)
			body.IsTransient = isTransient
			h.queueSnapshotRequest(body)
		}
		h.runUntilIdle()
		return len(h.listReceivers("answered"))
	}
	require.Equal(t, maxFeedPins, countAcceptedPins(testFeedID, true))
	require.Equal(t, maxSnapshotPins, countAcceptedPins(0, false))
	require.Equal(t, 1, countAcceptedPins(0, true))
}
