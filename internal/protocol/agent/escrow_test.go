package agent

import (
	"testing"

	"jubilee.example/jubilee/internal/protocol/record"
)

func addCounter(delta int64) *record.Operation {
	return &record.Operation{Kind: record.Operation_ADD_COUNTER, Name: "seats", Delta: delta}
}

// sendBoundedAddition prepares an addition whose sum must be from 0 to 2.
func (t transaction) sendBoundedAddition(delta int64) step {
	return t.sendPrepare(&record.Condition{Kind: record.Condition_COUNTER_IN_RANGE, Name: "seats", Counter: -delta, MaxCounter: 2 - delta}, addCounter(delta))
}

func TestCounterBounds(t *testing.T) {
	reachBound := func(steps ...step) []step {
		return append([]step{t1.sendBoundedAddition(1).expect("T1 prepared"), t2.sendBoundedAddition(1).expect("T1 queried", "T2 prepared")}, steps...)
	}
	runScripts(t, []scriptCase{
		{name: "an addition fails once the others have committed", steps: reachBound(
			t3.sendBoundedAddition(1).expect("T3 waits for older"),
			t1.sendCommit(),
			t2.sendCommit().expect("T3 condition failed"),
		)},
		{name: "an addition succeeds if another aborts", steps: reachBound(
			t3.sendBoundedAddition(1).expect("T3 waits for older"),
			t1.sendCommit(),
			t2.sendRetraction().expect("T3 prepared"),
		)},
		{name: "a subtraction cannot use an undecided addition", steps: []step{
			t1.sendPrepare(addCounter(1)).expect("T1 prepared"),
			t2.sendBoundedAddition(-1).expect("T2 waits for older"),
			t1.sendCommit().expect("T2 prepared"),
		}},
		{name: "an unbounded addition waits only if it could break a bound", steps: []step{
			t1.sendBoundedAddition(1).expect("T1 prepared"),
			t2.sendPrepare(addCounter(1)).expect("T1 queried", "T2 prepared"),
			t2.sendCommit(),
			t3.sendPrepare(addCounter(1)).expect("T3 waits for older"),
			t1.sendCommit().expect("T3 prepared"),
		}},
		{name: "a put conflicts with a bound in both orders", steps: []step{
			t1.sendBoundedAddition(1).expect("T1 prepared"),
			t2.sendPrepare(&record.Operation{Kind: record.Operation_PUT}).expect("T2 waits for older"),
			t1.sendCommit().expect("T2 prepared"),
			t3.sendBoundedAddition(1).expect("T3 waits for older"),
			t2.sendCommit().expect("T3 prepared"),
		}},
		{name: "a repeated Prepare is not charged again", steps: reachBound(
			t2.sendBoundedAddition(1).expect("T1 queried", "T2 prepared"),
			t1.sendBoundedAddition(1).expect("T2 queried", "T1 prepared"),
		)},
	})
}
