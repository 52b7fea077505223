package agent

import (
	"testing"

	"jubilee.example/jubilee/internal/protocol/message"
)

func markFirstRead(request *message.ReadRequest) { request.Reserver.IsFirstRead = true }

func (t transaction) sendInheritance(older transaction) step {
	inheritance := &message.Inheritance{Attempt: t.getAttempt(1), StartTimeUs: uint64(older)}
	return t.sendMessage(&message.Message{Body: &message.Message_Inheritance{Inheritance: inheritance}})
}

func TestPriorityInheritance(t *testing.T) {
	runScripts(t, []scriptCase{
		{name: "a write learns of each first read that is the oldest so far", steps: []step{
			t4.sendPrepare(setField("a")).expect("T4 prepared"),
			t2.sendExclusiveRead(markFirstRead).expect("T4 inherits from T2", "T2 waits"),
			t3.sendExclusiveRead(markFirstRead).expect("T3 waits for older"),
			t1.sendExclusiveRead(markFirstRead).expect("T4 inherits from T1", "T1 waits"),
		}},
		{name: "a later read of a run wounds the write", steps: []step{
			t2.sendPrepare(setField("a")).expect("T2 prepared"),
			t1.sendRead(exclusive).expect("T2 wounded", "T1 waits"),
		}},
		{name: "a first read wounds the holder of a guard", steps: []step{
			t2.sendPrepare(requireAbsent("a")).expect("T2 prepared"),
			t1.sendExclusiveRead(markFirstRead).expect("T2 wounded", "T1 waits"),
		}},
		{name: "a write passes only the locks whose priority it has inherited", steps: []step{
			t1.sendRead(shared).expect("T1 granted"),
			t2.sendRead(shared).expect("T2 granted"),
			t3.sendPrepare(setField("a")).expect("T3 waits for older"),
			t3.sendInheritance(t2),
			t1.sendRetraction().expect("T3 prepared"),
		}},
		{name: "a write never passes a guard, and yields to one that may wait for the read", steps: []step{
			t2.sendPrepare(requireAbsent("a")).expect("T2 prepared"),
			t4.sendPrepare(setField("a")).expect("T4 waits for older"),
			t4.sendInheritance(t3),
			t4.sendInheritance(t1).expect("T4 must yield"),
		}},
		{name: "a notification without an attempt is ignored", steps: []step{
			t2.sendInheritance(t1),
			t2.sendMessage(&message.Message{Body: &message.Message_Inheritance{}}),
		}},
	})
}
