package record

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// The field numbers of ChangeBlock, Change and KeyWrite.
const (
	blockChangesField                                           = 1
	changeAttemptField, changeTimestampField, changeWritesField = 1, 2, 3
	writeKeyField, writeOperationsField                         = 1, 2
)

// changeOverheadBytes covers an EncodedChange in a slice, and its allocation.
const changeOverheadBytes = 96

// EncodedChange is a Change that is not decoded. Decoding turns an operation of 8 bytes into over 100.
type EncodedChange struct {
	Timestamp uint64
	Data      []byte
}

// EncodedWrite is a KeyWrite whose operations are not decoded.
type EncodedWrite struct {
	Key  string
	data []byte
}

// visitFields passes each field of a message to visit, without its tag and its length.
func visitFields(data []byte, visit func(number protowire.Number, content []byte) error) error {
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return fmt.Errorf("decode a change: %w", protowire.ParseError(length))
		}
		_, _, tagLength := protowire.ConsumeTag(data)
		content := data[tagLength:length]
		if wireType == protowire.BytesType {
			content, _ = protowire.ConsumeBytes(content)
		}
		if err := visit(number, content); err != nil {
			return err
		}
		data = data[length:]
	}
	return nil
}

// ParseChange returns a result that refers to data.
func ParseChange(data []byte) (EncodedChange, error) {
	change := EncodedChange{Data: data}
	err := visitFields(data, func(number protowire.Number, content []byte) error {
		if number == changeTimestampField {
			change.Timestamp, _ = protowire.ConsumeFixed64(content)
		}
		return nil
	})
	if err == nil && change.Timestamp == 0 {
		err = errors.New("decode a change: it has no timestamp")
	}
	return change, err
}

// SplitBlock returns the changes of a stored ChangeBlock. They refer to value, which must never change.
func SplitBlock(value []byte) (changes []EncodedChange, err error) {
	err = decodeValue(value, (*ChangeBlock)(nil), func(data []byte) error {
		return visitFields(data, func(number protowire.Number, content []byte) error {
			if number != blockChangesField {
				return nil
			}
			change, err := ParseChange(content)
			changes = append(changes, change)
			return err
		})
	})
	return changes, err
}

// GetMemoryBytes is the size with which c counts toward a page (F6).
func (c EncodedChange) GetMemoryBytes() int { return len(c.Data) + changeOverheadBytes }

// AppendWrites appends the writes of c, and decodes its attempt into attempt.
func (c EncodedChange) AppendWrites(writes []EncodedWrite, attempt *AttemptRef) ([]EncodedWrite, error) {
	err := visitFields(c.Data, func(number protowire.Number, content []byte) error {
		switch number {
		case changeAttemptField:
			return attempt.UnmarshalVT(content)
		case changeWritesField:
			keyField, wireType, tagLength := protowire.ConsumeTag(content)
			if keyField != writeKeyField || wireType != protowire.BytesType { // Every release has encoded the key first.
				return errors.New("decode a change: a write does not begin with its key")
			}
			key, _ := protowire.ConsumeString(content[tagLength:])
			writes = append(writes, EncodedWrite{key, content})
		}
		return nil
	})
	return writes, err
}

// CountOperations ignores those after a malformed field.
func (w EncodedWrite) CountOperations() (count int) {
	_ = visitFields(w.data, func(number protowire.Number, _ []byte) error {
		if number == writeOperationsField {
			count++
		}
		return nil
	})
	return count
}

// VisitOperations passes the operations of w to visit, in order. visit may keep their fields, but not the pointer.
func (w EncodedWrite) VisitOperations(visit func(*Operation)) error {
	var operation Operation
	return visitFields(w.data, func(number protowire.Number, content []byte) error {
		if number != writeOperationsField {
			return nil
		}
		operation = Operation{}
		err := operation.UnmarshalVT(content)
		if err == nil {
			visit(&operation)
		}
		return err
	})
}
