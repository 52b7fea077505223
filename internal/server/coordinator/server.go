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

	"golang.org/x/sync/semaphore"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
	"jubilee.example/jubilee/internal/base/workerpool"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/coordinator/httpserver"
	"jubilee.example/jubilee/internal/server/monitoring"
)

const (
	// maxCallTimeout caps the deadline that a caller may request.
	maxCallTimeout = time.Minute
	// transferTimeout bounds the transfer of one request or reply.
	transferTimeout = time.Minute
	// stallTimeout ends a transfer without progress, if other calls need its part of the budget.
	stallTimeout = 2 * time.Second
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
	// MaxConnectionAge is when a caller is asked to connect again, unless getExpiryPolicy prevents that. Default: 2 minutes.
	MaxConnectionAge time.Duration
	// MaxCalls bounds the calls in progress; further ones get resource_exhausted. Default: 8,192.
	MaxCalls int
	// MaxWatches bounds the calls of Watch, which do not count toward MaxCalls. Default: 131,072.
	MaxWatches int
	// MaxFeedScans does the same for the calls of ScanChanges. Default: 16.
	MaxFeedScans int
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
	options.MaxConnectionAge = cmp.Or(options.MaxConnectionAge, 2*time.Minute)
	options.MaxCalls = cmp.Or(options.MaxCalls, 8192)
	options.MaxWatches = cmp.Or(options.MaxWatches, 131072)
	options.MaxFeedScans = cmp.Or(options.MaxFeedScans, 16)
	options.MaxBufferedBytes = cmp.Or(options.MaxBufferedBytes, 256<<20)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))

	methods := &service{client: client, defaultTimeout: options.DefaultTimeout, shutdown: make(chan struct{}), metrics: newMetrics()}
	methods.workers = workerpool.New(methods.shutdown)
	methods.watchCapacity = semaphore.NewWeighted(int64(options.MaxWatches))
	methods.feedScans = newFeedScanLimiter(options)
	methods.serviceTokens = newServiceTokens((*writerhost.Handle)(client))
	admission := newAdmissionHandler(options, methods.metrics, methods.serviceTokens)
	methods.gate = admission.gate
	return &Server{options: options, service: methods, admission: admission}, nil
}

// Serve serves calls on a TCP listener until ctx ends. It then closes listener and completes the calls in progress.
// It may be called once.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	if address := listener.Addr().String(); s.options.Certificate == nil && !topology.IsLoopback(address) {
		return fmt.Errorf("listen address %s is not on loopback and requires TLS", address)
	}
	stopProbing, err := s.admission.gate.startProbing()
	if err != nil {
		return err
	}
	defer stopProbing()
	server := &httpserver.Server{
		SelectHandler: s.newHandlerSelector(ctx), IsAuthenticated: s.admission.isAuthenticated, Workers: s.service.workers, Logger: s.options.Logger,
		HandlerTimeout:  max(maxCallTimeout, s.options.DefaultTimeout) + s.options.DefaultTimeout,
		NewHTTP2Context: s.admission.budget.newConnectionContext,
		StallPolicy:     s.admission.budget.getStallPolicy(),
		TransferTimeout: transferTimeout, IdleTimeout: idleTimeout, ShutdownTimeout: s.options.ShutdownTimeout, MaxDiscardedBytes: maxDiscardedBytes,
		GetMaxConnectionAge: s.getMaxConnectionAge, GetExpiryPolicy: s.getExpiryPolicy, IsExpiryUrgent: s.service.isolation.isIsolated,
	}
	var watchers sync.WaitGroup
	defer watchers.Wait()
	watchContext, stopWatchers := context.WithCancel(ctx)
	defer stopWatchers()
	s.service.watchLifetime = watchContext
	watchers.Go(func() { s.options.APITokens.Watch(watchContext, s.options.Logger, nil) })
	watchers.Go(func() { s.watchCluster(watchContext) })
	watchers.Go(func() { s.admission.serviceTokens.watchRevocations(watchContext) })
	if certificate := s.options.Certificate; certificate != nil {
		server.TLSConfig = certificate.NewCoordinatorConfig()
		watchers.Go(func() { certificate.Watch(watchContext, s.options.Logger, nil) })
	}
	context.AfterFunc(watchContext, func() { close(s.service.shutdown) })
	return server.Serve(ctx, listener)
}

func (s *Server) watchCluster(ctx context.Context) {
	handle := (*writerhost.Handle)(s.service.client)
	s.service.isolation.watchContact(ctx, func() bool { return handle.GetHost().PollContact() }, s.options.Logger)
}

func (s *Server) getMaxConnectionAge() time.Duration {
	if s.service.isolation.isIsolated() {
		return isolatedConnectionAge
	}
	return s.options.MaxConnectionAge
}

// newHandlerSelector returns httpserver.Server.SelectHandler. Health checks bypass the admission.
func (s *Server) newHandlerSelector(ctx context.Context) func(path, contentType string) http.Handler {
	admitted, public := s.service.newHandlers(), http.NewServeMux()
	monitoring.RegisterHealthChecks(public, func() []monitoring.Check {
		return append(s.CheckReadiness(), monitoring.Check{Name: "shutdown", IsOK: ctx.Err() == nil})
	})
	registerDiscovery(func() bool { return ctx.Err() == nil && !s.service.isolation.isIsolated() }, admitted, public)
	return func(path, contentType string) http.Handler {
		if handler := admitted[path]; path == jubileev1connect.TransactionServiceWatchProcedure {
			return s.admission.admitWatch(handler, contentType)
		} else if handler != nil {
			return s.admission.admitRequest(handler, contentType)
		}
		return public
	}
}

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
