package coordinator

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/server/coordinator/apiwire"
	"jubilee.example/jubilee/internal/verify/apiclient"
)

// proxyFault replaces the reply of a call that the coordinator has executed.
type proxyFault func(writer http.ResponseWriter, connection *net.TCPConn, reply *http.Response, body []byte)

func listProxyFaults() map[string]proxyFault {
	sendHalf := func(writer http.ResponseWriter, _ *net.TCPConn, reply *http.Response, body []byte) {
		writer.Header().Set("Content-Type", reply.Header.Get("Content-Type"))
		_, _ = writer.Write(body[:len(body)/2])
		writer.(http.Flusher).Flush()
	}
	resetConnection := func(_ http.ResponseWriter, connection *net.TCPConn, _ *http.Response, _ []byte) {
		_, _ = connection.SetLinger(0), connection.Close()
	}
	faults := map[string]proxyFault{
		"connection reset": resetConnection,
		"stream reset":     func(http.ResponseWriter, *net.TCPConn, *http.Response, []byte) { panic(http.ErrAbortHandler) },
		"truncated reply":  sendHalf,
		"connection reset during the reply": func(writer http.ResponseWriter, connection *net.TCPConn, reply *http.Response, body []byte) {
			sendHalf(writer, connection, reply, body)
			resetConnection(writer, connection, reply, body)
		},
	}
	for _, status := range []int{400, 401, 409, 412, 429, 502, 504} {
		faults[fmt.Sprint("HTTP ", status)] = func(writer http.ResponseWriter, _ *net.TCPConn, _ *http.Response, _ []byte) {
			writer.WriteHeader(status)
		}
	}
	for code := connect.CodeCanceled; code <= connect.CodeUnauthenticated; code++ {
		faults[code.String()] = func(writer http.ResponseWriter, _ *net.TCPConn, reply *http.Response, _ []byte) {
			_ = connect.NewErrorWriter().Write(writer, reply.Request, connect.NewError(code, io.ErrUnexpectedEOF))
		}
	}
	return faults
}

// startFaultyProxy returns the URL of a proxy that forwards each call to s, and then applies fault.
func startFaultyProxy(s *testServer, fault *atomic.Value) string {
	transport := &http.Transport{Protocols: &http.Protocols{}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	type proxyConnectionKey struct{}
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		forwarded := request.Clone(request.Context())
		forwarded.RequestURI, forwarded.URL.Scheme, forwarded.URL.Host = "", "http", strings.TrimPrefix(s.clientOptions.URL, "http://")
		reply, err := transport.RoundTrip(forwarded)
		if err != nil {
			s.Errorf("forward the call: %v", err)
			return
		}
		defer reply.Body.Close()
		body, _ := io.ReadAll(reply.Body) // The test checks that the call was executed.
		fault.Load().(proxyFault)(writer, request.Context().Value(proxyConnectionKey{}).(*net.TCPConn), reply, body)
	}))
	proxy.Config.Protocols = &http.Protocols{}
	proxy.Config.Protocols.SetHTTP1(true)
	proxy.Config.Protocols.SetUnencryptedHTTP2(true)
	proxy.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, proxyConnectionKey{}, connection)
	}
	proxy.Start()
	s.Cleanup(transport.CloseIdleConnections)
	s.Cleanup(proxy.Close)
	return proxy.URL
}

func TestNoProxyFailureStatesAnOutcome(t *testing.T) {
	t.Parallel()
	s, expectedCount := startTestServer(t, apiclient.ClientOptions{}, Options{}), 0
	var currentFault atomic.Value
	options := apiclient.ClientOptions{URL: startFaultyProxy(s, &currentFault), APIToken: testAPIToken}
	for clientName, newClient := range map[string]func() (*apiclient.Client, error){
		"grpc-go":  func() (*apiclient.Client, error) { return apiclient.NewNativeClient(options) },
		"grpc":     func() (*apiclient.Client, error) { return apiclient.NewClient(options), nil },
		"grpc-web": func() (*apiclient.Client, error) { return apiclient.NewClient(options, connect.WithGRPCWeb()), nil },
		"json": func() (*apiclient.Client, error) {
			return apiclient.NewClient(apiclient.ClientOptions{URL: options.URL, APIToken: testAPIToken, UseJSON: true}), nil
		},
	} {
		for faultName, fault := range listProxyFaults() {
			currentFault.Store(fault)
			client, err := newClient()
			require.NoError(t, err)
			id := newTransactionID()
			_, err = client.Commit(t.Context(), s.newCommit(id, incrementViews))
			client.Close()
			require.Error(t, err, "%s, %s", clientName, faultName)
			require.Nil(t, apiwire.FindDetail[*jubileev1.Rejection](err), "%s, %s", clientName, faultName)
			require.Equal(t, jubileev1.Outcome_OUTCOME_COMMITTED, s.getOutcome(id).GetOutcome(), "%s, %s: %v", clientName, faultName, err)
			_, err = s.callCommit(id, incrementViews)
			require.NoError(t, err)
			expectedCount++
		}
	}
	require.EqualValues(t, expectedCount, s.readItem("card").GetCounters()["views"])
}
