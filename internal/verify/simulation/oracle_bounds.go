package simulation

import (
	"fmt"
	"slices"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// predicate is a condition, or the bounds of a counter addition, as a function of the item before the commit.
type predicate struct {
	description, key string
	names            nameSet
	holds            func(state item) bool
	// mayTrail marks a commit's condition on the whole item, which is evaluated without the undecided writes that cannot make it true (C15, C17).
	mayTrail bool
}

func newConditionPredicate(key string, condition *record.Condition, names nameSet) predicate {
	holds := func(state item) bool { return state.satisfiesCondition(condition) }
	return predicate{"{" + formatMessage(condition) + "}", key, names, holds, false}
}

func newReadPredicate(key string, condition *record.Condition) predicate {
	return newConditionPredicate(key, condition, getReadConditionNames(condition))
}

func newCommitPredicate(key string, condition *record.Condition) predicate {
	created := newConditionPredicate(key, condition, getConditionNames(condition))
	created.mayTrail = created.names == wholeItem
	return created
}

// newBoundPredicate applies writes up to the one at index, which has bounds.
func newBoundPredicate(writes []writer.Write, index int) predicate {
	bounded := writes[index]
	// The overflow of another counter does not falsify the bounds. replayKey reports it, unless a later put discards it.
	operations := slices.DeleteFunc(convertWrites(writes[:index+1], bounded.Key), func(operation *record.Operation) bool {
		return operation.Kind == record.Operation_ADD_COUNTER && operation.Name != bounded.Name
	})
	holds := func(state item) bool {
		hasOverflowed := state.applyOperations(operations, 1)
		value := state.entries[getNameIndex(bounded.Name)].counter
		return !hasOverflowed && bounded.Bounds.Min <= value && value <= bounded.Bounds.Max
	}
	description := fmt.Sprintf("{%s%+d within %v}", bounded.Name, bounded.Delta, *bounded.Bounds)
	return predicate{description, bounded.Key, getNameSet(bounded.Name), holds, false}
}

// setBounds records the bounds among writes.
func (s *submission) setBounds(writes []writer.Write) {
	for index := range writes {
		if writes[index].Bounds != nil {
			s.bounds = append(s.bounds, newBoundPredicate(writes, index))
		}
	}
}

// checkBounds checks C10 for the committed transaction t.
func (o *oracle) checkBounds(t *transaction) {
	for _, bound := range t.committed.bounds {
		if state, _ := o.replayKey(bound.key, wholeItem, t.commitTs-1); !bound.holds(state) {
			o.reportViolation("counter-bound", "%v has %s on %s, but the item before its commit is %v", t, bound.description, bound.key, state)
		}
	}
}

// findRevealedWrite returns nil if bound has always held up to timestamp. Otherwise its success reveals at least one of the
// writes since it was last false, and the result is the first of them to be submitted.
func (o *oracle) findRevealedWrite(bound predicate, timestamp uint64) (revealed *transaction) {
	var state item
	for _, write := range o.writes[bound.key] {
		if write.commitTs > timestamp {
			break
		}
		isEarlier := revealed != nil && write.committed.startSequence < revealed.committed.startSequence
		if write.names&bound.names != 0 && (isEarlier || !bound.holds(state)) {
			revealed = write.transaction
		}
		state.applyOperations(write.operations, write.commitTs)
	}
	return revealed
}
