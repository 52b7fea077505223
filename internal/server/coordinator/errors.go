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

// isFinalByCode has the codes that state what became of a call.
var isFinalByCode = map[connect.Code]bool{
	connect.CodeFailedPrecondition: true, connect.CodeAborted: true, connect.CodeAlreadyExists: true,
	connect.CodeOutOfRange: false, connect.CodeInvalidArgument: false, connect.CodeUnauthenticated: false, connect.CodeResourceExhausted: false,
}

// newAPIError creates every error of a call. It adds the detail Rejection if code states an outcome.
func newAPIError(code connect.Code, err error) *connect.Error {
	apiError := connect.NewError(code, err)
	failed, unavailable := getErrorDetails(apiError)
	return addErrorDetails(apiError, failed, unavailable, newRejection(code))
}

// newRejection returns nil if code leaves the outcome unknown.
func newRejection(code connect.Code) *jubileev1.Rejection {
	if isFinal, isRejection := isFinalByCode[code]; isRejection {
		return &jubileev1.Rejection{Code: code.String(), IsFinal: isFinal}
	}
	return nil
}

// convertError returns the API error of a library error.
func convertError(err error) *connect.Error { return newAPIError(GetErrorCode(err), err) }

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
		if !message.ProtoReflect().IsValid() {
			continue
		}
		if detail, err := connect.NewErrorDetail(message); err == nil {
			apiError.AddDetail(detail)
		}
	}
	return apiError
}
