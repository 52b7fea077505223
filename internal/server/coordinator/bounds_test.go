package coordinator

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestCounterBoundsAreOptionalAndInclusive(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		for _, test := range []struct {
			addition     string
			expectedCode connect.Code
		}{
			{`"delta": "-1", "minimum": "0"`, connect.CodeFailedPrecondition},
			{`"delta": "1", "maximum": "0"`, connect.CodeFailedPrecondition},
			{`"delta": "1", "minimum": "2", "maximum": "1"`, connect.CodeInvalidArgument},
			{`"delta": "-3", "maximum": "0"`, 0},
			{`"delta": "5", "minimum": "0"`, 0},
			{`"delta": "1", "minimum": "3", "maximum": "3"`, 0},
		} {
			_, err := s.callCommit(newTransactionID(), `{"writes": [{"key": "quota", "addCounter": {"counter": "seats", `+test.addition+`}}]}`)
			if test.expectedCode == 0 {
				require.NoError(s, err, test.addition)
			} else {
				require.Equal(s, test.expectedCode, connect.CodeOf(err), test.addition)
			}
		}
		require.Equal(s, map[string]int64{"seats": 3}, s.readItem("quota").GetCounters())
	})
}
