package writer

import (
	"math"
	"math/big"
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// CounterBounds are the lowest and the highest value that a counter may have after an addition.
type CounterBounds struct{ Min, Max int64 }

// counterChanges is the effect of a prefix of a request's writes on the counters of one key.
type counterChanges struct {
	// isReset means that a put or delete has made the counters independent of the stored item.
	isReset bool
	sums    map[string]*big.Int
}

// appendBoundConditions appends a condition on the stored item for each write that has bounds (C10). It does not
// modify conditions.
func appendBoundConditions(conditions []Condition, writes []Write) []Condition {
	if !slices.ContainsFunc(writes, func(write Write) bool { return write.Bounds != nil }) {
		return conditions
	}
	conditions = slices.Clip(conditions)
	changesByKey := map[string]*counterChanges{}
	for index := range writes {
		write := &writes[index]
		changes := changesByKey[write.Key]
		if changes == nil {
			changes = &counterChanges{sums: map[string]*big.Int{}}
			changesByKey[write.Key] = changes
		}
		if write.visitOperations(changes.applyOperation); write.Bounds != nil {
			lowest, highest := changes.getStoredRange(write.Name, *write.Bounds)
			conditions = append(conditions, Condition{
				Key: write.Key, Kind: record.Condition_COUNTER_IN_RANGE, Name: write.Name, Counter: lowest,
				derived: &derivedCondition{maxCounter: highest, writeIndex: index},
			})
		}
	}
	return conditions
}

func (c *counterChanges) applyOperation(kind record.Operation_Kind, name string, _ []byte, delta int64) {
	switch kind {
	case record.Operation_PUT, record.Operation_DELETE:
		c.isReset = true
		clear(c.sums)
	case record.Operation_ADD_COUNTER:
		sum := big.NewInt(delta)
		if previous := c.sums[name]; previous != nil {
			//mutation:C10.earlierWrites skip
			sum.Add(sum, previous)
		}
		c.sums[name] = sum
	}
}

// getStoredRange returns the stored values of the counter name for which the changes end within bounds. If there
// are none, lowest is above highest.
func (c *counterChanges) getStoredRange(name string, bounds CounterBounds) (lowest, highest int64) {
	low, high := big.NewInt(bounds.Min), big.NewInt(bounds.Max)
	low.Sub(low, c.sums[name])
	high.Sub(high, c.sums[name])
	isAboveAll := low.Sign() > 0 && (c.isReset || !low.IsInt64())
	isBelowAll := high.Sign() < 0 && (c.isReset || !high.IsInt64())
	if isAboveAll || isBelowAll {
		return 1, 0
	}
	lowest, highest = math.MinInt64, math.MaxInt64
	if low.IsInt64() && !c.isReset {
		lowest = low.Int64()
	}
	if high.IsInt64() && !c.isReset {
		highest = high.Int64()
	}
	return lowest, highest
}

// handleFailedCondition ends the attempt. The bounds of a closure may come from reads that are outdated by now, so it runs
// again with the counter in its snapshot (C10).
func (c *Commit) handleFailedCondition(failure *ConditionError) {
	t := c.transaction
	//mutation:C10.closureSnapshot true
	if t == nil || !t.snapshot.hasExposedLookup() {
		c.shouldAbortID = true
		c.failFirstRound(failure)
		return
	}
	counter := &message.KeyRead{Key: failure.Key, Selection: message.KeyRead_NAMES, Names: []string{failure.Name}, IgnoresVersion: true}
	index := t.snapshot.findOrAddLookup(counter, t.shardCount)
	t.snapshot.lookups[index].isBoundedCounter = true
	c.failFirstRound(ErrRestart)
}

// checkBounds returns a ConditionError if the snapshot has a counter that writes would leave outside its bounds.
func (s *snapshot) checkBounds(writes []Write) error {
	for index := range s.lookups {
		counter := &s.lookups[index]
		if !counter.isBoundedCounter || counter.state == nil {
			continue
		}
		key, name := counter.selection.Key, counter.selection.Names[0]
		value := getEntry(counter.state, name).GetCounter()
		for _, bound := range appendBoundConditions(nil, writes) {
			if bound.Key == key && bound.Name == name && (value < bound.Counter || value > bound.derived.maxCounter) {
				return &ConditionError{Index: bound.derived.writeIndex, Key: key, Name: name, IsCounterBound: true}
			}
		}
	}
	return nil
}
