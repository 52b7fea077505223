package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport"
	"jubilee.example/jubilee/internal/server/coordinator"
)

const coordinatorBallastBytes = 64 << 20

func init() {
	registerCommand[coordinatorCommand]("coordinator", "Run one coordinator, which serves the gRPC and HTTP/JSON API.")
}

type coordinatorCommand struct {
	configFlag
	metricsFlag
	NodeID           topology.NodeID `name:"node-id" default:"1" help:"ID of this coordinator in cluster.yaml."`
	ListenAddress    string          `placeholder:"HOST:PORT" help:"Address to bind instead of the one in cluster.yaml. With it, the coordinator needs no entry there."`
	TLS              bool            `name:"tls" help:"Serve TLS on loopback too. Other addresses always use TLS."`
	DefaultTimeout   time.Duration   `default:"8s" help:"Deadline of a call that has none."`
	ShutdownTimeout  time.Duration   `default:"10s" help:"How long calls in progress may continue after SIGINT or SIGTERM."`
	MaxConnectionAge time.Duration   `default:"2m" help:"Ask a caller to connect again after 50 to 100% of this time, so that a load balancer can spread the callers."`
	MaxCalls         int             `default:"8192" help:"Limit on the calls in progress."`
	MaxWatches       int             `default:"131072" help:"Limit on the open watches."`
	MaxFeedScans     int             `default:"16" help:"Limit on the open calls of ScanChanges. They divide a further --max-buffered-bytes."`
	MaxBufferedBytes int64           `default:"268435456" help:"Limit on the size of the requests and replies in progress."`
	TraceEndpoint    string          `placeholder:"URL" help:"Send the spans of calls with a sampled traceparent header to this OTLP/HTTP URL, such as http://localhost:4318/v1/traces."`

	// routers outlasts each client, so that a change of the credentials keeps the known shard positions.
	routers router.Factory
}

func (c *coordinatorCommand) Run(ctx context.Context, env *environment) error {
	if err := errors.Join(
		checkFlagMinimum("default-timeout", &c.DefaultTimeout, time.Millisecond),
		checkFlagMinimum("shutdown-timeout", &c.ShutdownTimeout, time.Millisecond),
		checkFlagMinimum("max-connection-age", &c.MaxConnectionAge, time.Second),
		checkFlagMinimum("max-calls", &c.MaxCalls, 1),
		checkFlagMinimum("max-watches", &c.MaxWatches, 1),
		checkFlagMinimum("max-feed-scans", &c.MaxFeedScans, 1),
		checkFlagMinimum("max-buffered-bytes", &c.MaxBufferedBytes, 1),
	); err != nil {
		return withExitCode(exitUsage, err)
	}
	configs, err := credentials.LoadConfig(c.Config)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	memlimit.Configure()
	defer memlimit.AllocateBallast(coordinatorBallastBytes)()
	for err == nil && ctx.Err() == nil {
		err = c.serveUntilClusterChanges(ctx, env, configs)
	}
	return err
}

// serveUntilClusterChanges returns nil when ctx ends, or when cluster.yaml names other credentials and
// those are complete. The library follows every other change by itself.
func (c *coordinatorCommand) serveUntilClusterChanges(ctx context.Context, env *environment, configs *credentials.Source[topology.Config]) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster, loggedError := configs.GetCurrent(), ""
	watcher.Go(func() {
		configs.Watch(ctx, slog.New(slog.DiscardHandler), func() { // The library logs the changes.
			next := configs.GetCurrent()
			if credentials.FormatID(next) == credentials.FormatID(cluster) {
				return
			}
			if err := c.checkCredentials(next); err == nil {
				cancel()
			} else if err.Error() != loggedError {
				env.Logger.Error("coordinator keeps its previous cluster", "cluster_id", cluster.ClusterID, "next_cluster_id", next.ClusterID, "error", err)
				loggedError = err.Error()
			}
		})
	})
	return c.serveCluster(ctx, env, cluster)
}

func (c *coordinatorCommand) checkCredentials(cluster *topology.Config) error {
	_, _, optionsErr := c.loadOptions(cluster)
	_, certificateErr := credentials.Load(cluster, credentials.Identity{Role: credentials.RoleClient})
	_, keyErr := credentials.LoadSessionTokenKeys(cluster)
	return errors.Join(optionsErr, certificateErr, keyErr)
}

func (c *coordinatorCommand) serveCluster(ctx context.Context, env *environment, cluster *topology.Config) error {
	address, options, err := c.loadOptions(cluster)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	tracerProvider, stopTracing, err := startTracing(ctx, env, c.TraceEndpoint)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer stopTracing()
	monitor, stopMonitor, err := c.startMonitor(ctx, env, cluster)
	if err != nil {
		return err
	}
	defer stopMonitor()
	options.Logger = env.Logger
	handle, err := writerhost.OpenHandle(c.Config, writerhost.Options{Logger: env.Logger, MaxInFlight: c.MaxCalls, TracerProvider: tracerProvider}, &c.routers)
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer handle.Close()
	// The API tokens in options authorize only this cluster.
	if actual, expected := handle.PinCredentials(), credentials.FormatID(cluster); actual != expected {
		return fmt.Errorf("%s changed during the start, from %s to %s", c.Config, expected, actual)
	}
	server, err := coordinator.NewServer((*jubilee.Client)(handle), options)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("bind the address %q of --listen-address or cluster.yaml: %w", address, err)
	}
	monitor.SetProcess(server)
	env.Logger.Info("coordinator started", "config", c.Config, "listen_address", listener.Addr().String(), "tls", options.Certificate != nil,
		"default_timeout", c.DefaultTimeout, "max_calls", c.MaxCalls, "max_buffered_bytes", c.MaxBufferedBytes)
	return server.Serve(ctx, listener)
}

func (c *coordinatorCommand) loadOptions(config *topology.Config) (address string, options coordinator.Options, err error) {
	options = coordinator.Options{
		DefaultTimeout: c.DefaultTimeout, ShutdownTimeout: c.ShutdownTimeout, MaxCalls: c.MaxCalls, MaxBufferedBytes: c.MaxBufferedBytes,
		MaxConnectionAge: c.MaxConnectionAge,
		MaxWatches:       c.MaxWatches,
		MaxFeedScans:     c.MaxFeedScans,
	}
	if address = c.ListenAddress; address == "" {
		node, err := config.GetCoordinator(c.NodeID)
		if err != nil {
			return "", options, err
		}
		address = transport.SelectListenAddress(node, config, net.LookupIP)
	}
	if c.TLS || !topology.IsLoopback(address) {
		if options.Certificate, err = credentials.Load(config, credentials.Identity{Role: credentials.RoleCoordinator}); err != nil {
			return "", options, err
		}
	}
	options.APITokens, err = credentials.LoadAPITokens(config)
	return address, options, err
}
