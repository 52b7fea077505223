// Package monitoring serves the metrics, liveness and readiness of a process over HTTP. Nothing that it
// serves contains a key, a value, a transaction ID or a credential. docs/operations.md lists the metrics.
package monitoring

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"
)

const (
	// CollectionTimeout bounds the wait of a scrape or a readiness check for other goroutines.
	CollectionTimeout = 5 * time.Second
	// The listener needs no credentials, so its work and its file descriptors are bounded.
	maxConcurrentScrapes = 4
	maxConnections       = 128
	transferTimeout      = 2 * CollectionTimeout
	idleTimeout          = 2 * time.Minute
)

// Check is the result of one named health check.
type Check struct {
	Name string
	IsOK bool
}

// Process is a storage node, an agent node or a coordinator.
type Process interface {
	prometheus.Collector
	// CheckReadiness must not depend on one peer.
	CheckReadiness() []Check
}

// Monitor is the http.Handler of /metrics, /livez and /readyz.
type Monitor struct {
	http.Handler
	registerer prometheus.Registerer
	process    atomic.Pointer[Process]
}

// New returns the Monitor of a process that is live, and not ready until SetProcess or after ctx ends.
// Every metric has the label cluster_id.
func New(ctx context.Context, clusterID string, logger *slog.Logger) *Monitor {
	registry, mux := prometheus.NewRegistry(), http.NewServeMux()
	m := &Monitor{Handler: mux, registerer: prometheus.WrapRegistererWith(prometheus.Labels{"cluster_id": clusterID}, registry)}
	checkReadiness := func() []Check {
		process := m.process.Load()
		checks := []Check{{"startup", process != nil}, {"shutdown", ctx.Err() == nil}}
		if process != nil {
			checks = append(checks, (*process).CheckReadiness()...)
		}
		return checks
	}
	m.registerer.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "jubilee_process_ready", Help: "1 if /readyz succeeds."},
			func() float64 { return ConvertBool(areAllOK(checkReadiness())) }))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{
		MaxRequestsInFlight: maxConcurrentScrapes, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}))
	RegisterHealthChecks(mux, checkReadiness)
	return m
}

// SetProcess reports that process has started. It may be called once.
func (m *Monitor) SetProcess(process Process) {
	m.registerer.MustRegister(process)
	m.process.Store(&process)
}

// Listen serves m at address until stop is called. An address without a host, such as ":9500", means loopback.
func (m *Monitor) Listen(address string, logger *slog.Logger) (stop func(), err error) {
	if strings.HasPrefix(address, ":") {
		address = "127.0.0.1" + address
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	server := &http.Server{
		Handler: m, ReadTimeout: transferTimeout, WriteTimeout: transferTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	go func() {
		if err := server.Serve(netutil.LimitListener(listener, maxConnections)); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("metrics listener failed", "error", err)
		}
	}()
	logger.Info("metrics listener started", "listen_address", listener.Addr().String())
	return func() { _ = server.Close() }, nil
}

// RegisterHealthChecks adds /livez and /readyz to mux. Both answer 200 or 503, and list their checks with ?verbose.
func RegisterHealthChecks(mux *http.ServeMux, checkReadiness func() []Check) {
	mux.Handle("GET /livez", newHealthHandler(func() []Check { return []Check{{"process", true}} }))
	mux.Handle("GET /readyz", newHealthHandler(checkReadiness))
}

func newHealthHandler(runChecks func() []Check) http.HandlerFunc {
	results := map[bool]string{true: "ok", false: "failed"}
	return func(writer http.ResponseWriter, request *http.Request) {
		checks := runChecks()
		if !areAllOK(checks) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		if !request.URL.Query().Has("verbose") {
			fmt.Fprintln(writer, results[areAllOK(checks)])
			return
		}
		for _, check := range checks {
			fmt.Fprintf(writer, "%s: %s\n", check.Name, results[check.IsOK])
		}
	}
}

func areAllOK(checks []Check) bool {
	for _, check := range checks {
		if !check.IsOK {
			return false
		}
	}
	return true
}

// ConvertBool returns the value of a gauge that holds a condition.
func ConvertBool(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
