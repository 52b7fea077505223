package apiwire

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
)

func FuzzFilterCallsAgreesWithDecoding(f *testing.F) {
	read := &jubileev1.Call_Read{Read: &jubileev1.ReadRequest{Keys: []*jubileev1.KeySelector{{Key: "card"}}}}
	valid, err := proto.Marshal(&jubileev1.ExecuteRequest{Calls: []*jubileev1.Call{{CallId: -1, Request: read}, {}, {CallId: 3}, {CallId: 4, Request: read}}})
	require.NoError(f, err)
	repeatedID := []byte{0x0a, 4, 0x08, 1, 0x08, 2}
	for _, seed := range [][]byte{nil, valid, valid[:len(valid)-1], repeatedID, {0x0a}, {0x08, 1}, {0x0a, 1, 0x08}, {0xff}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		require.Equal(t, string(data), string(FilterCalls(bytes.Clone(data), func(int64) bool { return true })))
		expected, actual := &jubileev1.ExecuteRequest{}, &jubileev1.ExecuteRequest{}
		if Binary.Unmarshal(data, expected) != nil {
			return
		}
		expected.Calls = slices.DeleteFunc(expected.Calls, func(call *jubileev1.Call) bool { return call.GetCallId()%2 != 0 })
		require.NoError(t, Binary.Unmarshal(FilterCalls(bytes.Clone(data), func(callID int64) bool { return callID%2 == 0 }), actual))
		require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
	})
}

func TestAppendResultAgreesWithEncoding(t *testing.T) {
	failure := &jubileev1.CallResult_Error{Error: &jubileev1.CallError{Code: "resource_exhausted", Message: strings.Repeat("m", 100)}}
	encoded, err := proto.Marshal(&jubileev1.CallResult{Response: failure})
	require.NoError(t, err)
	var data []byte
	expected, actual := &jubileev1.ExecuteResponse{}, &jubileev1.ExecuteResponse{}
	for _, callID := range []int64{0, 1, 1 << 40, -1} {
		data = AppendResult(data, callID, encoded)
		expected.Results = append(expected.Results, &jubileev1.CallResult{CallId: callID, Response: failure})
	}
	require.NoError(t, proto.Unmarshal(data, actual))
	require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
}
