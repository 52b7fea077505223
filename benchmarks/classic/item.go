package classic

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/benchmarks/classic/classicpb"
	"jubilee.example/jubilee/internal/verify/workload"
)

// The fields of an item stay encoded, so that one member of a long list is read or changed with a
// scan and a copy, and no allocation per member.

func appendField(fields []byte, name string, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendString(fields, name), value)
}

// splitField returns the first field of fields, and the remainder.
func splitField(fields []byte) (name, value, rest []byte) {
	name, nameBytes := protowire.ConsumeBytes(fields)
	value, valueBytes := protowire.ConsumeBytes(fields[nameBytes:])
	return name, value, fields[nameBytes+valueBytes:]
}

// cutField returns the value of the named field, and the fields before and after it.
func cutField(fields []byte, name string) (before, value, after []byte, exists bool) {
	for rest := fields; len(rest) > 0; rest = after {
		var current []byte
		if current, value, after = splitField(rest); string(current) == name {
			return fields[:len(fields)-len(rest)], value, after, true
		}
	}
	return fields, nil, nil, false
}

func encodeWrite(write *workload.Write) *classicpb.Write {
	encoded := &classicpb.Write{Operation: uint32(write.Operation), Field: write.Field, Value: write.Value}
	for name, value := range write.Fields {
		encoded.Fields = appendField(encoded.Fields, name, value)
	}
	return encoded
}

// replaceTentative returns a copy of the committed state of stored with tentative, which may be nil.
func replaceTentative(stored *classicpb.Record, tentative *classicpb.Tentative) *classicpb.Record {
	return &classicpb.Record{WriterId: stored.WriterId, Exists: stored.Exists, Value: stored.Value, Fields: stored.Fields, Tentative: tentative}
}

// applyTentative returns the state of stored after its tentative version has committed.
func applyTentative(stored *classicpb.Record) *classicpb.Record {
	applied := replaceTentative(stored, nil)
	for _, write := range stored.Tentative.Writes {
		applied.WriterId = stored.Tentative.TransactionId
		switch operation := workload.Operation(write.Operation); operation {
		case workload.Put, workload.Delete:
			applied.Exists, applied.Value, applied.Fields = operation == workload.Put, write.Value, write.Fields
		case workload.SetField:
			before, _, after, _ := cutField(applied.Fields, write.Field)
			applied.Exists, applied.Fields = true, slices.Concat(before, after, appendField(nil, write.Field, write.Value))
		case workload.DeleteField:
			before, _, after, _ := cutField(applied.Fields, write.Field)
			applied.Fields = slices.Concat(before, after)
		}
	}
	return applied
}

func selectItem(committed *classicpb.Record, selector *workload.Selector) jubilee.Item {
	item := jubilee.Item{Key: selector.Key, Exists: committed.Exists}
	if selector.Field != "" {
		if _, value, _, exists := cutField(committed.Fields, selector.Field); exists {
			item.Fields = map[string][]byte{selector.Field: value}
		}
		return item
	}
	if item.Value = committed.Value; len(committed.Fields) > 0 {
		item.Fields = map[string][]byte{}
	}
	for rest := committed.Fields; len(rest) > 0; {
		var name, value []byte
		name, value, rest = splitField(rest)
		item.Fields[string(name)] = value
	}
	return item
}

func isConditionTrue(committed *classicpb.Record, condition workload.Condition) bool {
	_, _, _, hasField := cutField(committed.Fields, condition.Field)
	return hasField || condition.Field == "" && committed.Exists
}
