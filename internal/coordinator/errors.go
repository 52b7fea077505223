package coordinator

import (
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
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
	{jubilee.ErrIDReused, connect.CodeAlreadyExists},
	{jubilee.ErrInvalidArgument, connect.CodeInvalidArgument},
	{jubilee.ErrOverloaded, connect.CodeResourceExhausted},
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

// convertError returns the API error of a library error, with a detail that names the condition or shard.
func convertError(err error) *connect.Error {
	apiError := connect.NewError(GetErrorCode(err), err)
	var message proto.Message
	if shardError, isShardError := errors.AsType[*jubilee.ShardError](err); isShardError {
		message = &jubileev1.UnavailableShard{Shard: int32(shardError.Shard)}
	}
	if condition, isConditionError := errors.AsType[*jubilee.ConditionError](err); isConditionError && apiError.Code() == connect.CodeFailedPrecondition {
		failed := &jubileev1.FailedCondition{Index: int32(condition.Index), Key: condition.Key, Field: condition.Name}
		if condition.AfterID != (jubilee.TransactionID{}) {
			failed.AfterTransactionId = condition.AfterID.String()
		}
		message = failed
	}
	if message != nil {
		if detail, err := connect.NewErrorDetail(message); err == nil {
			apiError.AddDetail(detail)
		}
	}
	return apiError
}
