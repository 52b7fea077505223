// Package item implements the in-memory state of one key: the item, its recent history, and the
// effect and footprint of operations on it.
package item

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/record"
)

// Item is the state of a key that exists. A nil *Item is an absent key. The value and the entries
// are never modified in place, so messages and records may share them.
type Item struct {
	value      []byte
	entries    *btree.Map[string, *record.Entry] // nil until the first entry is set.
	entryBytes int
	omitted    *omission // nil unless the item is partial (L4).
	// createdTs is the lowest commit timestamp at which the item exists.
	createdTs hlc.Timestamp
}

// New returns an item with the given value and no entries.
func New(value []byte) *Item { return &Item{value: value} }

// GetCreatedTs returns a timestamp at which the item exists, or 0 if it was loaded.
func (i *Item) GetCreatedTs() hlc.Timestamp { return i.createdTs }

// GetEntryBytes returns the size of entry that counts toward record.MaxItemBytes.
func GetEntryBytes(entry *record.Entry) int {
	if entry == nil {
		return 0
	}
	size := len(entry.Name) + len(entry.Field)
	if entry.HasCounter {
		size += record.CounterBytes
	}
	return size
}

// GetValue returns the opaque value of the item. It panics if i lacks that, since a record would then lose it.
func (i *Item) GetValue() []byte {
	if i == nil {
		return nil
	}
	if i.LacksValue() {
		panic("item: GetValue of an item that has omitted its value")
	}
	return i.value
}

// GetValueBytes returns the length of the value, whether or not that is in memory.
func (i *Item) GetValueBytes() int {
	if i.LacksValue() {
		//mutation:L4.valueBytes replace i.omitted.valueBytes => 0
		return i.omitted.valueBytes
	}
	return len(i.GetValue())
}

// GetEntry returns the entry with the given name, or nil.
func (i *Item) GetEntry(name string) *record.Entry {
	if i.CountEntries() == 0 {
		return nil
	}
	entry, _ := i.entries.Get(name)
	return entry
}

// GetEntryOrDeletion returns the entry with the given name, or an entry that deletes that name.
func (i *Item) GetEntryOrDeletion(name string) *record.Entry {
	if entry := i.GetEntry(name); entry != nil {
		return entry
	}
	return &record.Entry{Name: name}
}

// CountEntries returns the number of entries.
func (i *Item) CountEntries() int {
	if i == nil || i.entries == nil {
		return 0
	}
	if i.omitted != nil {
		return i.entries.Len() + i.omitted.entryCount
	}
	return i.entries.Len()
}

// SumEntryBytes returns the total size of the entries.
func (i *Item) SumEntryBytes() int {
	if i == nil {
		return 0
	}
	return i.entryBytes
}

// ListEntries returns all entries in name order. It panics if i lacks some, since a record would then lose them.
func (i *Item) ListEntries() []*record.Entry {
	if i.LacksEntries() {
		panic("item: ListEntries of a partial item")
	}
	if i.CountEntries() == 0 {
		return nil
	}
	return i.entries.Values()
}

// ListRange returns the first limit entries whose names are above startAfter, and the name of the next, or "".
func (i *Item) ListRange(startAfter string, limit int) (entries []*record.Entry, nextName string) {
	for entry := range i.iterateRange(nameRange{startAfter: startAfter}) {
		if len(entries) == limit {
			return entries, entry.Name
		}
		entries = append(entries, entry)
	}
	return entries, ""
}

// Page selects the Limit entries that follow StartAfter in its direction. An empty StartAfter precedes all names in both.
type Page struct {
	StartAfter   string
	Limit        int
	IsDescending bool
}

// ListPage returns the entries of page in ascending order, and the name that follows them in its direction, or "".
func (i *Item) ListPage(page Page) (entries []*record.Entry, nextName string) {
	if !page.IsDescending || i.CountEntries() == 0 {
		return i.ListRange(page.StartAfter, page.Limit)
	}
	addEntry := func(name string, entry *record.Entry) bool {
		if name != page.StartAfter && len(entries) == page.Limit {
			nextName = name
		} else if name != page.StartAfter {
			entries = append(entries, entry)
		}
		return nextName == ""
	}
	if page.StartAfter == "" {
		i.entries.Reverse(addEntry)
	} else {
		i.entries.Descend(page.StartAfter, addEntry)
	}
	slices.Reverse(entries)
	return entries, nextName
}

