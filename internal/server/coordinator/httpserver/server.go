// Package httpserver serves http.Handlers over HTTP/1.1 and HTTP/2, and can refuse a request for a small share of the CPU
// time of a call. net/http cannot: it starts goroutines for every request, and visits every open stream for each frame that
// it writes. The parsers are those of net/http and golang.org/x/net/http2. journal/flow-control.md has the measurements.
package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/time/rate"

	"jubilee.example/jubilee/internal/base/filelimit"
	"jubilee.example/jubilee/internal/base/workerpool"
)

const (
	maxHeaderBytes = 64 << 10
	// headerTimeout bounds the TLS handshake, and the transfer of an HTTP/1.1 request header.
	headerTimeout = 10 * time.Second
	// lingerTimeout is how long input is discarded after the last reply. Closing a socket with unread input resets
	// the connection, which can destroy that reply.
	lingerTimeout    = 500 * time.Millisecond
	acceptRetryDelay = 50 * time.Millisecond
)

// Server must not be changed after Serve is called. Only TLSConfig is optional.
type Server struct {
	// SelectHandler runs on the goroutine that reads the connection, so it must not block. The Server calls the
	// result exactly once, unless it is a *FixedReply. path has no query, and is not unescaped.
	SelectHandler func(path, contentType string) http.Handler
	// Workers runs the handlers of HTTP/2 requests.
	Workers   *workerpool.Pool
	TLSConfig *tls.Config
	// TransferTimeout bounds the transfer of a request body, and that of a reply. IdleTimeout ends a connection without input.
	TransferTimeout, IdleTimeout time.Duration
	// ShutdownTimeout bounds the wait for requests in progress.
	ShutdownTimeout time.Duration
	// MaxDiscardedBytes bounds what is read of an HTTP/1.1 body that its handler left unread. A client that sends
	// the whole body before it reads would otherwise see a connection reset in place of the reply.
	MaxDiscardedBytes int64
	Logger            *slog.Logger

	connectionCount atomic.Int64
	logLimiter      rate.Sometimes
}

// Serve serves a TCP listener until ctx ends or listener is closed. It then completes the requests in progress.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	s.logLimiter.Interval = time.Second
	if s.TLSConfig != nil {
		s.TLSConfig.NextProtos = []string{http2.NextProtoTLS, "http/1.1"}
	}
	shutdown, beginShutdown := context.WithCancel(ctx)
	defer beginShutdown()
	context.AfterFunc(shutdown, func() { listener.Close() })
	lifetime, closeConnections := context.WithCancel(context.Background())
	defer closeConnections()
	var connections sync.WaitGroup
	err := s.acceptConnections(listener, func(socket net.Conn) {
		connections.Go(func() { s.serveConnection(lifetime, shutdown, socket) })
	})
	if ctx.Err() != nil {
		err = nil
	}
	beginShutdown()
	defer time.AfterFunc(s.ShutdownTimeout, func() {
		s.Logger.Warn("closing connections with calls in progress", "connection_count", s.connectionCount.Load())
		closeConnections()
	}).Stop()
	connections.Wait()
	return err
}

// acceptConnections keeps file descriptors free for the other connections of the process.
func (s *Server) acceptConnections(listener net.Listener, startConnection func(net.Conn)) error {
	for {
		socket, err := listener.Accept()
		switch maxCount := filelimit.GetMaxConnections(); {
		case errors.Is(err, net.ErrClosed):
			return err
		case err != nil:
			s.logWarning("accepting a connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		case s.connectionCount.Load() >= int64(maxCount):
			socket.Close()
			s.logWarning("connection refused; raise the limit on open files", "max_connections", maxCount)
		default:
			s.connectionCount.Add(1)
			startConnection(socket)
		}
	}
}

func (s *Server) logWarning(message string, attributes ...any) {
	s.logLimiter.Do(func() { s.Logger.Warn(message, attributes...) })
}

// connection is the state that both protocols use.
type connection struct {
	server *Server
	// socket is tcpSocket, or the TLS connection over it.
	socket, tcpSocket net.Conn
	// input reads socket through inputLimit, which bounds an HTTP/1.1 header.
	input      *bufio.Reader
	inputLimit io.LimitedReader
	// lifetime ends when the connection is closed, and shutdown when the Server stops accepting requests.
	lifetime, shutdown context.Context
}

func (s *Server) serveConnection(lifetime, shutdown context.Context, socket net.Conn) {
	defer s.connectionCount.Add(-1)
	lifetime, closeConnection := context.WithCancel(lifetime)
	defer closeConnection()
	context.AfterFunc(lifetime, func() { socket.Close() })
	c := &connection{server: s, socket: socket, tcpSocket: socket, lifetime: lifetime, shutdown: shutdown}
	if s.TLSConfig != nil {
		c.socket = tls.Server(socket, s.TLSConfig)
	}
	c.inputLimit = io.LimitedReader{R: c.socket, N: math.MaxInt64}
	c.input = bufio.NewReader(&c.inputLimit)
	_ = c.socket.SetDeadline(time.Now().Add(headerTimeout)) // If a deadline cannot be set, reads and writes fail too.
	stopWatching := context.AfterFunc(shutdown, closeConnection)
	prefix, err := c.input.Peek(len("PRI "))
	_, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	switch {
	case !stopWatching(), errors.Is(err, io.EOF):
	case isPlaintext:
		_, _ = io.WriteString(socket, "HTTP/1.0 400 Bad Request\r\n\r\nthis port requires TLS: use an https URL\n")
	case err != nil && s.TLSConfig != nil:
		s.logWarning("TLS connection failed before its first request", "remote_address", socket.RemoteAddr().String(), "error", err)
	case err != nil:
	case serveVariant(c, string(prefix) == "PRI "):
	case string(prefix) == http2.ClientPreface[:len(prefix)]:
		serveHTTP2(c)
	default:
		serveHTTP1(c)
	}
}

// closeOutput makes reads fail after lingerTimeout.
func (c *connection) closeOutput() {
	_ = c.socket.(interface{ CloseWrite() error }).CloseWrite() // The peer may have closed the connection.
	time.AfterFunc(lingerTimeout, func() { c.tcpSocket.Close() })
}

// runHandler sends the reply of handler through sender, and reports whether it is complete.
func (c *connection) runHandler(handler http.Handler, request *http.Request, sender replySender) (isComplete bool) {
	defer func() {
		if cause := recover(); cause != nil {
			c.server.Logger.Error("handler panicked", "path", request.URL.Path, "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	writer := &replyWriter{replySender: sender, header: http.Header{}, status: http.StatusOK, omitsBody: request.Method == http.MethodHead}
	handler.ServeHTTP(writer, request)
	return writer.finishReply() == nil
}
