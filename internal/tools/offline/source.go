// Package offline reads the committed items of data directories without a cluster. It opens no connection.
// journal/offline-export.md has the argument.
package offline

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"jubilee.example/jubilee/internal/cluster/placement"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/storage"
)

// Source holds the most recent replica of each shard in a set of data directories.
type Source struct {
	// shards has nil for each shard of the cluster that no directory holds.
	shards []*shardReader
	// selectedShards lists the shards to export, in ascending order.
	selectedShards  []int
	assumedAttempts map[string]hlc.Timestamp
	// copiedPaths lists the directories whose files are copies.
	copiedPaths []string
	directories []*storage.OfflineDirectory
	scratchPath string
}

// Options selects the data of a Source.
type Options struct {
	// Paths names one or more data directories of one cluster.
	Paths []string
	// Shards selects all shards if it is empty.
	Shards []int
	// AssumedAttempts names the attempts of Report.UndecidedKeys to apply as if they had committed, each as ID/NONCE[@VERSION].
	AssumedAttempts []string
	// ConfigPath names a cluster.yaml. It is read only if no directory has a placement table, as in the first release.
	ConfigPath string
}

// Open opens the data directories. It needs temporary space for their logs.
func Open(ctx context.Context, options Options) (*Source, error) {
	assumedAttempts, err := parseAssumedAttempts(options.AssumedAttempts)
	if err != nil {
		return nil, err
	}
	scratchPath, err := os.MkdirTemp("", "jubilee-export-")
	if err != nil {
		return nil, err
	}
	s := &Source{scratchPath: scratchPath, assumedAttempts: assumedAttempts}
	s.selectedShards = slices.Compact(slices.Sorted(slices.Values(options.Shards)))
	if err := s.openShards(ctx, options); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Source) openShards(ctx context.Context, options Options) error {
	replicasByShard := map[int][]*storage.OfflineReplica{}
	for index, path := range options.Paths {
		directory, err := storage.OpenOfflineDirectory(path, filepath.Join(s.scratchPath, strconv.Itoa(index)))
		if err != nil {
			return fmt.Errorf("open %s: %w", path, err)
		}
		if s.directories = append(s.directories, directory); directory.ClusterID != s.directories[0].ClusterID {
			return fmt.Errorf("%s and %s belong to different clusters", options.Paths[0], path)
		}
		if storage.IsCopiedDirectory(path) {
			s.copiedPaths = append(s.copiedPaths, path)
		}
		for _, replica := range directory.Replicas {
			replicasByShard[replica.Shard] = append(replicasByShard[replica.Shard], replica)
		}
	}
	clusterID, _, _ := strings.Cut(s.directories[0].ClusterID, "/") // A node appends the fingerprint of its first placement.
	shardCount, err := options.readShardCount(clusterID)
	if err != nil {
		return err
	}
	s.shards = make([]*shardReader, shardCount)
	if len(s.selectedShards) == 0 {
		for shard := range s.shards {
			s.selectedShards = append(s.selectedShards, shard)
		}
	} else if slices.Min(s.selectedShards) < 0 || slices.Max(s.selectedShards) >= len(s.shards) {
		return fmt.Errorf("shards %v are not all within 0 to %d", s.selectedShards, len(s.shards)-1)
	}
	for shard := range s.shards {
		if replicas := replicasByShard[shard]; len(replicas) > 0 {
			if err := s.openShard(ctx, shard, replicas); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
		}
	}
	return nil
}

func (o Options) readShardCount(clusterID string) (int, error) {
	for _, path := range o.Paths {
		if table, err := placement.ReadCache(path); err == nil {
			return table.GetShardCount(), nil
		}
	}
	if config, err := topology.Load(o.ConfigPath); err == nil && config.ClusterID == clusterID {
		return config.ShardCount, nil
	}
	return 0, fmt.Errorf("no directory has a readable file %q with the shard count: pass --config with a valid "+
		"cluster.yaml of cluster %s", placement.CacheFileName, clusterID)
}

// openShard omits an unselected shard whose replicas are of different histories.
func (s *Source) openShard(ctx context.Context, shard int, replicas []*storage.OfflineReplica) error {
	for _, other := range replicas {
		switch first := replicas[0]; {
		case other.HistoryID == first.HistoryID:
		case slices.Contains(s.selectedShards, shard):
			return fmt.Errorf("%s has history %d, but %s has history %d: name only the directories of the abandoned history; "+
				"a later history has a higher ID", first.Path, first.HistoryID, other.Path, other.HistoryID)
		default:
			return nil
		}
	}
	selected, isComplete := storage.SelectOfflineReplica(replicas)
	scan, err := selected.ReplayLog(ctx)
	if err != nil {
		return fmt.Errorf("replay the log of %s: %w", selected.Path, err)
	}
	if s.shards[shard], err = newShardReader(selected.Path, scan, isComplete); err == nil && isComplete {
		s.shards[shard].requiredCopies = s.findRequiredCopies(replicas)
	}
	return err
}

func (s *Source) findRequiredCopies(replicas []*storage.OfflineReplica) (paths []string) {
	var originals []*storage.OfflineReplica
	for _, replica := range replicas {
		if slices.Contains(s.copiedPaths, replica.Path) {
			paths = append(paths, replica.Path)
		} else {
			originals = append(originals, replica)
		}
	}
	if len(originals) > 0 {
		if _, isComplete := storage.SelectOfflineReplica(originals); isComplete {
			return nil
		}
	}
	return paths
}

// Close releases the directories, and deletes the temporary files.
func (s *Source) Close() (err error) {
	for _, directory := range s.directories {
		err = errors.Join(err, directory.Close())
	}
	return errors.Join(err, os.RemoveAll(s.scratchPath))
}
