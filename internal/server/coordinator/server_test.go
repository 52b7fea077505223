package coordinator

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

func TestWrongAPITokenIsUnauthenticated(t *testing.T) {
	runOnAllProtocols(t, Options{}, func(s *testServer) {
		for _, token := range []string{"wrong", testAPIToken + "x", testAPIToken[:len(testAPIToken)-1], strings.ToUpper(testAPIToken)} {
			options := s.clientOptions
			options.APIToken = token
			client := apiclient.NewClient(options)
			err := commitWrites(s, client, newPuts("card", 1, 1)...)
			s.requireError(err, connect.CodeUnauthenticated)
			require.NotContains(s, err.Error(), token)
			require.Empty(s, getSessionTokens(err))
			client.Close()
		}
		require.False(s, s.readItem("card0").GetExists())
	})
}

// startPartialCommit sends the headers of a Commit with a body of bodyBytes, and returns the connection.
func startPartialCommit(s *testServer, extraHeaders string, bodyBytes int) net.Conn {
	s.Helper()
	connection, err := net.Dial("tcp", strings.TrimPrefix(s.clientOptions.URL, "http://"))
	require.NoError(s, err)
	s.Cleanup(func() { connection.Close() })
	require.NoError(s, connection.SetDeadline(time.Now().Add(transferTimeout/2)))
	_, err = fmt.Fprintf(connection, "POST /jubilee.v1.TransactionService/Commit HTTP/1.1\r\nHost: test\r\n"+
		"Content-Type: application/json\r\nContent-Length: %d\r\n%s\r\n", bodyBytes, extraHeaders)
	require.NoError(s, err)
	return connection
}

func readStatusCode(t *testing.T, reader *bufio.Reader) int {
	t.Helper()
	response, err := http.ReadResponse(reader, nil)
	require.NoError(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestMissingAPITokenIsRefusedBeforeTheBody(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	for _, header := range []string{"", "Authorization: Bearer \r\n", "Authorization: Basic " + testAPIToken + "\r\n"} {
		require.Equal(t, http.StatusUnauthorized, readStatusCode(t, bufio.NewReader(startPartialCommit(s, header, 100))))
	}
}

// occupyBudget leaves only freeCost of the budget, as calls in progress would, until release is called. It first
// waits until only streamCount streams hold a share, so it also detects a leak.
func occupyBudget(s *testServer, streamCount, freeCost int64) (release func()) {
	s.Helper()
	limit := s.server.admission.budget
	expectedCost := streamCount * limit.minCost
	require.Eventually(s, func() bool { return limit.used.CompareAndSwap(expectedCost, limit.capacity-freeCost) }, 30*time.Second, time.Millisecond)
	return func() { limit.used.Add(expectedCost + freeCost - limit.capacity) }
}

func TestOverloadIsRetryableAndExecutesNothing(t *testing.T) {
	const maxCalls, maxBytes = 1024, 1 << 20
	runOnBothProtocols(t, Options{MaxCalls: maxCalls, MaxBufferedBytes: maxBytes}, func(s *testServer) {
		require.NoError(s, commitWrites(s, s.client, newPuts("large", 2, maxBytes)...), "one call may exceed the byte limit")

		release := occupyBudget(s, 0, 0)
		s.requireError(commitWrites(s, s.client, newPuts("refused", 1, 1)...), connect.CodeResourceExhausted, "1024 calls")
		release()

		release = occupyBudget(s, 0, 4*maxBytes/maxCalls)
		s.requireError(commitWrites(s, s.client, newPuts("refused", 1, maxBytes/2)...), connect.CodeResourceExhausted, fmt.Sprint(maxBytes))
		_, err := s.callRead(`{"keys": [{"key": "large0"}]}`)
		s.requireError(err, connect.CodeResourceExhausted, fmt.Sprint(maxBytes))
		require.False(s, s.readItem("refused0").GetExists())
		release()
		occupyBudget(s, 0, 0)
	})
}

func TestDecodedElementsCountTowardTheByteLimit(t *testing.T) {
	const maxBytes, writeCount = 1 << 20, 4000
	runOnBothProtocols(t, Options{MaxBufferedBytes: maxBytes}, func(s *testServer) {
		body := `{"writes": [` + strings.Repeat(`{"key": "k", "delete": {}},`, writeCount-1) + `{"key": "k", "delete": {}}]}`
		require.Less(s, len(body), maxBytes/4)
		release := occupyBudget(s, 0, maxBytes/2)
		_, err := s.callCommit(newTransactionID(), body)
		s.requireError(err, connect.CodeResourceExhausted, fmt.Sprint(maxBytes))
		release()
		s.mustCommit(body)
	})
}

func TestStalledCompressedUploadsReserveOnlyTheirBytes(t *testing.T) {
	t.Parallel()
	const uploadCount, uploadBytes = 8, 40_000
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	for range uploadCount {
		connection := startPartialCommit(s, "Content-Encoding: gzip\r\nAuthorization: Bearer "+testAPIToken+"\r\n", 2*uploadBytes)
		_, err := connection.Write(make([]byte, uploadBytes))
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool { return s.server.admission.budget.used.Load() == uploadCount*uploadBytes }, 30*time.Second, time.Millisecond)
	s.mustCommit(incrementViews)
}

func TestContentLengthBeyondDiscardLimitIsRefusedBeforeTheBody(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{})
	connection := startPartialCommit(s, "Authorization: Bearer "+testAPIToken+"\r\n", maxDiscardedBytes+1)
	require.Equal(t, http.StatusBadRequest, readStatusCode(t, bufio.NewReader(connection)))
}

func TestTimeoutLeavesTimeForTheReply(t *testing.T) {
	getDeadline := func(ctx context.Context) (deadline time.Time) {
		ctx, cancel := applyTimeout(ctx, time.Hour)
		defer cancel()
		deadline, _ = ctx.Deadline()
		return deadline
	}
	require.WithinDuration(t, time.Now().Add(time.Hour), getDeadline(t.Context()), time.Minute)
	for callerTimeout, expectedTimeout := range map[time.Duration]time.Duration{30 * time.Second: 30 * time.Second, time.Hour: maxCallTimeout} {
		callerDeadline := time.Now().Add(callerTimeout)
		ctx, cancel := context.WithDeadline(t.Context(), callerDeadline)
		defer cancel()
		require.True(t, getDeadline(ctx).Before(callerDeadline))
		require.WithinDuration(t, time.Now().Add(expectedTimeout), getDeadline(ctx), 10*time.Second)
	}
}

func TestShutdownCompletesCallsInProgress(t *testing.T) {
	t.Parallel()
	s := startTestServer(t, apiclient.ClientOptions{}, Options{ShutdownTimeout: time.Minute})
	for path, expected := range map[string]string{"/livez": "ok\n", "/readyz?verbose": "cluster: ok\nshutdown: ok\n"} {
		response, err := http.Get(s.clientOptions.URL + path)
		require.NoError(t, err)
		actual, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.Equal(t, expected, string(actual))
	}
	body := `{"transactionId": "` + newTransactionID() + `", ` + incrementViews[1:]
	connection := startPartialCommit(s, "Expect: 100-continue\r\nAuthorization: Bearer "+testAPIToken+"\r\n", len(body))
	reader := bufio.NewReader(connection)
	require.Equal(t, http.StatusContinue, readStatusCode(t, reader))

	go s.stop()
	require.Eventually(t, func() bool {
		_, err := s.callRead(`{"keys": [{"key": "card"}]}`)
		return err != nil
	}, 30*time.Second, 10*time.Millisecond)
	_, err := io.WriteString(connection, body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, readStatusCode(t, reader))
}

// externalListener reports an address off loopback without binding one.
type externalListener struct{ net.Listener }

func (externalListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 7400} }
func (externalListener) Close() error   { return nil }

