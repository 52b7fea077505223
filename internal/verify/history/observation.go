package history

import (
	"slices"
	"sort"
	"strings"
	"time"
)

type accessKind uint8

const (
	accessWrite accessKind = iota
	accessCondition
	accessFalseCondition
	accessRead
)

// observation is one decoded element of an event. Its kind says which of the three is set.
type observation struct {
	kind      accessKind
	write     Write
	condition Condition
	read      Read
}

// newObservation returns an element of event, as visitElements numbers them.
func newObservation(event *Event, kind accessKind, element int) observation {
	switch kind {
	case accessWrite:
		return observation{kind: kind, write: event.Writes[element-len(event.Conditions)]}
	case accessRead:
		return observation{kind: kind, read: event.Reads[element-len(event.Conditions)-len(event.Writes)]}
	default:
		return observation{kind: kind, condition: event.Conditions[element]}
	}
}

// evaluation relates the elements of one event to the timeline of their key.
type evaluation struct {
	*timeline
	start, end time.Duration
	// commitVersion is 0 unless the event has roleCommitted.
	commitVersion uint64
	// set is narrowed by matchValues.
	set positions
	// isSkipped is set when an uncertain write prevents a part of the comparison.
	isSkipped bool
}

// findWindow returns the positions that real time permits, given the writes that o overlaps.
func (e *evaluation) findWindow(o *observation) interval {
	window := allPositions
	e.visitOverlappingWrites(o, func(writes writeOrder) { window.restrictTo(writes.findWindow(e.start, e.end)) })
	if o.kind == accessWrite { // Of two writes that are ordered against real time, only the later one reports it.
		window.high = infinity
	}
	return window
}

// visitOverlappingWrites visits lists whose union is the writes that o overlaps.
func (t *timeline) visitOverlappingWrites(o *observation, visit func(writeOrder)) {
	switch {
	case o.kind == accessWrite && !o.write.isReset():
		visit(t.resets)
		visit(t.getName(o.write.Name).writes)
	case o.kind == accessRead && o.read.Selection == SelectNames:
		visit(t.resets)
		for index := range o.read.Entries {
			visit(t.getName(o.read.Entries[index].Name).writes)
		}
	case o.kind != accessWrite && o.kind != accessRead && o.condition.Kind >= FieldEquals:
		visit(t.resets)
		visit(t.getName(o.condition.Name).writes)
	default:
		visit(t.writes)
	}
}

// matchValues removes from e.set the positions whose state contradicts o.
func (e *evaluation) matchValues(o *observation) {
	switch {
	case o.kind == accessWrite:
	case o.kind != accessRead:
		e.matchCondition(&o.condition, o.kind == accessCondition)
	case !o.read.Exists && (o.read.Version != 0 || o.read.Digest != 0 || o.read.HasMore ||
		slices.ContainsFunc(o.read.Entries, func(entry Entry) bool { return entry.Field != 0 || entry.HasCounter })):
		e.set.clearAll()
	case o.read.Selection == SelectAll:
		e.matchItem(&o.read)
	case o.read.Selection == SelectNames:
		e.matchNames(&o.read)
	default:
		e.matchRange(&o.read)
	}
}

// skipIfUncertain reports whether an uncertain write of the key may precede the event.
func (e *evaluation) skipIfUncertain() bool {
	isUncertain := e.uncertainStart <= e.end
	e.isSkipped = e.isSkipped || isUncertain
	return isUncertain
}

func (e *evaluation) matchCondition(c *Condition, expected bool) {
	switch {
	case c.Kind >= FieldEquals:
		e.matchField(c.Name, func(field Hash) bool {
			if c.Kind == FieldEquals {
				return (field == c.Value) == expected
			}
			return (field != 0) == (c.Kind == FieldExists) == expected
		})
	case c.Kind != VersionEquals:
		e.matchMetadata(c.Kind == KeyExists == expected, 0)
	case expected:
		e.matchMetadata(c.Version != 0, c.Version)
	case !e.skipIfUncertain():
		e.states.keepMatches(&e.set, func(state itemState) bool { return state.version != c.Version })
	}
}

// matchMetadata checks the existence of the item, and its version unless that is 0.
func (e *evaluation) matchMetadata(exists bool, version uint64) {
	if version != 0 {
		e.requireVersion(version)
		e.set.restrictTo(interval{version, e.writes.findNextVersion(version)})
	} else if !e.skipIfUncertain() {
		e.states.keepMatches(&e.set, func(state itemState) bool { return (state.version != 0) == exists })
	}
}

