package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const (
	largeItemBytes  = 100_000
	budgetItemCount = 4
)

var largeItemKinds = []record.Operation_Kind{record.Operation_PUT, record.Operation_SET_FIELD}

// newLargeItemHarness stores an item of largeItemBytes under each of keys, and returns a harness that has none in memory.
func newLargeItemHarness(t *testing.T, keys []string, kind record.Operation_Kind) *harness {
	h := newHarness(func(c *Config) { c.CacheBytes = 0 })
	for index, key := range keys {
		operation := &record.Operation{Kind: kind, Name: "a", Value: make([]byte, largeItemBytes)}
		transaction(index+1).requireCommit(t, h, operation, func(r *message.PrepareRequest) { r.Keys[0].Key = key })
	}
	h.advanceTime(2 * time.Minute)
	h.agent.config.LoadBudget = NewLoadBudget(memory.NewQuota(budgetItemCount*largeItemBytes + largeItemBytes/2))
	h.events = nil
	return h
}

func newMetadataRead(keys ...string) *message.Message {
	read := &message.ReadRequest{}
	for _, key := range keys {
		read.Keys = append(read.Keys, &message.KeyRead{Key: key, Selection: message.KeyRead_METADATA})
	}
	return &message.Message{Body: &message.Message_Read{Read: read}}
}

func newWholeRead(knownTs hlc.Timestamp, keys ...string) *message.Message {
	request := newMetadataRead(keys...)
	for _, read := range request.GetRead().Keys {
		read.Selection, read.KnownTs = message.KeyRead_ALL, knownTs
	}
	return request
}

// requireRequestsWithinBudget runs the agent until its requests have ended.
func (h *harness) requireRequestsWithinBudget(t *testing.T) {
	for h.agent.requests.length > 0 {
		h.advanceTime(time.Millisecond)
		residentBytes := 0
		for k := range h.agent.keys.iterateValues() {
			residentBytes += k.estimateItemBytes()
		}
		require.LessOrEqual(t, residentBytes/largeItemBytes, budgetItemCount)
	}
}

// requireLoadsWithinBudget also requires that all memory is released afterwards.
func (h *harness) requireLoadsWithinBudget(t *testing.T) {
	h.requireRequestsWithinBudget(t)
	h.advanceTime(time.Second)
	require.Zero(t, h.agent.keys.length)
	require.Zero(t, h.agent.config.LoadBudget.quota.GetUsedBytes())
}

func (sender transaction) newWidePrepare(keys []string) *message.Message {
	return sender.newPrepare(func(r *message.PrepareRequest) {
		r.Keys = nil
		for _, key := range keys {
			r.Keys = append(r.Keys, &message.KeyPrepare{Key: key, Operations: []*record.Operation{setField("b")}})
		}
	})
}

func TestWideRequestBeyondLoadBudgetIsRefused(t *testing.T) {
	keys := listTestKeys(3 * budgetItemCount)
	wholeRead := newWholeRead(0, keys...)
	for _, kind := range largeItemKinds {
		h := newLargeItemHarness(t, keys, kind)
		h.queueMessage(t1, wholeRead)
		h.requireLoadsWithinBudget(t)
		t2.sendMessage(newMetadataRead(keys[:budgetItemCount]...)).run(h)
		require.Equal(t, []string{"T1 OVERLOADED", "T2 answered"}, h.events)
	}
}

func TestWideRequestOmitsUnusedContent(t *testing.T) {
	keys := listTestKeys(3 * budgetItemCount)
	for _, kind := range largeItemKinds {
		for request, event := range map[*message.Message]string{newMetadataRead(keys...): "T1 answered", t1.newWidePrepare(keys): "T1 prepared"} {
			h := newLargeItemHarness(t, keys, kind)
			h.queueMessage(t1, request)
			h.requireRequestsWithinBudget(t)
			require.Equal(t, []string{event}, h.events)
		}
	}
}

