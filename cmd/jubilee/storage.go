package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"jubilee.example/jubilee/internal/heap"
	"jubilee.example/jubilee/internal/node"
	"jubilee.example/jubilee/internal/topology"
)

func init() { registerCommand[storageCommand]("storage", "Run one storage node.") }

const (
	maxCacheMiB            = 1 << 20
	maxRebuildMiBPerSecond = 1 << 20
)

type storageCommand struct {
	configFlag
	metricsFlag
	NodeID              topology.NodeID   `name:"node-id" required:"" placeholder:"ID" help:"ID of this node, in storage_nodes or from 'node add'."`
	DataDirectory       string            `name:"data-dir" required:"" placeholder:"DIRECTORY" help:"Directory of this node's data. It is created if it does not exist."`
	EnableFaultHooks    bool              `help:"Let administrators inject network faults. For tests only."`
	LostNodes           []topology.NodeID `placeholder:"ID" help:"Declare that the data of these nodes is permanently lost, so that recovering replicas stop waiting for them. Writes that only they held are lost."`
	CacheMiB            int64             `name:"cache-mib" placeholder:"N" help:"Total size of the caches in MiB (default: 1536, or a third of the memory budget if that is less)."`
	LeaseReads          bool              `help:"Confirm reads by a 150 ms lease instead of a quorum. Set it on all nodes or none. A clock that stops or runs slow can then cause a stale read."`
	RebuildMiBPerSecond int64             `name:"rebuild-mib-per-second" default:"256" help:"Limit on the replica data that the node sends, and on what it receives, to move or rebuild shards."`
	ListenAddress       string            `placeholder:"HOST:PORT" help:"Address to bind instead of the one in cluster.yaml or in the placement table."`
	ShutdownTimeout     time.Duration     `default:"10s" help:"Longest time to hand over leadership and close after SIGINT or SIGTERM."`
	ExternalAgents      bool              `help:"Run no agents, and serve raw store operations to agent nodes. Set it on all nodes or none."`
}

func (c *storageCommand) Run(ctx context.Context, env *environment) error {
	if err := errors.Join(
		checkFlagRange("cache-mib", c.CacheMiB, 0, maxCacheMiB), checkFlagRange("rebuild-mib-per-second", c.RebuildMiBPerSecond, 1, maxRebuildMiBPerSecond),
	); err != nil {
		return withExitCode(exitUsage, err)
	}
	cluster, err := c.loadConfig()
	if err != nil {
		return err
	}
	monitor, stopMonitor, err := c.startMonitor(ctx, env, cluster)
	if err != nil {
		return err
	}
	defer stopMonitor()
	heap.Configure()
	storageNode, err := node.Start(node.Config{
		Cluster: cluster, NodeID: c.NodeID, DataDirectory: c.DataDirectory,
		CacheBytes:            c.CacheMiB << 20,
		RebuildBytesPerSecond: c.RebuildMiBPerSecond << 20, ListenAddress: c.ListenAddress,
		LeaseReads:       c.LeaseReads,
		External:         node.ExternalConfig{ServesRawStore: c.ExternalAgents},
		EnableFaultHooks: c.EnableFaultHooks, LostNodes: c.LostNodes, Logger: env.Logger,
	})
	if errors.Is(err, node.ErrInvalidConfig) {
		return withExitCode(exitUsage, err)
	} else if err != nil {
		return fmt.Errorf("start storage node %d: %w", c.NodeID, err)
	}
	monitor.SetProcess(storageNode.NewMonitoredProcess())
	<-ctx.Done()
	env.Logger.Info("storage node stopping", "node_id", c.NodeID)
	closeErr := make(chan error, 1)
	go func() { closeErr <- storageNode.Close() }()
	select {
	case err := <-closeErr:
		return err
	case <-time.After(c.ShutdownTimeout):
		return fmt.Errorf("storage node %d did not stop within --shutdown-timeout %s", c.NodeID, c.ShutdownTimeout)
	}
}
