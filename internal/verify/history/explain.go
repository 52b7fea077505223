package history

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// constraint is one element of a violating event, evaluated again with its causes kept apart.
type constraint struct {
	observation
	key      string
	accesses []access
	timeline *timeline
	// window is what real time permits, byValue what the values permit, and combined what both do.
	window            interval
	byValue, combined positions
}

func (c *checker) buildConstraints(index eventIndex) (constraints []*constraint) {
	event, _ := c.decodeEvent(index)
	row := &c.rows[index]
	replayed := map[string]*constraint{}
	visitElements(event, func(key string, kind accessKind, element int) {
		if !isEvaluated(row, kind) {
			return
		}
		current := &constraint{key: key, observation: newObservation(event, kind, element)}
		if replayed[key] == nil {
			replay := &keyReplay{}
			replayed[key] = &constraint{accesses: c.findAccesses(key), timeline: &replay.timeline}
			c.replayKey(replayed[key].accesses, replay)
		}
		current.accesses, current.timeline = replayed[key].accesses, replayed[key].timeline
		e := newEvaluation(current.timeline, row)
		current.window, e.set.interval = e.findWindow(&current.observation), allPositions
		e.matchValues(&current.observation)
		current.byValue, current.combined = e.set, e.set
		current.combined.restrictTo(current.window)
		constraints = append(constraints, current)
	})
	return constraints
}

func (c *checker) findAccesses(key string) (accesses []access) {
	hash := xxhash.Sum64String(key)
	for _, a := range c.accesses.findRecords(hash, access{keyHash: uint32(hash)}) {
		if a.keyHash != uint32(hash) {
			break
		}
		if c.decodeKey(&a) == key {
			accesses = append(accesses, a)
		}
	}
	return accesses
}

// findWriter returns the last write of the key at or below position, or noEvent.
func (k *constraint) findWriter(position uint64) eventIndex {
	if write, span := series[writeTimes](k.timeline.writes).getValue(position); span.low != 0 {
		return write.event
	}
	return noEvent
}

func (c *checker) explainSnapshot(event eventIndex) Violation {
	constraints := c.buildConstraints(event)
	for _, k := range constraints {
		switch {
		case k.byValue.findFirst(0) == infinity:
			return c.explainImpossibleValue(event, k)
		case k.byValue.findFirst(k.window.low) == infinity:
			return c.buildViolation(Durability, fmt.Sprintf("%s, which misses a write acknowledged before the call began", k),
				[]string{k.key}, k.findWriter(k.window.low), event)
		case k.combined.findFirst(0) == infinity:
			return c.buildViolation(NoWrongResult, fmt.Sprintf("%s, which needs a write submitted after the call returned", k),
				[]string{k.key}, event, k.findWriter(k.window.high))
		}
	}
	if newer, older, position := findConflict(constraints, 0); older != nil {
		return c.explainTornSnapshot(event, newer, older, position)
	}
	row := &c.rows[event]
	_, older, _ := findConflict(constraints, row.floor)
	return c.buildViolation(Causality, fmt.Sprintf("%s, which is older than what the session had already seen or written", older),
		[]string{older.key}, older.findWriter(older.combined.findEnd()), row.floorSource, event)
}

// findConflict searches for a common position from floor upwards. If there is none, older admits
// nothing at or above position, to which newer (nil for the floor) raised the search.
func findConflict(constraints []*constraint, floor uint64) (newer, older *constraint, position uint64) {
	position = floor
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for _, k := range constraints {
			next := k.combined.findFirst(position)
			if next == infinity {
				return newer, k, position
			}
			if next > position {
				newer, position, hasMoved = k, next, true
			}
		}
	}
	return nil, nil, position
}

func (c *checker) explainTornSnapshot(event eventIndex, newer, older *constraint, position uint64) Violation {
	seen, missed := newer.findWriter(position), older.findWriter(older.combined.findEnd())
	guarantee, relation := Serializability, "a transaction, but not one that is ordered before it"
	if seen == missed {
		guarantee, relation = Atomicity, "part of one transaction"
	} else if seen != noEvent && c.rows[seen].floor >= older.combined.findEnd() {
		guarantee, relation = Causality, "a transaction, but not one that its session had already seen or written"
	}
	return c.buildViolation(guarantee, fmt.Sprintf("a read saw %s: %s, but %s", relation, newer, older),
		[]string{newer.key, older.key}, missed, seen, event)
}

// explainImpossibleValue explains an observation that matches no state of its key.
func (c *checker) explainImpossibleValue(event eventIndex, k *constraint) Violation {
	keys := []string{k.key}
	var other observation
	for _, a := range k.accesses {
		if a.kind != accessWrite {
			continue
		}
		c.decodeAccess(&a, &other)
		if row := &c.rows[a.event]; row.version == 0 && row.role != roleUncertain && k.showsValue(&other.write) {
			return c.buildViolation(Atomicity, fmt.Sprintf("%s, which is the write of a transaction that did not commit", k), keys, a.event, event)
		}
		if others := c.resubmissions[a.event]; len(others) > 0 && k.showsRepetition(&other.write) {
			return c.buildViolation(AtMostOnce, fmt.Sprintf("%s, which counts a resubmitted transaction twice", k), keys, a.event, others[0], event)
		}
	}
	guarantee := NoWrongResult
	if k.kind != accessRead {
		guarantee = Serializability
	}
	return c.buildViolation(guarantee, fmt.Sprintf("%s, which matches no committed state of that key", k),
		keys, k.findWriter(max(k.window.low, k.read.Version)), event)
}

// showsValue reports whether the observation contains the value of write.
func (k *constraint) showsValue(write *Write) bool {
	switch {
	case write.Kind == Put:
		return k.read.Exists && k.read.Value == write.Value
	case write.Kind != SetField:
		return false
	case k.kind == accessCondition:
		return k.condition.Name == write.Name && k.condition.Value == write.Value
	default:
		return slices.ContainsFunc(k.read.Entries, func(entry Entry) bool { return entry.Name == write.Name && entry.Field == write.Value })
	}
}

// showsRepetition reports whether a counter in the observation is one more application of write
// above a value that it had.
func (k *constraint) showsRepetition(write *Write) bool {
	return write.Kind == AddCounter && slices.ContainsFunc(k.read.Entries, func(entry Entry) bool {
		return entry.Name == write.Name && entry.HasCounter && slices.ContainsFunc(k.timeline.getName(entry.Name).states,
			func(state step[entryState]) bool {
				return state.value.hasCounter && state.value.counter+write.Delta == entry.Counter
			})
	})
}

func (c *checker) explainCommit(event eventIndex) Violation {
	row := &c.rows[event]
	position := row.version - 1
	for _, k := range c.buildConstraints(event) {
		keys := []string{k.key}
		switch {
		case position < k.window.low:
			return c.buildViolation(Durability, fmt.Sprintf("a transaction is ordered before a write of %q that was acknowledged before it began", k.key),
				keys, k.findWriter(k.window.low), event)
		case k.byValue.findFirst(0) == infinity:
			return c.explainImpossibleValue(event, k)
		case !k.byValue.containsPosition(position):
			return c.buildViolation(Serializability, fmt.Sprintf("a transaction committed because %s, which was false at its version", k),
				keys, k.findWriter(position), event)
		case position >= k.window.high:
			return c.buildViolation(Serializability, fmt.Sprintf("a transaction is ordered after a write of %q that began after it was acknowledged", k.key),
				keys, event, k.findWriter(k.window.high))
		}
	}
	return c.buildViolation(Causality, "a transaction is ordered before something that its session had already seen or written",
		nil, row.floorSource, event)
}
