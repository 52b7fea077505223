package apiwire

import (
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
)

// isFinalByCode has the codes that state what became of a call.
var isFinalByCode = map[connect.Code]bool{
	connect.CodeFailedPrecondition: true, connect.CodeAborted: true, connect.CodeAlreadyExists: true,
	connect.CodeOutOfRange: false, connect.CodeInvalidArgument: false, connect.CodeUnauthenticated: false, connect.CodeResourceExhausted: false,
	connect.CodePermissionDenied: false,
}

// NewRejection returns nil if code leaves the outcome unknown.
func NewRejection(code connect.Code) *jubileev1.Rejection {
	if isFinal, isRejection := isFinalByCode[code]; isRejection {
		return &jubileev1.Rejection{Code: code.String(), IsFinal: isFinal}
	}
	return nil
}

// AddErrorDetails adds the messages that are not nil pointers, and returns apiError.
func AddErrorDetails(apiError *connect.Error, messages ...proto.Message) *connect.Error {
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

// FindDetail returns the error detail of type Detail in err, or nil.
func FindDetail[Detail proto.Message](err error) (none Detail) {
	if apiError, isAPIError := errors.AsType[*connect.Error](err); isAPIError {
		for _, detail := range apiError.Details() {
			value, _ := detail.Value() // A detail of an unknown type does not match.
			if found, isFound := value.(Detail); isFound {
				return found
			}
		}
	}
	return none
}