func TestServerRefusesUnsafeOptions(t *testing.T) {
	_, err := NewServer(nil, Options{})
	require.ErrorContains(t, err, "APIToken")
	server, err := NewServer(nil, Options{APITokens: credentials.NewFixedSecrets(testAPIToken)})
	require.NoError(t, err)
	require.ErrorContains(t, server.Serve(t.Context(), externalListener{}), "requires TLS")
}

func TestBothProtocolsWorkOverTLS(t *testing.T) {
	t.Parallel()
	path, err := credentials.InitializeCluster(t.TempDir(), topology.NewConfig(1, time.Minute, []string{"a:1", "b:1", "c:1"}, nil))
	require.NoError(t, err)
	config, err := topology.Load(path)
	require.NoError(t, err)
	certificate, err := credentials.Load(config, credentials.Identity{Role: credentials.RoleCoordinator})
	require.NoError(t, err)
	clientOptions, err := apiclient.LoadClientOptions(config, topology.Node{Address: "127.0.0.1:1", ListenAddress: ":1"})
	require.NoError(t, err)
	require.Equal(t, "https://127.0.0.1:1", clientOptions.URL)
	for _, clientOptions.UseJSON = range []bool{false, true} {
		s := startTestServer(t, clientOptions, Options{Certificate: certificate})
		s.mustCommit(incrementViews)
		s.client.Close()
		s.useNativeClient()
		requireConcurrentCalls(s)

		plaintext := apiclient.NewClient(apiclient.ClientOptions{URL: strings.Replace(s.clientOptions.URL, "https", "http", 1), APIToken: testAPIToken, UseJSON: clientOptions.UseJSON})
		_, err := plaintext.Read(t.Context(), connect.NewRequest(&jubileev1.ReadRequest{Keys: []*jubileev1.KeySelector{{Key: "card"}}}))
		require.Error(t, err)
	}
}
