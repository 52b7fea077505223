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

const testRestoreTimeMs = 5

func newRestoreMessage(action message.SnapshotRequest_Action, restoreTimeMs int64, values ...string) *message.Message {
	request := &message.SnapshotRequest{Action: action, IdHorizonMs: restoreTimeMs}
	for _, value := range values {
		request.Items = append(request.Items, &record.Item{Key: testKey, Value: []byte(value)})
	}
	return &message.Message{TrafficClass: message.TrafficClass_RESTORE, Body: &message.Message_Snapshot{Snapshot: request}}
}

func (h *harness) sendRestoreAction(action message.SnapshotRequest_Action) {
	t1.sendMessage(newRestoreMessage(action, testRestoreTimeMs)).run(h)
}

// restoreValue returns the events that follow at once.
func (h *harness) restoreValue(restoreTimeMs int64, value string) []string {
	h.events = nil
	t1.sendMessage(newRestoreMessage(message.SnapshotRequest_RESTORE_ITEMS, restoreTimeMs, value)).run(h)
	return h.events
}

func newClosedHarness() *harness {
	h := newHarness(nil)
	h.sendRestoreAction(message.SnapshotRequest_BEGIN_RESTORE)
	return h
}

// getStoredData returns the data record of testKey, which is empty if the store has none.
func (h *harness) getStoredData(t *testing.T) *record.Data {
	data := &record.Data{}
	h.store.Submit(0, kv.Batch{Operations: []kv.Operation{newRelaxedGet(record.GetDataKey(testKey))}}, func(results []kv.Result, err error) {
		require.NoError(t, err)
		if results[0].Version != 0 {
			require.NoError(t, record.Decode(results[0].Value, data))
		}
	})
	return data
}

// restoreAndDeleteKey returns the restore's CASes of the data record, once that record has been collected.
func (h *harness) restoreAndDeleteKey(t *testing.T) (writes []kv.Operation) {
	h.interceptBatch = func(batch kv.Batch, _ func([]kv.Result, error)) bool {
		for _, operation := range batch.Operations {
			if operation.Kind == kv.CompareAndSwap && operation.Key == record.GetDataKey(testKey) {
				writes = append(writes, newCAS(operation.Key, operation.ExpectedVersion, operation.Value))
			}
		}
		return false
	}
	require.Equal(t, []string{"T1 answered"}, h.restoreValue(testRestoreTimeMs, "restored"))
	require.Equal(t, "restored", string(h.getStoredData(t).Value))
	h.interceptBatch = nil
	h.sendRestoreAction(message.SnapshotRequest_END_RESTORE)
	t2.requireCommit(t, h, &record.Operation{Kind: record.Operation_DELETE})
	h.advanceTime(time.Minute)
	require.Zero(t, h.countRecords(record.DataKeyPrefix))
	return writes
}

func (h *harness) replayWrites(writes []kv.Operation) {
	h.store.Submit(0, kv.Batch{Operations: writes}, func([]kv.Result, error) {})
}

func TestDelayedCASOfRestoreRecreatesNoItem(t *testing.T) {
	h := newClosedHarness()
	h.replayWrites(h.restoreAndDeleteKey(t))
	require.False(t, h.getStoredData(t).Exists)
	h.advanceTime(time.Hour)
	require.Zero(t, h.countRecords(record.DataKeyPrefix), "the scan of G8 deletes the blank record")
}

// finishRestoreElsewhere pauses the agent while a successor restores and deletes testKey. A first CAS of the paused agent then applies.
func (h *harness) finishRestoreElsewhere(t *testing.T) {
	deposed, config, pausedAt := h.agent, h.agent.config, h.now
	config.Owner++
	h.agent = New(config, h)
	h.advanceTime(time.Millisecond)
	h.restoreAndDeleteKey(t)
	h.replayWrites([]kv.Operation{encodeCAS(record.GetDataKey(testKey), 0, &record.Data{Epoch: deposed.getEpoch()})})
	h.agent, h.now = deposed, pausedAt
}

