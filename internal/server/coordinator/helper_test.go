package coordinator

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/jubileetest"
)

const testAPIToken = "test-api-token-0123456789"

// testServer is a coordinator in front of an in-memory cluster, with a client of one protocol.
type testServer struct {
	*testing.T
	cluster       *jubileetest.Cluster
	server        *Server
	clientOptions apiclient.ClientOptions
	client        *apiclient.Client
	stop          func()
}

func startTestServer(t *testing.T, clientOptions apiclient.ClientOptions, options Options) *testServer {
	t.Helper()
	cluster, err := jubileetest.StartCluster(jubileetest.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	options.APITokens, options.DefaultTimeout = cmp.Or(options.APITokens, credentials.NewFixedSecrets(testAPIToken)), cmp.Or(options.DefaultTimeout, maxCallTimeout)
	server, err := NewServer(cluster.Client, options)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	serveResult := make(chan error)
	go func() { serveResult <- server.Serve(ctx, listener) }()

	clientOptions.APIToken, clientOptions.URL = testAPIToken, "http://"+listener.Addr().String()
	if options.Certificate != nil {
		clientOptions.URL = "https://" + listener.Addr().String()
	}
	s := &testServer{T: t, cluster: cluster, server: server, clientOptions: clientOptions, client: apiclient.NewClient(clientOptions)}
	s.stop = sync.OnceFunc(func() {
		s.client.Close()
		http.DefaultClient.CloseIdleConnections()
		cancel()
		require.NoError(t, <-serveResult)
	})
	t.Cleanup(s.stop)
	return s
}

// runOnBothProtocols runs test with a new server over gRPC, and with another over JSON.
func runOnBothProtocols(t *testing.T, options Options, test func(s *testServer)) {
	runWithClients(t, map[string]apiclient.ClientOptions{"grpc": {}, "json": {UseJSON: true}}, options, test)
}

// runOnAllProtocols is runOnBothProtocols, and also runs test over the method Execute.
func runOnAllProtocols(t *testing.T, options Options, test func(s *testServer)) {
	runWithClients(t, map[string]apiclient.ClientOptions{"grpc": {}, "json": {UseJSON: true}, "stream": {UseStream: true}}, options, test)
}

func runWithClients(t *testing.T, clients map[string]apiclient.ClientOptions, options Options, test func(s *testServer)) {
	t.Parallel()
	for name, clientOptions := range clients {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(startTestServer(t, clientOptions, options))
		})
	}
}

func newTransactionID() string { return uuid.Must(uuid.NewV7()).String() }

func parseMessage[T any, P interface {
	*T
	proto.Message
}](s *testServer, text string) P {
	s.Helper()
	message := P(new(T))
	require.NoError(s, apiwire.DecodeJSON([]byte(text), message))
	return message
}

func (s *testServer) callRead(requestJSON string) (*connect.Response[jubileev1.ReadResponse], error) {
	s.Helper()
	return s.client.Read(s.Context(), connect.NewRequest(parseMessage[jubileev1.ReadRequest](s, requestJSON)))
}

func (s *testServer) readItem(key string) *jubileev1.Item {
	s.Helper()
	response, err := s.callRead(`{"keys": [{"key": "` + key + `"}]}`)
	require.NoError(s, err)
	return response.Msg.GetItems()[0]
}

// newCommit parses a commit request and gives it the transaction ID id.
func (s *testServer) newCommit(id, requestJSON string) *connect.Request[jubileev1.CommitRequest] {
	s.Helper()
	request := parseMessage[jubileev1.CommitRequest](s, requestJSON)
	request.TransactionId = id
	return connect.NewRequest(request)
}

func (s *testServer) callCommit(id, requestJSON string) (*connect.Response[jubileev1.CommitResponse], error) {
	s.Helper()
	return s.client.Commit(s.Context(), s.newCommit(id, requestJSON))
}

func (s *testServer) mustCommit(requestJSON string) *jubileev1.CommitResponse {
	s.Helper()
	response, err := s.callCommit(newTransactionID(), requestJSON)
	require.NoError(s, err)
	require.NotEmpty(s, response.Msg.GetSessionToken())
	if !s.clientOptions.UseStream {
		require.Equal(s, response.Msg.GetSessionToken(), response.Header().Get(apiwire.SessionTokenHeader))
	}
	return response.Msg
}

func (s *testServer) callSettle(id string) *jubileev1.SettleResponse {
	s.Helper()
	response, err := s.client.Settle(s.Context(), connect.NewRequest(&jubileev1.SettleRequest{TransactionId: id}))
	require.NoError(s, err)
	return response.Msg
}

func (s *testServer) getOutcome(id string) *jubileev1.GetOutcomeResponse {
	s.Helper()
	response, err := s.client.GetOutcome(s.Context(), connect.NewRequest(&jubileev1.GetOutcomeRequest{TransactionId: id}))
	require.NoError(s, err)
	return response.Msg
}

// requireError checks that the server sent an error with code, whose message has every fragment.
func (s *testServer) requireError(err error, code connect.Code, fragments ...string) {
	s.Helper()
	var apiError *connect.Error
	require.ErrorAs(s, err, &apiError)
	require.Equal(s, code.String(), apiError.Code().String(), "%.300s", apiError.Message())
	require.True(s, connect.IsWireError(err), "the client generated the error: %v", err)
	if rejection := apiwire.FindDetail[*jubileev1.Rejection](err); code == connect.CodeUnavailable {
		require.Nil(s, rejection)
	} else {
		require.Equal(s, code.String(), rejection.GetCode())
		require.Equal(s, code == connect.CodeFailedPrecondition || code == connect.CodeAborted || code == connect.CodeAlreadyExists, rejection.GetIsFinal())
	}
	for _, fragment := range fragments {
		require.Contains(s, apiError.Message(), fragment)
	}
}

// getSessionTokens returns the values of the session token header of an error from the server.
func getSessionTokens(err error) []string {
	apiError, _ := errors.AsType[*connect.Error](err)
	return apiError.Meta().Values(apiwire.SessionTokenHeader)
}

func (s *testServer) requireDetail(err error, expected proto.Message) {
	s.Helper()
	var apiError *connect.Error
	require.ErrorAs(s, err, &apiError)
	require.NotEmpty(s, apiError.Details()) // Rejection follows, so the index 0 stays valid.
	actual, err := apiError.Details()[0].Value()
	require.NoError(s, err)
	require.True(s, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
}

// postJSON sends body as curl would, and returns the status code and the decoded reply.
func (s *testServer) postJSON(method, contentType string, body io.Reader) (int, map[string]any) {
	s.Helper()
	request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, s.clientOptions.URL+"/jubilee.v1.TransactionService/"+method, body)
	require.NoError(s, err)
	request.Header.Set("Authorization", "Bearer "+testAPIToken)
	request.Header.Set("Content-Type", contentType)
	response, err := http.DefaultClient.Do(request)
	require.NoError(s, err)
	defer response.Body.Close()
	var reply map[string]any
	require.NoError(s, json.NewDecoder(response.Body).Decode(&reply))
	return response.StatusCode, reply
}

// findKeyOnShard returns a key that begins with prefix and whose shard satisfies isSuitable.
func (s *testServer) findKeyOnShard(prefix string, isSuitable func(shard int) bool) string {
	for length := 0; ; length++ {
		if key := prefix + strings.Repeat("x", length); isSuitable(s.cluster.GetKeyShard(key)) {
			return key
		}
	}
}
