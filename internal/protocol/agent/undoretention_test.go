package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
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
	h.agent.proposeCeiling(commitTs) // As an agent with requests does.
	storeKey = record.GetStatusKey(record.NewID(h.GetClusterTimeMs()+clockOffset.Milliseconds(), commitTs, commitTs))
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
