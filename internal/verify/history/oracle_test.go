package history

import (
	"cmp"
	"reflect"
	"slices"
	"time"
)

// oracle states the guarantees pairwise, on full copies of the store, and tries every position for
// every snapshot. It takes histories of one process with one submission per ID and known outcomes.
type oracle struct {
	events []Event
	// commits holds indexes of events in version order; states[n] is the store after n of them.
	commits []int
	states  []modelStore
	// positions holds, per event, the number of commits that it includes; -1 if it has none.
	positions []int
	// follows[a][b] is true if event b is in the causal past of event a.
	follows [][]bool
	// causeStarts holds, per element of commits, the latest invocation of it and of all that it saw.
	causeStarts         []time.Duration
	checksRealTimeOrder bool
}

// region is a name of a key, or the whole item if name is empty.
type region struct{ key, name string }

// resetsOnly is a name that no write uses, so that only puts and deletes overlap it.
const resetsOnly = "\x00"

func isValidByBruteForce(events []Event, checksRealTimeOrder bool) bool {
	o := &oracle{events: events, states: []modelStore{{}}, positions: slices.Repeat([]int{-1}, len(events)), checksRealTimeOrder: checksRealTimeOrder}
	for index, event := range events {
		if event.Kind == KindCommit && event.Outcome == OutcomeOK {
			o.commits = append(o.commits, index)
		}
	}
	slices.SortFunc(o.commits, func(a, b int) int { return cmp.Compare(events[a].Version, events[b].Version) })
	for count, index := range o.commits {
		o.states = append(o.states, o.states[count].applyWrites(events[index].Version, events[index].Writes))
		o.positions[index] = count + 1
	}
	o.computeCausalPast()
	for count, index := range o.commits {
		if count > 0 && events[index].Version == events[o.commits[count-1]].Version || !o.isAdmissible(index, count) {
			return false
		}
	}
	return o.searchPositions(0)
}

func (o *oracle) computeCausalPast() {
	for _, later := range o.events {
		var row []bool
		for _, earlier := range o.events {
			row = append(row, earlier.Session != 0 && (earlier.Session == later.Session && earlier.Return < later.Invoke ||
				later.Kind == KindHandOff && earlier.Session == later.Source.Session && earlier.Return < later.Source.Time))
		}
		o.follows = append(o.follows, row)
	}
	for middle := range o.events {
		for later := range o.events {
			for earlier := range o.events {
				o.follows[later][earlier] = o.follows[later][earlier] || o.follows[later][middle] && o.follows[middle][earlier]
			}
		}
	}
}

func (o *oracle) searchPositions(index int) bool {
	if !o.isCausal() {
		return false
	}
	if index == len(o.events) {
		return true
	}
	if event := o.events[index]; event.Outcome != OutcomeFailedCondition && (event.Kind != KindRead || event.Outcome != OutcomeOK) {
		return o.searchPositions(index + 1)
	}
	for position := range o.states {
		if o.positions[index] = position; o.isAdmissible(index, position) && o.searchPositions(index+1) {
			return true
		}
	}
	o.positions[index] = -1
	return false
}

func (o *oracle) isCausal() bool {
	for later, laterPosition := range o.positions {
		if slices.Contains(o.commits, later) {
			laterPosition--
		}
		for earlier, earlierPosition := range o.positions {
			if o.positions[later] >= 0 && o.follows[later][earlier] && earlierPosition > laterPosition {
				return false
			}
		}
	}
	return true
}

// isAdmissible reports whether the event can have observed the state after position commits.
func (o *oracle) isAdmissible(index, position int) bool {
	event, state := o.events[index], o.states[position]
	isCommitted, expected := slices.Contains(o.commits, index), event.Outcome == OutcomeOK
	if !expected {
		event.Conditions, event.Reads, event.Writes = event.Conditions[event.FailedConditionIndex:][:1], nil, nil
	}
	var regions []region
	for _, condition := range event.Conditions {
		if regions = append(regions, region{condition.Key, condition.Name}); state.isSatisfied(condition) != expected {
			return false
		}
	}
	for _, read := range event.Reads {
		if regions = append(regions, listRegions(read)...); !o.isReadCorrect(read, position, isCommitted) {
			return false
		}
	}
	causeStart := event.Invoke
	for count, other := range o.commits {
		switch {
		case !o.isOverlapping(count, regions):
		case count < position:
			causeStart = max(causeStart, o.causeStarts[count])
		case o.checksRealTimeOrder && o.events[other].Return < min(causeStart, event.Return):
			return false
		}
	}
	if isCommitted {
		o.causeStarts = append(o.causeStarts, causeStart)
	}
	for _, write := range event.Writes {
		regions = append(regions, region{write.Key, write.Name})
	}
	for count, other := range o.commits {
		isIncluded := count < position
		if o.isOverlapping(count, regions) && (o.events[other].Return < event.Invoke && !isIncluded || o.events[other].Invoke > event.Return && isIncluded) {
			return false
		}
	}
	return true
}

func listRegions(read Read) []region {
	if read.Selection != SelectNames {
		return []region{{key: read.Key}}
	}
	regions := []region{{read.Key, resetsOnly}}
	for _, entry := range read.Entries {
		regions = append(regions, region{read.Key, entry.Name})
	}
	return regions
}

func (o *oracle) isOverlapping(commitNumber int, regions []region) bool {
	return slices.ContainsFunc(o.events[o.commits[commitNumber]].Writes, func(write Write) bool {
		return slices.ContainsFunc(regions, func(r region) bool {
			return r.key == write.Key && (r.name == "" || write.Name == "" || r.name == write.Name)
		})
	})
}

func (o *oracle) isReadCorrect(actual Read, position int, isCommitted bool) bool {
	expected := o.states[position].answerRead(actual)
	if !actual.Exists {
		actual.Value = 0
	}
	actual.Entries = append([]Entry(nil), actual.Entries...) // An empty list is nil, as in expected.
	if actual.Exists && actual.Version == 0 {
		expected.Version = 0
	}
	if actual.Selection != SelectNames {
		return reflect.DeepEqual(expected, actual)
	}
	if !actual.Exists && (actual.Version != 0 || !slices.Equal(actual.Entries, modelStore{}.answerRead(actual).Entries)) {
		return false
	}
	if !slices.Equal(expected.Entries, actual.Entries) || isCommitted {
		return slices.Equal(expected.Entries, actual.Entries)
	}
	if actual.Exists && actual.Version == 0 {
		return expected.Exists
	}
	// The version may be that of an earlier state, if only writes to other names lie between.
	regions := listRegions(actual)
	if !actual.Exists {
		regions = regions[:1]
	}
	for ; o.states[position].getItem(actual.Key).version != actual.Version; position-- {
		if position == 0 || o.isOverlapping(position-1, regions) {
			return false
		}
	}
	return true
}
