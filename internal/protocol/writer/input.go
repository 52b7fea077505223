package writer

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	"jubilee.example/jubilee/internal/base/version"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// DescendingPageFeature gates KeyRead.IsDescending. An agent of release 0.4.0 would return an ascending page.
var DescendingPageFeature = version.Feature{Name: "a descending page", Version: 5}

// elementBytes is what each write, condition, entry and selected name adds to the size of a
// request, besides its key, name and value. It bounds the encoded size of many small elements.
const elementBytes = 24

// Write is a record.Operation on Key. A PUT may have Fields and Counters, and an ADD_COUNTER may have Bounds.
type Write struct {
	Key      string
	Kind     record.Operation_Kind
	Name     string
	Value    []byte
	Delta    int64
	Fields   map[string][]byte
	Counters map[string]int64
	Bounds   *CounterBounds
}

// Condition is a record.Condition on Key.
type Condition struct {
	Key     string
	Kind    record.Condition_Kind
	Name    string
	Value   []byte
	Counter int64
	Version uint64
	// derived is set for the kinds that stand for a page or for counter bounds, which no caller may pass.
	derived *derivedCondition
}

type derivedCondition struct {
	endName    string
	maxCounter int64
	// writeIndex is the index of the write that has the bounds.
	writeIndex int
}

func (c *Condition) isOnEntry() bool { return (&record.Condition{Kind: c.Kind}).IsOnEntry() }

func (c *Condition) encodeTo(encoded *record.Condition) {
	encoded.Kind, encoded.Name, encoded.Value, encoded.Counter, encoded.Version = c.Kind, c.Name, c.Value, c.Counter, c.Version
	if c.derived != nil {
		encoded.EndName, encoded.MaxCounter = c.derived.endName, c.derived.maxCounter
	}
}

func (w *Write) cloneWrite() Write {
	clone := *w
	clone.Value, clone.Fields, clone.Counters = bytes.Clone(w.Value), maps.Clone(w.Fields), maps.Clone(w.Counters)
	for name, value := range w.Fields {
		clone.Fields[name] = bytes.Clone(value)
	}
	return clone
}

// visitOperations passes the operations of w to visit, in a deterministic order.
func (w *Write) visitOperations(visit func(kind record.Operation_Kind, name string, value []byte, delta int64)) {
	visit(w.Kind, w.Name, w.Value, w.Delta)
	if len(w.Fields)+len(w.Counters) == 0 {
		return
	}
	for _, name := range getSortedNames(w.Fields) {
		visit(record.Operation_SET_FIELD, name, w.Fields[name], 0)
	}
	for _, name := range getSortedNames(w.Counters) {
		visit(record.Operation_ADD_COUNTER, name, nil, w.Counters[name])
	}
}

