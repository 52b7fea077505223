package main

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/monitoring"
)

const traceFlushTimeout = 2 * time.Second

// metricsFlag is embedded by the commands that run a node.
type metricsFlag struct {
	// The listener is off by default because no port is free for each of several nodes on one host.
	// Turn it on in production, as the systemd units do. See journal/monitoring.md.
	MetricsAddress string `placeholder:"[HOST]:PORT" help:"Serve /metrics, /livez and /readyz here, without authentication. The default HOST is loopback."`
}

// startMonitor returns a Monitor that is served until stop is called, if --metrics-address is set.
func (f metricsFlag) startMonitor(ctx context.Context, env *environment, cluster *topology.Config) (monitor *monitoring.Monitor, stop func(), err error) {
	monitor = monitoring.New(ctx, cluster.ClusterID, env.Logger)
	if f.MetricsAddress == "" {
		return monitor, func() {}, nil
	}
	if stop, err = monitor.Listen(f.MetricsAddress, env.Logger); err != nil {
		return nil, nil, fmt.Errorf("--metrics-address %q: %w", f.MetricsAddress, err)
	}
	return monitor, stop, nil
}

// startTracing returns nil if endpoint is empty. The provider records only the calls that their caller samples.
func startTracing(ctx context.Context, env *environment, endpoint string) (provider trace.TracerProvider, stop func(), err error) {
	if endpoint == "" {
		return nil, func() {}, nil
	}
	if parsed, err := url.Parse(endpoint); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, nil, fmt.Errorf("--trace-endpoint %q is not an http or https URL", endpoint)
	}
	exporter, err := otlptracehttp.New(ctx, otlptracehttp.WithEndpointURL(endpoint))
	if err != nil {
		return nil, nil, fmt.Errorf("--trace-endpoint %q: %w", endpoint, err)
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { env.Logger.Warn("spans not exported", "error", err) }))
	started := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter), sdktrace.WithSampler(sdktrace.ParentBased(sdktrace.NeverSample())),
		sdktrace.WithResource(resource.NewSchemaless(attribute.String("service.name", "jubilee-coordinator"))))
	return started, func() {
		ctx, cancel := context.WithTimeout(context.Background(), traceFlushTimeout)
		defer cancel()
		if err := started.Shutdown(ctx); err != nil {
			otel.Handle(err)
		}
	}, nil
}
