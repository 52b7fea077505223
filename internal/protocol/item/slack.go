package item

import "jubilee.example/jubilee/internal/protocol/record"

// CounterSlack is how far additions may move one counter before a COUNTER_IN_RANGE condition is false (C10).
type CounterSlack struct {
	name               string
	decrease, increase uint64
}

// NewCounterSlack returns the slack of condition in state, which must satisfy it.
func NewCounterSlack(state *Item, condition *record.Condition) CounterSlack {
	value := state.GetEntry(condition.Name).GetCounter()
	return CounterSlack{condition.Name, uint64(value) - uint64(condition.Counter), uint64(condition.MaxCounter) - uint64(value)}
}

// SubtractWrite returns the slack that remains whether or not write commits. isSufficient is false if there is none.
func (s CounterSlack) SubtractWrite(write *Write) (remaining CounterSlack, isSufficient bool) {
	for _, operation := range write.Operations {
		if !isAddition(operation) || operation.Name != s.name {
			continue
		}
		slack, amount := &s.increase, uint64(operation.Delta)
		if operation.Delta < 0 {
			slack, amount = &s.decrease, -amount
		}
		if amount > *slack {
			return s, false
		}
		*slack -= amount
	}
	return s, !write.Footprint.IsWhole()
}
