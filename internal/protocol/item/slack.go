package item

import (
	"maps"
	"math"
	"slices"

	"jubilee.example/jubilee/internal/protocol/record"
)

// counterChange is a distance below a counter's value, and one above it.
type counterChange struct{ decrease, increase uint64 }

func (c counterChange) coversChange(other counterChange) bool {
	return other.decrease <= c.decrease && other.increase <= c.increase
}

func (c counterChange) subtractChange(other counterChange) counterChange {
	return counterChange{c.decrease - other.decrease, c.increase - other.increase}
}

func (c counterChange) getMinimum(other counterChange) counterChange {
	return counterChange{min(c.decrease, other.decrease), min(c.increase, other.increase)}
}

// additionSums holds the negative and the positive deltas of a write by name, and the largest of those sums.
type additionSums struct {
	byName  map[string]counterChange
	largest counterChange
}

// CounterSlacks holds how far additions may move each counter before a COUNTER_IN_RANGE condition is false (C10).
// A write that fits into the least slack costs constant time.
type CounterSlacks struct {
	// byName does not account for the writes in deferred yet.
	byName   map[string]counterChange
	deferred []*additionSums
	// margin is at most the least slack that remains after those writes.
	margin counterChange
}

// NewCounterSlacks returns the slacks of no condition.
func NewCounterSlacks() CounterSlacks {
	return CounterSlacks{byName: map[string]counterChange{}, margin: counterChange{math.MaxUint64, math.MaxUint64}}
}

// CloneSlacks returns an independent copy of s.
func (s *CounterSlacks) CloneSlacks() CounterSlacks {
	return CounterSlacks{maps.Clone(s.byName), slices.Clone(s.deferred), s.margin}
}

// AddCondition adds the slack of condition in state, which must satisfy it. It must precede SubtractWrite.
func (s *CounterSlacks) AddCondition(state *Item, condition *record.Condition) {
	value := state.GetEntry(condition.Name).GetCounter()
	slack := counterChange{uint64(value) - uint64(condition.Counter), uint64(condition.MaxCounter) - uint64(value)}
	if other, hasOther := s.byName[condition.Name]; hasOther {
		slack = slack.getMinimum(other)
	}
	s.byName[condition.Name], s.margin = slack, s.margin.getMinimum(slack)
}

// AdmitsWrite reports whether the conditions hold whether or not write commits.
func (s *CounterSlacks) AdmitsWrite(write *Write) bool {
	//mutation:C10.put false
	if write.Footprint.IsWhole() {
		return false
	}
	sums := write.getAdditionSums()
	if s.margin.coversChange(sums.largest) {
		return true
	}
	for ; len(s.deferred) > 0; s.deferred = s.deferred[1:] {
		s.subtractSums(s.deferred[0])
	}
	for name := range s.selectShorter(sums) {
		if slack, isBounded := s.byName[name]; isBounded && !slack.coversChange(sums.byName[name]) {
			return false
		}
	}
	return true
}

// SubtractWrite leaves the slacks that remain whether or not write commits. It reports whether they admit it, and otherwise changes nothing.
func (s *CounterSlacks) SubtractWrite(write *Write) bool {
	switch sums := write.getAdditionSums(); {
	case !s.AdmitsWrite(write):
		return false
	case len(s.byName) > 1 && s.margin.coversChange(sums.largest):
		s.deferred, s.margin = append(s.deferred, sums), s.margin.subtractChange(sums.largest)
	default:
		s.subtractSums(sums)
	}
	return true
}

func (s *CounterSlacks) subtractSums(sums *additionSums) {
	for name := range s.selectShorter(sums) {
		if slack, isBounded := s.byName[name]; isBounded {
			slack = slack.subtractChange(sums.byName[name])
			s.byName[name], s.margin = slack, s.margin.getMinimum(slack)
		}
	}
}

// selectShorter returns a map that has every name common to s and sums. No result depends on its order.
func (s *CounterSlacks) selectShorter(sums *additionSums) map[string]counterChange {
	if len(s.byName) < len(sums.byName) {
		return s.byName
	}
	return sums.byName
}

// getAdditionSums scans the operations once. A sum that saturates is refused as an overflow.
func (w *Write) getAdditionSums() *additionSums {
	if w.additionSums != nil {
		return w.additionSums
	}
	sums := &additionSums{byName: map[string]counterChange{}}
	for _, operation := range w.Operations {
		if !isAddition(operation) {
			continue
		}
		sum := sums.byName[operation.Name]
		total, amount := &sum.increase, uint64(operation.Delta)
		if operation.Delta < 0 {
			total, amount = &sum.decrease, -amount
		}
		*total += min(amount, math.MaxUint64-*total)
		sums.byName[operation.Name] = sum
		sums.largest = counterChange{max(sums.largest.decrease, sum.decrease), max(sums.largest.increase, sum.increase)}
	}
	w.additionSums = sums
	return sums
}
