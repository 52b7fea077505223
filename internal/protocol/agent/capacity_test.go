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

// holdWrites delays the batches that write a key with prefix, until the returned function is called.
func (h *harness) holdWrites(prefix string) (releaseWrites func()) {
	var submissions []func()
	h.interceptBatch = func(batch kv.Batch, done func([]kv.Result, error)) bool {
		isHeld := batch.Operations[0].Kind == kv.CompareAndSwap && strings.HasPrefix(batch.Operations[0].Key, prefix)
		if isHeld {
			submissions = append(submissions, func() { h.Submit(batch, done) })
		}
		return isHeld
	}
	return func() {
		h.interceptBatch, h.completions = nil, append(h.completions, submissions...)
		h.runUntilIdle()
	}
}

// putLargestItem replaces the operations of a Prepare by the put of an item of MaxItemBytes.
func putLargestItem(request *message.PrepareRequest) {
	operations, value := []*record.Operation{{Kind: record.Operation_PUT}}, make([]byte, record.MaxValueBytes-1)
	for index := range record.MaxItemBytes / record.MaxValueBytes {
		operations = append(operations, &record.Operation{Kind: record.Operation_SET_FIELD, Name: fmt.Sprint(index), Value: value})
	}
	request.Keys[0].Operations = operations
}

func (t transaction) requireCommit(test *testing.T, h *harness, elements ...any) {
	test.Helper()
	h.events = nil
	t.sendPrepare(elements...).run(h)
	require.Equal(test, []transaction{t}, h.listReceivers("prepared"), h.events)
	t.sendCommit().run(h)
}

func TestWriteWaitsWhileUnfoldedVersionsFillRecord(t *testing.T) {
	h := newHarness(nil)
	t1.requireCommit(t, h, putLargestItem)
	pin := &message.SnapshotRequest{Action: message.SnapshotRequest_PIN, SnapshotTs: h.agent.clock.Read() + hlc.ConvertDuration(time.Millisecond), LeaseMs: 10_000}
	t1.sendMessage(&message.Message{Body: &message.Message_Snapshot{Snapshot: pin}}).run(h)
	h.advanceTime(2 * time.Millisecond)
	releasePreImage := h.holdWrites(record.PreImageKeyPrefix)
	t2.requireCommit(t, h, putLargestItem)
	t3.requireCommit(t, h, putLargestItem)
	h.events = nil
	t4.sendPrepare(putLargestItem).run(h)
	require.Empty(t, h.listReceivers("prepared"))
	releasePreImage()
	require.Equal(t, []transaction{t4}, h.listReceivers("prepared"))
}

func TestDeletionsDuringSpillDoNotGrowRecord(t *testing.T) {
	const nameCount = 500
	h := newHarness(nil)
	field := &record.Operation{Kind: record.Operation_SET_FIELD, Name: "a", Value: make([]byte, 2*h.agent.config.MaxInlineBytes)}
	t1.requireCommit(t, h, field)
	releaseChunks := h.holdWrites(record.ChunkKeyPrefix)
	for sender := t2; sender <= t5; sender++ {
		var deletions []any
		for index := range nameCount {
			deletions = append(deletions, deleteField(fmt.Sprintf("%d/%01000d", sender, index)))
		}
		sender.requireCommit(t, h, deletions...)
		require.Less(t, h.agent.buildDataRecord(h.agent.findKey(testKey), nil).SizeVT(), 2*h.agent.config.ChunkBytes)
	}
	releaseChunks()
	h.requireCleanup(t)
	h.replaceAgent()
	t1.sendRead(noLock).run(h)
	require.Len(t, h.lastReply.GetReadReply().States[0].Entries, 1)
}

func TestRefusedRecordFailsOnlyItsOwnPrepare(t *testing.T) {
	var refusals []error
	h := newHarness(func(c *Config) { c.ReportRefusal = func(err error) { refusals = append(refusals, err) } })
	h.interceptBatch = func(batch kv.Batch, done func([]kv.Result, error)) bool {
		isRefused := slices.ContainsFunc(batch.Operations, func(o kv.Operation) bool { return strings.Contains(string(o.Value), "refused") })
		if isRefused {
			h.completions = append(h.completions, func() { done(nil, kv.ErrInvalidRequest) })
		}
		return isRefused
	}
	h.queueMessage(t1, t1.newPrepare(setField("refused")))
	t2.sendPrepare(setField("a"), func(r *message.PrepareRequest) { r.Keys[0].Key = listTestKeys(1)[0] }).run(h)
	require.ElementsMatch(t, []string{"T1 INVALID", "T2 prepared"}, h.events)
	require.Len(t, refusals, 1)
	require.ErrorIs(t, refusals[0], kv.ErrInvalidRequest)
	t3.requireCommit(t, h, setField("a"))
	h.requireCleanup(t)
}

func TestRefusedGetStopsAgent(t *testing.T) {
	h := newHarness(nil)
	h.interceptBatch = func(_ kv.Batch, done func([]kv.Result, error)) bool {
		h.completions = append(h.completions, func() { done(nil, kv.ErrInvalidRequest) })
		return true
	}
	t1.sendRead(noLock).run(h)
	require.ErrorIs(t, h.agent.Err(), kv.ErrInvalidRequest)
}

func TestFullKeyIsNoCongestionOfItsNode(t *testing.T) {
	h := newHarness(func(c *Config) { c.MaxKeyVersions = 1 })
	t1.sendPrepare(setField("a")).run(h)
	t2.sendPrepare(setField("b")).run(h)
	t1.sendCommit().run(h)
	require.Equal(t, []transaction{t1, t2}, h.listReceivers("prepared"))
	require.True(t, h.lastReply.HasWaited)
}
