package item

import (
	"slices"

	"github.com/tidwall/btree"

	"jubilee.example/jubilee/internal/protocol/record"
)

// Subset selects the entries of an item that some requests and writes use (L4). The zero value selects none.
type Subset struct {
	isWhole bool
	// names holds every name that may be written. The other entries of a partial item never change.
	names  map[string]bool
	ranges []nameRange
	pages  []Page
}

// AddAll selects the value and every entry.
func (s *Subset) AddAll() { s.isWhole = true }

// IsWhole reports whether AddAll was called.
func (s *Subset) IsWhole() bool { return s.isWhole }

// AddNames selects the entries with names, whether or not they exist.
func (s *Subset) AddNames(names ...string) {
	if s.names == nil {
		s.names = map[string]bool{}
	}
	for _, name := range names {
		s.names[name] = true
	}
}

// AddPage selects what ListPage returns.
func (s *Subset) AddPage(page Page) { s.pages = append(s.pages, page) }

// AddCondition selects the entries on which condition depends.
func (s *Subset) AddCondition(condition *record.Condition) {
	if condition.Kind == record.Condition_RANGE_EQUALS {
		//mutation:L4.rangeCondition skip
		s.ranges = append(s.ranges, nameRange{startAfter: condition.Name, end: condition.EndName})
	} else if condition.IsOnEntry() {
		//mutation:L4.entryCondition skip
		s.AddNames(condition.Name)
	}
}

func (s *Subset) containsSubset(other *Subset) bool {
	for name := range other.names {
		if !s.names[name] {
			return false
		}
	}
	lacksRange := func(r nameRange) bool { return !slices.Contains(s.ranges, r) }
	lacksPage := func(p Page) bool { return !slices.Contains(s.pages, p) }
	return !other.isWhole && !slices.ContainsFunc(other.ranges, lacksRange) && !slices.ContainsFunc(other.pages, lacksPage)
}

// omission sums up what a partial Item does not have in memory.
type omission struct{ entryCount, entryBytes, valueBytes int }

// IsPartial reports whether Base.OmitContent has removed a part of i from memory. Its totals still include that.
func (i *Item) IsPartial() bool { return i != nil && i.omitted != nil }

// LacksValue reports whether i has a value that is not in memory.
func (i *Item) LacksValue() bool { return i.IsPartial() && i.omitted.valueBytes > 0 }

// LacksEntries reports whether i has an entry that is not in memory. Such an item never becomes empty.
func (i *Item) LacksEntries() bool { return i.IsPartial() && i.omitted.entryCount > 0 }

// MeasureResidentContent returns the number of entries in memory, and the size of those and of the value in memory.
func (i *Item) MeasureResidentContent() (entryCount, sizeBytes int) {
	if !i.IsPartial() {
		return i.CountEntries(), i.SumEntryBytes() + i.GetValueBytes()
	}
	return i.entries.Len(), i.entryBytes - i.omitted.entryBytes + len(i.value)
}

// IsPartial reports whether a state of b may lack its value or entries.
func (b *Base) IsPartial() bool { return b.resident != nil }

// HasEntries reports whether all states of b are exact in subset.
func (b *Base) HasEntries(subset *Subset) bool {
	return b.resident == nil || b.resident.containsSubset(subset)
}

// OmitContent frees the entries outside subset, of which it takes ownership, and the value if omitsValue is set.
// b must have an item and must not be partial, and subset must not be whole. Until RestoreContent, only the names
// of subset may be written. It has no effect if there is nothing to free.
func (b *Base) OmitContent(subset *Subset, omitsValue bool) {
	for index := range b.undoLog.records {
		//mutation:L4.history skip
		subset.AddNames(b.undoLog.records[index].footprint.ListNames()...)
	}
	whole, part := b.item, &Item{entries: new(btree.Map[string, *record.Entry])}
	for name := range subset.names { // The order has no effect.
		part.SetEntry(whole.GetEntryOrDeletion(name))
	}
	for _, names := range subset.ranges {
		for entry := range whole.iterateRange(names) {
			part.SetEntry(entry)
		}
	}
	for _, p := range subset.pages {
		// A page includes the next name, and the deletion of each writable name can extend it by one entry.
		//mutation:L4.pageDeletions replace p.Limit+1+len(subset.names) => p.Limit+1
		entries, _ := whole.ListPage(Page{p.StartAfter, p.Limit + 1 + len(subset.names), p.IsDescending})
		for _, entry := range entries {
			part.SetEntry(entry)
		}
	}
	omitted := &omission{entryCount: whole.CountEntries() - part.CountEntries(), entryBytes: whole.entryBytes - part.entryBytes}
	if omitsValue {
		omitted.valueBytes, whole.value = len(whole.value), nil
	}
	if omitted.entryCount > 0 || omitted.valueBytes > 0 {
		whole.entries, whole.omitted, b.resident = part.entries, omitted, subset
	}
}

// OverrideEntries gives stored, which may be any state of the partial item of b since OmitContent, the current entries of that item.
func (b *Base) OverrideEntries(stored *Item) {
	for name := range b.resident.names { // The order has no effect.
		//mutation:L4.residentFirst skip
		stored.SetEntry(b.item.GetEntryOrDeletion(name))
	}
}

// RestoreContent ends the effect of OmitContent on the item of b, which must be partial. It takes what that lacks
// from stored, which is as for OverrideEntries, and which it consumes.
func (b *Base) RestoreContent(stored *Item) {
	if b.item.LacksEntries() {
		b.OverrideEntries(stored)
		b.item.entries = stored.entries
	}
	//mutation:L4.restoredValue false
	if b.item.LacksValue() {
		b.item.value = stored.value
	}
	b.item.omitted, b.resident = nil, nil
}

// DiscardPartialHistory ends the effect of OmitContent after a put or delete has replaced the partial item.
func (b *Base) DiscardPartialHistory() {
	//mutation:L4.replacedHistory skip
	b.DiscardHistory(0)
	b.resident = nil
}
