package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
)

const (
	noLock    = message.KeyRead_NO_LOCK
	shared    = message.KeyRead_SHARED
	exclusive = message.KeyRead_EXCLUSIVE
)

func selectFirstEntry(request *message.ReadRequest) {
	request.Keys[0].Selection, request.Keys[0].Limit = message.KeyRead_RANGE, 1
}

func newOneShotRead(reserver transaction) *message.Message {
	m := reserver.newRead(exclusive)
	m.GetRead().Reserver.LocksContendedKeys = false
	return m
}

func TestReservations(t *testing.T) {
	runScripts(t, []scriptCase{
		{name: "exclusive locks are granted oldest first", steps: []step{
			t1.sendRead(exclusive).expect("T1 granted"),
			t3.sendRead(exclusive).expect("T3 waits for older"),
			t2.sendRead(exclusive).expect("T2 waits for older"),
			t1.sendPrepare(requireAbsent("a"), setField("a")).expect("T1 prepared"),
			t1.sendCommit().expect("T2 granted"),
			t2.sendRetraction().expect("T3 granted"),
		}},
		{name: "shared locks block only writes of their names", steps: []step{
			t1.sendRead(shared, "a").expect("T1 granted"),
			t2.sendRead(shared, "a").expect("T2 granted"),
			t3.sendPrepare(requireAbsent("a"), setField("b")).expect("T3 prepared"),
			t4.sendPrepare(setField("a")).expect("T4 waits for older"),
			t1.sendRetraction(),
			t3.sendCommit(),
			t2.sendRetraction().expect("T4 prepared"),
		}},
		{name: "a write waits for one reservation, and the next one for one batch of writes", steps: []step{
			t1.sendRead(exclusive).expect("T1 granted"),
			t2.sendRead(exclusive).expect("T2 waits for older"),
			t3.sendRead(exclusive).expect("T3 waits for older"),
			t4.sendPrepare(setField("a")).expect("T4 waits for older"),
			t1.sendRetraction().expect("T4 wounded", "T4 prepared"),
			t5.sendPrepare(setField("b")).expect("T5 waits for older"),
			t4.sendCommit().expect("T2 granted"),
			t2.sendRetraction().expect("T5 wounded", "T5 prepared"),
		}},
		{name: "an older transaction preempts a granted lock", steps: []step{
			t2.sendRead(exclusive).expect("T2 granted"),
			t1.sendRead(exclusive).expect("T1 granted"),
			t2.sendPrepare(requireAbsent("a"), setField("a"), markClosure).expect("T2 CONFLICT"),
			t1.sendPrepare(requireAbsent("a"), setField("a"), markClosure).expect("T1 prepared"),
		}},
		{name: "a restart keeps the lock", steps: []step{
			t1.sendRead(exclusive).expect("T1 granted"),
			t2.sendRead(exclusive).expect("T2 waits for older"),
			t1.sendMessage(t1.newResolve(0, true)),
			t1.sendRead(exclusive).expect("T1 granted"),
			t1.sendRetraction().expect("T2 granted"),
		}},
		{name: "a later commit call has the priority of its reservation", steps: []step{
			t1.sendRead(exclusive).expect("T1 granted"),
			t2.sendRead(exclusive).expect("T2 waits for older"),
			t1.sendPrepare(setField("a"), func(r *message.PrepareRequest) { r.StartTimeUs = 9 }).expect("T1 prepared"),
		}},
		{name: "a lease lasts for the stall timeout and the hold time", steps: []step{
			t1.sendExclusiveRead(func(r *message.ReadRequest) { r.Reserver.HoldMs = 3000 }).expect("T1 granted"),
			t2.sendRead(exclusive).expect("T2 waits for older"),
			advanceTime(3039 * time.Millisecond),
			advanceTime(time.Millisecond).expect("T2 granted"),
		}},
		{name: "a dead writer costs two leases, however many reads it has queued", steps: []step{
			t1.sendRead(exclusive).expect("T1 granted"),
			t1.sendMessage(t2.newRead(exclusive)).expect("T1 waits for older"),
			t1.sendMessage(t3.newRead(exclusive)).expect("T1 waits for older"),
			t1.sendMessage(t4.newRead(exclusive)).expect("T1 waits for older"),
			t5.sendRead(exclusive).expect("T5 waits for older"),
			advanceTime(80*time.Millisecond).expect("T1 granted", "T1 BLOCKED", "T1 BLOCKED", "T5 granted"),
		}},
		{name: "a writer that sends any message between two expired leases keeps its reads", steps: []step{
			t1.sendRead(exclusive).expect("T1 granted"),
			t1.sendMessage(t2.newRead(exclusive)).expect("T1 waits for older"),
			t1.sendMessage(t3.newRead(exclusive)).expect("T1 waits for older"),
			t1.sendMessage(t4.newRead(exclusive)).expect("T1 waits for older"),
			advanceTime(40 * time.Millisecond).expect("T1 granted"),
			t1.sendMessage(t5.newResolve(0, false)),
			advanceTime(40 * time.Millisecond).expect("T1 granted"),
		}},
		{name: "the hold time is limited", steps: []step{
			t1.sendExclusiveRead(func(r *message.ReadRequest) { r.Reserver.HoldMs = 1 << 31 }).expect("T1 granted"),
			t2.sendRead(exclusive).expect("T2 waits for older"),
			advanceTime(5040 * time.Millisecond).expect("T2 granted"),
		}},
		{name: "the lease is limited after slow commits", steps: []step{
			{run: func(h *harness) { h.agent.locks.commitLatency = 2 * time.Second }},
			t1.sendExclusiveRead(func(r *message.ReadRequest) { r.Reserver.Attempt, r.Reserver.HoldMs = t1.getAttempt(5), 5000 }).expect("T1 granted"),
			t2.sendRead(exclusive).expect("T2 waits for older"),
			advanceTime(5 * time.Second).expect("T2 granted"),
		}},
		{name: "a paused caller of a live writer costs two leases, however many reads it has queued", steps: []step{
			t1.sendMessage(newOneShotRead(t1)).expect("T1 granted"),
			t1.sendMessage(newOneShotRead(t2)).expect("T1 waits for older"),
			t1.sendMessage(newOneShotRead(t3)).expect("T1 waits for older"),
			t1.sendMessage(newOneShotRead(t4)).expect("T1 waits for older"),
			advanceTime(41 * time.Millisecond).expect("T1 granted"),
			t1.sendMessage(newOneShotRead(t5)).expect("T1 waits for older"),
			advanceTime(39*time.Millisecond).expect("T1 answered", "T1 answered", "T1 granted"),
		}},
		{name: "a first run locks a key only while it is being updated", steps: []step{
			t1.sendRead(noLock).expect("T1 answered"),
			t1.sendPrepare(requireAbsent("a"), setField("a")).expect("T1 prepared"),
			t2.sendRead(noLock, "a").expect("T2 waits for older"),
			t3.sendRead(noLock, "b").expect("T1 queried", "T3 answered"),
			t1.sendCommit().expect("T2 granted"),
		}},
		{name: "a first run waits for a blind write of what it reads", steps: []step{
			t1.sendPrepare(setField("a")).expect("T1 prepared"),
			t2.sendRead(noLock, "a").expect("T2 waits for older"),
			t1.sendCommit().expect("T2 granted"),
		}},
		{name: "first runs leave a queue whose holders do not write", steps: []step{
			t1.sendRead(exclusive).expect("T1 granted"),
			t2.sendRead(noLock).expect("T2 waits for older"),
			t3.sendRead(noLock).expect("T3 waits for older"),
			t4.sendRead(noLock).expect("T4 waits for older"),
			t5.sendRead(noLock).expect("T5 waits for older"),
			t1.sendRetraction().expect("T2 granted"),
			t2.sendRetraction().expect("T3 granted"),
			t3.sendRetraction().expect("T4 answered", "T5 answered"),
		}},
		{name: "interrupted holders do not end the queue", steps: []step{
			t1.sendRead(exclusive).expect("T1 granted"),
			t2.sendRead(noLock).expect("T2 waits for older"),
			t3.sendRead(noLock).expect("T3 waits for older"),
			t4.sendRead(noLock).expect("T4 waits for older"),
			t5.sendRead(noLock).expect("T5 waits for older"),
			advanceTime(80*time.Millisecond).expect("T2 granted", "T3 granted"),
			t3.sendMessage(&message.Message{Body: &message.Message_Resolve{Resolve: &message.Resolve{Attempt: t3.getAttempt(1), IsInterrupted: true}}}).expect("T4 granted"),
		}},
		{name: "the lock of a page ends at the next entry", steps: []step{
			t1.sendPrepare(setField("b"), setField("d")).expect("T1 prepared"),
			t1.sendCommit(),
			t2.sendExclusiveRead(selectFirstEntry).expect("T2 granted"),
			t3.sendPrepare(setField("e")).expect("T3 prepared"),
			t4.sendPrepare(setField("a")).expect("T4 waits for older"),
		}},
		{name: "one key takes at most half of the requests", adjustConfig: func(c *Config) { c.MaxPendingRequests = 4 }, steps: []step{
			t1.sendRead(exclusive).expect("T1 granted"),
			t2.sendRead(exclusive).expect("T2 waits for older"),
			t3.sendRead(exclusive).expect("T3 LOCK_QUEUE_FULL"),
		}},
	})
}

func TestLockBehindBacklogOfAnotherKeyCountsAsStalled(t *testing.T) {
	for _, waitedForBacklog := range []bool{false, true} {
		h := newHarness(nil)
		t1.sendRead(message.KeyRead_EXCLUSIVE).run(h)
		t2.sendRead(message.KeyRead_EXCLUSIVE).run(h)
		t1.sendPrepare(setField("a"), func(request *message.PrepareRequest) { request.WaitedForBacklog = waitedForBacklog }).run(h)
		t1.sendCommit().run(h)
		require.Equal(t, waitedForBacklog, h.agent.findKey(testKey).load.stalledCount == 1)
	}
}
