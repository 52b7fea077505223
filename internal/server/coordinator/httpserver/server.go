// Package httpserver serves http.Handlers on one port. net/http does TLS and HTTP/1.1. HTTP/2 has its own connection loop over
// the parsers of golang.org/x/net/http2, because a refusal must take a small share of the CPU time of a call, and the
// servers of the libraries start goroutines for every request. journal/http-serving.md has the measurements.
package httpserver

import (
	"context"
	"crypto/tls"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"jubilee.example/jubilee/internal/base/anonymous"
	"jubilee.example/jubilee/internal/base/filelimit"
	"jubilee.example/jubilee/internal/base/workerpool"
)

const (
	maxHeaderBytes = 64 << 10
	// headerTimeout bounds the TLS handshake, the HTTP/2 preface and an HTTP/1.1 request header.
	headerTimeout = 10 * time.Second
	// lingerTimeout is how long input is discarded after the last reply. Closing a socket with unread input resets
	// the connection, which can destroy that reply.
	lingerTimeout = 500 * time.Millisecond
)

// Server must not be changed after Serve is called. Only TLSConfig, NewHTTP2Context and the functions of the connection age are optional.
type Server struct {
	// SelectHandler runs on the goroutine that reads the connection, so it must not block. The Server calls the
	// result exactly once, unless it is a *FixedReply. path has no query, and is not unescaped.
	SelectHandler func(path, contentType string) http.Handler
	// IsAuthenticated checks the header Authorization of a request, to limit anonymous callers. It must not block.
	IsAuthenticated func(authorization string) bool
	// NewHTTP2Context derives the parent context of the requests of one HTTP/2 connection.
	NewHTTP2Context func(context.Context) context.Context
	// Workers runs the handlers of HTTP/2 requests.
	Workers   *workerpool.Pool
	TLSConfig *tls.Config
	// TransferTimeout bounds the transfer of a request body, and that of a reply. IdleTimeout ends a connection without input.
	TransferTimeout, IdleTimeout time.Duration
	// GetMaxConnectionAge returns the age at which a caller is asked to connect again. Each connection uses 50 to 100% of it.
	GetMaxConnectionAge func() time.Duration
	// GetExpiryPolicy classifies a request. While IsExpiryUrgent is true, each counts as ExpiryAnnounce. Neither may block.
	GetExpiryPolicy func(path, userAgent string) ExpiryPolicy
	IsExpiryUrgent  func() bool
	// StallPolicy applies to replies.
	StallPolicy StallPolicy
	// HandlerTimeout is the longest time that an HTTP/1.1 handler takes apart from its transfers.
	HandlerTimeout time.Duration
	// ShutdownTimeout bounds the wait for requests in progress.
	ShutdownTimeout time.Duration
	// MaxDiscardedBytes bounds what is read of an HTTP/1.1 body that its handler left unread. A client that sends
	// the whole body before it reads would otherwise see a connection reset in place of the reply.
	MaxDiscardedBytes int64
	Logger            *slog.Logger

	// lifetime ends when all connections must close, and shutdown when the Server stops accepting requests.
	lifetime, shutdown context.Context
	connections        sync.WaitGroup
	connectionCount    atomic.Int64
	// unusedConnections maps each connection without a request to the result of its context.AfterFunc.
	unusedConnections sync.Map
	logLimiter        rate.Sometimes

	anonymousLimiter *anonymous.Limiter
	// anonymousSlots maps the TCP socket of each anonymous connection to its *anonymous.Slot.
	anonymousSlots         sync.Map
	sharedAnonymousStreams *semaphore.Weighted
}

