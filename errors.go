package jubilee

import (
	"errors"

	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/protocol/writer"
)

// The outcome classes of an error from [Session.Commit] or [Session.RunTransaction]. No error matches
// both. An error matches neither only if the call had a caller-supplied ID and was refused, with
// [ErrInvalidArgument], [ErrPermissionDenied], [ErrOverloaded], [ErrUnsettledCommit] or [ErrClosed]:
// that call committed nothing, and says nothing about other calls with the same ID.
var (
	// ErrNotCommitted means that the writes are not committed, and never will be under this ID.
	ErrNotCommitted = writer.ErrNotCommitted
	// ErrOutcomeUnknown means that the transaction may be committed, now or later. Retry it with the
	// ID in [OutcomeUnknownError], or call [Session.Settle].
	ErrOutcomeUnknown = writer.ErrOutcomeUnknown
)

// The causes of an error. A call that is canceled or times out also matches the context's error.
var (
	// ErrConditionFailed means that a condition was false; see [ConditionError]. The ID of a commit
	// is then permanently aborted.
	ErrConditionFailed = writer.ErrConditionFailed
	// ErrAborted means that the ID was permanently aborted, by Settle or by a failed condition.
	ErrAborted = writer.ErrAborted
	// ErrIDReused means that the ID was committed with different conditions, writes or after IDs.
	ErrIDReused = writer.ErrIDReused
	// ErrIDOutOfRange means that the ID has expired or is from the future; see [IDRangeError]. An
	// earlier call with it may have committed, so the outcome of a commit is unknown.
	ErrIDOutOfRange = writer.ErrIDOutOfRange
	// ErrInvalidArgument means that the request is malformed or exceeds a limit.
	ErrInvalidArgument = writer.ErrInvalidArgument
	// ErrItemFull means that a write could take an item beyond its size or entry limit; see [ItemFullError].
	// Such an error also matches ErrInvalidArgument.
	ErrItemFull = writer.ErrItemFull
	// ErrInvalidToken means that a session token is malformed, forged or from another cluster, or that the
	// [Session] itself is from another cluster. It also means that an operator has discarded a part of the history
	// of either. Such an error also matches ErrInvalidArgument.
	ErrInvalidToken = token.ErrInvalid
	// ErrPermissionDenied means that the credential of Options.CredentialName does not permit a key of the call, or is
	// revoked. The call had no effect.
	ErrPermissionDenied = writer.ErrPermissionDenied
	// ErrOverloaded means that the client, a shard or a key is at capacity. The call had no effect; retry
	// it after a backoff.
	ErrOverloaded = writer.ErrOverloaded
	// ErrShardUnavailable means that a shard gave no result in time; see [ShardError]. It says
	// nothing about the outcome of a commit.
	ErrShardUnavailable = writer.ErrShardUnavailable
	// ErrConflict means that the call waited for, or was retried because of, other transactions until its deadline.
	ErrConflict = writer.ErrConflict
	// ErrUnsettledCommit means that a commit did not start, because the session has an earlier
	// commit with an unknown outcome that could not be settled; see [UnsettledCommitError].
	ErrUnsettledCommit = writer.ErrUnsettledCommit
	// ErrPredecessorAborted means that an earlier commit of the session, whose outcome was unknown, is
	// aborted; see [PredecessorAbortedError]. This commit is not committed either. The session's next one
	// proceeds, so first repeat the earlier writes if later ones depend on them.
	ErrPredecessorAborted = writer.ErrPredecessorAborted
	// ErrClosed means that the client is closed.
	ErrClosed = writerhost.ErrClosed
	// ErrTransactionFinished means that a Snapshot or Transaction was used after its closure returned.
	ErrTransactionFinished = errors.New("transaction is finished")
)

// The details of an error, for errors.As with a pointer to the type.
type (
	// ConditionError has the Index, Key and Name of the false condition. If AfterID is not zero, that
	// transaction is not committed, and Index is its index in AfterTransactionIDs. If IsCounterBound is
	// set, Index is that of an [AddCounterWithin] among the writes.
	ConditionError = writer.ConditionError
	// ItemFullError has the Key, and the Limit with its Unit: "bytes" or "entries".
	ItemFullError = writer.ItemFullError
	// ShardError has the Shard that gave no result and, if another shard was waiting for it, the
	// BlockedKey.
	ShardError = writer.ShardError
	// OutcomeUnknownError has the ID to retry or settle, and the Cause. Only Cause, not the error itself,
	// matches the causes that state that nothing was written, such as [ErrOverloaded].
	OutcomeUnknownError = writer.OutcomeUnknownError
	// UnsettledCommitError has the ID of the earlier commit, and the Cause.
	UnsettledCommitError = writer.UnsettledCommitError
	// PredecessorAbortedError has the IDs of the earlier commits.
	PredecessorAbortedError = writer.PredecessorAbortedError
	// IDRangeError has IsFromFuture, the IDTime and the ClusterTime.
	IDRangeError = writer.IDRangeError
)
