package jubilee

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/google/uuid"

	"jubilee.example/jubilee/internal/protocol/hlc"
)

// TransactionID is a UUIDv7, from [Client.NewTransactionID] or from any UUID library. An ID commits
// at most once. The cluster remembers it for the retention period, counted from the time in the ID.
type TransactionID = uuid.UUID

// ParseTransactionID parses the 36-character form of a UUIDv7, in either letter case.
func ParseTransactionID(text string) (TransactionID, error) {
	const textBytes = 36
	if len(text) != textBytes {
		return uuid.Nil, fmt.Errorf("%w: transaction ID has %d bytes, expected a UUIDv7 of %d", ErrInvalidArgument, len(text), textBytes)
	}
	id, err := uuid.Parse(text)
	if err != nil || id.Version() != 7 || id.Variant() != uuid.RFC4122 {
		return uuid.Nil, fmt.Errorf("%w: transaction ID %q is not a UUIDv7", ErrInvalidArgument, text)
	}
	return id, nil
}

// Version identifies one state of an item. It is opaque: compare versions only for equality. An
// absent item has version 0.
type Version uint64

const versionTextBytes = 16

// IsUnknown reports whether v is a placeholder, from a read of named fields that could not determine the item's
// version. A placeholder equals no other version, so a condition on it fails.
func (v Version) IsUnknown() bool { return uint64(v) > hlc.MaxValid }

// generateUnknownVersion returns a random placeholder, so that a comparison of two does not report an unchanged item.
func generateUnknownVersion() Version {
	return Version(hlc.MaxValid + 1 + rand.Uint64N(hlc.Infinity-hlc.MaxValid-1))
}

// String returns the text that [ParseVersion] accepts.
func (v Version) String() string { return fmt.Sprintf("%0*x", versionTextBytes, uint64(v)) }

// ParseVersion is the inverse of [Version.String].
func ParseVersion(text string) (Version, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != versionTextBytes {
		return 0, fmt.Errorf("%w: version %.40q is not %d hexadecimal digits", ErrInvalidArgument, text, versionTextBytes)
	}
	return Version(value), nil
}

// Token is the portable form of a session's causal history: opaque, authenticated, of at most 807
// characters, and safe in a header, cookie or URL. Tokens joined by commas are a Token too, with the history
// of all. The empty Token has no history.
type Token string

// MarshalText implements encoding.TextMarshaler.
func (t Token) MarshalText() ([]byte, error) { return []byte(t), nil }

// UnmarshalText implements encoding.TextUnmarshaler. [Session.MergeToken] verifies the token.
func (t *Token) UnmarshalText(text []byte) error {
	*t = Token(text)
	return nil
}

// KeyRead selects an item or a part of it. With only Key set, it selects the whole item.
type KeyRead struct {
	Key string
	// Fields, if not empty, selects only the fields and counters with these names, without the
	// value. Concurrent writes to other names affect only Item.Version.
	Fields []string
	// FieldRange, if not nil, selects one page of fields and counters, without the value. It cannot
	// be combined with Fields.
	FieldRange *FieldRange
	// ReferencedKeyPrefix, if not empty, treats the selected fields as an index. For each, the read also returns
	// the whole item whose key is this prefix followed by the field's name, from the same snapshot.
	ReferencedKeyPrefix string
	// ReferencesByValue appends each field's value to ReferencedKeyPrefix, instead of its name.
	ReferencesByValue bool
}

// FieldRange selects the first Limit names above StartAfter, in byte order. A Limit of 0 means 1,000.
type FieldRange struct {
	StartAfter string
	Limit      int
	// IsDescending selects the last Limit names below StartAfter instead, or of all names if StartAfter is empty.
	IsDescending bool
}

// SelectKeys returns the reads of the whole items of keys.
func SelectKeys(keys ...string) []KeyRead {
	reads := make([]KeyRead, len(keys))
	for index, key := range keys {
		reads[index].Key = key
	}
	return reads
}

// Item is the selected part of a key's item. The caller owns its slices and maps.
type Item struct {
	Key    string
	Exists bool
	// Version changes with every write of the item. After a read of named Fields beside a write of
	// another name, it can be a placeholder: see [Version.IsUnknown].
	// Inside RunTransaction it is 0 unless the whole item was read.
	Version  Version
	Value    []byte
	Fields   map[string][]byte
	Counters map[string]int64
	// NextStartAfter is the StartAfter of the next page of a FieldRange; empty on the last page.
	NextStartAfter string
	// ReferencedItems has one item per field, in name order or that of its FieldRange, if the read had a ReferencedKeyPrefix.
	ReferencedItems []Item
}

// Entry is the field and the counter of one name.
type Entry struct {
	Name       string
	HasField   bool
	Field      []byte
	HasCounter bool
	Counter    int64
}

// ReadRequest is a read of several keys in one snapshot.
type ReadRequest struct {
	Keys []KeyRead
	// Conditions are evaluated in the same snapshot. If one is false, the read returns no item.
	Conditions []Condition
	// ReserveFor, if not zero, is the ID of a commit that will follow at once with conditions on Keys. The
	// read waits for a lock on them, which briefly blocks younger transactions. RunTransaction does this by itself.
	ReserveFor TransactionID
	// ReserveDuration is the longest expected time between the read and that commit. It extends the lock, to at most 5 s.
	ReserveDuration time.Duration
}

// ReadResult has one item per key, in request order, absent keys included.
type ReadResult struct {
	Items []Item
	// RoundCount is the number of sequential rounds of messages that the read needed.
	RoundCount int
}

// CommitRequest is a transaction: if every condition holds, the writes apply atomically, in order.
type CommitRequest struct {
	// ID makes retries of the request commit at most once. If it is zero, the client generates one.
	ID TransactionID
	// AfterTransactionIDs are settled first. Unless all are committed, the request fails with
	// ErrConditionFailed; otherwise it is ordered after them.
	AfterTransactionIDs []TransactionID
	Conditions          []Condition
	Writes              []Write
}

// CommitResult describes a committed transaction.
type CommitResult struct {
	ID TransactionID
	// Version is the version that the transaction gave to the items that it wrote. Both fields are
	// zero after a closure that wrote nothing and had no caller-supplied ID.
	Version Version
}

// Outcome is the state of a transaction ID.
type Outcome int

// The outcomes. Only OutcomeUndecided can change into OutcomeCommitted or OutcomeAborted.
const (
	OutcomeUndecided Outcome = iota
	OutcomeCommitted
	// OutcomeAborted means that the ID never commits.
	OutcomeAborted
	// OutcomeExpired means that the ID is older than the retention period, or than an accepted loss of writes. It may have committed.
	OutcomeExpired
)

func (o Outcome) String() string {
	if o < OutcomeUndecided || o > OutcomeExpired {
		return fmt.Sprintf("Outcome(%d)", int(o))
	}
	return [...]string{"undecided", "committed", "aborted", "expired"}[o]
}

// OutcomeResult is the result of [Session.Settle] and [Session.GetOutcome].
type OutcomeResult struct {
	Outcome Outcome
	// Version is that of [CommitResult], if the ID is committed. With OutcomeExpired, it is set
	// only for a commit from before an accepted loss, whose writes may be missing.
	Version Version
}
