package agent

import (
	"testing"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestPrepareLocks(t *testing.T) {
	runScripts(t, []scriptCase{
		{name: "writes share a name, and so do conditions", steps: []step{
			t1.sendPrepare(setField("a"), requireAbsent("b")).expect("T1 prepared"),
			t2.sendPrepare(setField("a"), requireAbsent("b")).expect("T1 queried", "T2 prepared"),
		}},
		{name: "a younger condition waits for a write", steps: []step{
			t1.sendPrepare(setField("a")).expect("T1 prepared"),
			t2.sendPrepare(requireAbsent("a")).expect("T2 waits for older"),
			t1.sendCommit().expect("T2 condition failed"),
		}},
		{name: "an older write wounds each younger holder once", steps: []step{
			t3.sendPrepare(requireAbsent("a")).expect("T3 prepared"),
			t4.sendPrepare(requireAbsent("a")).expect("T4 prepared"),
			t2.sendPrepare(setField("a")).expect("T3 wounded", "T4 wounded", "T2 waits"),
			t3.sendRetraction(),
			t4.sendCommit().expect("T2 prepared"),
		}},
		{name: "a waiter learns of an older blocker that arrives later", steps: []step{
			t3.sendPrepare(requireAbsent("a")).expect("T3 prepared"),
			t2.sendPrepare(setField("a")).expect("T3 wounded", "T2 waits"),
			t1.sendPrepare(requireAbsent("a")).expect("T1 prepared", "T2 waits for older"),
		}},
		{name: "a waiter learns of an older reservation that arrives later", steps: []step{
			t3.sendPrepare(requireAbsent("a")).expect("T3 prepared"),
			t2.sendPrepare(setField("a")).expect("T3 wounded", "T2 waits"),
			t1.sendRead(shared, "a").expect("T1 granted"),
			t3.sendCommit().expect("T2 waits for older"),
			t1.sendRetraction().expect("T2 prepared"),
		}},
		{name: "waiters execute oldest first", steps: []step{
			t1.sendPrepare(deleteField("a")).expect("T1 prepared"),
			t3.sendPrepare(requireAbsent("a"), deleteField("a")).expect("T3 waits for older"),
			t2.sendPrepare(requireAbsent("a"), deleteField("a")).expect("T2 waits for older"),
			t1.sendCommit().expect("T2 prepared"),
			t2.sendCommit().expect("T3 prepared"),
		}},
		{name: "a waiter is overtaken by one batch", steps: []step{
			t1.sendPrepare(requireAbsent("a")).expect("T1 prepared"),
			t2.sendPrepare(deleteField("a")).expect("T2 waits for older"),
			t3.sendPrepare(requireAbsent("a")).expect("T3 prepared", "T3 wounded"),
			t4.sendPrepare(requireAbsent("a")).expect("T4 waits for older"),
			t1.sendCommit(),
			t3.sendCommit().expect("T2 prepared"),
			t2.sendCommit().expect("T4 prepared"),
		}},
		{name: "attempts of one ID do not conflict", steps: []step{
			t1.sendPrepare(requireAbsent("a"), setField("a")).expect("T1 prepared"),
			t1.sendPrepare(requireAbsent("a"), setField("a"), func(r *message.PrepareRequest) { r.Attempt = t1.getAttempt(2) }).expect("T1 queried", "T1 prepared"),
		}},
		{name: "a repeated Prepare does not wait for its own waiter", steps: []step{
			t2.sendPrepare(requireAbsent("a")).expect("T2 prepared"),
			t1.sendPrepare(setField("a")).expect("T2 wounded", "T1 waits"),
			t3.sendPrepare(requireAbsent("a")).expect("T3 prepared", "T3 wounded"),
			t2.sendPrepare(requireAbsent("a")).expect("T2 prepared"),
		}},
		{name: "a closure fails at once behind an older update, and waits for a younger one", steps: []step{
			t2.sendPrepare(requireAbsent("a"), setField("a")).expect("T2 prepared"),
			t3.sendPrepare(requireAbsent("a"), markClosure).expect("T3 CONFLICT"),
			t1.sendPrepare(requireAbsent("a"), markClosure).expect("T2 wounded", "T1 waits"),
			t2.sendCommit().expect("T1 CONFLICT"),
		}},
		{name: "a closure fails at once behind a younger blind write", steps: []step{
			t2.sendPrepare(setField("a")).expect("T2 prepared"),
			t1.sendPrepare(requireAbsent("a"), markClosure).expect("T1 CONFLICT"),
		}},
		{name: "a closure that depends only on existence waits", steps: []step{
			t1.sendPrepare(setField("a")).expect("T1 prepared"),
			t2.sendPrepare(&record.Condition{Kind: record.Condition_KEY_EXISTS}, markClosure).expect("T2 waits for older"),
			t1.sendCommit().expect("T2 prepared"),
		}},
		{name: "a blind write that has had time to commit is queried at once", steps: []step{
			t1.sendPrepare(setField("a")).expect("T1 prepared"),
			advanceTime(time.Millisecond),
			t2.sendPrepare(requireAbsent("a")).expect("T2 waits for older", "T1 queried"),
		}},
		{name: "a dead holder is queried and then aborted", steps: []step{
			t1.sendPrepare(setField("a")).expect("T1 prepared"),
			t2.sendPrepare(requireAbsent("a")).expect("T2 waits for older"),
			advanceTime(39 * time.Millisecond).expect("T1 queried"),
			advanceTime(time.Millisecond).expect("T1 aborted", "T2 prepared"),
		}},
		{name: "version capacity goes to the oldest write", adjustConfig: func(c *Config) { c.MaxKeyVersions = 1 }, steps: []step{
			t1.sendPrepare(setField("a")).expect("T1 prepared"),
			t3.sendPrepare(setField("c")),
			t2.sendPrepare(setField("b")),
			t1.sendCommit().expect("T2 prepared"),
			t2.sendCommit().expect("T3 prepared"),
		}},
	})
}
