package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// The review of attempts (G1) is due while the task of the second Prepare has not run yet.
func TestPrepareBehindOtherTasksKeepsItsAttempt(t *testing.T) {
	h := newHarness(func(config *Config) { config.MaxTasksPerFlush = 1 })
	h.queueMessage(t1, t1.newPrepare(setField("a")))
	h.queueMessage(t2, t2.newPrepare(setField("b")))
	h.now += h.agent.config.OrphanTimeout / reviewsPerTimeout
	h.runUntilIdle()
	require.Len(t, h.listReceivers("prepared"), 2, "events %q", h.events)
	h.requireCleanup(t)
}

// The status record, which lists the written shards, leaves the cache after HistoryRetention.
func TestSingleShardWriteKeepsItsTurnAfterALongWaitForCapacity(t *testing.T) {
	for _, isBeginFinished := range []bool{false, true} {
		h := newHarness(func(config *Config) { config.MaxKeyVersions, config.MinBlockerTimeout = 1, config.HistoryRetention/32 })
		// The abort timeout of a fifth attempt is 64 times MinBlockerTimeout (Q7).
		t1.sendPrepare(setField("a"), func(r *message.PrepareRequest) { r.Attempt = t1.getAttempt(5) }).run(h)
		attempt := newLocalAttempt(1)
		if h.queueMessage(t2, newBegin(&message.BeginRequest{Attempt: attempt, WrittenShards: []uint32{0}})); isBeginFinished {
			h.runUntilIdle()
		}
		t2.sendPrepare(setField("b"), func(r *message.PrepareRequest) { r.Attempt = attempt }).run(h)
		t3.sendPrepare(setField("c")).run(h)
		t4.sendPrepare(setField("d")).run(h)
		h.advanceTime(h.agent.config.HistoryRetention * 3 / 2)
		h.events = nil
		retraction := t1.newResolve(0, false)
		retraction.GetResolve().Attempt = t1.getAttempt(5)
		t1.sendMessage(retraction).run(h)
		require.Equal(t, []transaction{t2}, h.listReceivers("prepared"), "isBeginFinished %t, events %q", isBeginFinished, h.events)
	}
}

// The CAS of the status record is still in flight when the Prepare gets its turn.
func TestSingleShardWriteWithAnEmbeddedBeginKeepsItsTurn(t *testing.T) {
	h := newHarness(func(config *Config) { config.MaxKeyVersions, config.MinBlockerTimeout = 1, config.HistoryRetention/32 })
	t1.sendPrepare(setField("a"), func(r *message.PrepareRequest) { r.Attempt = t1.getAttempt(5) }).run(h)
	var completeBegin func()
	h.interceptBatch = func(batch kv.Batch, done func([]kv.Result, error)) bool {
		isBegin := batch.Operations[0].Key == record.GetStatusKey(newLocalAttempt(1).Decode().ID)
		if isBegin {
			completeBegin = func() { h.Submit(batch, done) }
		}
		return isBegin
	}
	t2.sendPrepare(setField("b"), func(r *message.PrepareRequest) {
		r.Attempt, r.Begin = newLocalAttempt(1), &message.BeginRequest{WrittenShards: []uint32{0}}
	}).run(h)
	t3.sendPrepare(setField("c")).run(h)
	t4.sendPrepare(setField("d")).run(h)
	h.advanceTime(h.agent.config.HistoryRetention * 3 / 2)
	h.events = nil
	retraction := t1.newResolve(0, false)
	retraction.GetResolve().Attempt = t1.getAttempt(5)
	t1.sendMessage(retraction).run(h)
	h.interceptBatch = nil
	completeBegin()
	h.runUntilIdle()
	require.Equal(t, []transaction{t2}, h.listReceivers("prepared"), "events %q", h.events)
}

func TestSingleShardUpdateKeepsItsTurnAfterALongLockWait(t *testing.T) {
	for _, isBeginFinished := range []bool{false, true} {
		h := newHarness(func(config *Config) { config.MinBlockerTimeout = config.HistoryRetention / 32 })
		t1.sendPrepare(setField("a"), func(r *message.PrepareRequest) { r.Attempt = t1.getAttempt(5) }).run(h)
		attempt := newLocalAttempt(1)
		if h.queueMessage(t2, newBegin(&message.BeginRequest{Attempt: attempt, WrittenShards: []uint32{0}})); isBeginFinished {
			h.runUntilIdle()
		}
		addCondition := func(r *message.PrepareRequest) {
			r.Keys[0].Conditions = []*record.Condition{{Kind: record.Condition_KEY_ABSENT}}
		}
		t2.sendPrepare(setField("a"), addCondition, func(r *message.PrepareRequest) { r.Attempt = attempt }).run(h)
		t3.sendPrepare(setField("a"), addCondition).run(h)
		h.advanceTime(h.agent.config.HistoryRetention * 3 / 2)
		h.events = nil
		retraction := t1.newResolve(0, false)
		retraction.GetResolve().Attempt = t1.getAttempt(5)
		t1.sendMessage(retraction).run(h)
		require.Equal(t, []transaction{t2}, h.listReceivers("prepared"), "isBeginFinished %t, events %q", isBeginFinished, h.events)
	}
}
