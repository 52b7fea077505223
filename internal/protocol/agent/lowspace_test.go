package agent

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// fillStore pins a snapshot, stores keyCount pre-images of deleted keys, and then refuses writes as a full etcd does.
// A refused write shares the batch of the next shard record.
func (h *harness) fillStore(keyCount int) (snapshotTs hlc.Timestamp) {
	snapshotTs = h.agent.clock.Read() + hlc.ConvertDuration(time.Second)
	h.sendPinAction(message.SnapshotRequest_PIN, snapshotTs)
	h.advanceTime(3 * time.Second)
	for index := range keyCount {
		key := fmt.Sprint("key", index)
		h.agent.encodeAndWriteRecord(record.GetPreImageKey(snapshotTs, key), 0, &record.Item{Key: key}, func(kv.Result) {})
		h.agent.encodeAndWriteRecord(record.GetDataKey(key), 0, &record.Data{Epoch: 1, BaseTs: snapshotTs + hlc.ConvertDuration(time.Minute)}, func(kv.Result) {})
	}
	h.runUntilIdle()
	h.failBatches(func(write kv.Operation) bool { return write.Kind == kv.CompareAndSwap && write.Key != record.ShardKey })
	h.agent.writeRecord("new", 0, []byte("value"), func(kv.Result) {})
	h.agent.isShardDirty = true
	return snapshotTs
}

func (h *harness) sendPinAction(action message.SnapshotRequest_Action, snapshotTs hlc.Timestamp) {
	request := &message.SnapshotRequest{Action: action, SnapshotTs: snapshotTs, LeaseMs: 3_600_000}
	t1.sendMessage(&message.Message{Body: &message.Message_Snapshot{Snapshot: request}}).run(h)
}

func (h *harness) countRecords(prefix string) (recordCount int) {
	h.store.Scan(0, kv.ScanRequest{Start: prefix, Limit: 1000}, func(page kv.ScanResult, _ error) {
		for _, entry := range page.Entries {
			if strings.HasPrefix(entry.Key, prefix) {
				recordCount++
			}
		}
	})
	return recordCount
}

func TestFullStoreReleasesAPinAndDeletesItsPreImages(t *testing.T) {
	h := newHarness(func(config *Config) { config.ScanPageSize, config.HistoryRetention = 2, 30*time.Second })
	h.agent.encodeAndWriteRecord(record.GetDataKey("key5"), 0, &record.Data{Epoch: 1, BaseTs: 1, Exists: true}, func(kv.Result) {})
	h.sendPinAction(message.SnapshotRequest_RELEASE, h.fillStore(6))
	h.advanceTime(15 * time.Second)
	require.Equal(t, 5, h.countRecords(record.PreImageKeyPrefix), "only a tombstone that no intent record lists needs its pre-image")
	h.advanceTime(2 * time.Minute)
	require.Zero(t, h.countRecords(record.PreImageKeyPrefix))
	require.Equal(t, 1, h.countRecords(record.DataKeyPrefix))
}

func TestPinYieldsToAFullStoreOnlyIfItHasPreImages(t *testing.T) {
	for keyCount := range 2 {
		h := newHarness(nil)
		snapshotTs := h.fillStore(keyCount)
		h.advanceTime(25 * time.Second)
		require.True(t, hasPin(h.agent.storedShard, snapshotTs))
		h.advanceTime(15 * time.Second)
		require.Equal(t, keyCount == 0, hasPin(h.agent.storedShard, snapshotTs))
	}
}

func TestPinOutlastsAnOutageOfTheStore(t *testing.T) {
	h := newHarness(nil)
	snapshotTs := h.fillStore(1)
	h.failBatches(func(kv.Operation) bool { return true })
	h.advanceTime(2 * time.Minute)
	h.agent.environment = h
	h.advanceTime(10 * time.Second)
	require.True(t, hasPin(h.agent.storedShard, snapshotTs))
}

func TestFeedAndPinYieldToAStoreThatIsFullBetweenItsCompactions(t *testing.T) {
	for period, expectedCount := range map[time.Duration]int{10 * time.Second: 0, 40 * time.Second: 1} {
		h := newOldChangeHarness(t)
		h.agent.config.IsStoreFull = func() bool { return h.now%period < 4*time.Second }
		h.agent.config.GetHeadroomBytes = func() int64 { return 1 }
		h.advanceTime(25 * time.Second)
		require.Equal(t, 1, h.countSegments())
		h.advanceTime(30 * time.Second)
		require.Equal(t, expectedCount, h.countSegments(), "period %s", period)
		require.Len(t, h.agent.storedShard.SnapshotPins, expectedCount, "period %s", period)
	}
}

