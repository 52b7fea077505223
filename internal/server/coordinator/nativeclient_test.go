package coordinator

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

func (s *testServer) useNativeClient() {
	s.Helper()
	var err error
	s.client, err = apiclient.NewNativeClient(s.clientOptions)
	require.NoError(s, err)
}

// requireConcurrentCalls checks that concurrent calls of many sizes each get their own reply.
func requireConcurrentCalls(s *testServer) {
	s.Helper()
	var group errgroup.Group
	for index := range 200 {
		group.Go(func() error {
			prefix := fmt.Sprint("key/", index, "/")
			if err := commitWrites(s, s.client, newPuts(prefix, 1, 1000*index)...); err != nil {
				return err
			}
			response, err := s.client.Read(s.Context(), connect.NewRequest(&jubileev1.ReadRequest{Keys: []*jubileev1.KeySelector{{Key: prefix + "0"}}}))
			if err == nil && len(response.Msg.GetItems()[0].GetValue()) != 1000*index {
				return fmt.Errorf("read of %s0 returned key %s", prefix, response.Msg.GetItems()[0].GetKey())
			}
			return err
		})
	}
	require.NoError(s, group.Wait())
}

func TestNativeClientDistinguishesRepliesFromTransportFailures(t *testing.T) {
	t.Parallel()
	const maxCalls = 1000
	s := startTestServer(t, apiclient.ClientOptions{}, Options{MaxCalls: maxCalls})
	s.useNativeClient()
	requireConcurrentCalls(s)

	id := newTransactionID()
	_, err := s.callCommit(id, `{"conditions": [{"key": "absent", "exists": true}], `+incrementViews[1:])
	s.requireError(err, connect.CodeFailedPrecondition)
	s.requireDetail(err, &jubileev1.FailedCondition{Key: "absent"})
	require.Len(t, getSessionTokens(err), 1)
	require.Equal(t, jubileev1.Outcome_OUTCOME_ABORTED, s.callSettle(id).GetOutcome())
	require.Equal(t, jubileev1.Outcome_OUTCOME_UNDECIDED, s.getOutcome(newTransactionID()).GetOutcome())

	occupyBudget(s, 0, 0)
	_, err = s.callCommit(newTransactionID(), incrementViews)
	s.requireError(err, connect.CodeResourceExhausted, "1000 calls")

	s.stop()
	s.useNativeClient()
	defer s.client.Close()
	_, err = s.callCommit(newTransactionID(), incrementViews)
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	require.False(t, connect.IsWireError(err))
}