func TestDeposedAgentRestoresNoItem(t *testing.T) {
	h := newClosedHarness()
	h.finishRestoreElsewhere(t)
	h.restoreValue(testRestoreTimeMs, "restored")
	require.Error(t, h.agent.Err())
	require.False(t, h.getStoredData(t).Exists)
}

func TestRecordLoadedAfterTheCheckGetsNoItem(t *testing.T) {
	h := newClosedHarness()
	var deliverCheck func()
	h.interceptBatch = func(batch kv.Batch, done func([]kv.Result, error)) bool {
		isCheck := batch.Operations[0].Kind == kv.Get && batch.Operations[0].Key == record.ShardKey
		if isCheck {
			h.store.Submit(0, batch, func(results []kv.Result, err error) { deliverCheck = func() { done(results, err) } })
		}
		return isCheck
	}
	require.Empty(t, h.restoreValue(testRestoreTimeMs, "restored"))
	h.interceptBatch = nil
	h.finishRestoreElsewhere(t)
	h.agent.reloadKey(h.agent.findKey(testKey))
	h.runUntilIdle()
	deliverCheck()
	h.runUntilIdle()
	require.Error(t, h.agent.Err())
	require.False(t, h.getStoredData(t).Exists)
}

func TestOnlyTheClosingRestoreStoresItems(t *testing.T) {
	h := newClosedHarness()
	require.Equal(t, []string{"T1 INVALID"}, h.restoreValue(testRestoreTimeMs-1, "earlier restore"))
	h.sendRestoreAction(message.SnapshotRequest_END_RESTORE)
	require.Equal(t, []string{"T1 INVALID"}, h.restoreValue(testRestoreTimeMs, "late duplicate"))
	require.Zero(t, h.countRecords(record.DataKeyPrefix))
}

func TestRepeatedRestoreKeepsItems(t *testing.T) {
	h := newClosedHarness()
	h.restoreValue(testRestoreTimeMs, "restored")
	expected := h.getStoredData(t)
	h.replaceAgent()
	m := newRestoreMessage(message.SnapshotRequest_RESTORE_ITEMS, testRestoreTimeMs, "restored")
	otherKey := testKey + "k"
	for record.GetKeyShard(otherKey, testShardCount) != 0 {
		otherKey += "k"
	}
	m.GetSnapshot().Items = append(m.GetSnapshot().Items, &record.Item{Key: otherKey})
	t1.sendMessage(m).run(h)
	require.Equal(t, 2, h.countRecords(record.DataKeyPrefix))
	require.Equal(t, expected.BaseTs, h.getStoredData(t).BaseTs)
	h.requireCleanup(t)
}

func TestRestoredVersionIsWithinTheCeiling(t *testing.T) {
	h := newClosedHarness()
	release := h.holdWrites(record.ShardKey)
	h.agent.clock.Observe(h.agent.storedShard.CeilingTs + 1)
	require.Empty(t, h.restoreValue(testRestoreTimeMs, "restored"))
	require.False(t, h.getStoredData(t).Exists)
	release()
	require.True(t, h.getStoredData(t).Exists)
}

func TestRestoredVersionFollowsEarlierReads(t *testing.T) {
	h := newClosedHarness()
	validUntilTs := h.agent.clock.Read() + hlc.ConvertDuration(time.Millisecond)
	h.agent.evictedValidUntilTs = validUntilTs
	h.restoreValue(testRestoreTimeMs, "restored")
	require.Greater(t, h.getStoredData(t).BaseTs, validUntilTs)
}