// newOldChangeHarness has a pin with one pre-image, and a feed with one change that is older than LowSpaceRetention.
func newOldChangeHarness(t *testing.T) *harness {
	h := newFeedHarness(func(definition *record.Feed) { definition.RetentionMs = 3_600_000 })
	h.requirePin(t, 0, time.Hour)
	t1.requireCommit(t, h, setField("a"))
	h.advanceTime(2 * time.Minute)
	return h
}

func TestFeedAndPinBelowTheHeadroomOutlastAFullStore(t *testing.T) {
	for name, getHeadroomBytes := range map[string]func() int64{"large": func() int64 { return 1000 }, "unknown": nil} {
		h := newOldChangeHarness(t)
		h.agent.config.IsStoreFull = func() bool { return h.now%(10*time.Second) < 4*time.Second }
		h.agent.config.GetHeadroomBytes = getHeadroomBytes
		h.advanceTime(2 * time.Minute)
		require.Equal(t, 1, h.countSegments(), "%s headroom", name)
		require.Len(t, h.agent.storedShard.SnapshotPins, 1, "%s headroom", name)
	}
}

func TestFeedStopsYieldingWhenTheStoreHasSpace(t *testing.T) {
	h, isFull := newOldChangeHarness(t), true
	h.agent.config.IsStoreFull = func() bool { return isFull }
	h.advanceTime(40 * time.Second)
	require.Zero(t, h.countSegments())
	isFull = false
	h.advanceTime(5 * time.Second)
	t2.requireCommit(t, h, setField("b"))
	h.advanceTime(2 * time.Minute)
	require.Equal(t, 1, h.countSegments())
}

func TestPinOfAnEarlierOwnerYieldsWhateverTheHeadroom(t *testing.T) {
	h := newOldChangeHarness(t)
	h.replaceAgent()
	h.agent.config.IsStoreFull = func() bool { return true }
	h.agent.config.GetHeadroomBytes = func() int64 { return 1000 }
	h.advanceTime(40 * time.Second)
	require.Empty(t, h.agent.storedShard.SnapshotPins)
	require.Equal(t, 1, h.countSegments())
}

func TestRefusedWritesDoNotAccumulate(t *testing.T) {
	h := newFeedHarness(nil)
	refusedKeys := map[string]bool{}
	h.failBatches(func(write kv.Operation) bool { return write.Kind == kv.CompareAndSwap && write.Key != record.ShardKey })
	failingStore := h.agent.environment
	h.agent.environment = faultyStore{h, func(batch kv.Batch, done func([]kv.Result, error)) bool {
		for _, operation := range batch.Operations {
			refusedKeys[operation.Key] = true
		}
		failingStore.Submit(batch, done)
		return true
	}}
	for sender := transaction(1); sender <= 200; sender++ {
		sender.sendPrepare(setField(fmt.Sprint(sender))).run(h)
		begin := &message.BeginRequest{Attempt: record.Attempt{ID: sender.getAttempt(1).Decode().ID.MoveToShard(0, testShardCount), Number: 1}.Encode()}
		sender.sendMessage(&message.Message{Body: &message.Message_Begin{Begin: begin}}).run(h)
		h.advanceTime(100 * time.Millisecond)
		sender.sendRetraction().run(h)
	}
	require.Empty(t, h.listReceivers("INVALID"))
	require.Less(t, len(refusedKeys), 25, "the first half second has six prepare records and six status records")

	h.events = nil
	transaction(201).sendPrepare(setField("a")).run(h)
	h.agent.environment = h
	h.advanceTime(time.Second)
	require.Equal(t, []transaction{201}, h.listReceivers("prepared"))
}

