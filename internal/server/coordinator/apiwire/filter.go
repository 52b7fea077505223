package apiwire

import "google.golang.org/protobuf/encoding/protowire"

// The numbers of ExecuteRequest.calls and Call.call_id, and of ExecuteResponse.results and CallResult.call_id.
const callsField, callIDField = 1, 1

// FilterCalls removes from a binary ExecuteRequest the calls for which shouldKeep returns false, without
// decoding them. It overwrites data. It keeps everything from the first malformed field on, which Decode then refuses.
func FilterCalls(data []byte, shouldKeep func(callID int64) bool) []byte {
	kept := data[:0]
	for len(data) > 0 {
		number, wireType, tagLength := protowire.ConsumeTag(data)
		if number != callsField || wireType != protowire.BytesType {
			break
		}
		call, valueLength := protowire.ConsumeBytes(data[tagLength:])
		callID, isValid := findCallID(call)
		if valueLength < 0 || !isValid {
			break
		}
		if shouldKeep(callID) {
			kept = append(kept, data[:tagLength+valueLength]...)
		}
		data = data[tagLength+valueLength:]
	}
	return append(kept, data...)
}

// AppendResult adds a result to a binary ExecuteResponse. encodedResult is a binary CallResult without a call_id.
func AppendResult(response []byte, callID int64, encodedResult []byte) []byte {
	length := protowire.SizeTag(callIDField) + protowire.SizeVarint(uint64(callID)) + len(encodedResult)
	response = protowire.AppendVarint(protowire.AppendTag(response, callsField, protowire.BytesType), uint64(length))
	response = protowire.AppendVarint(protowire.AppendTag(response, callIDField, protowire.VarintType), uint64(callID))
	return append(response, encodedResult...)
}

func findCallID(call []byte) (callID int64, isValid bool) {
	for len(call) > 0 {
		number, wireType, length := protowire.ConsumeField(call)
		if length < 0 {
			return 0, false
		}
		if number == callIDField && wireType == protowire.VarintType {
			_, _, tagLength := protowire.ConsumeTag(call)
			value, _ := protowire.ConsumeVarint(call[tagLength:])
			callID = int64(value)
		}
		call = call[length:]
	}
	return callID, true
}
