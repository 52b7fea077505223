package httpserver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/base/workerpool"
)

const (
	testTimeout           = time.Minute
	testMaxDiscardedBytes = 16 << 20
)

// testServer has the paths of newHandlers.
type testServer struct {
	*testing.T
	address string
	// started receives the context of each request to /wait, which ends when released is closed.
	started  chan context.Context
	released chan struct{}
	// stop returns when Serve has.
	stop func()
}

func (s *testServer) newHandlers() map[string]http.Handler {
	return map[string]http.Handler{
		"/echo": http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, err := io.ReadAll(request.Body)
			if err != nil {
				writer.WriteHeader(http.StatusBadRequest)
				return
			}
			writer.Header()["Echo"] = request.Header["Echo"]
			_, _ = writer.Write(body)
		}),
		"/trailer": http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Invalid", "a\r\nb: c")
			writer.(http.Flusher).Flush()
			writer.Header().Set(http.TrailerPrefix+"Result", "ok")
		}),
		"/wait": http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if request.URL.RawQuery == "read" {
				_, _ = io.Copy(io.Discard, request.Body)
			}
			s.started <- request.Context()
			select {
			case <-s.released:
			case <-request.Context().Done():
			}
		}),
		"/text": http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			_, _ = io.WriteString(writer, "a reply of several bytes")
		}),
		"/panic":  http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("test") }),
		"/refuse": RecordReply(func(writer http.ResponseWriter) { http.Error(writer, "refused", http.StatusTooManyRequests) }),
	}
}

func startServer(t *testing.T, changeOptions ...func(*Server)) *testServer {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &testServer{T: t, address: listener.Addr().String(), started: make(chan context.Context, maxStreamCount), released: make(chan struct{})}
	ctx, cancel := context.WithCancel(context.Background())
	handlers := s.newHandlers()
	server := &Server{
		SelectHandler: func(path, _ string) http.Handler { return cmp.Or(handlers[path], http.NotFoundHandler()) }, Workers: workerpool.New(ctx.Done()), Logger: slog.New(slog.DiscardHandler),
		IsAuthenticated: func(string) bool { return true },
		StallPolicy:     StallPolicy{Timeout: time.Hour},
		TransferTimeout: time.Hour, IdleTimeout: time.Hour, ShutdownTimeout: time.Hour, MaxDiscardedBytes: testMaxDiscardedBytes,
	}
	for _, change := range changeOptions {
		change(server)
	}
	result := make(chan error)
	go func() { result <- server.Serve(ctx, listener) }()
	s.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(t, <-result)
		require.Zero(t, server.connectionCount.Load())
	})
	t.Cleanup(s.stop)
	return s
}

func (s *testServer) dialServer() net.Conn {
	socket, err := net.Dial("tcp", s.address)
	require.NoError(s, err)
	s.Cleanup(func() { socket.Close() })
	require.NoError(s, socket.SetDeadline(time.Now().Add(testTimeout)))
	return socket
}

// testClient is a client of net/http.
type testClient struct {
	*testServer
	client *http.Client
}

func runOnBothProtocols(t *testing.T, test func(c testClient), changeOptions ...func(*Server)) {
	t.Parallel()
	for name, isHTTP2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2": true} {
		t.Run(name, func(t *testing.T) {
			transport := &http.Transport{Protocols: &http.Protocols{}, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 20_000}}
			transport.Protocols.SetHTTP1(!isHTTP2)
			transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
			test(testClient{startServer(t, changeOptions...), &http.Client{Transport: transport, Timeout: testTimeout}})
		})
	}
}

type testReply struct {
	status          int
	header, trailer http.Header
	body            []byte
}

