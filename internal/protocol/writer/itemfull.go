package writer

import (
	"errors"
	"fmt"
	"strings"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// ErrItemFull means that a write could take an item beyond its size or entry limit. Package jubilee exports it.
var ErrItemFull = errors.New("item is full")

// ItemFullError reports a write that could take an item beyond a limit.
type ItemFullError struct {
	Key string
	// Limit is the maximum size of an item, in Unit.
	Limit int
	// Unit is "bytes", or "entries" for the distinct names of fields and counters.
	Unit string
	// cause matches ErrInvalidArgument, and its message has the key and the limit.
	cause error
}

func (e *ItemFullError) Error() string { return fmt.Sprintf("%v: %v", ErrItemFull, e.cause) }

func (e *ItemFullError) Unwrap() []error { return []error{ErrItemFull, e.cause} }

func newItemBytesError(key string, cause error) error {
	return &ItemFullError{Key: key, Limit: record.MaxItemBytes, Unit: "bytes", cause: cause}
}

func newItemEntriesError(key string, cause error) error {
	return &ItemFullError{Key: key, Limit: record.MaxItemEntries, Unit: "entries", cause: cause}
}

// checkItemLimits checks the item that a single write of key creates.
func checkItemLimits(key string, sizeBytes, entryCount int) error {
	if err := checkLimit("item size in bytes", sizeBytes, record.MaxItemBytes); err != nil {
		return newItemBytesError(key, addKeyToError(key, err))
	}
	if err := checkLimit("field and counter count", entryCount, record.MaxItemEntries); err != nil {
		return newItemEntriesError(key, addKeyToError(key, err))
	}
	return nil
}

// convertInvalidFailure returns the error of a failure with the reason INVALID from shard.
func convertInvalidFailure(shard int, failure *message.Failure) error {
	err := newInvalidError("shard %d refused the request: %s", shard, failure.Detail)
	switch {
	case strings.HasSuffix(failure.Detail, record.ItemBytesExceededSuffix):
		return newItemBytesError(failure.Key, err)
	case strings.HasSuffix(failure.Detail, record.ItemEntriesExceededSuffix):
		return newItemEntriesError(failure.Key, err)
	}
	return err
}