func TestRepeatedReadOfWholeItemsFitsLoadBudget(t *testing.T) {
	keys := listTestKeys(3 * budgetItemCount)
	for _, kind := range largeItemKinds {
		h := newLargeItemHarness(t, keys, kind)
		h.queueMessage(t1, newWholeRead(h.agent.clock.Read(), keys...))
		h.requireRequestsWithinBudget(t)
		require.Equal(t, []string{"T1 answered"}, h.events)
		for _, state := range h.lastReply.GetReadReply().States {
			require.True(t, state.IsDifference)
		}
	}
}

func TestWidePrepareRewritesFewRecordsAtATime(t *testing.T) {
	keys := listTestKeys(10 * budgetItemCount)
	h := newLargeItemHarness(t, keys, record.Operation_PUT)
	h.queueMessage(t1, t1.newWidePrepare(keys))
	maxQueuedCount := 0
	h.interceptBatch = func(kv.Batch, func([]kv.Result, error)) bool {
		maxQueuedCount = max(maxQueuedCount, len(h.agent.queuedLargeWrites.operations))
		return false
	}
	h.requireRequestsWithinBudget(t)
	require.Equal(t, []string{"T1 prepared"}, h.events)
	require.InDelta(t, targetBatchBytes/largeItemBytes, maxQueuedCount, 1)
}

func TestConcurrentReadsWaitForLoadBudget(t *testing.T) {
	keys := listTestKeys(3 * budgetItemCount)
	h := newLargeItemHarness(t, keys, record.Operation_SET_FIELD)
	for _, key := range keys {
		h.queueMessage(t1, newMetadataRead(key))
	}
	h.runUntilIdle()
	require.Len(t, h.listReceivers("answered"), budgetItemCount)
	h.requireLoadsWithinBudget(t)
	require.Len(t, h.listReceivers("answered"), len(keys))
}

func TestStoppedAgentReleasesLoadBudget(t *testing.T) {
	keys := listTestKeys(2 * budgetItemCount)
	h := newLargeItemHarness(t, keys, record.Operation_PUT)
	for requestKeys := range slices.Chunk(keys, budgetItemCount) {
		h.queueMessage(t1, newMetadataRead(requestKeys...))
	}
	h.runUntilIdle()
	budget := h.agent.config.LoadBudget
	require.Positive(t, budget.quota.GetUsedBytes())
	require.NotEmpty(t, budget.reserve.waiters)
	h.agent.StopServing()
	require.Zero(t, budget.quota.GetUsedBytes())
	require.Empty(t, budget.reserve.waiters)
}

func TestRequestsThatEachHoldPartOfLoadBudgetAllComplete(t *testing.T) {
	const requestCount = 2 * budgetItemCount
	keys := listTestKeys(requestCount * budgetItemCount)
	for _, kind := range []record.Operation_Kind{record.Operation_PUT, record.Operation_SET_FIELD} {
		h := newLargeItemHarness(t, keys, kind)
		for requestKeys := range slices.Chunk(keys, budgetItemCount) {
			h.queueMessage(t1, newMetadataRead(slices.Concat(requestKeys, requestKeys)...)) // A repeated key counts once.
		}
		for h.runUntilIdle(); h.agent.requests.length > 0; h.advanceTime(time.Millisecond) {
			require.LessOrEqual(t, int(h.agent.config.LoadBudget.quota.GetUsedBytes()), 2*h.agent.config.LoadBudget.limitBytes)
		}
		require.Len(t, h.listReceivers("answered"), requestCount, h.events)
	}
}

// The undecided attempt stands for one whose Prepare on another shard waits for the budget.
func TestPrepareLoadsWhileUndecidedAttemptHoldsLoadBudget(t *testing.T) {
	keys := listTestKeys(budgetItemCount + 1)
	h := newLargeItemHarness(t, keys, record.Operation_SET_FIELD)
	for index, key := range keys {
		transaction(len(keys)+index+1).sendPrepare(setField("b"), func(r *message.PrepareRequest) { r.Keys[0].Key = key }).run(h)
	}
	h.advanceTime(h.agent.config.RetryInterval)
	require.Len(t, h.listReceivers("prepared"), len(keys))
}

