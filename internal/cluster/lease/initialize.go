package lease

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/uuid"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// CreateCluster writes the files of a new cluster to directory, and assigns the shards of an empty
// store to it. secrets are further files of the credentials directory. After a failure, no file remains.
func CreateCluster(ctx context.Context, store kv.Store, directory string, cluster *topology.Config, secrets map[string][]byte) error {
	return writeClusterFiles(directory, cluster, secrets, func() error { return initializeStore(ctx, store, cluster) })
}

// RecreateFiles is CreateCluster for a store whose shards all belong to cluster already. It writes nothing to the store.
func RecreateFiles(ctx context.Context, store kv.Store, directory string, cluster *topology.Config, secrets map[string][]byte) error {
	return writeClusterFiles(directory, cluster, secrets, func() error {
		return visitShards(cluster.ShardCount, func(shard int) error {
			_, _, err := readRecord(ctx, store, cluster, shard)
			return err
		})
	})
}

func writeClusterFiles(directory string, cluster *topology.Config, secrets map[string][]byte, prepareStore func() error) error {
	configPath, err := credentials.InitializeCluster(directory, cluster)
	if err != nil {
		return err
	}
	credentialsDirectory := filepath.Join(directory, cluster.CredentialsDirectory)
	if err = credentials.AddFiles(credentialsDirectory, secrets); err == nil {
		err = prepareStore()
	}
	if err != nil {
		return errors.Join(fmt.Errorf("initialize the store: %w", err), os.Remove(configPath), os.RemoveAll(credentialsDirectory))
	}
	return nil
}

// initializeStore assigns the shards of an empty store to a new cluster. It overwrites nothing, and
// writes nothing unless every shard is reachable and empty.
func initializeStore(ctx context.Context, store kv.Store, cluster *topology.Config) error {
	if err := visitShards(cluster.ShardCount, func(shard int) error {
		result, err := executeOperation(ctx, store, shard, kv.Operation{Kind: kv.Get, Key: storeKey})
		if err == nil && result.Version != 0 {
			if _, err = decodeRecord(cluster, shard, result); err == nil {
				err = fmt.Errorf("%w: shard %d is already initialized", ErrWrongStore, shard)
			}
		}
		return err
	}); err != nil {
		return err
	}
	return visitShards(cluster.ShardCount, func(shard int) error {
		initial := leaseRecord{FormatVersion: formatVersion, ClusterID: uuid.MustParse(cluster.ClusterID), Shard: uint32(shard), ShardCount: uint32(cluster.ShardCount)}
		for _, creation := range []kv.Operation{{Kind: kv.CompareAndSwap, Key: record.ShardKey, Value: record.Encode(&record.Shard{})}, initial.newSwap(0)} {
			if _, err := executeOperation(ctx, store, shard, creation); err != nil {
				return err
			}
		}
		_, _, err := readRecord(ctx, store, cluster, shard) // Detects a concurrent initialization.
		return err
	})
}
