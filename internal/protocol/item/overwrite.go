package item

import (
	"slices"

	"jubilee.example/jubilee/internal/protocol/record"
)

// ReplacesOperation reports whether an item that exists after w is the same with and without the earlier operation (G9).
func (w *Write) ReplacesOperation(operation *record.Operation) bool {
	if w.Footprint.IsWhole() {
		return true
	}
	if w.fieldFootprint == nil {
		//mutation:G9.addition replace slices.DeleteFunc(slices.Clone(w.Operations), isAddition) => w.Operations
		footprint := NewOperationsFootprint(slices.DeleteFunc(slices.Clone(w.Operations), isAddition))
		w.fieldFootprint = &footprint
	}
	//mutation:G9.footprint true 3 of 3
	//mutation:G9.counter true 2 of 3
	return !isWholeOperation(operation) && !isAddition(operation) && w.fieldFootprint.Contains(operation.Name)
}

// ReplacesOverlap reports whether w replaces every operation of other that it overlaps.
func (w *Write) ReplacesOverlap(other *Write) bool {
	if w.Footprint.IsWhole() || other.Footprint.IsWhole() {
		return w.Footprint.IsWhole()
	}
	return !slices.ContainsFunc(other.Operations, func(operation *record.Operation) bool {
		return w.Footprint.Contains(operation.Name) && !w.ReplacesOperation(operation)
	})
}

// SetsEntry reports whether w sets a field or adds to a counter, so that the item exists afterwards.
func (w *Write) SetsEntry() bool {
	return slices.ContainsFunc(w.Operations, func(operation *record.Operation) bool {
		return operation.Kind == record.Operation_SET_FIELD || isAddition(operation)
	})
}

// MergeWrites returns the operations of one put or delete with the effect of writes, which start with a put or delete.
func MergeWrites(writes []*Write) []*record.Operation {
	var merged *Item
	for _, write := range writes {
		for _, operation := range write.Operations {
			merged = applyOperation(merged, operation, write.CommitTs)
		}
	}
	if merged == nil {
		return []*record.Operation{{Kind: record.Operation_DELETE}}
	}
	operations := []*record.Operation{{Kind: record.Operation_PUT, Value: merged.value}}
	for _, entry := range merged.ListEntries() {
		if entry.HasField {
			operations = append(operations, &record.Operation{Kind: record.Operation_SET_FIELD, Name: entry.Name, Value: entry.Field})
		}
		if entry.HasCounter {
			operations = append(operations, &record.Operation{Kind: record.Operation_ADD_COUNTER, Name: entry.Name, Delta: entry.Counter})
		}
	}
	return operations
}
