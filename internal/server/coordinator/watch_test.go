package coordinator

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
	"jubilee.example/jubilee/internal/verify/apiclient"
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

func TestStartingWatchesLeaveCapacityForCalls(t *testing.T) {
	t.Parallel()
	const maxCalls = 16
	s := startTestServer(t, apiclient.ClientOptions{}, Options{MaxCalls: maxCalls, ShutdownTimeout: time.Second})
	s.server.admission.budget.uploadStallTimeout = time.Hour
	endedCount := s.startPartialRequests(jubileev1connect.TransactionServiceWatchProcedure, 2*maxCalls, nil)
	require.Eventually(t, func() bool { return endedCount.Load() == 2*maxCalls-maxCalls/4 }, stallTestTimeout, time.Millisecond)
	s.readItem("card")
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
			require.Equal(s, "no", response.Header.Get("X-Accel-Buffering"))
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

// readMetric returns the value of a gauge or counter without labels.
func (s *testServer) readMetric(collector prometheus.Collector) float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector)
	families, err := registry.Gather()
	require.NoError(s, err)
	metric := families[0].GetMetric()[0]
	return metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
}

func countWatchGoroutines() int {
	stacks := make([]byte, 16<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("/coordinator/watch.go:"))
}

// It is not parallel, since it examines all goroutines.
func TestIdleWatchesHoldNoGoroutineAndEndWithTheirCallers(t *testing.T) {
	const watchCount = 50
	s := startTestServer(t, apiclient.ClientOptions{}, Options{MaxWatches: watchCount})
	s.mustCommit(addedMember)
	for range 2 { // The second round needs the capacity of the first.
		ctx, cancel := context.WithCancel(s.Context())
		for range watchCount {
			stream := s.startWatch(ctx)
			require.True(s, stream.Receive(), stream.Err())
			require.NotNil(s, stream.Msg().GetSnapshot())
		}
		require.Eventually(s, func() bool { return countWatchGoroutines() == 0 }, time.Minute, 10*time.Millisecond)
		cancel()
		require.Eventually(s, func() bool { return s.readMetric(s.server.service.metrics.watches) == 0 },
			time.Minute, 10*time.Millisecond)
	}
	require.EqualValues(s, 2*watchCount, s.readMetric(s.server.service.metrics.watchSnapshots))
}

func TestWatchServesEveryProtocolOfConnect(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	for name, options := range map[string][]connect.ClientOption{
		"connect": nil, "connect with JSON": {connect.WithProtoJSON()}, "gRPC-Web": {connect.WithGRPCWeb()},
		"gRPC with JSON": {connect.WithGRPC(), connect.WithProtoJSON()}, "gRPC with gzip": {connect.WithGRPC(), connect.WithSendGzip()},
	} {
		for _, usesHTTP2 := range []bool{false, true} {
			transport := &http.Transport{Protocols: &http.Protocols{}}
			transport.Protocols.SetHTTP1(!usesHTTP2)
			transport.Protocols.SetUnencryptedHTTP2(usesHTTP2)
			client := jubileev1connect.NewTransactionServiceClient(&http.Client{Transport: transport}, s.clientOptions.URL, options...)
			startWatch := func(token string) *connect.ServerStreamForClient[jubileev1.WatchResponse] {
				request := connect.NewRequest(parseMessage[jubileev1.ReadRequest](s, watchedCard))
				request.Header().Set("Authorization", "Bearer "+testAPIToken)
				request.Msg.SessionToken = token
				stream, err := client.Watch(s.Context(), request)
				require.NoError(s, err, name)
				return stream
			}
			refused := startWatch("malformed")
			require.False(s, refused.Receive(), name)
			require.Equal(s, connect.CodeInvalidArgument, connect.CodeOf(refused.Err()), name)

			s.mustCommit(addedMember)
			stream := startWatch("")
			require.True(s, stream.Receive(), "%s: %v", name, stream.Err())
			require.Len(s, stream.Msg().GetSnapshot().GetItems(), 1, name)
			s.mustCommit(removedMember)
			require.True(s, stream.Receive(), "%s: %v", name, stream.Err())
			require.Equal(s, "failed_precondition", stream.Msg().GetError().GetCode(), name)
			require.False(s, stream.Receive(), name)
			require.Equal(s, connect.CodeFailedPrecondition, connect.CodeOf(stream.Err()), name)
			require.NoError(s, errors.Join(refused.Close(), stream.Close()))
			transport.CloseIdleConnections()
		}
	}
}

func TestIdleWatchEndsAtTheDeadlineInItsHeader(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	message := `{"keys": [{"key": "card"}]}`
	body := append([]byte{0, 0, 0, 0, byte(len(message))}, message...)
	url := s.clientOptions.URL + jubileev1connect.TransactionServiceWatchProcedure
	request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, url, bytes.NewReader(body))
	require.NoError(s, err)
	request.Header = http.Header{
		"Authorization": {"Bearer " + testAPIToken}, "Content-Type": {"application/connect+json"}, "Connect-Timeout-Ms": {"300"},
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(s, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(s, err)
	require.Contains(s, string(content), "deadline exceeded")
}

func TestHeartbeatsFillOnlyTheGapsOfACallThatAsksForThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked, unasked heartbeatSender
		var askedCount, unaskedCount atomic.Int32
		askedHeader, unaskedHeader := http.Header{}, http.Header{}
		asked.startHeartbeats(http.Header{apiwire.HeartbeatsHeader: {"1"}}, askedHeader, func() error { askedCount.Add(1); return nil })
		unasked.startHeartbeats(http.Header{}, unaskedHeader, func() error { unaskedCount.Add(1); return nil })
		time.Sleep(11 * time.Second)
		require.EqualValues(t, 2, askedCount.Load())
		require.NoError(t, asked.sendResponse(func() error { return nil }))
		time.Sleep(3 * time.Second)
		asked.stopHeartbeats()
		time.Sleep(time.Minute)
		require.EqualValues(t, 2, askedCount.Load())
		require.Equal(t, "1", askedHeader.Get(apiwire.HeartbeatsHeader))
		require.Zero(t, unaskedCount.Load())
		require.Empty(t, unaskedHeader)
	})
}