// requireVersion requires that the item once had version.
func (e *evaluation) requireVersion(version uint64) {
	if state, _ := e.states.getValue(version); state.version != version && !e.skipIfUncertain() {
		e.set.clearAll()
	}
}

func (e *evaluation) matchItem(r *Read) {
	e.matchMetadata(r.Exists, r.Version)
	if !r.Exists {
		return
	}
	// No earlier write, however uncertain, affects the state that a put leaves.
	if reset, _ := e.resetStates.getValue(r.Version); (r.Version == 0 || reset.version != r.Version) && e.skipIfUncertain() {
		return
	}
	e.states.keepMatches(&e.set, func(state itemState) bool { return state.value == r.Value && state.digest == r.Digest })
}

// matchNames checks a read that ignores writes to other names. Its existence and version may trail
// those, and a closure does not protect them.
func (e *evaluation) matchNames(r *Read) {
	for index := range r.Entries {
		e.matchEntry(&r.Entries[index])
	}
	switch {
	case e.commitVersion != 0:
	case r.Version != 0:
		e.requireVersion(r.Version)
		e.set.restrictTo(interval{r.Version, e.resets.findNextVersion(r.Version)})
		for index := range r.Entries {
			e.set.restrictTo(interval{0, e.getName(r.Entries[index].Name).writes.findNextVersion(r.Version)})
		}
	case r.Exists:
		e.matchMetadata(true, 0)
	case !e.skipIfUncertain():
		e.resetStates.keepMatches(&e.set, func(state itemState) bool { return state.version == 0 })
	}
}

// matchRange checks the returned entries, the absence of every other name that the page spans, and HasMore.
func (e *evaluation) matchRange(r *Read) {
	e.matchMetadata(r.Exists, r.Version)
	slices.SortFunc(r.Entries, func(a, b Entry) int { return strings.Compare(a.Name, b.Name) })
	var names []string
	if e.names != nil {
		names = e.getSortedNames()
	}
	previous := r.StartAfter
	names = names[sort.Search(len(names), func(index int) bool { return names[index] > previous }):]
	for index := range r.Entries {
		entry := &r.Entries[index]
		if entry.Name <= previous {
			e.set.clearAll()
		}
		for ; len(names) > 0 && names[0] <= entry.Name; names = names[1:] {
			if names[0] != entry.Name {
				e.matchEntry(&Entry{Name: names[0]})
			}
		}
		e.matchEntry(entry)
		previous = entry.Name
	}
	if !r.HasMore {
		for _, name := range names {
			e.matchEntry(&Entry{Name: name})
		}
	} else if !e.skipIfUncertain() {
		e.requireAnyEntry(names)
	}
}

// requireAnyEntry removes from e.set the positions at which all of names are absent.
func (e *evaluation) requireAnyEntry(names []string) {
	allAbsent := positions{interval: e.set.interval}
	for index := 0; index < len(names) && !allAbsent.isEmpty(); index++ {
		e.names[names[index]].states.keepMatches(&allAbsent, func(state entryState) bool { return state == entryState{} })
	}
	for low := allAbsent.findFirst(0); low != infinity; {
		high := allAbsent.high
		for _, gap := range allAbsent.gaps {
			if gap.low > low {
				high = min(high, gap.low)
			}
		}
		e.set.excludeInterval(interval{low, high})
		low = allAbsent.findFirst(high)
	}
}

func (e *evaluation) matchEntry(entry *Entry) {
	e.matchField(entry.Name, func(field Hash) bool { return field == entry.Field })
	name := e.getName(entry.Name)
	isUncertain := e.hasUncertainWrite(entry.Name, func(write *Write) bool { return write.Kind == AddCounter })
	if isUncertain || e.uncertainResetStart <= e.end && name.hasCounter {
		e.isSkipped = true
		return
	}
	name.states.keepMatches(&e.set, func(state entryState) bool {
		return state.hasCounter == entry.HasCounter && state.counter == entry.Counter
	})
}

// matchField checks a predicate on a field, unless an uncertain write can make it true.
func (e *evaluation) matchField(name string, isMatch func(Hash) bool) {
	if e.uncertainResetStart <= e.end && isMatch(0) ||
		e.hasUncertainWrite(name, func(write *Write) bool { return write.Kind != AddCounter && isMatch(write.Value) }) {
		e.isSkipped = true
		return
	}
	e.getName(name).states.keepMatches(&e.set, func(state entryState) bool { return isMatch(state.field) })
}

func (e *evaluation) hasUncertainWrite(name string, isRelevant func(*Write) bool) bool {
	writes := e.uncertainByName[name]
	for index := range writes {
		if writes[index].start <= e.end && isRelevant(&writes[index].Write) {
			return true
		}
	}
	return false
}
