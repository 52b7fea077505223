package writer

import (
	"bytes"
	"slices"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// applyWrites returns a copy of the selected state with the buffered writes of its key applied. The
// copy has version 0 wherever the commit does not validate the version, or will change it.
func (t *Transaction) applyWrites(selection *message.KeyRead, stored *message.KeyState) (state *message.KeyState, err error) {
	state = &message.KeyState{Exists: stored.Exists, Version: stored.Version, Value: bytes.Clone(stored.Value), HasMore: stored.HasMore}
	entries := make([]record.Entry, len(stored.Entries))
	state.Entries = slices.Grow(state.Entries, len(entries))
	for index, source := range stored.Entries {
		entry := &entries[index]
		entry.Name, entry.HasField, entry.Field = source.Name, source.HasField, bytes.Clone(source.Field)
		entry.HasCounter, entry.Counter = source.HasCounter, source.Counter
		state.Entries = append(state.Entries, entry)
	}
	if isPartial := selection.Selection == message.KeyRead_NAMES || selection.Selection == message.KeyRead_RANGE; isPartial && !t.isReadOnly {
		state.Version = 0
	}
	for index := range t.writes {
		write := &t.writes[index]
		if write.Key != selection.Key {
			continue
		}
		if selection.Selection == message.KeyRead_RANGE {
			return nil, newInvalidError("key %q: a field range cannot be read after a write to the key in the same transaction", write.Key)
		}
		state.Version = 0
		write.visitOperations(func(kind record.Operation_Kind, name string, value []byte, delta int64) {
			if err == nil {
				err = applyOperation(selection, state, &record.Operation{Kind: kind, Name: name, Value: value, Delta: delta})
			}
		})
	}
	return state, addKeyToError(selection.Key, err)
}

func applyOperation(selection *message.KeyRead, state *message.KeyState, operation *record.Operation) error {
	isWhole := selection.Selection == message.KeyRead_ALL
	switch operation.Kind {
	case record.Operation_PUT, record.Operation_DELETE:
		state.Exists, state.Value, state.Entries = operation.Kind == record.Operation_PUT, nil, nil
		if isWhole {
			state.Value = bytes.Clone(operation.Value)
		}
		return nil
	case record.Operation_SET_FIELD, record.Operation_ADD_COUNTER:
		state.Exists = true
	}
	if _, isSelected := slices.BinarySearch(selection.Names, operation.Name); !isSelected && !isWhole {
		return nil
	}
	index, isFound := findEntry(state, operation.Name)
	if !isFound {
		state.Entries = slices.Insert(state.Entries, index, &record.Entry{Name: operation.Name})
	}
	entry := state.Entries[index]
	if operation.Kind == record.Operation_ADD_COUNTER {
		sum := entry.Counter + operation.Delta
		if sum < entry.Counter != (operation.Delta < 0) {
			return newInvalidError("adding %d to counter %q overflows 64 bits", operation.Delta, operation.Name)
		}
		entry.HasCounter, entry.Counter = true, sum
		return nil
	}
	entry.HasField, entry.Field = operation.Kind == record.Operation_SET_FIELD, bytes.Clone(operation.Value)
	if !entry.HasField && !entry.HasCounter {
		state.Entries = slices.Delete(state.Entries, index, index+1)
	}
	return nil
}
