// Package history records what clients sent and received, and checks the record against the
// guarantees P1 to P7. docs/internals/checker.md states what is and is not detected.
//
// A process creates one Recorder. For each call to Jubilee it takes Recorder.GetTime before and
// after the call, fills an Event, and passes it to Recorder.Record. CheckFiles then reads the files
// of all processes. Every write to the keys in use must be recorded: keys start absent.
//
// The package shares no code with the protocol, so that a defect there cannot cancel out here.
package history

import (
	"time"

	"github.com/google/uuid"
)

// Kind is the type of an Event.
type Kind uint8

const (
	// KindRead is one snapshot: a multi-key read, a read-only closure, or an execution of a
	// read-write closure that was not submitted. It uses Conditions and Reads.
	KindRead Kind = iota + 1
	// KindCommit is one submission of a transaction. An ID may have several.
	KindCommit
	// KindPreload is a KindCommit that is not counted in Report.TransactionCount.
	KindPreload
	// KindSettle is a call of Settle or GetOutcome. It uses ID, Outcome and Version.
	KindSettle
	// KindHandOff states that Session merged the token that Source describes, before Invoke.
	KindHandOff
)

// Outcome is what the client was told.
type Outcome uint8

const (
	// OutcomeUnknown covers timeouts, abandoned commits, and undecided and expired IDs.
	OutcomeUnknown Outcome = iota
	// OutcomeOK means that the read returned its items, or that the ID is committed.
	OutcomeOK
	// OutcomeAborted means that no submission of the ID ever commits.
	OutcomeAborted
	// OutcomeFailedCondition means that a condition was false. A commit is also aborted.
	OutcomeFailedCondition
	// OutcomeRefused means that this submission never commits. It says nothing about others.
	OutcomeRefused
)

// Event is one completed call. Record keeps no reference to it, so it can be reused after Reset.
type Event struct {
	Kind    Kind
	Outcome Outcome
	// Session identifies, within the process, the session whose token the call sent and updated.
	// It is 0 for a call without a session. Calls of one session may overlap in time.
	Session uint64
	// Invoke and Return are Recorder.GetTime before the call and after it.
	Invoke, Return time.Duration

	// ID may be zero for a transaction that has one submission and is never settled.
	ID uuid.UUID
	// Version is the commit timestamp, with OutcomeOK of a commit or settlement.
	Version uint64
	// IsClosure marks a read-write closure. Its OutcomeOK may stand for another submission of ID.
	IsClosure bool
	// After lists the IDs that were settled before this commit, which follows those that committed.
	After []uuid.UUID
	// IsAfterRequired states that the commit succeeds only if all of After committed.
	IsAfterRequired bool

	Conditions []Condition
	// FailedConditionIndex is the false condition, with OutcomeFailedCondition; -1 if not known.
	FailedConditionIndex int
	// Writes are in the order of application.
	Writes []Write
	// Reads are the results of a read, or those that the submitted execution of a closure obtained
	// from the cluster (not from its own buffered writes).
	Reads []Read

	// Source is the origin of the token, with KindHandOff.
	Source Mark
}

// Reset clears e and keeps the capacity of its slices.
func (e *Event) Reset() {
	*e = Event{After: e.After[:0], Conditions: e.Conditions[:0], Writes: e.Writes[:0], Reads: e.Reads[:0]}
}

func (e *Event) isSubmission() bool { return e.Kind == KindCommit || e.Kind == KindPreload }

// Mark describes a session token: it covers the calls of Session in Process that returned before Time.
type Mark struct {
	Process uint32
	Session uint64
	Time    time.Duration
}

// WriteKind is the type of a Write.
type WriteKind uint8

// The kinds of Write. A put with fields or counters is Put followed by SetField and AddCounter.
const (
	Put WriteKind = iota + 1
	Delete
	SetField
	DeleteField
	AddCounter
)

// Write is one operation on Key.
type Write struct {
	Kind  WriteKind
	Key   string
	Name  string // For SetField, DeleteField and AddCounter.
	Value Hash   // For Put and SetField.
	Delta int64  // For AddCounter.
}

// isReset reports whether the state after w is independent of the state before it.
func (w *Write) isReset() bool { return w.Kind == Put || w.Kind == Delete }

// ConditionKind is the type of a Condition.
type ConditionKind uint8

// The kinds of Condition. VersionEquals with version 0 means that the key is absent.
const (
	VersionEquals ConditionKind = iota + 1
	KeyExists
	KeyAbsent
	FieldEquals
	FieldExists
	FieldAbsent
)

// Condition is a predicate on Key.
type Condition struct {
	Kind    ConditionKind
	Key     string
	Name    string // For FieldEquals, FieldExists and FieldAbsent.
	Value   Hash   // For FieldEquals.
	Version uint64 // For VersionEquals.
}

// Selection is the part of an item that a Read requested.
type Selection uint8

const (
	// SelectAll uses Value and Digest.
	SelectAll Selection = iota
	// SelectNames uses Entries, with one Entry per requested name, absent ones included.
	SelectNames
	// SelectRange uses StartAfter, HasMore and Entries, in any order.
	SelectRange
)

// Read is one returned item.
type Read struct {
	Selection Selection
	Key       string
	Exists    bool
	// Version is the reported version. It is not checked if it is 0 for an item that exists.
	Version uint64
	// Value is HashValue of the item's value; it is ignored for an absent item.
	Value  Hash
	Digest Digest

	Entries    []Entry
	StartAfter string
	HasMore    bool
}

// Entry holds the field and the counter of one name.
type Entry struct {
	Name string
	// Field is HashValue of the field, or 0 if it is absent.
	Field      Hash
	HasCounter bool
	Counter    int64
}