func (c testClient) sendRequest(method, path string, header http.Header, body io.Reader) (testReply, error) {
	request, err := http.NewRequest(method, "http://"+c.address+path, body)
	if err != nil {
		return testReply{}, err
	}
	request.Header = header
	response, err := c.client.Do(request)
	if err != nil {
		return testReply{}, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return testReply{response.StatusCode, response.Header, response.Trailer, content}, err
}

func (c testClient) mustPost(path string, body []byte) testReply {
	c.Helper()
	reply, err := c.sendRequest(http.MethodPost, path, nil, bytes.NewReader(body))
	require.NoError(c, err)
	return reply
}

func TestConcurrentBodiesOfAllSizesArriveIntact(t *testing.T) {
	runOnBothProtocols(t, func(c testClient) {
		var calls errgroup.Group
		for index, size := range []int{0, 1, 5, maxFrameBytes + 1, maxBufferedReplyBytes, maxBufferedReplyBytes + 1, 1 << 20, 2 * connectionWindowBytes, 2 * maxStreamWindowBytes} {
			expected := make([]byte, size)
			_, _ = rand.Read(expected)
			body := io.Reader(bytes.NewReader(expected))
			if index%2 == 0 {
				body = io.MultiReader(body) // Its length is unknown.
			}
			calls.Go(func() error {
				longValue := strings.Repeat("~", 2*maxFrameBytes)
				reply, err := c.sendRequest(http.MethodPost, "/echo", http.Header{"Echo": {longValue}}, body)
				if err == nil && (!bytes.Equal(expected, reply.body) || reply.header.Get("Echo") != longValue) {
					c.Errorf("the echo of %d bytes differs, and has %d", size, len(reply.body))
				}
				return err
			})
		}
		require.NoError(c, calls.Wait())
	})
}

func TestRefusedBodiesLeaveTheConnectionUsable(t *testing.T) {
	runOnBothProtocols(t, func(c testClient) {
		for _, size := range []int{0, 10, 10, maxStreamWindowBytes + 1, maxStreamWindowBytes + 1, 10} {
			reply := c.mustPost("/refuse", make([]byte, size))
			require.Equal(c, http.StatusTooManyRequests, reply.status)
			require.Equal(c, "refused\n", string(reply.body))
		}
		require.Len(c, c.mustPost("/echo", make([]byte, connectionWindowBytes)).body, connectionWindowBytes)
	})
}

func TestUnreadBodiesDelayNoOtherRequest(t *testing.T) {
	runOnBothProtocols(t, func(c testClient) {
		var calls errgroup.Group
		for range 2 * connectionWindowBytes / minStreamWindowBytes {
			calls.Go(func() error {
				_, err := c.sendRequest(http.MethodPost, "/wait", nil, bytes.NewReader(make([]byte, 2*minStreamWindowBytes)))
				return err
			})
			<-c.started
		}
		require.Len(c, c.mustPost("/echo", make([]byte, 1<<20)).body, 1<<20)
		close(c.released)
		require.NoError(c, calls.Wait())
	})
}

func TestTrailerIsSentAndInvalidFieldIsNot(t *testing.T) {
	runOnBothProtocols(t, func(c testClient) {
		reply := c.mustPost("/trailer", nil)
		require.Equal(c, http.Header{"Result": {"ok"}}, reply.trailer)
		require.NotContains(c, reply.header, "B")
	})
}

func TestReplyToHeadHasNoBody(t *testing.T) {
	runOnBothProtocols(t, func(c testClient) {
		reply, err := c.sendRequest(http.MethodHead, "/refuse", nil, nil)
		require.NoError(c, err)
		require.Empty(c, reply.body)
		require.Equal(c, "a", string(c.mustPost("/echo", []byte("a")).body))
	})
}

func TestPanicFailsOnlyItsRequest(t *testing.T) {
	runOnBothProtocols(t, func(c testClient) {
		_, err := c.sendRequest(http.MethodPost, "/panic", nil, nil)
		require.Error(c, err)
		require.Equal(c, http.StatusOK, c.mustPost("/echo", nil).status)
	})
}

// shutDownDuringRequest returns the error of a request to /wait. endRequest runs once the listener is closed.
func (c testClient) shutDownDuringRequest(endRequest func()) error {
	var request errgroup.Group
	request.Go(func() error {
		_, err := c.sendRequest(http.MethodPost, "/wait", nil, nil)
		return err
	})
	<-c.started
	c.mustPost("/echo", nil) // Neither an idle connection nor a new one delays the shutdown.
	c.dialServer()
	go c.stop()
	require.Eventually(c, func() bool {
		_, err := c.sendRequest(http.MethodPost, "/echo", nil, nil)
		return err != nil
	}, testTimeout, time.Millisecond)
	endRequest()
	c.stop()
	return request.Wait()
}

func TestShutdownCompletesRequestsInProgress(t *testing.T) {
	runOnBothProtocols(t, func(c testClient) { require.NoError(c, c.shutDownDuringRequest(func() { close(c.released) })) })
}

func TestShutdownTimeoutCancelsRequests(t *testing.T) {
	runOnBothProtocols(t, func(c testClient) { _ = c.shutDownDuringRequest(func() {}) }, // Serve returns only after the handler.
		func(s *Server) { s.ShutdownTimeout = time.Millisecond })
}

func TestClosedConnectionCancelsItsRequest(t *testing.T) {
	runOnBothProtocols(t, func(c testClient) {
		for _, body := range []string{"", "a"} {
			ctx, closeConnection := context.WithCancel(c.Context())
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.address+"/wait?read", strings.NewReader(body))
			require.NoError(c, err)
			var call errgroup.Group
			call.Go(func() error {
				_, err := c.client.Do(request) //nolint:bodyclose // It gets no reply.
				return err
			})
			started := <-c.started
			closeConnection()
			require.ErrorIs(c, call.Wait(), context.Canceled)
			require.Eventually(c, func() bool { return started.Err() != nil }, testTimeout, time.Millisecond)
		}
	})
}