// GetFootprint covers the names from the start of p to nextName, a result of ListPage.
func (p Page) GetFootprint(nextName string) Footprint {
	if p.IsDescending { // A range excludes its lower bound, and a prefix of nextName is below that.
		//mutation:R1.descendingFootprint replace nextName[:max(len(nextName)-1, 0)] => p.StartAfter
		return NewRangeFootprint(nextName[:max(len(nextName)-1, 0)], p.StartAfter)
	}
	return NewRangeFootprint(p.StartAfter, nextName)
}

func (i *Item) iterateRange(names nameRange) iter.Seq[*record.Entry] {
	return func(yield func(*record.Entry) bool) {
		if i.CountEntries() > 0 {
			i.entries.Ascend(names.startAfter+"\x00", func(name string, entry *record.Entry) bool {
				return names.containsName(name) && yield(entry)
			})
		}
	}
}

// SetEntry stores entry, or deletes its name if it has neither a field nor a counter.
func (i *Item) SetEntry(entry *record.Entry) {
	if i.entries == nil {
		i.entries = new(btree.Map[string, *record.Entry])
	}
	var previous *record.Entry
	if entry.HasField || entry.HasCounter {
		previous, _ = i.entries.Set(entry.Name, entry)
		i.entryBytes += GetEntryBytes(entry)
	} else {
		previous, _ = i.entries.Delete(entry.Name)
	}
	i.entryBytes -= GetEntryBytes(previous)
}

// cloneItem returns a copy-on-write copy of i in constant time.
func (i *Item) cloneItem() *Item {
	copied := *i
	if i.entries != nil {
		copied.entries = i.entries.Copy()
	}
	return &copied
}

// isWholeOperation reports whether operation replaces the whole item.
func isWholeOperation(operation *record.Operation) bool {
	return operation.Kind == record.Operation_PUT || operation.Kind == record.Operation_DELETE
}

// splitOperations returns the last put or delete in operations, or nil, and the operations after it.
func splitOperations(operations []*record.Operation) (*record.Operation, []*record.Operation) {
	for index, operation := range slices.Backward(operations) {
		if isWholeOperation(operation) {
			return operation, operations[index+1:]
		}
	}
	return nil, operations
}

// createIfWritten returns the item that exists after a field or counter operation at commitTs,
// before the entry is changed.
func createIfWritten(item *Item, operation *record.Operation, commitTs hlc.Timestamp) *Item {
	if operation.Kind == record.Operation_DELETE_FIELD {
		return item
	}
	if item == nil {
		return &Item{createdTs: commitTs}
	}
	item.createdTs = min(item.createdTs, commitTs) // Writes to different names fold in any order.
	return item
}

// ApplyOperations returns the state after the operations of the commit at commitTs. It may modify item.
func ApplyOperations(item *Item, operations []*record.Operation, commitTs hlc.Timestamp) *Item {
	for _, operation := range operations {
		item = applyOperation(item, operation, commitTs)
	}
	return item
}

// applyOperation returns the state after operation. It may modify item.
func applyOperation(item *Item, operation *record.Operation, commitTs hlc.Timestamp) *Item {
	switch operation.Kind {
	case record.Operation_PUT:
		return &Item{value: operation.Value, createdTs: commitTs}
	case record.Operation_DELETE:
		return nil
	}
	if item = createIfWritten(item, operation, commitTs); item == nil {
		return nil
	}
	previous := item.GetEntry(operation.Name)
	entry := &record.Entry{
		Name:     operation.Name,
		HasField: previous.GetHasField(), Field: previous.GetField(),
		HasCounter: previous.GetHasCounter(), Counter: previous.GetCounter(),
	}
	switch operation.Kind {
	case record.Operation_SET_FIELD:
		entry.HasField, entry.Field = true, operation.Value
	case record.Operation_DELETE_FIELD:
		entry.HasField, entry.Field = false, nil
	case record.Operation_ADD_COUNTER:
		entry.HasCounter, entry.Counter = true, entry.Counter+operation.Delta
	}
	item.SetEntry(entry)
	return item
}