func TestFullStoreNeverGetsTheWritesOfAnAbortedAttempt(t *testing.T) {
	for _, c := range []struct {
		isAborted, mayApply bool
		expectedCount       int
	}{{isAborted: true}, {isAborted: true, mayApply: true, expectedCount: 2}, {expectedCount: 2}} {
		h, isFull, storedKeys := newFeedHarness(nil), true, map[string]bool{}
		failure := fmt.Errorf("%w: %w", kv.ErrUnavailable, kv.ErrNoSpace)
		hasValue := func(write kv.Operation) bool { return strings.Contains(string(write.Value), "payload") }
		isTimeoutDue := c.mayApply
		h.interceptBatch = func(batch kv.Batch, done func([]kv.Result, error)) bool {
			if isFull && slices.ContainsFunc(batch.Operations, hasValue) {
				err := failure
				if isTimeoutDue {
					err, isTimeoutDue = kv.ErrUnavailable, false
				}
				h.completions = append(h.completions, func() { done(nil, err) })
				return true
			}
			for _, write := range batch.Operations {
				if hasValue(write) {
					storedKeys[write.Key] = true
				}
			}
			return false
		}
		t1.sendPrepare(setField("payload")).run(h)
		h.advanceTime(700 * time.Millisecond)
		if c.isAborted {
			t1.sendRetraction().run(h)
		}
		h.advanceTime(200 * time.Millisecond)
		isFull = false
		h.advanceTime(200 * time.Millisecond)
		require.Len(t, storedKeys, c.expectedCount, "%+v: expected a data record and a prepare record, or neither", c)
		t2.requireCommit(t, h, setField("a"))
		h.requireCleanup(t)
	}
}

func TestPrepareWaitsWhileTheStoreReportsThatItIsFull(t *testing.T) {
	h, isFull := newHarness(nil), true
	h.agent.config.IsStoreFull = func() bool { return isFull }
	t1.sendPrepare(setField("a")).run(h)
	t2.sendPrepare(requireAbsent("b")).run(h)
	h.advanceTime(time.Second)
	require.Equal(t, []transaction{t2}, h.listReceivers("prepared"))
	isFull = false
	h.advanceTime(200 * time.Millisecond)
	require.Equal(t, []transaction{t2, t1}, h.listReceivers("prepared"))
}

func TestFullStoreKeepsTheLastMinuteOfAFeedOnlyIfACursorNeedsIt(t *testing.T) {
	for hasConsumer, expectedCount := range map[bool]int{true: 1, false: 0} {
		h := newFeedHarness(func(definition *record.Feed) { definition.RetentionMs = 3_600_000 })
		h.advanceTime(time.Minute)
		t1.requireCommit(t, h, setField("a"))
		h.advanceTime(time.Minute)
		if hasConsumer {
			t1.sendMessage(&message.Message{Body: &message.Message_Feed{Feed: &message.FeedRequest{FeedId: testFeedID, MaxBytes: 1000}}}).run(h)
			require.Len(t, h.lastReply.GetFeedReply().GetChanges(), 1)
		}
		t2.requireCommit(t, h, setField("b"))
		h.advanceTime(time.Second)
		h.agent.config.IsStoreFull = func() bool { return true }
		h.advanceTime(50 * time.Second)
		require.Equal(t, expectedCount, h.countSegments(), "hasConsumer %v", hasConsumer)
	}
}

func TestDelayedLargeWritesOfOneKeyStartOneAtATime(t *testing.T) {
	h, isFull := newHarness(nil), true
	h.agent.config.IsStoreFull = func() bool { return isFull }
	for _, sender := range []transaction{t1, t2} {
		sender.sendPrepare(&record.Operation{Kind: record.Operation_PUT, Value: make([]byte, minSerializedWriteBytes)}).run(h)
	}
	isFull = false
	h.advanceTime(300 * time.Millisecond)
	require.Equal(t, []transaction{t1}, h.listReceivers("prepared"))
	t1.sendCommit().run(h)
	h.advanceTime(200 * time.Millisecond)
	require.Equal(t, []transaction{t1, t2}, h.listReceivers("prepared"))
}

func TestPermanentRefusalOfAStalledWriteLetsOthersStart(t *testing.T) {
	h, failure := newHarness(nil), fmt.Errorf("%w: %w", kv.ErrUnavailable, kv.ErrNoSpace)
	h.interceptBatch = func(batch kv.Batch, done func([]kv.Result, error)) bool {
		isRefused := slices.ContainsFunc(batch.Operations, func(write kv.Operation) bool { return strings.Contains(string(write.Value), "refused") })
		if isRefused {
			h.completions = append(h.completions, func() { done(nil, failure) })
		}
		return isRefused
	}
	t1.sendPrepare(setField("refused")).run(h)
	h.advanceTime(time.Second)
	failure = kv.ErrInvalidRequest
	h.advanceTime(time.Second)
	require.Equal(t, []transaction{t1}, h.listReceivers("INVALID"))
	t2.requireCommit(t, h, setField("a"))
}
