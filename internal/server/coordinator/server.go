// Package coordinator serves jubilee.v1.TransactionService, over gRPC and HTTP/JSON on one port.
// A coordinator keeps no state between calls: each call is one session of the Go library.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/monitoring"
)

const (
	// maxCallTimeout caps the deadline that a caller may request.
	maxCallTimeout = time.Minute
	// transferTimeout bounds the transfer of one request or reply.
	transferTimeout = time.Minute
	// idleTimeout ends a connection or a stream that carries no call.
	idleTimeout = 10 * time.Minute
)

// Options configures a Server. A zero limit or timeout selects the default.
type Options struct {
	// APITokens holds the bearer tokens, one of which every call must carry. It is required.
	APITokens *credentials.Source[credentials.Secrets]
	// Certificate enables TLS. It is required unless the listener is on loopback.
	Certificate *credentials.Credentials
	// DefaultTimeout bounds a call that has no deadline. Default: 8 s.
	DefaultTimeout time.Duration
	// ShutdownTimeout bounds the wait for calls in progress at shutdown. Default: 10 s.
	ShutdownTimeout time.Duration
	// MaxCalls bounds the calls in progress; further ones get resource_exhausted. Default: 8,192.
	MaxCalls int
	// MaxBufferedBytes bounds the estimated size of the requests and read replies in progress; further
	// ones get resource_exhausted. Default: 256 MiB.
	MaxBufferedBytes int64
	// Logger receives connection errors. Default: no logging.
	Logger *slog.Logger
}

// Server is a coordinator.
type Server struct {
	options   Options
	service   *service
	admission *admissionHandler
}

// NewServer returns a coordinator that executes calls with client.
func NewServer(client *jubilee.Client, options Options) (*Server, error) {
	if options.APITokens == nil {
		return nil, errors.New("coordinator option APITokens is nil")
	}
	options.DefaultTimeout = cmp.Or(options.DefaultTimeout, 8*time.Second)
	options.ShutdownTimeout = cmp.Or(options.ShutdownTimeout, 10*time.Second)
	options.MaxCalls = cmp.Or(options.MaxCalls, 8192)
	options.MaxBufferedBytes = cmp.Or(options.MaxBufferedBytes, 256<<20)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))

	methods := &service{client: client, defaultTimeout: options.DefaultTimeout, shutdown: make(chan struct{}), metrics: newMetrics()}
	methods.workers = &workerPool{tasks: make(chan func()), shutdown: methods.shutdown}
	return &Server{options: options, service: methods, admission: newAdmissionHandler(methods.newHandler(), options, methods.metrics)}, nil
}

// Serve serves calls on a TCP listener until ctx ends. It then closes listener and completes the calls in progress.
// It may be called once.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	if address := listener.Addr().String(); s.options.Certificate == nil && !topology.IsLoopback(address) {
		return fmt.Errorf("listen address %s is not on loopback and requires TLS", address)
	}
	if err := s.admission.gate.startProbing(); err != nil {
		return err
	}
	defer s.admission.gate.probeWriter.Close()
	server := s.newHTTPServer(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	watchContext, stopWatchers := context.WithCancel(ctx)
	defer stopWatchers()
	watchers.Go(func() { s.options.APITokens.Watch(watchContext, s.options.Logger, nil) })
	if certificate := s.options.Certificate; certificate != nil {
		server.TLSConfig = certificate.NewCoordinatorConfig()
		watchers.Go(func() { certificate.Watch(watchContext, s.options.Logger, nil) })
	}
	serveResult := make(chan error, 1)
	go func() {
		if server.TLSConfig != nil {
			serveResult <- server.ServeTLS(callerListener{listener}, "", "")
		} else {
			serveResult <- server.Serve(callerListener{listener})
		}
	}()
	select {
	case err := <-serveResult:
		return err
	case <-ctx.Done():
	}
	close(s.service.shutdown)
	shutdownContext, cancel := context.WithTimeout(context.Background(), s.options.ShutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownContext); err != nil {
		s.options.Logger.Warn("closing connections with calls in progress", "error", err)
	}
	return server.Close()
}

func (s *Server) newHTTPServer(ctx context.Context) *http.Server {
	mux := http.NewServeMux()
	mux.Handle("/"+jubileev1connect.TransactionServiceName+"/", s.admission)
	monitoring.RegisterHealthChecks(mux, func() []monitoring.Check { return []monitoring.Check{{Name: "shutdown", IsOK: ctx.Err() == nil}} })
	s.registerDiscovery(ctx, mux)
	protocols := &http.Protocols{}
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler:           mux,
		ConnContext:       attachConnection,
		ConnState:         newConnectionLimiter(s.options.Logger),
		Protocols:         protocols,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreamsPerConnection, MaxReceiveBufferPerConnection: maxInputBytes, MaxReceiveBufferPerStream: maxInputBytes},
		MaxHeaderBytes:    64 << 10,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       transferTimeout,
		WriteTimeout:      max(maxCallTimeout, s.options.DefaultTimeout) + 2*transferTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelWarn),
	}
}

// maxStreamsPerConnection lets one HTTP/2 connection carry the calls of a busy application server.
const maxStreamsPerConnection = 4096

// limitTimeout shortens a caller's own timeout, so that an error that names the unavailable shard
// arrives before the caller stops waiting.
func limitTimeout(timeout time.Duration) time.Duration {
	const maxReplyMargin = 100 * time.Millisecond
	return min(timeout-min(timeout/10, maxReplyMargin), maxCallTimeout)
}

// applyTimeout gives a unary call its deadline.
func applyTimeout(ctx context.Context, defaultTimeout time.Duration) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return context.WithTimeout(ctx, limitTimeout(time.Until(deadline)))
	}
	return context.WithTimeout(ctx, defaultTimeout)
}
