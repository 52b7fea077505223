package agent

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

// These records never change. The first lists the marked versions of t1 below its resolvedTs, and the second has one that creates testKey.
const (
	markedShardFixture = "0208051109000000000000001900000000000100002a330908000000000000001228121d09007000505c18a301" +
		"1101000000400000801801210100000000000000190400000000000000a00101"
	markedDataFixture = "0108053a310a1d09007000505c18a3011101000000400000801801210100000000000000110400000000000000220508031201613001"
)

func decodeHex(t *testing.T, text string) []byte {
	value, err := hex.DecodeString(text)
	require.NoError(t, err)
	return value
}

func TestMarkedVersionOfFixtureCommits(t *testing.T) {
	h := newHarness(nil)
	h.store = memory.NewStore(1)
	h.Submit(kv.Batch{Operations: []kv.Operation{
		{Kind: kv.CompareAndSwap, Key: record.ShardKey, Value: decodeHex(t, markedShardFixture)},
		{Kind: kv.CompareAndSwap, Key: record.GetDataKey(testKey), Value: decodeHex(t, markedDataFixture)},
	}}, func([]kv.Result, error) {})
	h.replaceAgent()
	t2.sendMessage(newMetadataRead(testKey)).run(h)
	require.False(t, h.lastReply.GetReadReply().States[0].Exists)
	t1.sendCommit().run(h)
	t2.sendMessage(newMetadataRead(testKey)).run(h)
	require.True(t, h.lastReply.GetReadReply().States[0].Exists)
}

// Releases that know no marks refuse every format version but 1.
func TestShardRecordHasFormatVersion2WhileItListsMarkedVersions(t *testing.T) {
	fixture, shard := decodeHex(t, markedShardFixture), &record.Shard{}
	require.NoError(t, record.Decode(fixture, shard))
	require.Equal(t, fixture, record.Encode(shard))
	shard.ResolvedState.UnresolvedVersions[0].Key = testKey
	require.EqualValues(t, 1, record.Encode(shard)[0])
}
