package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/record"
)

func TestExistenceConditionConflictsOnlyWithWritesThatCanChangeIt(t *testing.T) {
	exists, deleteItem := &record.Condition{Kind: record.Condition_KEY_EXISTS}, &record.Operation{Kind: record.Operation_DELETE}
	create := t1.sendPrepare(setField("a")).expect("T1 prepared")
	runScripts(t, []scriptCase{
		{name: "the guard admits a field write and blocks a delete", steps: []step{
			create, t1.sendCommit(),
			t2.sendPrepare(exists).expect("T2 prepared"),
			t3.sendPrepare(setField("b")).expect("T3 prepared"),
			t4.sendPrepare(deleteItem).expect("T4 waits for older"),
		}},
		{name: "it waits for the write that creates the item", steps: []step{
			create,
			t2.sendPrepare(exists).expect("T2 waits for older"),
			t1.sendCommit().expect("T2 prepared"),
		}},
		{name: "after a delete it waits for field writes", steps: []step{
			create, t1.sendCommit(),
			t2.sendPrepare(deleteItem).expect("T2 prepared"),
			t3.sendPrepare(setField("b")).expect("T2 queried", "T3 prepared"),
			t4.sendPrepare(exists).expect("T4 waits for older"),
			t2.sendCommit(),
			t3.sendCommit().expect("T4 prepared"),
		}},
	})
}

func TestExistenceConditionReportsOriginOfCreatingWrite(t *testing.T) {
	h := newHarness(nil)
	t1.sendPrepare(setField("a")).run(h)
	originTs := h.agent.findKey(testKey).undecided[0].OriginTs
	t1.sendCommit().run(h)
	t2.sendPrepare(&record.Condition{Kind: record.Condition_KEY_EXISTS}).run(h)
	require.GreaterOrEqual(t, h.lastReply.GetPrepareReply().GetOriginTs(), originTs)
}
