package writer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/token"
)

// The error classes. Package jubilee exports and documents them.
var (
	ErrNotCommitted   = errors.New("transaction is not committed")
	ErrOutcomeUnknown = errors.New("transaction outcome is unknown")

	ErrConditionFailed  = errors.New("condition failed")
	ErrAborted          = errors.New("transaction ID is permanently aborted")
	ErrIDReused         = errors.New("transaction ID was committed with different conditions or writes, or other after IDs")
	ErrIDOutOfRange     = errors.New("transaction ID is out of range")
	ErrInvalidArgument  = record.ErrInvalidArgument
	ErrPermissionDenied = errors.New("permission denied")
	ErrOverloaded       = errors.New("overloaded")
	ErrShardUnavailable = errors.New("shard is unavailable")
	ErrConflict         = errors.New("conflict with a concurrent transaction")
	ErrUnsettledCommit  = errors.New("an earlier commit of the session is unsettled")

	ErrPredecessorAborted = errors.New("an earlier commit of the session is aborted")
)

// ErrIDExpiredDuringCall accompanies ErrIDOutOfRange if an attempt of this call may have committed.
var ErrIDExpiredDuringCall = errors.New("the ID expired during the call")

// ErrPredecessorOutOfRange is the cause of an UnsettledCommitError that no retry can end.
var ErrPredecessorOutOfRange = errors.New("the order after it can only be waived")

// ErrRestart tells the caller of a Transaction's operation to call Restart and run its closure again.
var ErrRestart = errors.New("transaction must restart")

var (
	errNoClusterTime     = errors.New("the shards have no estimate of the cluster time")
	errAttemptsExhausted = errors.New("transaction ID has no attempt number left")
)

// ConditionError identifies a false condition.
type ConditionError struct {
	// Index is the index in the request's conditions, in its after IDs if AfterID is not zero, or in
	// its writes if IsCounterBound is set.
	Index int
	// Key and Name are the key, and the field or counter name, of the condition.
	Key, Name string
	// AfterID is the transaction that was required to be committed.
	AfterID uuid.UUID
	// IsCounterBound reports that an addition would have left its counter outside its bounds.
	IsCounterBound bool
}

func (e *ConditionError) Error() string {
	switch {
	case e.AfterID != uuid.Nil:
		return fmt.Sprintf("%v: after transaction %d (%s) is aborted or expired", ErrConditionFailed, e.Index, e.AfterID)
	case e.IsCounterBound:
		return fmt.Sprintf("%v: write %d would leave counter %q of key %q outside its bounds", ErrConditionFailed, e.Index, e.Name, e.Key)
	case e.Name != "":
		return fmt.Sprintf("%v: condition %d on name %q of key %q is false", ErrConditionFailed, e.Index, e.Name, e.Key)
	}
	return fmt.Sprintf("%v: condition %d on key %q is false", ErrConditionFailed, e.Index, e.Key)
}

func (e *ConditionError) Unwrap() error { return ErrConditionFailed }

// ShardError names the shard that delayed a call.
type ShardError struct {
	Shard int
	// BlockedKey is set if that key's own shard replied, but was waiting for Shard.
	BlockedKey string
}

func (e *ShardError) Error() string {
	if e.BlockedKey != "" {
		return fmt.Sprintf("key %q is blocked waiting for shard %d", e.BlockedKey, e.Shard)
	}
	return fmt.Sprintf("no result from shard %d", e.Shard)
}

func (e *ShardError) Unwrap() error { return ErrShardUnavailable }

// lockWaitError is the key on which conflicting transactions delayed a call.
type lockWaitError string

func (e lockWaitError) Error() string {
	return fmt.Sprintf("%v: waited for a lock on key %q", ErrConflict, string(e))
}

func (e lockWaitError) Unwrap() error { return ErrConflict }

// markConflict adds the class ErrConflict to cause, unless it has it.
func markConflict(cause error) error {
	if errors.Is(cause, ErrConflict) {
		return cause
	}
	return fmt.Errorf("%w: %w", ErrConflict, cause)
}

// OutcomeUnknownError reports that the transaction ID may be committed, now or later.
type OutcomeUnknownError struct {
	ID    uuid.UUID
	Cause error
}

