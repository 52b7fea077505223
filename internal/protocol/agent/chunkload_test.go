package agent

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

const overwrittenFieldBytes = 10_000

func newOverwrite(number int) *record.Operation {
	return &record.Operation{Kind: record.Operation_SET_FIELD, Name: "b", Value: bytes.Repeat([]byte{byte(number)}, overwrittenFieldBytes)}
}

func (h *harness) sumStoredChunkBytes() (sizeBytes int) {
	request := kv.ScanRequest{Start: record.ChunkKeyPrefix, End: record.ChunkKeyEnd, Limit: 100}
	for hasMore := true; hasMore; {
		h.store.Scan(0, request, func(page kv.ScanResult, _ error) {
			for _, entry := range page.Entries {
				sizeBytes, request.Start = sizeBytes+len(entry.Value), entry.Key+"\x00"
			}
			hasMore = page.HasMore
		})
	}
	return sizeBytes
}

func (h *harness) requireOverwrite(t *testing.T, number int) {
	t.Helper()
	h.queueMessage(t1, newWholeRead(0, testKey))
	h.advanceTime(time.Millisecond)
	entries := h.lastReply.GetReadReply().States[0].Entries
	require.Len(t, entries, 2)
	require.Len(t, entries[0].Field, largeItemBytes)
	require.Equal(t, newOverwrite(number).Value, entries[1].Field)
}

func TestLogOfPartialItemIsBounded(t *testing.T) {
	const overwriteCount = 200
	h := newLargeItemHarness(t, []string{testKey}, record.Operation_SET_FIELD)
	h.agent.config.AlwaysOmitsEntries, h.agent.config.CacheBytes = true, 1<<20
	for number := range overwriteCount {
		transaction(number+2).requireCommit(t, h, newOverwrite(number))
		require.Less(t, h.sumStoredChunkBytes(), 5*largeItemBytes, "overwrite %d", number)
	}
	h.advanceTime(time.Second)
	h.replaceAgent()
	h.requireOverwrite(t, overwriteCount-1)
}

// Release 0.5.0 wrote such logs. The store answers the latest batch of chunks first.
func TestLongLogLoadsWithinBudgetAndIsRewritten(t *testing.T) {
	const chunkCount = 2000
	h := newLargeItemHarness(t, []string{testKey}, record.Operation_SET_FIELD)
	storeKey, data := record.GetDataKey(testKey), &record.Data{}
	var writes []kv.Operation
	h.store.Submit(0, kv.Batch{Operations: []kv.Operation{newRelaxedGet(storeKey)}}, func(results []kv.Result, _ error) {
		require.NoError(t, record.Decode(results[0].Value, data))
		data.ChunkRuns = append(data.ChunkRuns, &record.ChunkRun{Epoch: data.Epoch, SerialNumber: 100, ChunkCount: chunkCount})
		writes = append(writes, encodeCAS(storeKey, results[0].Version, data))
	})
	for index := range chunkCount {
		chunk := &record.Chunk{Entries: []*record.Entry{{Name: "b", HasField: true, Field: newOverwrite(index).Value}}}
		writes = append(writes, encodeCAS(getChunkKey(testKey, data.ChunkRuns[1], uint32(index)), 0, chunk))
	}
	for _, write := range writes {
		h.store.Submit(0, kv.Batch{Operations: []kv.Operation{write}}, func(_ []kv.Result, err error) { require.NoError(t, err) })
	}

	h.replaceAgent()
	h.agent.config.CacheBytes = 1 << 20
	h.interceptBatch = func(batch kv.Batch, done func([]kv.Result, error)) bool {
		if batch.Operations[0].Kind != kv.GetRelaxed || !strings.HasPrefix(batch.Operations[0].Key, record.ChunkKeyPrefix) {
			return false
		}
		require.LessOrEqual(t, len(batch.Operations), chunkCount/10)
		h.store.Submit(0, batch, func(results []kv.Result, err error) {
			h.completions = slices.Insert(h.completions, 0, func() { done(results, err) })
		})
		return true
	}
	h.requireOverwrite(t, chunkCount-1)
	require.Less(t, h.agent.findKey(testKey).decodedBytes, budgetItemCount*largeItemBytes)

	h.advanceTime(10 * time.Second)
	require.Less(t, h.sumStoredChunkBytes(), 2*largeItemBytes)
	h.replaceAgent()
	h.requireOverwrite(t, chunkCount-1)
}
