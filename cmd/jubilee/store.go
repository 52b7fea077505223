package main

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"jubilee.example/jubilee/internal/cluster/lease"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/server/externalstore"
	"jubilee.example/jubilee/internal/server/node"
	"jubilee.example/jubilee/kv"
)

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

// classifyStoreError gives the exit code exitUsage to the errors that a restart does not resolve.
func classifyStoreError(err error) error {
	if errors.Is(err, kv.ErrMisconfigured) || errors.Is(err, lease.ErrWrongStore) || errors.Is(err, node.ErrInvalidConfig) {
		return withExitCode(exitUsage, err)
	}
	return err
}
