package history

import (
	"maps"
	"math"
	"slices"
	"sort"
	"sync"
	"time"
)

const never = time.Duration(math.MaxInt64)

// writeOrder relates the version order of some writes to real time.
type writeOrder series[writeTimes]

type writeTimes struct {
	event eventIndex
	// After computeBounds, start is the latest of this write and those before it, and end is the
	// earliest of this write and those after it. Both then ascend, and can be searched.
	start, end time.Duration
	// observerEnd is then the latest end of a transaction with reads or conditions, among this write and
	// those before it, or -never.
	observerEnd time.Duration
}

func (o *writeOrder) addWrite(event eventIndex, row *eventRow) {
	times := writeTimes{event, row.start, row.end, -never}
	if row.hasObservations {
		times.observerEnd = row.end
	}
	(*series[writeTimes])(o).setValue(row.version, times)
}

func (o writeOrder) computeBounds() {
	for index := 1; index < len(o); index++ {
		o[index].value.start = max(o[index].value.start, o[index-1].value.start)
		o[index].value.observerEnd = max(o[index].value.observerEnd, o[index-1].value.observerEnd)
		mirrored := len(o) - 1 - index
		o[mirrored].value.end = min(o[mirrored].value.end, o[mirrored+1].value.end)
	}
}

// findWindow returns the positions that include every write acknowledged before start, and no write
// that was submitted after end.
func (o writeOrder) findWindow(start, end time.Duration) interval {
	acknowledgedCount := sort.Search(len(o), func(index int) bool { return o[index].value.end >= start })
	submittedCount := sort.Search(len(o), func(index int) bool { return o[index].value.start > end })
	_, first := series[writeTimes](o).getSegment(acknowledgedCount)
	_, last := series[writeTimes](o).getSegment(submittedCount)
	return interval{first.low, last.high}
}

// findNextVersion returns the version of the first write above position, or infinity.
func (o writeOrder) findNextVersion(position uint64) uint64 {
	_, span := series[writeTimes](o).getValue(position)
	return span.high
}

// itemState is an item, with its entries reduced to a Digest. An absent item has version 0.
type itemState struct {
	version uint64
	value   Hash
	digest  Digest
}

// entryState is an Entry without its name.
type entryState struct {
	field      Hash
	counter    int64
	hasCounter bool
}

func (s entryState) makeEntry(name string) *Entry {
	return &Entry{Name: name, Field: s.field, HasCounter: s.hasCounter, Counter: s.counter}
}

// nameTimeline is the past of one field and counter name.
type nameTimeline struct {
	writes     writeOrder // Without the puts and deletes of the key.
	states     series[entryState]
	hasCounter bool // In any of the states.
}

// uncertainWrite is a write that may have been applied at any position.
type uncertainWrite struct {
	Write
	start time.Duration
}

// timeline is the replay of the committed writes of one key.
type timeline struct {
	writes writeOrder
	states series[itemState]
	// resets are the puts and deletes, which overlap every name; resetStates are the states after them.
	resets      writeOrder
	resetStates series[itemState]
	names       map[string]*nameTimeline
	// namesSinceReset bounds the cost of a reset by the writes that preceded it.
	namesSinceReset map[string]*nameTimeline
	getSortedNames  func() []string
	lastEnd         time.Duration

	uncertainByName map[string][]uncertainWrite
	// uncertainStart and uncertainResetStart are the earliest submissions of any uncertain write
	// and of an uncertain put or delete, or never.
	uncertainStart, uncertainResetStart time.Duration
}

var emptyNameTimeline nameTimeline

var emptyValueHash = HashValue(nil)

// clearAll prepares t for another key, and keeps the capacity of its slices.
func (t *timeline) clearAll() {
	*t = timeline{
		writes: t.writes[:0], states: t.states[:0], resets: t.resets[:0], resetStates: t.resetStates[:0],
		lastEnd: -never, uncertainStart: never, uncertainResetStart: never,
	}
}

func (t *timeline) getName(name string) *nameTimeline {
	if found := t.names[name]; found != nil {
		return found
	}
	return &emptyNameTimeline
}

// applyWrite replays one operation. Calls are in version order, then in the order of the request.
func (t *timeline) applyWrite(event eventIndex, row *eventRow, write *Write) {
	state, _ := t.states.getSegment(len(t.states))
	if write.isReset() {
		for _, name := range t.namesSinceReset {
			name.states.setValue(row.version, entryState{})
		}
		t.namesSinceReset = nil
		t.resets.addWrite(event, row)
		state = itemState{}
		if write.Kind == Put {
			state = itemState{version: row.version, value: write.Value}
		}
	} else {
		state.digest += t.applyEntryWrite(event, row, write)
		if state.version != 0 {
			state.version = row.version
		} else if write.Kind != DeleteField {
			state.version, state.value = row.version, emptyValueHash
		}
	}
	t.writes.addWrite(event, row)
	t.states.setValue(row.version, state)
	if len(t.resets) > 0 && t.resets[len(t.resets)-1].version == row.version {
		t.resetStates.setValue(row.version, state)
	}
	t.lastEnd = max(t.lastEnd, row.end)
}

// applyEntryWrite returns the change of the item's digest.
func (t *timeline) applyEntryWrite(event eventIndex, row *eventRow, write *Write) Digest {
	name := t.namesSinceReset[write.Name]
	if name == nil {
		name = t.addName(write.Name)
	}
	before, _ := name.states.getSegment(len(name.states))
	after := before
	if write.Kind == AddCounter {
		after.hasCounter, after.counter = true, before.counter+write.Delta
		name.hasCounter = true
	} else {
		after.field = write.Value
	}
	name.writes.addWrite(event, row)
	name.states.setValue(row.version, after)
	return after.makeEntry(write.Name).computeDigest() - before.makeEntry(write.Name).computeDigest()
}

func (t *timeline) addName(name string) *nameTimeline {
	if t.names == nil {
		t.names = map[string]*nameTimeline{}
		t.getSortedNames = sync.OnceValue(func() []string { return slices.Sorted(maps.Keys(t.names)) })
	}
	if t.namesSinceReset == nil {
		t.namesSinceReset = map[string]*nameTimeline{}
	}
	if t.names[name] == nil {
		t.names[name] = &nameTimeline{}
	}
	t.namesSinceReset[name] = t.names[name]
	return t.names[name]
}

func (t *timeline) addUncertainWrite(start time.Duration, write *Write) {
	t.uncertainStart = min(t.uncertainStart, start)
	if write.isReset() {
		t.uncertainResetStart = min(t.uncertainResetStart, start)
		return
	}
	if t.uncertainByName == nil {
		t.uncertainByName = map[string][]uncertainWrite{}
	}
	t.uncertainByName[write.Name] = append(t.uncertainByName[write.Name], uncertainWrite{*write, start})
}

// finishReplay follows the last applyWrite.
func (t *timeline) finishReplay() {
	t.writes.computeBounds()
	t.resets.computeBounds()
	for _, name := range t.names {
		name.writes.computeBounds()
	}
}
