package agent

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

func TestExpiredRequestDoesNotExecute(t *testing.T) {
	attempt := newLocalAttempt(1)
	for name, m := range map[string]*message.Message{
		"Read":    t1.newRead(message.KeyRead_EXCLUSIVE),
		"Prepare": t1.newPrepare(setField("a")),
		"Begin":   newBegin(&message.BeginRequest{Attempt: attempt}),
	} {
		h := newHarness(nil)
		h.interceptBatch = func(batch kv.Batch, _ func([]kv.Result, error)) bool {
			require.Len(t, batch.Operations, 1, name)
			require.Equal(t, record.ShardKey, batch.Operations[0].Key, name)
			return false
		}
		m.TimeoutMs = 5
		h.agent.Receive(Address(t1), m)
		h.now += 6 * time.Millisecond
		h.runUntilIdle()
		require.Equal(t, []string{"T1 BLOCKED"}, h.events, name)
		h.interceptBatch = nil
		h.requireCleanup(t)
	}
}

func TestExpiredWaiterDoesNotGetTheLock(t *testing.T) {
	expiring := t2.newRead(message.KeyRead_EXCLUSIVE)
	expiring.TimeoutMs = 5
	runScripts(t, []scriptCase{{name: "next waiter", steps: []step{
		t1.sendRead(message.KeyRead_EXCLUSIVE).expect("T1 granted"),
		sendVia(t2, expiring).expect("T2 waits for older"),
		t3.sendRead(message.KeyRead_EXCLUSIVE).expect("T3 waits for older"),
		advanceTime(6 * time.Millisecond),
		t1.sendRetraction().expect("T2 BLOCKED", "T3 granted"),
	}}})
}

func TestCommitDoesNotExpire(t *testing.T) {
	h, attempt := newHarness(nil), newLocalAttempt(1)
	t1.sendMessage(newBegin(&message.BeginRequest{Attempt: attempt})).run(h)
	h.agent.Receive(Address(t1), &message.Message{TimeoutMs: 5, Body: &message.Message_Commit{Commit: &message.CommitRequest{Attempt: attempt, MinCommitTs: 1}}})
	h.now += 6 * time.Millisecond
	h.runUntilIdle()
	require.Equal(t, message.Outcome_COMMITTED, h.lastReply.GetOutcome().GetState())
}

func TestAdmittedWorkPassesABacklog(t *testing.T) {
	const backlogCount, firstReader = 400, transaction(100)
	h, attempt := newHarness(func(config *Config) { config.MaxTasksPerFlush = 16 }), newLocalAttempt(1)
	t1.sendMessage(newBegin(&message.BeginRequest{Attempt: attempt})).run(h)
	h.events = nil
	read := &message.Message{Body: &message.Message_Read{Read: &message.ReadRequest{Keys: []*message.KeyRead{{Key: testKey}}}}}
	for index := range transaction(backlogCount) {
		h.queueMessage(firstReader+index, read)
	}
	h.queueMessage(t1, &message.Message{Body: &message.Message_Commit{Commit: &message.CommitRequest{Attempt: attempt, MinCommitTs: 1}}})
	flushCount := 0
	for ; !slices.Contains(h.events, "T1 answered"); flushCount++ {
		h.agent.Flush()
		completions := h.completions
		h.completions = nil
		for _, complete := range completions {
			complete()
		}
	}
	require.LessOrEqual(t, flushCount, 6, "in arrival order, the Commit would start in Flush %d", backlogCount/16+1)
	require.Equal(t, time.Second, h.agent.GetTaskWait(h.now+time.Second))
	h.runUntilIdle()
	receivers := h.listReceivers("answered")
	require.Len(t, receivers, backlogCount+1)
	require.True(t, slices.IsSorted(slices.DeleteFunc(receivers, func(sender transaction) bool { return sender == t1 })), "new calls keep their order")
}
