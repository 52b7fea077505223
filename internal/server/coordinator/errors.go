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
	failed, unavailable := getErrorDetails(apiError)
	return addErrorDetails(apiError, failed, unavailable)
}

// getErrorDetails describes the library error that apiError wraps. At most one result is not nil.
func getErrorDetails(apiError *connect.Error) (*jubileev1.FailedCondition, *jubileev1.UnavailableShard) {
	if condition, isConditionError := errors.AsType[*jubilee.ConditionError](apiError); isConditionError && apiError.Code() == connect.CodeFailedPrecondition {
		failed := &jubileev1.FailedCondition{Index: int32(condition.Index), Key: condition.Key, Field: condition.Name}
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

// addErrorDetails adds the messages that are not nil pointers, and returns apiError.
func addErrorDetails(apiError *connect.Error, messages ...proto.Message) *connect.Error {
	for _, message := range messages {
		if detail, err := connect.NewErrorDetail(message); err == nil && message.ProtoReflect().IsValid() {
			apiError.AddDetail(detail)
		}
	}
	return apiError
}
