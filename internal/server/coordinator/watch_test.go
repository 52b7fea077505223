package coordinator

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
)

const (
	watchedCard   = `{"keys": [{"key": "card"}], "conditions": [{"key": "acl", "exists": true}]}`
	addedMember   = `{"writes": [{"key": "acl", "put": {}}]}`
	changedCard   = `{"writes": [{"key": "card", "put": {"value": "aGk="}}]}`
	removedMember = `{"writes": [{"key": "acl", "delete": {}}, {"key": "card", "put": {"value": "c2VjcmV0"}}]}`
)

func (s *testServer) startWatch(ctx context.Context) *connect.ServerStreamForClient[jubileev1.WatchResponse] {
	stream, err := s.client.Watch(ctx, connect.NewRequest(parseMessage[jubileev1.ReadRequest](s, watchedCard)))
	require.NoError(s, err)
	return stream
}

func TestWatchStreamsSnapshotsUntilAConditionFails(t *testing.T) {
	runOnBothProtocols(t, Options{}, func(s *testServer) {
		s.mustCommit(addedMember)
		stream := s.startWatch(s.Context())
		require.True(s, stream.Receive(), stream.Err())
		require.False(s, stream.Msg().GetSnapshot().GetItems()[0].GetExists())
		committed := s.mustCommit(changedCard)
		require.True(s, stream.Receive(), stream.Err())
		require.Equal(s, committed.GetVersion(), stream.Msg().GetSnapshot().GetItems()[0].GetVersion())
		s.mustCommit(removedMember)
		require.True(s, stream.Receive(), stream.Err())
		require.Nil(s, stream.Msg().GetSnapshot())
		require.Equal(s, "acl", stream.Msg().GetError().GetFailedCondition().GetKey())
		require.NotEmpty(s, stream.Msg().GetError().GetSessionToken())
		require.False(s, stream.Receive())
		require.Equal(s, connect.CodeFailedPrecondition, connect.CodeOf(stream.Err()))
	})
}

func TestWatchesHaveTheirOwnLimitAndEndAtShutdown(t *testing.T) {
	runOnBothProtocols(t, Options{MaxCalls: 16, MaxWatches: 40}, func(s *testServer) {
		s.mustCommit(addedMember)
		var stream *connect.ServerStreamForClient[jubileev1.WatchResponse]
		for range 40 {
			stream = s.startWatch(s.Context())
			require.True(s, stream.Receive(), stream.Err())
			require.NotNil(s, stream.Msg().GetSnapshot())
		}
		refused := s.startWatch(s.Context())
		require.False(s, refused.Receive())
		require.EqualError(s, refused.Err(), "resource_exhausted: coordinator is at its limit of 40 watches")
		s.readItem("card")
		s.stop()
		require.True(s, stream.Receive(), stream.Err())
		require.False(s, stream.Receive())
		require.EqualError(s, stream.Err(), "unavailable: coordinator is shutting down")
	})
}

func TestWatchServesPlainJSONAsLines(t *testing.T) {
	runOnBothProtocols(t, Options{}, func(s *testServer) {
		postWatch := func(body string, expectedStatus int) *bufio.Reader {
			url := s.clientOptions.URL + jubileev1connect.TransactionServiceWatchProcedure
			request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, url, strings.NewReader(body))
			require.NoError(s, err)
			request.Header = http.Header{"Authorization": {"Bearer " + testAPIToken}, "Content-Type": {"application/json"}}
			response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
			require.NoError(s, err)
			s.Cleanup(func() { response.Body.Close() })
			require.Equal(s, expectedStatus, response.StatusCode)
			return bufio.NewReader(response.Body)
		}
		requireLine := func(lines *bufio.Reader, fragment string) {
			line, _ := lines.ReadString('\n')
			require.Contains(s, line, fragment)
		}
		requireLine(postWatch(`{"condition": []}`, http.StatusBadRequest), "unknown field")
		requireLine(postWatch(watchedCard, http.StatusBadRequest), "failed_precondition")
		s.mustCommit(addedMember)
		lines := postWatch(watchedCard, http.StatusOK)
		requireLine(lines, `"exists":false`)
		s.mustCommit(changedCard)
		requireLine(lines, `"value":"aGk="`)
		s.mustCommit(removedMember)
		requireLine(lines, `{"error":{"code":"failed_precondition"`)
		_, err := lines.ReadByte()
		require.Equal(s, io.EOF, err)
	})
}
