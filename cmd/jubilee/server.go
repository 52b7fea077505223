package main

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/node"
)

// serverFlags are the flags that storage and agent share.
type serverFlags struct {
	configFlag
	metricsFlag
	EnableFaultHooks bool          `help:"Let administrators inject network faults. For tests only."`
	ShutdownTimeout  time.Duration `default:"10s" help:"Longest time to hand over the shards and close after SIGINT or SIGTERM."`
}

// runNode serves until ctx ends. completeConfig sets the fields that depend on kind, and returns the
// function that releases their resources after the node has stopped.
func (f *serverFlags) runNode(ctx context.Context, env *environment, kind string, id topology.NodeID, completeConfig func(*node.Config) (release func(), err error)) error {
	if err := checkFlagMinimum("shutdown-timeout", &f.ShutdownTimeout, time.Millisecond); err != nil {
		return withExitCode(exitUsage, err)
	}
	cluster, err := f.loadConfig()
	if err != nil {
		return err
	}
	monitor, stopMonitor, err := f.startMonitor(ctx, env, cluster)
	if err != nil {
		return err
	}
	defer stopMonitor()
	memlimit.Configure()
	config := node.Config{Cluster: cluster, NodeID: id, EnableFaultHooks: f.EnableFaultHooks, Logger: env.Logger}
	release, err := completeConfig(&config)
	if err != nil {
		return classifyStoreError(err)
	}
	started, err := node.Start(config)
	if err != nil {
		release()
		return classifyStoreError(fmt.Errorf("start %s node %d: %w", kind, id, err))
	}
	monitor.SetProcess(started.NewMonitoredProcess())
	fatalErr := started.WaitForFatalError(ctx)
	env.Logger.Info(kind+" node stopping", "node_id", id)
	closeErr := make(chan error, 1)
	go func() {
		if fatalErr == nil {
			drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), f.ShutdownTimeout/2)
			started.Drain(drainContext)
			cancel()
		}
		err := started.Close()
		release()
		closeErr <- err
	}()
	select {
	case err := <-closeErr:
		return classifyStoreError(cmp.Or(fatalErr, err))
	case <-time.After(f.ShutdownTimeout):
		return fmt.Errorf("%s node %d did not stop within --shutdown-timeout %s", kind, id, f.ShutdownTimeout)
	}
}
