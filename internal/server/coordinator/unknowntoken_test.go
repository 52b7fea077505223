package coordinator

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

func TestTokenOfAnErrorCarriesTheUnknownCommit(t *testing.T) {
	runOnBothProtocols(t, Options{}, func(s *testServer) {
		newPut := func(key, sessionToken string) string {
			return fmt.Sprintf(`{"sessionToken": %q, "writes": [{"key": %q, "put": {}}]}`, sessionToken, key)
		}
		s.cluster.InjectUnknownOutcome(false)
		for _, removalID := range []string{newTransactionID(), record.NewID(time.Now().Add(-time.Hour).UnixMilli(), 1, 1).UUID().String()} {
			_, err := s.callCommit(removalID, newPut("acl", ""))
			require.Error(s, err)
			postID := newTransactionID()
			_, err = s.callCommit(postID, newPut("card", getSessionTokens(err)[0]))
			s.requireError(err, connect.CodeFailedPrecondition, removalID)
			require.Equal(s, jubileev1.Outcome_OUTCOME_ABORTED, s.getOutcome(postID).GetOutcome())
			require.False(s, s.readItem("card").GetExists())
			s.mustCommit(newPut("other", getSessionTokens(err)[0]))
		}
	})
}

func TestOnlyAStreamOfFormat3GetsItsUnknownCommitAndTheKey(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	for declaredFormat, isExpected := range map[string]bool{"2": false, "3": true} {
		stream := s.client.Execute(s.Context())
		stream.RequestHeader().Set("Jubilee-Token-Format", declaredFormat)
		executeCall := func(call *jubileev1.Call) *jubileev1.CallResult {
			require.NoError(t, stream.Send(&jubileev1.ExecuteRequest{Calls: []*jubileev1.Call{call}}))
			response, err := stream.Receive()
			require.NoError(t, err)
			return response.GetResults()[0]
		}
		s.cluster.InjectUnknownOutcome(false)
		errorToken := executeCall(newCommitCall(1, newPuts("card"+declaredFormat, 1, 1)...)).GetError().GetSessionToken()
		require.Equal(t, isExpected, len(errorToken) > token.EvidenceTextBytes)
		result := executeCall(&jubileev1.Call{CallId: 2, Request: &jubileev1.Call_NewTransactionId{NewTransactionId: &jubileev1.NewTransactionIdRequest{}}})
		require.Equal(t, isExpected, len(result.GetNewTransactionId().GetUnknownCommitKey()) > 0)
		require.NoError(t, stream.CloseRequest())
		require.NoError(t, stream.CloseResponse())
	}
}