func getSortedNames[Value any](entries map[string]Value) []string {
	names := make([]string, 0, len(entries))
	for name := range entries {
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

// ValidateWrite checks w against the limits of one write, and returns the number of bytes that it adds to a request.
func ValidateWrite(w *Write) (byteCount int, err error) {
	if err = validateName("key", w.Key); err != nil {
		return 0, err
	}
	if w.Kind < record.Operation_PUT || w.Kind > record.Operation_ADD_COUNTER {
		return 0, newInvalidError("key %q: write kind %d is not defined", w.Key, w.Kind)
	}
	if w.Bounds != nil && w.Kind != record.Operation_ADD_COUNTER {
		return 0, newInvalidError("key %q: only a counter addition may have bounds", w.Key)
	}
	if w.Bounds != nil && w.Bounds.Min > w.Bounds.Max {
		return 0, newInvalidError("key %q: minimum %d of counter %q exceeds its maximum %d", w.Key, w.Bounds.Min, w.Name, w.Bounds.Max)
	}
	itemBytes, operationCount := 0, 0
	w.visitOperations(func(kind record.Operation_Kind, name string, value []byte, _ int64) {
		operationCount++
		if itemBytes += len(name) + len(value); kind == record.Operation_ADD_COUNTER {
			itemBytes += record.CounterBytes
		}
		if err == nil {
			err = validateEntry(kind >= record.Operation_SET_FIELD, name, value)
		}
	})
	entryCount := len(w.Fields)
	for name := range w.Counters {
		if _, isField := w.Fields[name]; isField {
			itemBytes -= len(name)
		} else {
			entryCount++
		}
	}
	if err = addKeyToError(w.Key, err); err == nil {
		err = checkItemLimits(w.Key, itemBytes, entryCount)
	}
	return len(w.Key) + itemBytes + operationCount*elementBytes, err
}

// validateConditions returns the number of bytes that conditions add to a request.
func validateConditions(conditions []Condition) (byteCount int, err error) {
	for index := range conditions {
		c := &conditions[index]
		switch err = validateName("key", c.Key); {
		case err != nil || c.derived != nil:
		case c.Kind < record.Condition_VERSION_EQUALS || c.Kind > record.Condition_COUNTER_ABSENT:
			err = newInvalidError("key %q: condition kind %d is not defined", c.Key, c.Kind)
		default:
			err = addKeyToError(c.Key, validateEntry(c.isOnEntry(), c.Name, c.Value))
		}
		if err != nil {
			return 0, fmt.Errorf("conditions[%d]: %w", index, err)
		}
		byteCount += len(c.Key) + len(c.Name) + len(c.Value) + elementBytes
	}
	return byteCount, nil
}

// validateSelections returns the number of bytes that selections add to a request.
func validateSelections(selections []*message.KeyRead, maxCount int) (byteCount int, err error) {
	if err := checkLimit("key count", len(selections), maxCount); err != nil {
		return 0, err
	}
	for index, selection := range selections {
		if err = validateName("key", selection.Key); err == nil {
			err = addKeyToError(selection.Key, validateSelection(selection))
		}
		if err != nil {
			return 0, fmt.Errorf("keys[%d]: %w", index, err)
		}
		byteCount += getSelectionBytes(selection)
	}
	return byteCount, nil
}

func validateSelection(selection *message.KeyRead) error {
	for _, name := range selection.Names {
		if err := validateName("field name", name); err != nil {
			return err
		}
	}
	if selection.Selection != message.KeyRead_RANGE {
		return checkLimit("selected field count", len(selection.Names), record.MaxItemEntries)
	}
	switch {
	case len(selection.Names) > 0:
		return newInvalidError("fields and a field range cannot be combined")
	case selection.Limit == 0:
		return newInvalidError("field range limit must be positive")
	case selection.StartAfter != "":
		return validateName("field range start", selection.StartAfter)
	}
	return nil
}

func getSelectionBytes(selection *message.KeyRead) int {
	byteCount := len(selection.Key) + len(selection.StartAfter) + elementBytes
	for _, name := range selection.Names {
		byteCount += len(name) + elementBytes
	}
	return byteCount
}

func validateEntry(hasName bool, name string, value []byte) error {
	if hasName {
		if err := validateName("field or counter name", name); err != nil {
			return err
		}
	}
	return checkLimit("value size in bytes", len(value), record.MaxValueBytes)
}

// ValidateKey returns an error that matches ErrInvalidArgument unless key is a valid key.
func ValidateKey(key string) error { return validateName("key", key) }

func validateName(parameter, name string) error {
	switch {
	case name == "":
		return newInvalidError("%s is empty", parameter)
	case len(name) > record.MaxNameBytes:
		return newInvalidError("%s %.32q... has %d bytes, which exceeds the limit %d", parameter, name, len(name), record.MaxNameBytes)
	case !utf8.ValidString(name):
		return newInvalidError("%s %q is not valid UTF-8", parameter, name)
	}
	return nil
}

func validateID(parameter string, id record.ID) error {
	if !id.IsValid() {
		return newInvalidError("%s %s is not a UUIDv7", parameter, id)
	}
	return nil
}

// validateIDs checks the IDs of a commit. id is zero if the Writer generates it.
func validateIDs(id record.ID, afterIDs []record.ID) error {
	if id != (record.ID{}) && !id.IsValid() {
		return validateID("transaction ID", id)
	}
	for _, afterID := range afterIDs {
		if err := validateID("after transaction ID", afterID); err != nil {
			return err
		}
		if afterID == id {
			return newInvalidError("after transaction ID %s is the transaction's own ID", id)
		}
	}
	return checkLimit("after transaction ID count", len(afterIDs), record.MaxRequestKeys)
}

func checkLimit(parameter string, value, limit int) error {
	if value > limit {
		return newInvalidError("%s %d exceeds the limit %d", parameter, value, limit)
	}
	return nil
}

func checkRequestLimits(keyCount, byteCount int) error {
	if err := checkLimit("key count", keyCount, record.MaxRequestKeys); err != nil {
		return err
	}
	return checkLimit("request size in bytes", byteCount, record.MaxRequestBytes)
}

func addKeyToError(key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("key %q: %w", key, err)
}
