package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/kv"
)

func newHistoryHarness(historyID *uint64) *harness {
	return newHarness(func(config *Config) {
		config.IDRetention, config.GetHistoryID = time.Minute, func() uint64 { return *historyID }
	})
}

// storeCommittedStatus stores the record of a commit to shard 0 at the current time, with an ID from a clock that is ahead by clockOffset.
func (h *harness) storeCommittedStatus(clockOffset time.Duration) (storeKey string) {
	commitTs := h.agent.clock.Tick()
	return h.storeCommittedID(record.NewID(h.GetClusterTimeMs()+clockOffset.Milliseconds(), commitTs, commitTs), commitTs)
}

func (h *harness) storeCommittedID(id record.ID, commitTs hlc.Timestamp) (storeKey string) {
	h.agent.proposeCeiling(commitTs) // As an agent with requests does.
	storeKey = record.GetStatusKey(id)
	h.agent.encodeAndWriteRecord(storeKey, 0, &record.Status{State: record.Status_COMMITTED, CommitTs: commitTs, WrittenShards: []uint32{0}}, func(kv.Result) {})
	h.runUntilIdle()
	return storeKey
}

func TestNewHistoryRetainsOnlyStatusRecordsThatGivenUpDisksMayNeed(t *testing.T) {
	var historyID uint64
	var expectedKeys []string
	h := newHistoryHarness(&historyID)
	for range 2 {
		h.storeCommittedStatus(0)
		h.advanceTime(10 * time.Second)
		expectedKeys = append(expectedKeys, h.storeCommittedStatus(0), h.storeCommittedStatus(30*time.Second))
		historyID++
		h.replaceAgent()
		h.advanceTime(time.Second)
		h.storeCommittedStatus(0)
		h.replaceAgent()
		h.advanceTime(5 * time.Minute)
		require.Equal(t, len(expectedKeys), h.countRecords(record.StatusKeyPrefix))
		for _, storeKey := range expectedKeys {
			require.Equal(t, 1, h.countRecords(storeKey))
		}
	}
}

func TestRetainedRangeStartsAtOldestUnresolvedVersionOfNewerGossipedCopy(t *testing.T) {
	var historyID uint64
	h := newHistoryHarness(&historyID)
	prepareTs := hlc.ConvertDuration(time.Hour)
	h.resolvedState = &record.ResolvedState{ResolvedTs: 2 * prepareTs, UnresolvedVersions: []*record.UnresolvedVersion{{PrepareTs: prepareTs}}}
	historyID++
	h.replaceAgent()
	isRetained := func(commitTs hlc.Timestamp, idTimeMs int64) bool {
		status := &record.Status{State: record.Status_COMMITTED, CommitTs: commitTs, WrittenShards: []uint32{1, 0}}
		return status.IsRetainedForUndo(record.GetStatusKey(record.NewID(idTimeMs, 0, 0)), h.agent.findResolvedState)
	}
	require.False(t, isRetained(prepareTs-1, testTimeMs))
	require.True(t, isRetained(prepareTs, testTimeMs+1000))
	require.True(t, isRetained(3*prepareTs, testTimeMs))
	require.False(t, isRetained(3*prepareTs, testTimeMs+1000))
}

// getMaxIDTimeWithFastClock returns the end of a range that an agent adds while its node's clock is one day ahead.
func getMaxIDTimeWithFastClock(hasClusterTime bool) int64 {
	var historyID uint64
	h, shard := newHistoryHarness(&historyID), &record.Shard{}
	h.agent.config.GetOwnEstimateMs = func() int64 { return testTimeMs + (24 * time.Hour).Milliseconds() }
	if !hasClusterTime {
		h.agent.environment = harnessWithoutClusterTime{h}
	}
	historyID++
	h.agent.recordHistoryChange(shard)
	return shard.ResolvedState.RetainedRanges[0].MaxIdTimeMs
}

type harnessWithoutClusterTime struct{ *harness }

func (harnessWithoutClusterTime) GetClusterTimeMs() int64 { return 0 }

func TestRetainedRangeEndsAtClusterTimeDespiteFastClock(t *testing.T) {
	require.InDelta(t, testTimeMs, getMaxIDTimeWithFastClock(true), 1000)
}

func TestRetainedRangeIgnoresFastClockWithoutClusterTime(t *testing.T) {
	maxIDTimeMs := getMaxIDTimeWithFastClock(false)
	knownbug.ExpectFailure(t, "fast-clock-retains-all-status-records", func(t require.TestingT) {
		require.Less(t, maxIDTimeMs, testTimeMs+time.Hour.Milliseconds())
	})
}

func TestRetryOfRetainedIDExpiresAfterIDRetention(t *testing.T) {
	var historyID uint64
	h := newHistoryHarness(&historyID)
	attempt := record.Attempt{ID: record.NewID(testTimeMs, 0, 1).MoveToShard(0, testShardCount), Number: 2, Nonce: 1}
	h.storeCommittedID(attempt.ID, h.agent.clock.Tick())
	historyID++
	h.replaceAgent()
	h.advanceTime(5 * time.Minute)
	t1.sendMessage(newBegin(&message.BeginRequest{Attempt: attempt.Encode()})).run(h)
	outcome := h.lastReply.GetOutcome()
	require.NotNil(t, outcome)
	knownbug.ExpectFailure(t, "retained-id-never-expires", func(t require.TestingT) { require.Equal(t, message.Outcome_EXPIRED, outcome.State) })
}