func TestUnusedItemBeyondTheCacheYieldsToRequests(t *testing.T) {
	h, pool := newLargeItemHarness(t, []string{testKey}, record.Operation_SET_FIELD), memory.NewPool(1<<30)
	h.agent.config.LoadBudget, h.agent.config.CacheBytes = NewLoadBudget(pool.GetQuota(memory.Loads)), largeItemBytes/2
	for _, borrowedBytes := range []int64{0, 1 << 30} {
		pool.GetQuota(memory.LargeRequests).AddBytes(borrowedBytes)
		t1.sendMessage(newMetadataRead(testKey)).run(h)
		h.advanceTime(time.Second)
		require.NotNil(t, h.agent.findKey(testKey))
		h.advanceTime(time.Minute)
		require.Equal(t, borrowedBytes == 0, h.agent.findKey(testKey) != nil)
	}
}

// The undecided attempts stand for the Prepares of the same commit on other shards.
func TestRetriedPrepareThatWaitedForLoadBudgetOmitsUnusedEntries(t *testing.T) {
	for attemptNumber, isExpectedPartial := range map[uint32]bool{1: false, 2: true} {
		keys := listTestKeys(budgetItemCount + 1)
		h := newLargeItemHarness(t, keys, record.Operation_SET_FIELD)
		for index, key := range keys {
			transaction(len(keys)+index+1).sendPrepare(setField("b"), func(r *message.PrepareRequest) {
				r.Keys[0].Key, r.Attempt.Number = key, attemptNumber
			}).run(h)
		}
		h.advanceTime(h.agent.config.RetryInterval)
		require.Len(t, h.listReceivers("prepared"), len(keys))
		require.False(t, h.agent.findKey(keys[0]).base.IsPartial())
		require.Equal(t, isExpectedPartial, h.agent.findKey(keys[budgetItemCount]).base.IsPartial())
	}
}

func TestPrepareOfSeveralLargeItemsThatWaitedForLoadBudgetOmitsTheirValues(t *testing.T) {
	keys := listTestKeys(budgetItemCount + 2)
	h := newLargeItemHarness(t, keys, record.Operation_PUT)
	transaction(len(keys) + 1).sendMessage(transaction(len(keys) + 1).newWidePrepare(keys[:budgetItemCount-1])).run(h)
	h.queueMessage(t2, transaction(len(keys)+2).newWidePrepare(keys[budgetItemCount-1:]))
	h.advanceTime(h.agent.config.RetryInterval)
	require.Len(t, h.listReceivers("prepared"), 2)
	require.False(t, h.agent.findKey(keys[0]).base.IsPartial())
	require.True(t, h.agent.findKey(keys[budgetItemCount]).base.IsPartial())
}

func TestPrepareOutlastsRequestTimeoutWhileItRewritesLargeRecords(t *testing.T) {
	keys := listTestKeys(2 * record.MaxItemBytes / largeItemBytes)
	h := newLargeItemHarness(t, keys, record.Operation_PUT)
	h.interceptBatch = func(batch kv.Batch, done func([]kv.Result, error)) bool {
		isLarge := len(batch.Operations[0].Value) > largeItemBytes
		if isLarge {
			h.agent.scheduleAfter(200*time.Millisecond, func() { h.store.Submit(0, batch, deferCompletion(h, done)) })
		}
		return isLarge
	}
	startedAt := h.now
	h.queueMessage(t1, transaction(len(keys)+1).newWidePrepare(keys))
	h.requireRequestsWithinBudget(t)
	require.Equal(t, []string{"T1 prepared"}, h.events)
	require.Greater(t, h.now-startedAt, h.agent.config.RequestTimeout)
	require.Greater(t, h.lastReply.GetPrepareReply().MaxCommitTs, h.agent.clock.Read())
}
