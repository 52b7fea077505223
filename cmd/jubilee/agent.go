package main

import (
	"cmp"
	"context"
	"path/filepath"

	"jubilee.example/jubilee/internal/base/memlimit"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/externalstore"
	"jubilee.example/jubilee/internal/server/node"
)

func init() {
	registerCommand[agentCommand]("agent", "Run one agent node in front of PostgreSQL, etcd or another cluster's store.")
}

type agentCommand struct {
	serverFlags
	NodeID       topology.NodeID `name:"node-id" required:"" placeholder:"ID" help:"ID of this node in storage_nodes."`
	StateDir     string          `placeholder:"DIR" help:"Writable, persistent directory of the file with which this node detects, after a restart, that the store has rolled back (default: that of cluster.yaml)."`
	IgnoreLeases bool            `help:"Compete with the other nodes for every shard. For tests only."`
}

// Run restarts the node after each accepted loss, which discards all that it has in memory.
func (c *agentCommand) Run(ctx context.Context, env *environment) error {
	for {
		if err := c.runUntilLossAccepted(ctx, env); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

func (c *agentCommand) runUntilLossAccepted(ctx context.Context, env *environment) error {
	ctx, stopNode := context.WithCancel(ctx)
	defer stopNode()
	return c.runNode(ctx, env, "agent", c.NodeID, func(config *node.Config) (func(), error) {
		store, err := externalstore.Open(ctx, config.Cluster, env.Logger)
		if err != nil {
			return nil, err
		}
		config.External = node.ExternalConfig{
			Store: store, IgnoreLeases: c.IgnoreLeases, OnLossAccepted: stopNode,
			StateDirectory: cmp.Or(c.StateDir, filepath.Dir(c.Config)),
		}
		config.CacheBytes = min(memlimit.GetBudgetBytes(), node.MaxDefaultCacheBytes)
		return store.Close, nil
	})
}
