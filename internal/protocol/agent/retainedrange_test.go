package agent

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/testing/protopack"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// retainedRangeFields are the removed fields of a record.Shard, as release 8b23ec4e stored them after an accept-loss
// with a fast clock: a retained range of all commits, and a history ID.
var retainedRangeFields = protopack.Message{
	protopack.Tag{Number: 5, Type: protopack.BytesType}, protopack.LengthPrefix{
		protopack.Tag{Number: 3, Type: protopack.BytesType}, protopack.LengthPrefix{
			protopack.Tag{Number: 3, Type: protopack.VarintType}, protopack.Varint(math.MaxInt64),
		},
	},
	protopack.Tag{Number: 15, Type: protopack.VarintType}, protopack.Varint(1),
}.Marshal()

// startWithRetainedCommit returns an agent whose shard has retainedRangeFields, and the status record of committedID.
func startWithRetainedCommit(t *testing.T) (h *harness, committedID record.ID) {
	h = newHarness(func(config *Config) { config.IDRetention = time.Minute })
	committedID = record.NewID(testTimeMs, 0, 1).MoveToShard(0, testShardCount)
	status := &record.Status{State: record.Status_COMMITTED, CommitTs: h.agent.clock.Tick(), WrittenShards: []uint32{0}}
	requireStored := func(result kv.Result) { require.False(t, result.Mismatch) }
	h.agent.encodeAndWriteRecord(record.GetStatusKey(committedID), 0, status, requireStored)
	h.runUntilIdle()
	h.agent.executeOperation(kv.Operation{
		Kind: kv.CompareAndSwap, Key: record.ShardKey, ExpectedVersion: h.agent.shardVersion,
		Value: append(record.Encode(h.agent.storedShard), retainedRangeFields...),
	}, requireStored)
	h.runUntilIdle()
	h.replaceAgent()
	require.Equal(t, 1, h.countRecords(record.StatusKeyPrefix))
	return h, committedID
}

func TestStoredRetainedRangeDoesNotStopStatusCollection(t *testing.T) {
	h, _ := startWithRetainedCommit(t)
	h.advanceTime(5 * time.Minute)
	require.Zero(t, h.countRecords(record.StatusKeyPrefix))
	require.Empty(t, h.agent.storedShard.ProtoReflect().GetUnknown())
	require.Empty(t, h.agent.storedShard.ResolvedState.ProtoReflect().GetUnknown())
}

func TestRetryOfRetainedIDExpiresAfterIDRetention(t *testing.T) {
	h, committedID := startWithRetainedCommit(t)
	h.advanceTime(5 * time.Minute)
	attempt := record.Attempt{ID: committedID, Number: 2, Nonce: 1}
	t1.sendMessage(newBegin(&message.BeginRequest{Attempt: attempt.Encode()})).run(h)
	require.Equal(t, message.Outcome_EXPIRED, h.lastReply.GetOutcome().GetState())
}