func (e *OutcomeUnknownError) Error() string {
	return fmt.Sprintf("outcome of transaction %s is unknown: %v", e.ID, e.Cause)
}

// Unwrap hides the classes of Cause that state that nothing was written.
func (e *OutcomeUnknownError) Unwrap() []error {
	return []error{ErrOutcomeUnknown, hideClasses(e.Cause,
		ErrNotCommitted, ErrOverloaded, ErrInvalidArgument, ErrItemFull, ErrPermissionDenied,
		ErrConditionFailed, ErrAborted, ErrIDReused, ErrPredecessorAborted)}
}

// UnsettledCommitError names the session's earlier commit that could not be settled (T2).
type UnsettledCommitError struct {
	ID    uuid.UUID
	Cause error
}

func (e *UnsettledCommitError) Error() string {
	return fmt.Sprintf("settle the session's earlier transaction %s: %v", e.ID, e.Cause)
}

func (e *UnsettledCommitError) Unwrap() []error { return []error{ErrUnsettledCommit, e.Cause} }

func newExpiredPredecessorError(id record.ID) error {
	reason := "its ID has expired or is from the future"
	if id == token.OmittedID {
		reason = "this ID replaces unknown commits that a session token could not list"
	}
	return &UnsettledCommitError{ID: id.UUID(), Cause: fmt.Errorf("%s, so %w", reason, ErrPredecessorOutOfRange)}
}

// PredecessorAbortedError names the session's earlier commits whose outcome was unknown, and is an abort (T2).
type PredecessorAbortedError struct{ IDs []uuid.UUID }

func (e *PredecessorAbortedError) Error() string {
	ids := strings.Join(uuid.UUIDs(e.IDs).Strings(), ", ")
	return "each listed earlier transaction of the session, whose outcome was unknown, is aborted: " + ids
}

func (e *PredecessorAbortedError) Unwrap() error { return ErrPredecessorAborted }

// IDRangeError reports an ID that is older than the retention period, or from the future.
type IDRangeError struct {
	IsFromFuture bool
	// IDTime is the time in the ID. ClusterTime is the time to put in new IDs.
	IDTime, ClusterTime time.Time
}

func (e *IDRangeError) Error() string {
	relation := "older than the retention period or the last restore or accepted loss"
	if e.IsFromFuture {
		relation = "in the future"
	}
	return fmt.Sprintf("transaction ID time %s is %s at cluster time %s",
		e.IDTime.UTC().Format(time.RFC3339), relation, e.ClusterTime.UTC().Format(time.RFC3339))
}

func (e *IDRangeError) Unwrap() error { return ErrIDOutOfRange }

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalidArgument, fmt.Sprintf(format, arguments...))
}

// maskedError matches what cause matches, except for hiddenClasses.
type maskedError struct {
	cause         error
	hiddenClasses []error
}

// hideClasses returns cause as an error that matches none of classes.
func hideClasses(cause error, classes ...error) error {
	if !matchesAny(cause, classes...) {
		return cause
	}
	return &maskedError{cause, slices.Clone(classes)}
}

func matchesAny(err error, classes ...error) bool {
	return slices.ContainsFunc(classes, func(class error) bool { return errors.Is(err, class) })
}

func (e *maskedError) Error() string { return e.cause.Error() }

func (e *maskedError) Is(target error) bool {
	return !slices.Contains(e.hiddenClasses, target) && errors.Is(e.cause, target)
}

// As finds no OutcomeUnknownError, which would be that of another transaction.
func (e *maskedError) As(target any) bool {
	_, isOutcome := target.(**OutcomeUnknownError)
	return !isOutcome && errors.As(e.cause, target)
}

// markNotCommitted adds the class to cause. A closure's error may have the opposite class, from another transaction.
func markNotCommitted(cause error) error {
	return fmt.Errorf("%w: %w", ErrNotCommitted, hideClasses(cause, ErrOutcomeUnknown))
}

// newUnknownError hides ErrNotCommitted also in Cause: a closure's error may have it from another transaction.
func newUnknownError(id record.ID, cause error) error {
	return &OutcomeUnknownError{ID: id.UUID(), Cause: hideClasses(cause, ErrNotCommitted)}
}