// Serve serves a TCP listener until ctx ends or listener is closed. It then completes the requests in progress.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	shutdown, beginShutdown := context.WithCancel(ctx)
	defer beginShutdown()
	lifetime, closeConnections := context.WithCancel(context.Background())
	defer closeConnections()
	s.lifetime, s.shutdown, s.logLimiter.Interval = lifetime, shutdown, time.Second
	s.anonymousLimiter = anonymous.NewLimiter(getMaxAnonymousConnections)
	s.sharedAnonymousStreams = semaphore.NewWeighted(maxSharedAnonymousStreams)
	server := &http.Server{
		Handler: http.HandlerFunc(s.serveHTTP1), ConnState: s.trackConnection, ErrorLog: log.New(errorLog{s}, "", 0),
		BaseContext: func(net.Listener) context.Context { return lifetime },
		ConnContext: func(ctx context.Context, socket net.Conn) context.Context {
			return context.WithValue(context.WithValue(ctx, socketKey{}, socket), ageKey{}, newConnectionAge())
		},
		TLSNextProto: map[string]func(*http.Server, *tls.Conn, http.Handler){
			http2.NextProtoTLS: func(_ *http.Server, socket *tls.Conn, _ http.Handler) { s.serveHTTP2(socket, socket) },
		},
		MaxHeaderBytes: maxHeaderBytes, ReadHeaderTimeout: headerTimeout, IdleTimeout: s.IdleTimeout,
		ReadTimeout: s.TransferTimeout, WriteTimeout: s.HandlerTimeout + 2*s.TransferTimeout,
	}
	if listener = (limitedListener{listener, s}); s.TLSConfig != nil {
		s.TLSConfig.NextProtos = []string{http2.NextProtoTLS, "http/1.1"}
		listener = tls.NewListener(listener, s.TLSConfig)
	}
	context.AfterFunc(shutdown, func() { _ = server.Shutdown(lifetime) }) // connections shows when it is complete.
	err := server.Serve(listener)
	if ctx.Err() != nil {
		err = nil
	}
	beginShutdown()
	defer time.AfterFunc(s.ShutdownTimeout, func() {
		s.Logger.Warn("closing connections with calls in progress", "connection_count", s.connectionCount.Load())
		closeConnections()
		server.Close()
	}).Stop()
	s.connections.Wait()
	return err
}

// trackConnection closes a connection without a request at shutdown, for which net/http would wait 5 s.
func (s *Server) trackConnection(socket net.Conn, state http.ConnState) {
	if state == http.StateNew {
		s.connections.Add(1)
		s.connectionCount.Add(1)
		s.unusedConnections.Store(socket, context.AfterFunc(s.shutdown, func() { socket.Close() }))
		return
	}
	if s.markConnectionUsed(socket); state == http.StateClosed {
		s.releaseConnection(socket)
	}
}

func (s *Server) markConnectionUsed(socket net.Conn) {
	if stopWatching, wasUnused := s.unusedConnections.LoadAndDelete(socket); wasUnused {
		stopWatching.(func() bool)()
	}
}

func (s *Server) releaseConnection(socket net.Conn) {
	s.releaseAnonymousSlot(socket)
	s.connectionCount.Add(-1)
	s.connections.Done()
}

// limitedListener keeps file descriptors free for the other connections of the process.
type limitedListener struct {
	net.Listener
	server *Server
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		maxCount := filelimit.GetMaxConnections()
		if int(l.server.connectionCount.Load())-l.server.anonymousLimiter.GetSlotCount() < maxCount {
			l.server.acquireAnonymousSlot(socket)
			return socket, nil
		}
		socket.Close()
		l.server.logWarning("connection refused; raise the limit on open files", "max_connections", maxCount)
	}
}

func (s *Server) logWarning(message string, attributes ...any) {
	s.logLimiter.Do(func() { s.Logger.Warn(message, attributes...) })
}

// errorLog takes the messages of net/http. It omits the handshakes that end without input, as TCP health checks do.
type errorLog struct{ server *Server }

func (l errorLog) Write(line []byte) (int, error) {
	if text := strings.TrimSpace(string(line)); !strings.HasSuffix(text, ": EOF") {
		l.server.logWarning("connection failed", "error", text)
	}
	return len(line), nil
}
