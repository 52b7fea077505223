package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/client/writerhost"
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
		unknownID, expiredID := newTransactionID(), record.NewID(time.Now().Add(-time.Hour).UnixMilli(), 1, 1).UUID()
		_, unknownErr := s.callCommit(unknownID, newPut("acl", ""))
		require.Error(s, unknownErr)
		_, err := s.callCommit(expiredID.String(), newPut("acl", ""))
		s.requireError(err, connect.CodeOutOfRange)
		s.mustCommit(newPut("other", getSessionTokens(err)[0]))

		oldSession := s.cluster.Client.NewSession()
		require.NoError(s, oldSession.AddUnknownCommit(expiredID))
		for removalID, sessionToken := range map[string]string{unknownID: getSessionTokens(unknownErr)[0], expiredID.String(): string(oldSession.GetToken())} {
			postID := newTransactionID()
			_, err = s.callCommit(postID, newPut("card", sessionToken))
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

// failRemoval returns the ID of a commit with an unknown outcome, and the token of its error.
func (s *testServer) failRemoval(shouldCommit bool) (id, sessionToken string) {
	id = newTransactionID()
	s.cluster.InjectUnknownOutcome(shouldCommit)
	_, err := s.callCommit(id, addedMember)
	require.Error(s, err)
	require.True(s, hasUnknownCommit(getSessionTokens(err)[0]))
	return id, getSessionTokens(err)[0]
}

func hasUnknownCommit(sessionToken string) bool {
	return slices.ContainsFunc(strings.Split(sessionToken, token.ElementSeparator), token.IsUnknownCommitElement)
}

func (s *testServer) settleAsAborted(id string) {
	response, err := s.client.Settle(s.Context(), connect.NewRequest(&jubileev1.SettleRequest{TransactionId: id}))
	require.NoError(s, err)
	require.Equal(s, jubileev1.Outcome_OUTCOME_ABORTED, response.Msg.GetOutcome())
}

func TestWatchKeepsAnUnknownCommitOnlyUntilItIsResolved(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	for _, outcome := range []string{"committed", "aborted", "aborted before the watch"} {
		id, sessionToken := s.failRemoval(false)
		if outcome == "aborted before the watch" {
			s.settleAsAborted(id)
		}
		request := parseMessage[jubileev1.ReadRequest](s, fmt.Sprintf(`{"sessionToken": %q, "keys": [{"key": "card"}]}`, sessionToken))
		stream, err := s.client.Watch(s.Context(), connect.NewRequest(request))
		require.NoError(t, err)
		var reports string
		receiveToken := func() string {
			for stream.Receive() && stream.Msg().GetSnapshot() == nil {
				reports += stream.Msg().GetInterruption().GetMessage()
			}
			require.NoError(t, stream.Err())
			defer s.mustCommit(changedCard)
			return stream.Msg().GetSnapshot().GetSessionToken()
		}
		require.True(t, hasUnknownCommit(receiveToken()), outcome)
		if outcome != "aborted before the watch" {
			require.True(t, hasUnknownCommit(receiveToken()), "an undecided ID must remain")
		}
		if outcome == "committed" {
			_, err = s.callCommit(id, addedMember)
			require.NoError(t, err)
		} else {
			s.settleAsAborted(id)
		}
		for snapshotCount := 0; hasUnknownCommit(receiveToken()); snapshotCount++ { // A query can time out on a loaded host.
			require.Less(t, snapshotCount, 20, outcome)
		}
		require.False(t, hasUnknownCommit(receiveToken()), outcome)
		require.Equal(t, outcome != "committed", strings.Count(reports, id) == 1, "%s: %s", outcome, reports)
		require.NoError(t, stream.Close())
	}
}

func TestReadReplacesOnlyACommittedIDWithItsTimestamp(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	readToken := func(sessionToken string) string {
		response, err := s.callRead(fmt.Sprintf(`{"sessionToken": %q, "keys": [{"key": "card"}]}`, sessionToken))
		require.NoError(t, err)
		return response.Msg.GetSessionToken()
	}
	id, sessionToken := s.failRemoval(false)
	require.True(t, hasUnknownCommit(readToken(sessionToken)))
	s.settleAsAborted(id)
	require.True(t, hasUnknownCommit(readToken(sessionToken)))

	id, sessionToken = s.failRemoval(true)
	for readCount := 0; hasUnknownCommit(sessionToken); readCount++ { // A query can time out on a loaded host.
		require.Less(t, readCount, 500)
		sessionToken = readToken(sessionToken)
	}
	timestamp, err := (*writerhost.Handle)(s.cluster.Client).GetHost().GetTokens().Parse(sessionToken)
	require.NoError(t, err)
	transactionID, err := parseTransactionID(id)
	require.NoError(t, err)
	outcome, err := s.cluster.Client.NewSession().GetOutcome(t.Context(), transactionID)
	require.NoError(t, err)
	require.GreaterOrEqual(t, timestamp, uint64(outcome.Version))
}

// The calls during the outage fail before their attempts. Without a Rejection, their caller still has unknown outcomes.
func TestTokenCarriesTheCommitsBehindAnUnsettledOne(t *testing.T) {
	t.Parallel()
	for _, commitCount := range []int{1, token.MaxElementCount - 2, token.MaxElementCount - 1} {
		s := startTestServer(t, apiclient.ClientOptions{UseJSON: true}, Options{})
		editID, sessionToken := s.failRemoval(true)
		commitCard := func(id, timeoutMs string) error {
			request := s.newCommit(id, fmt.Sprintf(`{"sessionToken": %q, "writes": [{"key": "card", "put": {}}]}`, sessionToken))
			request.Header().Set("Connect-Timeout-Ms", timeoutMs)
			_, err := s.client.Commit(t.Context(), request)
			require.Error(t, err, "commitCount %d", commitCount)
			sessionToken = getSessionTokens(err)[0]
			return err
		}
		statusShard := record.ConvertUUID(uuid.MustParse(editID)).GetShard(s.cluster.Client.GetShardCount())
		s.cluster.SetShardReachable(statusShard, false)
		var expectedIDs []string
		for range commitCount {
			id := newTransactionID()
			s.requireError(commitCard(id, "100"), connect.CodeUnavailable)
			expectedIDs = append(expectedIDs, id)
		}
		if commitCount == token.MaxElementCount-1 { // The evidence and editID take two elements.
			expectedIDs = []string{token.OmittedID.UUID().String()}
		}
		s.cluster.SetShardReachable(statusShard, true)
		s.requireError(commitCard(newTransactionID(), "60000"), connect.CodeFailedPrecondition, expectedIDs...)
		require.False(t, s.readItem("card").GetExists())
	}
}

func TestTokenOfAClosedClientCarriesTheRefusedCommit(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		require.NoError(s, s.cluster.Client.Close())
		_, err := s.callCommit(newTransactionID(), addedMember)
		s.requireError(err, connect.CodeUnavailable)
		require.True(s, hasUnknownCommit(getSessionTokens(err)[0]))
	})
}
