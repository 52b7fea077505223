package agent

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// newPrepareWithBegin has the status key on shard.
func newPrepareWithBegin(shard int, timeMs int64) *message.Message {
	m := t1.newPrepare(setField("a"))
	attempt := m.GetPrepare().Attempt.Decode()
	attempt.ID = record.NewID(timeMs, 1, 1).MoveToShard(shard, testShardCount)
	m.GetPrepare().Attempt, m.GetPrepare().Begin = attempt.Encode(), &message.BeginRequest{WrittenShards: []uint32{0}}
	return m
}

func TestPrepareRepliesAfterItsBegin(t *testing.T) {
	h, prepare := newHarness(nil), newPrepareWithBegin(0, testTimeMs)
	var submitBegin func()
	h.interceptBatch = func(batch kv.Batch, done func([]kv.Result, error)) bool {
		if !strings.HasPrefix(batch.Operations[0].Key, record.StatusKeyPrefix) {
			return false
		}
		submitBegin = func() { h.store.Submit(0, batch, deferCompletion(h, done)) }
		return true
	}
	t1.sendMessage(prepare).run(h)
	require.Empty(t, h.events)
	submitBegin()
	h.runUntilIdle()
	require.True(t, h.lastReply.GetPrepareReply().IsBegun)
	require.Equal(t, []uint32{0}, h.agent.findStatus(prepare.GetPrepare().Attempt.Decode().ID).record.WrittenShards)
}

func TestPrepareIgnoresBeginOfAbortedOrExpiredAttempt(t *testing.T) {
	h, prepare := newHarness(nil), newPrepareWithBegin(0, testTimeMs)
	abort := &message.StatusRequest{Queries: []*message.StatusQuery{{Attempt: prepare.GetPrepare().Attempt, ShouldAbort: true}}}
	t2.sendMessage(&message.Message{Body: &message.Message_Status{Status: abort}}).run(h)
	h.advanceTime(2 * h.agent.config.CollectInterval)
	require.Positive(t, h.agent.storedShard.IdHorizonMs)
	t2.sendMessage(&message.Message{Body: &message.Message_Status{Status: abort}}).run(h)
	for _, m := range []*message.Message{prepare, newPrepareWithBegin(0, h.agent.storedShard.IdHorizonMs-1)} {
		t1.sendMessage(m).run(h)
		require.False(t, h.lastReply.GetPrepareReply().IsBegun)
	}
}

func TestBeginInPrepareOfAnotherShardIsInvalid(t *testing.T) {
	h := newHarness(nil)
	t1.sendMessage(newPrepareWithBegin(1, testTimeMs)).run(h)
	require.Equal(t, []string{"T1 INVALID"}, h.events)
}
