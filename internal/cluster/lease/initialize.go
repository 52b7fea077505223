package lease

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/uuid"

	"jubilee.example/jubilee/internal/base/atomicfile"
	"jubilee.example/jubilee/internal/base/directorylock"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/kv"
)

// PendingIDFileName holds the cluster ID from before CreateCluster writes to the store until the cluster's files are complete.
const PendingIDFileName = "pending-cluster-id"

// CreateCluster assigns the shards of an empty store to a new cluster, and then writes its files to directory. secrets are further
// files of the credentials directory. After a failure or a crash, a call with the same directory continues with the same cluster.ClusterID.
func CreateCluster(ctx context.Context, store kv.Store, directory string, cluster *topology.Config, secrets map[string][]byte) error {
	if err := atomicfile.CreateDirectory(directory); err != nil {
		return err
	}
	// A concurrent call would take the pending ID for that of an interrupted one, and delete these files.
	lock, err := directorylock.Acquire(ctx, directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	configPath, credentialsPath := filepath.Join(directory, topology.FileName), filepath.Join(directory, cluster.CredentialsDirectory)
	for _, path := range []string{configPath, credentialsPath} {
		if _, err := os.Lstat(path); err == nil && !isCreationPending(directory) {
			return fmt.Errorf("create %s: %w", path, fs.ErrExist)
		}
	}
	if err := initializeStore(ctx, store, directory, cluster); err != nil {
		return fmt.Errorf("initialize the store: %w", err)
	}
	if err := errors.Join(os.RemoveAll(configPath), os.RemoveAll(credentialsPath)); err != nil {
		return err
	}
	if err := writeClusterFiles(directory, cluster, secrets); err != nil {
		return err
	}
	return errors.Join(os.Remove(filepath.Join(directory, PendingIDFileName)), atomicfile.SyncDirectory(directory))
}

// isCreationPending reports whether directory has a pending ID, and no cluster.yaml of another cluster.
func isCreationPending(directory string) bool {
	pendingID, err := os.ReadFile(filepath.Join(directory, PendingIDFileName))
	if err != nil {
		return false
	}
	content, err := os.ReadFile(filepath.Join(directory, topology.FileName))
	return errors.Is(err, fs.ErrNotExist) || err == nil && (len(content) == 0 || bytes.Contains(content, pendingID))
}

// RecreateFiles is CreateCluster for a store whose shards all belong to cluster already. It writes nothing to the store.
func RecreateFiles(ctx context.Context, store kv.Store, directory string, cluster *topology.Config, secrets map[string][]byte) error {
	if err := visitShards(cluster.ShardCount, func(shard int) error {
		_, _, err := readRecord(ctx, store, cluster, shard)
		return err
	}); err != nil {
		return fmt.Errorf("verify the store: %w", err)
	}
	return writeClusterFiles(directory, cluster, secrets)
}

func writeClusterFiles(directory string, cluster *topology.Config, secrets map[string][]byte) error {
	configPath, err := credentials.InitializeCluster(directory, cluster)
	if err != nil {
		return err
	}
	credentialsDirectory := filepath.Join(directory, cluster.CredentialsDirectory)
	if err := credentials.AddFiles(credentialsDirectory, secrets); err != nil {
		return errors.Join(err, os.Remove(configPath), os.RemoveAll(credentialsDirectory))
	}
	return nil
}

// initializeStore assigns the shards of an empty store to a new cluster. It writes nothing unless every shard is
// reachable, and is empty or has a lease record of the pending ID in directory that no agent has ever acquired.
func initializeStore(ctx context.Context, store kv.Store, directory string, cluster *topology.Config) error {
	idPath := filepath.Join(directory, PendingIDFileName)
	if pendingID, err := os.ReadFile(idPath); err == nil {
		cluster.ClusterID = string(pendingID)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	clusterID, err := uuid.Parse(cluster.ClusterID)
	if err != nil {
		return fmt.Errorf("%s: %w", idPath, err)
	}
	versions := make([]kv.Version, cluster.ShardCount)
	if err := visitShards(cluster.ShardCount, func(shard int) error {
		current, version, err := readRecord(ctx, store, cluster, shard)
		switch versions[shard] = version; {
		case current.ClusterID == clusterID && current.Term == 0, version == 0 && errors.Is(err, ErrWrongStore):
			return nil
		case err == nil:
			return fmt.Errorf("%w: shard %d is already initialized", ErrWrongStore, shard)
		}
		return err
	}); err != nil {
		return err
	}
	if err := atomicfile.Write(idPath, []byte(cluster.ClusterID)); err != nil {
		return err
	}
	return visitShards(cluster.ShardCount, func(shard int) error {
		initial := leaseRecord{FormatVersion: finalizedFormatVersion, ClusterID: clusterID, Shard: uint32(shard), ShardCount: uint32(cluster.ShardCount)}
		return createShard(ctx, store, cluster, initial, versions[shard])
	})
}

// createShard stores an empty shard record unless there is one, and replaces the lease with expectedVersion by initial.
func createShard(ctx context.Context, store kv.Store, cluster *topology.Config, initial leaseRecord, expectedVersion kv.Version) error {
	for _, creation := range []kv.Operation{{Kind: kv.CompareAndSwap, Key: record.ShardKey, Value: record.Encode(&record.Shard{})}, initial.newSwap(expectedVersion)} {
		if _, err := executeOperation(ctx, store, int(initial.Shard), creation); err != nil {
			return err
		}
	}
	_, _, err := readRecord(ctx, store, cluster, int(initial.Shard)) // Detects a concurrent initialization.
	return err
}
