// Package etcd is a kv.Store over unmodified etcd clusters, with their default limits. It uses only
// keys under one prefix, linearizable reads, and writes whose condition is the written key's own
// revision. Writes that arrive together share a request, but nothing depends on its atomicity.
package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
)

// The concurrent requests to one cluster. A request holds few operations, so more writes are in flight.
const (
	readConcurrency  = 4
	writeConcurrency = 8
	// maxShardCount is the range of the shard number in a key.
	maxShardCount = 1 << 16
)

// Cluster addresses one etcd cluster.
type Cluster struct {
	// URL is etcd://[USER@]HOST:PORT[,HOST:PORT...], with every member. The scheme etcds selects TLS,
	// and accepts the parameters ca_file, cert_file and key_file.
	URL string
	// Password is that of USER.
	Password string
	// WriterCount is the number of processes that can write to the cluster, and so share its free space. Values below 3 count as 3.
	WriterCount int
}

// Config configures Open.
type Config struct {
	// Clusters is required. Shard s is on Clusters[s mod len(Clusters)].
	Clusters []Cluster
	// ShardCount is required.
	ShardCount int
	// Prefix, followed by a slash, begins every key. The default is "jubilee".
	Prefix string
	// Logger defaults to discarding all records.
	Logger *slog.Logger
}

// Store is a kv.Store over etcd clusters.
type Store struct {
	*adapter.Store
	clusters    []*cluster
	stopWorkers context.CancelFunc
	workers     sync.WaitGroup
}

// Open connects to the members. If one runs a release with stale reads, does not sync its log, has lower
// limits than the defaults, or refuses the user, the error matches kv.ErrMisconfigured. A member that is
// unreachable is checked when it returns.
func Open(ctx context.Context, config Config) (*Store, error) {
	if len(config.Clusters) == 0 || config.ShardCount < 1 || config.ShardCount > maxShardCount {
		return nil, fmt.Errorf("open etcd store: cluster count %d must be positive, and ShardCount %d in the range 1 to %d", len(config.Clusters), config.ShardCount, maxShardCount)
	}
	config.Prefix, config.Logger = cmp.Or(config.Prefix, "jubilee"), cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	s := &Store{}
	adapterConfig := adapter.Config{
		ShardCount: config.ShardCount, ReadConcurrency: readConcurrency, WriteConcurrency: writeConcurrency, MaxOperations: maxRequestOperations,
	}
	for index := range config.Clusters {
		current, err := newCluster(&config, index)
		if err != nil {
			return nil, err
		}
		s.clusters, adapterConfig.Servers = append(s.clusters, current), append(adapterConfig.Servers, current)
	}
	s.Store = adapter.New(adapterConfig)
	workerContext, stopWorkers := context.WithCancel(context.Background())
	s.stopWorkers = stopWorkers
	var firstProbes errgroup.Group
	for _, current := range s.clusters {
		s.workers.Go(func() { current.runSweeper(workerContext) })
		for _, m := range current.members {
			firstProbes.Go(func() error {
				err := m.probeMember(ctx)
				s.workers.Go(func() { m.runMonitor(workerContext) })
				if errors.Is(err, kv.ErrMisconfigured) {
					return err
				}
				return nil
			})
		}
	}
	if err := firstProbes.Wait(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// GetLoss implements kv.LossDetector.
func (s *Store) GetLoss() (err error) {
	for index := 0; err == nil && index < len(s.clusters); index++ {
		if loss := s.clusters[index].loss.Load(); loss != nil {
			err = *loss
		}
	}
	return err
}

// Close fails the requests in progress and closes the connections.
func (s *Store) Close() {
	s.Store.Close()
	s.stopWorkers()
	s.workers.Wait()
}
