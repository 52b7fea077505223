package record

import (
	"errors"
	"fmt"
)

// ErrInvalidArgument means that a request is malformed or exceeds a limit. Package jubilee exports it.
var ErrInvalidArgument = errors.New("invalid argument")

// Limits of the data model. The size of an item is that of its value, plus the name and field of
// each entry, plus CounterBytes per counter.
const (
	MaxNameBytes    = 1 << 10 // Of a key, a field name or a counter name.
	MaxValueBytes   = 1 << 20 // Of an item's value or of one field.
	MaxItemBytes    = 8 << 20
	MaxItemEntries  = 100_000 // Distinct field and counter names of one item.
	MaxRequestKeys  = 1000
	MaxSnapshotKeys = 100_000 // Different reads of a read-only closure.
	MaxRequestBytes = 16 << 20
	MaxReplyBytes   = 64 << 20
	MaxDigestBytes  = 32
	CounterBytes    = 8
)

// The suffixes of the detail with which an agent refuses a write beyond an item's limit. They are part of the
// protocol: a writer identifies the limit by them, also in the replies of earlier releases.
var (
	ItemBytesExceededSuffix   = fmt.Sprintf("which exceeds MaxItemBytes %d", MaxItemBytes)
	ItemEntriesExceededSuffix = fmt.Sprintf("which exceeds MaxItemFields %d", MaxItemEntries)
)
