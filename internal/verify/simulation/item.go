package simulation

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// entryNames holds the field and counter names that the workload uses, in ascending order.
var entryNames = [...]string{"a", "b", "c", "d", "e", "f"}

// nameSet has one bit per element of entryNames, and wholeItemBit for the existence of the item.
type nameSet uint8

const (
	wholeItemBit nameSet = 1 << len(entryNames)
	wholeItem            = wholeItemBit<<1 - 1
)

func getNameIndex(name string) int { return int(name[0] - 'a') }

func getNameSet(name string) nameSet { return 1 << getNameIndex(name) }

func getWrittenNames(operations []*record.Operation) (names nameSet) {
	for _, operation := range operations {
		if operation.Kind == record.Operation_PUT || operation.Kind == record.Operation_DELETE {
			return wholeItem
		}
		names |= getNameSet(operation.Name)
	}
	return names
}

func getConditionNames(condition *record.Condition) nameSet {
	if condition.Name == "" {
		return wholeItem
	}
	return getNameSet(condition.Name)
}

// getTrueConditionNames is getConditionNames for a condition that has held. Only a put or delete can end the existence of an item.
func getTrueConditionNames(condition *record.Condition) nameSet {
	if condition.Kind == record.Condition_KEY_EXISTS {
		return wholeItemBit
	}
	return getConditionNames(condition)
}

// getReadConditionNames is getConditionNames for a read, which learns from a condition on existence only what a read of named entries does.
func getReadConditionNames(condition *record.Condition) nameSet {
	if condition.Kind == record.Condition_KEY_EXISTS || condition.Kind == record.Condition_KEY_ABSENT {
		return wholeItemBit
	}
	return getConditionNames(condition)
}

type entry struct {
	hasField, hasCounter bool
	field                string
	counter              int64
}

// item is the reference model of the state of one key. It shares no code with the agent.
type item struct {
	exists  bool
	version uint64
	value   string
	entries [len(entryNames)]entry
}

// applyOperations applies the operations of one commit, and reports whether a counter overflowed.
func (i *item) applyOperations(operations []*record.Operation, commitTs uint64) (hasOverflowed bool) {
	for _, operation := range operations {
		switch operation.Kind {
		case record.Operation_PUT:
			*i, hasOverflowed = item{exists: true, value: string(operation.Value)}, false
		case record.Operation_DELETE:
			*i, hasOverflowed = item{}, false
		case record.Operation_SET_FIELD:
			target := &i.entries[getNameIndex(operation.Name)]
			i.exists, target.hasField, target.field = true, true, string(operation.Value)
		case record.Operation_DELETE_FIELD:
			target := &i.entries[getNameIndex(operation.Name)]
			target.hasField, target.field = false, ""
		case record.Operation_ADD_COUNTER:
			target := &i.entries[getNameIndex(operation.Name)]
			hasOverflowed = hasOverflowed ||
				operation.Delta > 0 && target.counter > math.MaxInt64-operation.Delta ||
				operation.Delta < 0 && target.counter < math.MinInt64-operation.Delta
			i.exists, target.hasCounter, target.counter = true, true, target.counter+operation.Delta
		}
	}
	if i.exists {
		i.version = commitTs
	}
	return hasOverflowed
}

// differsFrom reports whether a client that reads the given names can tell the two states apart.
func (i *item) differsFrom(other *item, names nameSet) bool {
	if names == wholeItem {
		return i.version != other.version
	}
	for index := range i.entries {
		if names&(1<<index) != 0 && i.entries[index] != other.entries[index] {
			return true
		}
	}
	return names&wholeItemBit != 0 && i.exists != other.exists
}

func (i *item) satisfiesCondition(condition *record.Condition) bool {
	var target entry
	if condition.Name != "" {
		target = i.entries[getNameIndex(condition.Name)]
	}
	switch condition.Kind {
	case record.Condition_VERSION_EQUALS:
		return i.version == condition.Version
	case record.Condition_KEY_EXISTS:
		return i.exists
	case record.Condition_KEY_ABSENT:
		return !i.exists
	case record.Condition_FIELD_EQUALS:
		return target.hasField && target.field == string(condition.Value)
	case record.Condition_FIELD_EXISTS:
		return target.hasField
	case record.Condition_FIELD_ABSENT:
		return !target.hasField
	case record.Condition_COUNTER_EQUALS:
		return target.hasCounter && target.counter == condition.Counter
	case record.Condition_COUNTER_ABSENT:
		return !target.hasCounter
	default:
		panic(fmt.Sprintf("condition kind %v is unknown", condition.Kind))
	}
}

// iterateNames yields entryNames in the direction of page.
func iterateNames(page *message.KeyRead) iter.Seq2[int, string] {
	if page.IsDescending {
		return slices.Backward(entryNames[:])
	}
	return slices.All(entryNames[:])
}

func followsPageStart(name string, page *message.KeyRead) bool {
	return page.StartAfter == "" || name != page.StartAfter && name < page.StartAfter == page.IsDescending
}

// selectPart returns the part of the item that read selects, and whether entries remain after a range.
func (i *item) selectPart(read *message.KeyRead) (part item, hasMore bool) {
	part.exists, part.version = i.exists, i.version
	if read.Selection == message.KeyRead_ALL {
		return *i, false
	}
	count := uint32(0)
	for index, name := range iterateNames(read) {
		switch {
		case i.entries[index] == entry{}:
		case read.Selection == message.KeyRead_NAMES && slices.Contains(read.Names, name):
			part.entries[index] = i.entries[index]
		case read.Selection == message.KeyRead_RANGE && followsPageStart(name, read):
			if count++; count > read.Limit {
				return part, true
			}
			part.entries[index] = i.entries[index]
		}
	}
	return part, false
}

// overrideEntries replaces the entries that have the names of the given ones.
func (i *item) overrideEntries(entries []*record.Entry) {
	for _, e := range entries {
		i.entries[getNameIndex(e.Name)] = entry{e.HasField, e.HasCounter, string(e.Field), e.Counter}
	}
}

func convertKeyState(state *message.KeyState) item {
	converted := item{exists: state.Exists, version: state.Version, value: string(state.Value)}
	converted.overrideEntries(state.Entries)
	return converted
}

func (i item) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "{exists=%v version=%s value=%q", i.exists, formatTimestamp(i.version), i.value)
	for index, e := range i.entries {
		if e.hasField {
			fmt.Fprintf(&text, " %s=%q", entryNames[index], e.field)
		}
		if e.hasCounter {
			fmt.Fprintf(&text, " #%s=%d", entryNames[index], e.counter)
		}
	}
	return text.String() + "}"
}
