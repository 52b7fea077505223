package main

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"jubilee.example/jubilee/internal/credentials"
	"jubilee.example/jubilee/internal/externalstore"
	"jubilee.example/jubilee/internal/heap"
	"jubilee.example/jubilee/internal/lease"
	"jubilee.example/jubilee/internal/node"
	"jubilee.example/jubilee/internal/topology"
	"jubilee.example/jubilee/kv"
)

func init() {
	registerCommand[agentCommand]("agent", "Run one agent node in front of PostgreSQL, etcd or another cluster's store.")
}

type agentCommand struct {
	configFlag
	metricsFlag
	NodeID           topology.NodeID `name:"node-id" required:"" placeholder:"ID" help:"ID of this node in storage_nodes."`
	EnableFaultHooks bool            `help:"Let administrators inject network faults. For tests only."`
	IgnoreLeases     bool            `help:"Compete with the other nodes for every shard. For tests only."`
}

func (c *agentCommand) Run(ctx context.Context, env *environment) error {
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
	store, err := externalstore.Open(ctx, cluster, env.Logger)
	if err != nil {
		return classifyStoreError(err)
	}
	defer store.Close()
	agentNode, err := node.Start(node.Config{
		Cluster: cluster, NodeID: c.NodeID, External: node.ExternalConfig{Store: store, IgnoreLeases: c.IgnoreLeases},
		CacheBytes: min(heap.GetBudgetBytes(), node.MaxDefaultCacheBytes), EnableFaultHooks: c.EnableFaultHooks, Logger: env.Logger,
	})
	if err != nil {
		return classifyStoreError(err)
	}
	monitor.SetProcess(agentNode.NewMonitoredProcess())
	<-ctx.Done()
	env.Logger.Info("agent node stopping", "node_id", c.NodeID)
	return agentNode.Close()
}

// classifyStoreError gives the exit code exitUsage to the errors that a restart does not resolve.
func classifyStoreError(err error) error {
	if errors.Is(err, kv.ErrMisconfigured) || errors.Is(err, lease.ErrWrongStore) || errors.Is(err, node.ErrInvalidConfig) {
		return withExitCode(exitUsage, err)
	}
	return err
}

// storeFlags selects an outside store for a new cluster. Commands embed it.
type storeFlags struct {
	Store                     []string `sep:"none" placeholder:"URL" help:"Keep the data in this PostgreSQL server (postgres://USER:PASSWORD@HOST/DATABASE) or etcd cluster (etcd://HOST:PORT,...), and run agent nodes in place of storage nodes. Repeat it to divide the shards among several."`
	StorePrefix               string   `default:"jubilee" placeholder:"NAME" help:"Table name or key prefix in the store (default: jubilee)."`
	AllowAsynchronousStandbys bool     `help:"Accept a PostgreSQL primary with asynchronous standbys, none of which is ever promoted."`
}

func (f *storeFlags) parseDefinition() (*externalstore.Definition, error) {
	definition, err := externalstore.ParseDefinition(f.Store, f.StorePrefix)
	if err != nil {
		return nil, withExitCode(exitUsage, fmt.Errorf("--store: %w", err))
	}
	definition.AllowAsynchronousStandbys = f.AllowAsynchronousStandbys
	return definition, nil
}

// createCluster writes the files of a new cluster, and initializes its outside store if it has one.
func (f *storeFlags) createCluster(ctx context.Context, directory string, config *topology.Config) error {
	return f.writeCluster(ctx, directory, config, false)
}

func (f *storeFlags) writeCluster(ctx context.Context, directory string, config *topology.Config, isStoreInitialized bool) error {
	if len(f.Store) == 0 {
		_, err := credentials.InitializeCluster(directory, config)
		return err
	}
	definition, err := f.parseDefinition()
	if err != nil {
		return err
	}
	definition.IsInitialized = isStoreInitialized
	return classifyStoreError(definition.CreateCluster(ctx, directory, config))
}

// checkStoreUnchanged refuses flags that describe another store than that of an existing cluster.
func (f *storeFlags) checkStoreUnchanged(config *topology.Config) error {
	if len(f.Store) == 0 {
		return nil
	}
	definition, err := f.parseDefinition()
	if err == nil && !reflect.DeepEqual(&definition.Store, config.Store) {
		return fmt.Errorf("--store and its options differ from the store section of %s; omit them or use another --data-dir", topology.FileName)
	}
	return err
}
