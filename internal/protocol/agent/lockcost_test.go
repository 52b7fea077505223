package agent

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// queueMessage delivers m without a Flush.
func (h *harness) queueMessage(sender transaction, m *message.Message) {
	h.lastRequestID++
	h.agent.Receive(Address(sender), &message.Message{RequestId: h.lastRequestID, Clock: m.Clock, TrafficClass: m.TrafficClass, Body: m.Body})
}

// queuePrepares delivers a Prepare for each of prepareCount transactions from first on. Each has condition, and sets its own field.
// With requireKey it also puts the item, so that all of them conflict.
func (h *harness) queuePrepares(first transaction, prepareCount int, condition *record.Condition) {
	elements := []any{condition}
	if condition == requireKey {
		elements = append(elements, &record.Operation{Kind: record.Operation_PUT})
	}
	for sender := first; sender < first+transaction(prepareCount); sender++ {
		h.queueMessage(sender, sender.newPrepare(append(elements, setField(fmt.Sprint("member/", sender)))...))
	}
}

// listReceivers returns the transactions that have got reply since events was reset.
func (h *harness) listReceivers(reply string) (receivers []transaction) {
	for _, event := range h.events {
		var receiver transaction
		if _, err := fmt.Sscanf(event, "T%d", &receiver); err == nil && strings.HasSuffix(event, reply) {
			receivers = append(receivers, receiver)
		}
	}
	return receivers
}

// countBlockedExaminations returns how often a request has run and found its condition blocked.
func (h *harness) countBlockedExaminations() int {
	return int(h.agent.pathCounts[pathConditionWaitedForVersion] + h.agent.pathCounts[pathLockQueued])
}

var requireKey = &record.Condition{Kind: record.Condition_KEY_EXISTS}

func TestChangeDoesNotWakeWaitersOfOtherNames(t *testing.T) {
	h := newHarness(nil)
	t1.sendPrepare(deleteField("manager")).run(h)
	h.queuePrepares(10, 500, requireAbsent("manager"))
	h.runUntilIdle()
	var examinationCount int
	for _, unrelated := range []transaction{1000, 1001} {
		examinationCount = h.countBlockedExaminations()
		unrelated.sendPrepare(requireAbsent("other"), deleteField("other")).run(h)
		unrelated.sendCommit().run(h)
	}
	require.Equal(t, examinationCount, h.countBlockedExaminations())
	h.events = nil
	t1.sendCommit().run(h)
	require.Len(t, h.listReceivers("prepared"), 500)
}

func TestCommitWakesBoundedNumberOfConflictingPrepares(t *testing.T) {
	measureExaminations := func(waiterCount int) (examinationCount int) {
		h := newHarness(nil)
		t1.sendPrepare(setField("a")).run(h)
		h.queuePrepares(t2, waiterCount, requireKey)
		h.runUntilIdle()
		for holder := t1; holder <= t3; holder++ {
			h.events, examinationCount = nil, h.countBlockedExaminations()
			holder.sendCommit().run(h)
			require.Equal(t, []transaction{holder + 1}, h.listReceivers("prepared"))
		}
		return h.countBlockedExaminations() - examinationCount
	}
	require.Equal(t, measureExaminations(300), measureExaminations(900))
}

func TestWaitingPreparesLeaveRequestsForOtherKeys(t *testing.T) {
	for name, condition := range map[string]*record.Condition{"lock": requireKey, "version capacity": requireAbsent("b")} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(func(c *Config) { c.MaxPendingRequests, c.MaxKeyVersions = 20, 1 })
			t1.sendPrepare(setField("a")).run(h)
			for sender := range transaction(30) {
				h.queuePrepares(10+sender, 1, condition)
				h.runUntilIdle()
			}
			require.Len(t, h.listReceivers("LOCK_QUEUE_FULL"), 20)
			h.events = nil
			t2.sendPrepare(setField("a"), func(r *message.PrepareRequest) { r.Keys[0].Key = listTestKeys(1)[0] }).run(h)
			require.Equal(t, []string{"T2 prepared"}, h.events)
			h.requireCleanup(t)
		})
	}
}

func TestFlushRunsBoundedNumberOfTasks(t *testing.T) {
	const prepareCount = 1500
	h := newHarness(nil)
	t1.sendPrepare(deleteField("manager")).run(h)
	h.queuePrepares(t2, prepareCount, requireAbsent("manager"))
	require.Equal(t, h.now, h.agent.Flush())
	require.Less(t, len(h.listReceivers("waits for older")), prepareCount)
	h.runUntilIdle()
	require.Len(t, h.listReceivers("waits for older"), prepareCount)
}

func TestOverloadedKeyRefusesExcessPrepares(t *testing.T) {
	const commitLatency, loadFactor, commitCount = 4 * time.Millisecond, 3, 150
	h, holder := newHarness(nil), t1
	holder.sendPrepare(setField("a")).run(h)
	for range commitCount {
		h.queuePrepares(transaction(h.now.Microseconds()), loadFactor, requireKey)
		h.advanceTime(commitLatency)
		h.events = nil
		holder.sendCommit().run(h)
		require.Len(t, h.listReceivers("prepared"), 1)
		holder = h.listReceivers("prepared")[0]
	}
	require.Less(t, time.Duration(h.agent.requests.length)*commitLatency, h.agent.config.GuardWindow)
}

func TestWriteThatOlderConditionsKeepPassingDoesNotHoldBackQueue(t *testing.T) {
	const manager, waiterCount = transaction(10), 300
	h := newHarness(nil)
	t1.sendPrepare(requireAbsent("manager")).run(h)
	manager.sendPrepare(deleteField("manager")).run(h)
	(manager + 1).sendPrepare(requireAbsent("manager")).run(h)
	h.events = nil
	h.queuePrepares(manager+2, waiterCount, requireAbsent("manager"))
	h.runUntilIdle()
	require.Empty(t, h.listReceivers("prepared"))

	t2.sendPrepare(requireAbsent("manager")).run(h)
	holders := append(h.listReceivers("prepared"), t1, manager+1)
	require.Len(t, holders, waiterCount+3)
	h.events = nil
	h.queuePrepares(1000, 1, requireAbsent("manager"))
	for _, holder := range holders {
		holder.sendCommit().run(h)
	}
	require.Equal(t, []transaction{manager}, h.listReceivers("prepared"))
}
