package main

import (
	"context"
	"errors"
	"net"
	"time"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/coordinator"
	"jubilee.example/jubilee/internal/credentials"
	"jubilee.example/jubilee/internal/heap"
	"jubilee.example/jubilee/internal/topology"
)

const coordinatorHeadroomBytes = 64 << 20

func init() {
	registerCommand[coordinatorCommand]("coordinator", "Run one coordinator, which serves the gRPC and HTTP/JSON API.")
}

type coordinatorCommand struct {
	configFlag
	NodeID           topology.NodeID `name:"node-id" default:"1" help:"ID of this coordinator in cluster.yaml."`
	ListenAddress    string          `placeholder:"HOST:PORT" help:"Address to bind instead of the one in cluster.yaml. With it, the coordinator needs no entry there."`
	TLS              bool            `name:"tls" help:"Serve TLS on loopback too. Other addresses always use TLS."`
	DefaultTimeout   time.Duration   `default:"8s" help:"Deadline of a call that has none."`
	ShutdownTimeout  time.Duration   `default:"10s" help:"How long calls in progress may continue after SIGINT or SIGTERM."`
	MaxCalls         int             `default:"8192" help:"Limit on the calls in progress."`
	MaxBufferedBytes int64           `default:"268435456" help:"Limit on the size of the requests and replies in progress."`
}

func (c *coordinatorCommand) Run(ctx context.Context, env *environment) error {
	address, options, err := c.loadOptions()
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	heap.Configure()
	defer heap.ReserveHeadroom(coordinatorHeadroomBytes)()
	options.Logger = env.Logger
	client, err := jubilee.Open(c.Config, jubilee.Options{Logger: env.Logger, MaxInFlight: c.MaxCalls})
	if err != nil {
		return withExitCode(exitUsage, err)
	}
	defer client.Close()
	server, err := coordinator.NewServer(client, options)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	env.Logger.Info("coordinator started", "config", c.Config, "address", listener.Addr().String(), "tls", options.TLS != nil,
		"default_timeout", c.DefaultTimeout, "max_calls", c.MaxCalls, "max_buffered_bytes", c.MaxBufferedBytes)
	return server.Serve(ctx, listener)
}

func (c *coordinatorCommand) loadOptions() (address string, options coordinator.Options, err error) {
	options = coordinator.Options{
		DefaultTimeout: c.DefaultTimeout, ShutdownTimeout: c.ShutdownTimeout, MaxCalls: c.MaxCalls, MaxBufferedBytes: c.MaxBufferedBytes,
	}
	config, err := c.loadConfig()
	if err := errors.Join(err,
		checkFlagMinimum("default-timeout", &c.DefaultTimeout, time.Millisecond),
		checkFlagMinimum("shutdown-timeout", &c.ShutdownTimeout, time.Millisecond),
		checkFlagMinimum("max-calls", &c.MaxCalls, 1),
		checkFlagMinimum("max-buffered-bytes", &c.MaxBufferedBytes, 1),
	); err != nil {
		return "", options, err
	}
	if address = c.ListenAddress; address == "" {
		node, err := config.GetCoordinator(c.NodeID)
		if err != nil {
			return "", options, err
		}
		address = node.GetListenAddress()
	}
	if c.TLS || !topology.IsLoopback(address) {
		if options.TLS, err = credentials.LoadCoordinatorConfig(config); err != nil {
			return "", options, err
		}
	}
	options.APIToken, err = credentials.LoadAPIToken(config)
	return address, options, err
}
