package coordinator

import (
	"errors"
	"strings"

	"connectrpc.com/connect"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/protocol/writer"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
)

// errorCodes maps library errors to API codes; the first match applies. An unknown outcome precedes
// every code that means "not committed", because its cause may match one of them.
var errorCodes = []struct {
	cause error
	code  connect.Code
}{
	{jubilee.ErrIDOutOfRange, connect.CodeOutOfRange},
	{jubilee.ErrOutcomeUnknown, connect.CodeUnavailable},
	{jubilee.ErrConditionFailed, connect.CodeFailedPrecondition},
	{jubilee.ErrAborted, connect.CodeAborted},
	{jubilee.ErrPredecessorAborted, connect.CodeFailedPrecondition},
	{writer.ErrPredecessorOutOfRange, connect.CodeFailedPrecondition},
	{jubilee.ErrIDReused, connect.CodeAlreadyExists},
	{jubilee.ErrInvalidArgument, connect.CodeInvalidArgument},
	{jubilee.ErrPermissionDenied, connect.CodePermissionDenied},
	{jubilee.ErrOverloaded, connect.CodeResourceExhausted},
	{jubilee.ErrFeedNotFound, connect.CodeNotFound},
	{jubilee.ErrCursorExpired, connect.CodeOutOfRange},
}

// GetErrorCode returns the API code of a library error. Unclassified errors are "unavailable", which
// makes no claim about the outcome.
func GetErrorCode(err error) connect.Code {
	for _, entry := range errorCodes {
		if errors.Is(err, entry.cause) {
			return entry.code
		}
	}
	return connect.CodeUnavailable
}

// maxErrorMessageBytes keeps an error within the 8 KiB of metadata that gRPC clients accept by default. The details have the full names.
const maxErrorMessageBytes = 1000

// shortenedError omits the middle of a message above maxErrorMessageBytes.
type shortenedError struct{ cause error }

func (e shortenedError) Unwrap() error { return e.cause }

func (e shortenedError) Error() string {
	message := e.cause.Error()
	if len(message) <= maxErrorMessageBytes {
		return message
	}
	return strings.ToValidUTF8(message[:maxErrorMessageBytes/2]+"..."+message[len(message)-maxErrorMessageBytes/2:], "")
}

// newAPIError creates every error of a call. It adds the detail Rejection if code states an outcome.
func newAPIError(code connect.Code, err error) *connect.Error {
	apiError := connect.NewError(code, shortenedError{err})
	failed, unavailable := getErrorDetails(apiError)
	return apiwire.AddErrorDetails(apiError, failed, unavailable, GetItemFull(apiError), apiwire.NewRejection(code))
}

// convertError returns the API error of a library error.
func convertError(err error) *connect.Error { return newAPIError(GetErrorCode(err), err) }

// getErrorDetails describes the library error that apiError wraps. At most one result is not nil.
func getErrorDetails(apiError *connect.Error) (*jubileev1.FailedCondition, *jubileev1.UnavailableShard) {
	if condition, isConditionError := errors.AsType[*jubilee.ConditionError](apiError); isConditionError && apiError.Code() == connect.CodeFailedPrecondition {
		failed := &jubileev1.FailedCondition{Index: int32(condition.Index), Key: condition.Key, Field: condition.Name, IsCounterBound: condition.IsCounterBound}
		if condition.AfterID != (jubilee.TransactionID{}) {
			failed.AfterTransactionId = condition.AfterID.String()
		}
		return failed, nil
	}
	if shardError, isShardError := errors.AsType[*jubilee.ShardError](apiError); isShardError {
		return nil, &jubileev1.UnavailableShard{Shard: int32(shardError.Shard)}
	}
	return nil, nil
}

// GetItemFull returns the detail of an error that matches jubilee.ErrItemFull, and otherwise nil.
func GetItemFull(err error) *jubileev1.ItemFull {
	full, isItemFullError := errors.AsType[*jubilee.ItemFullError](err)
	if !isItemFullError || !errors.Is(err, jubilee.ErrItemFull) { // An unknown outcome does not match the class.
		return nil
	}
	return &jubileev1.ItemFull{Key: full.Key, Limit: int32(full.Limit), Unit: full.Unit}
}