func TestRestoreWaitsForEarlierRequests(t *testing.T) {
	for name, element := range map[string]any{"version": setField("a"), "guard": requireAbsent("a")} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(nil)
			t2.sendPrepare(element).run(h)
			h.sendRestoreAction(message.SnapshotRequest_BEGIN_RESTORE)
			require.Empty(t, h.restoreValue(testRestoreTimeMs, "restored"))
			require.False(t, h.getStoredData(t).Exists)
			t2.sendRetraction().run(h)
			h.advanceTime(time.Second)
			require.Equal(t, "restored", string(h.getStoredData(t).Value))
			h.requireCleanup(t)
		})
	}
}

func TestRestoreRefusesShardWithFeed(t *testing.T) {
	h := newHarness(nil)
	h.agent.feeds.ProposeCatalog(&record.FeedCatalog{Version: 1, Feeds: []*record.Feed{{Id: 1, Name: "search"}}})
	h.sendRestoreAction(message.SnapshotRequest_RESTORE_ITEMS)
	require.Contains(t, h.lastReply.GetFailure().GetDetail(), "feed delete")
}

// newHarnessAfterLoss returns an empty shard that was opened after the loss lossID, or has had none if that is 0.
func newHarnessAfterLoss(lossID uint64) *harness {
	h := newHarness(func(config *Config) { config.GetLossID = func() uint64 { return lossID } })
	opening := newRestoreMessage(message.SnapshotRequest_OPEN_AFTER_LOSS, 0)
	opening.GetSnapshot().LossId = lossID
	t1.sendMessage(opening).run(h)
	return h
}

func TestRestoreRefusesShardWithAWriteAfterALoss(t *testing.T) {
	for name, testCase := range map[string]struct {
		lossID       uint64
		trafficClass message.TrafficClass
		hasWrite     bool
		isRefused    bool
	}{
		"a write after a loss":   {7, message.TrafficClass_FOREGROUND, true, true},
		"a write without a loss": {0, message.TrafficClass_FOREGROUND, true, false},
		"a write of a restore":   {7, message.TrafficClass_RESTORE, true, false},
		"only a condition":       {7, message.TrafficClass_FOREGROUND, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			h, m := newHarnessAfterLoss(testCase.lossID), t2.newPrepare(putValue("a"))
			if m.TrafficClass = testCase.trafficClass; !testCase.hasWrite {
				m = t2.newPrepare(requireAbsent("a"))
			}
			t2.sendMessage(m).run(h)
			require.NotNil(t, h.lastReply.GetPrepareReply())
			h.replaceAgent()
			h.sendRestoreAction(message.SnapshotRequest_RESTORE_ITEMS)
			if testCase.isRefused {
				require.Contains(t, h.lastReply.GetFailure().GetDetail(), "has received writes since")
			} else {
				require.NotNil(t, h.lastReply.GetSnapshotReply())
			}
		})
	}
}

func TestFirstWriteAfterALossWaitsForTheShardRecord(t *testing.T) {
	h := newHarnessAfterLoss(7)
	var writtenKeys []string
	h.interceptBatch = func(batch kv.Batch, _ func([]kv.Result, error)) (isHeld bool) {
		for _, operation := range batch.Operations {
			if operation.Kind == kv.CompareAndSwap {
				writtenKeys, isHeld = append(writtenKeys, operation.Key), isHeld || operation.Key == record.ShardKey
			}
		}
		return isHeld
	}
	t2.sendPrepare(putValue("a")).run(h)
	require.Equal(t, []string{record.ShardKey}, writtenKeys)
}

func TestRestoreRefusesInvalidItems(t *testing.T) {
	h := newClosedHarness()
	for expected, values := range map[string][]string{
		"does not follow": {"a", "b"}, "exceeds a limit": {string(make([]byte, record.MaxValueBytes+1))},
	} {
		t1.sendMessage(newRestoreMessage(message.SnapshotRequest_RESTORE_ITEMS, testRestoreTimeMs, values...)).run(h)
		require.Contains(t, h.lastReply.GetFailure().GetDetail(), expected)
	}
}
