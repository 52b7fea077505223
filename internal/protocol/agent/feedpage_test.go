package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/memory"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// sendPageRequest clears lastReply first.
func (h *harness) sendPageRequest(request *message.FeedRequest) {
	h.lastReply, request.FeedId = nil, testFeedID
	h.queueMessage(t3, &message.Message{Body: &message.Message_Feed{Feed: request}})
}

// readFirstChanges requests pages until one has changes, or the size of a transaction.
func (h *harness) readFirstChanges(request *message.FeedRequest) *message.FeedReply {
	for {
		h.sendPageRequest(request)
		h.runUntilIdle()
		page := h.lastReply.GetFeedReply()
		if request.AfterTs = page.GetThroughTs(); !page.GetHasMore() || len(page.Changes) > 0 || page.NextBytes > 0 {
			return page
		}
	}
}

func TestStrictPageNamesTheTransactionThatExceedsIt(t *testing.T) {
	h := newFeedHarness(nil)
	t1.requireCommit(t, h, putLargeValues(3))
	h.advanceTime(time.Second)
	request := &message.FeedRequest{MaxBytes: 1000, IsSizeStrict: true}
	omitted := h.readFirstChanges(request)
	require.Empty(t, omitted.Changes)
	require.InDelta(t, 600<<10, omitted.NextBytes, 1<<10)

	request.MaxBytes = omitted.NextBytes - 1
	require.Empty(t, h.readFirstChanges(request).Changes)
	request.MaxBytes = omitted.NextBytes
	changes := h.readFirstChanges(request).Changes
	require.Len(t, changes, 3)
	first, err := record.ParseChange(changes[0])
	require.NoError(t, err)
	require.Equal(t, omitted.ThroughTs+1, first.Timestamp)
	require.Equal(t, changes, h.readFirstChanges(&message.FeedRequest{MaxBytes: 1000}).Changes, "release 0.5.0 needs the transaction in any page")
}

func TestPageDoesNotDecodeOperations(t *testing.T) {
	const operationCount = 10_000
	h := newFeedHarness(nil)
	t1.requireCommit(t, h, func(request *message.PrepareRequest) {
		operations := slices.Repeat([]*record.Operation{{Kind: record.Operation_SET_FIELD, Name: "a"}}, operationCount)
		request.Keys = []*message.KeyPrepare{{Key: testKey, Operations: operations}}
	})
	h.advanceTime(time.Second)
	require.Less(t, testing.AllocsPerRun(3, func() {
		require.Len(t, h.readFirstChanges(&message.FeedRequest{MaxBytes: 1 << 20}).Changes, 1)
	}), float64(operationCount/2))
}

// newPageQuotaHarness returns a harness whose feed has one transaction of an earlier owner.
func newPageQuotaHarness(t *testing.T, quota *memory.Quota) *harness {
	h := newFeedHarness(nil)
	t1.requireCommit(t, h, putLargeValues(1))
	h.advanceTime(time.Second)
	h.agent.config.Feeds.PageQuota = quota
	h.replaceAgent()
	h.advanceTime(time.Second)
	h.readFirstChanges(&message.FeedRequest{MaxBytes: 1000})
	return h
}

func TestPageWaitsForTheQuotaOfTheProcess(t *testing.T) {
	quota := memory.NewQuota(32 << 20)
	h := newPageQuotaHarness(t, quota)
	quota.AddBytes(quota.GetLimit())
	h.sendPageRequest(&message.FeedRequest{MaxBytes: 1000})
	h.advanceTime(300 * time.Millisecond)
	require.Nil(t, h.lastReply)
	quota.AddBytes(-quota.GetLimit())
	h.advanceTime(h.agent.config.RetryInterval)
	require.Len(t, h.lastReply.GetFeedReply().GetChanges(), 1)
	require.Zero(t, quota.GetUsedBytes())
}

func TestShardWithScansInProgressLeavesQuotaToOthersAndReturnsItsPart(t *testing.T) {
	quota := memory.NewQuota(32 << 20)
	h := newPageQuotaHarness(t, quota)
	for range 16 {
		h.sendPageRequest(&message.FeedRequest{MaxBytes: 1000})
	}
	h.agent.Flush() // The scans complete only in runUntilIdle.
	require.Equal(t, quota.GetLimit()/4, quota.GetUsedBytes())
	h.agent.StopServing()
	h.runUntilIdle()
	require.Zero(t, quota.GetUsedBytes())
}
