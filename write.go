package jubilee

import (
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// Write is one change of one key. Writes read nothing, so they never conflict with each other. A
// Write refers to the slices and maps that it was made from, until the call that takes it returns.
type Write writer.Write

// PutValue replaces the item by one that has value, and no fields or counters.
func PutValue(key string, value []byte) Write { return PutItem(key, value, nil, nil) }

// PutItem replaces the item by one that has value, fields and counters.
func PutItem(key string, value []byte, fields map[string][]byte, counters map[string]int64) Write {
	return Write{Key: key, Kind: record.Operation_PUT, Value: value, Fields: fields, Counters: counters}
}

// DeleteKey deletes the item, if it exists.
func DeleteKey(key string) Write { return Write{Key: key, Kind: record.Operation_DELETE} }

// SetField sets one field. It creates an absent item.
func SetField(key, field string, value []byte) Write {
	return Write{Key: key, Kind: record.Operation_SET_FIELD, Name: field, Value: value}
}

// DeleteField deletes one field, if it exists.
func DeleteField(key, field string) Write {
	return Write{Key: key, Kind: record.Operation_DELETE_FIELD, Name: field}
}

// AddCounter adds delta to a counter, which starts at 0. It creates an absent item.
func AddCounter(key, counter string, delta int64) Write {
	return Write{Key: key, Kind: record.Operation_ADD_COUNTER, Name: counter, Delta: delta}
}

// AddCounterWithin is AddCounter, but the commit fails with [ErrConditionFailed] unless the sum is at least
// minimum and at most maximum. It waits for concurrent additions only if their outcomes decide that.
func AddCounterWithin(key, counter string, delta, minimum, maximum int64) Write {
	write := AddCounter(key, counter, delta)
	write.Bounds = &writer.CounterBounds{Min: minimum, Max: maximum}
	return write
}

// Condition is a predicate on one key. A condition on a field or counter is not affected by
// concurrent writes to other names.
type Condition writer.Condition

// RequireVersion holds if the item has version. Version 0 requires an absent item.
func RequireVersion(key string, version Version) Condition {
	return Condition{Key: key, Kind: record.Condition_VERSION_EQUALS, Version: uint64(version)}
}

// RequireKeyExists holds if the item exists.
func RequireKeyExists(key string) Condition {
	return Condition{Key: key, Kind: record.Condition_KEY_EXISTS}
}

// RequireKeyAbsent holds if the item does not exist.
func RequireKeyAbsent(key string) Condition {
	return Condition{Key: key, Kind: record.Condition_KEY_ABSENT}
}

// RequireFieldEquals holds if the field exists and has value.
func RequireFieldEquals(key, field string, value []byte) Condition {
	return Condition{Key: key, Kind: record.Condition_FIELD_EQUALS, Name: field, Value: value}
}

// RequireFieldExists holds if the field exists.
func RequireFieldExists(key, field string) Condition {
	return Condition{Key: key, Kind: record.Condition_FIELD_EXISTS, Name: field}
}

// RequireFieldAbsent holds if the field, or its item, does not exist.
func RequireFieldAbsent(key, field string) Condition {
	return Condition{Key: key, Kind: record.Condition_FIELD_ABSENT, Name: field}
}

// RequireCounterEquals holds if the counter exists and has value.
func RequireCounterEquals(key, counter string, value int64) Condition {
	return Condition{Key: key, Kind: record.Condition_COUNTER_EQUALS, Name: counter, Counter: value}
}
