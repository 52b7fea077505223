package agent

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

func TestPartialItemIsNotCompletedWithoutAChunk(t *testing.T) {
	h := newLargeItemHarness(t, []string{testKey}, record.Operation_SET_FIELD)
	h.agent.config.AlwaysOmitsEntries, h.agent.config.CacheBytes = true, 1<<20
	t1.sendMessage(newMetadataRead(testKey)).run(h)
	require.True(t, h.agent.findKey(testKey).base.IsPartial())

	h.interceptBatch = func(batch kv.Batch, done func([]kv.Result, error)) bool {
		if !strings.HasPrefix(batch.Operations[0].Key, record.ChunkKeyPrefix) {
			return false
		}
		h.interceptBatch = nil
		deferCompletion(h, done)(make([]kv.Result, len(batch.Operations)), nil)
		return true
	}
	read := newMetadataRead(testKey)
	read.GetRead().Keys[0].Selection = message.KeyRead_ALL
	h.queueMessage(t2, read)
	h.advanceTime(time.Second)
	require.Nil(t, h.interceptBatch)
	require.Equal(t, []string{"T1 answered", "T2 answered"}, h.events)
	require.Len(t, h.lastReply.GetReadReply().States[0].Entries, 1)
}

// The delayed CAS stores a put that the previous owner had folded.
func TestOmittedValueIsNotTakenFromTheRecordOfAnotherOwner(t *testing.T) {
	h := newLargeItemHarness(t, []string{testKey}, record.Operation_PUT)
	previousEpoch := h.agent.getEpoch()
	h.replaceAgent()
	h.agent.config.AlwaysOmitsEntries, h.agent.config.CacheBytes = true, 1<<20
	t1.sendMessage(newMetadataRead(testKey)).run(h)
	k := h.agent.findKey(testKey)
	require.True(t, k.base.GetItem().LacksValue())

	delayed := &record.Data{Epoch: previousEpoch, BaseTs: k.base.GetTs() + 1, Exists: true, Value: []byte("later")}
	h.store.Submit(0, kv.Batch{Operations: []kv.Operation{encodeCAS(k.storeKey, k.storeVersion, delayed)}}, func([]kv.Result, error) {})
	h.queueMessage(t2, newWholeRead(0, testKey))
	h.advanceTime(time.Second)
	state := h.lastReply.GetReadReply().States[0]
	require.Equal(t, delayed.Value, state.Value)
	require.Equal(t, delayed.BaseTs, state.Version)
}
