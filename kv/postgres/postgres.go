// Package postgres is a kv.Store over unmodified PostgreSQL servers. It uses one table on each, and
// only statements that read or conditionally write single rows. Writes that arrive together share a
// commit, but no transaction depends on its atomicity. docs/own-store.md lists the settings that it refuses.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
)

// The concurrent statements on one server. Three agents use under a third of the default max_connections.
const (
	readConcurrency  = 3
	writeConcurrency = 4
	// maxConnectionCount is below the adapter's total concurrency. A call waits for a connection only if most queues are busy.
	maxConnectionCount = 10
)

// Server addresses one PostgreSQL primary.
type Server struct {
	// URL is a connection URL with no password. With several hosts, the primary among them is used.
	URL string
	// Password, if set, overrides PGPASSWORD and the password file.
	Password string
}

// Config configures Open.
type Config struct {
	// Servers is required. Shard s is on Servers[s mod len(Servers)].
	Servers []Server
	// ShardCount is required.
	ShardCount int
	// Table is the name of the table in the connection's current schema. The default is "jubilee".
	Table string
	// CreatesTable creates the table if it does not exist. Every server must then be reachable.
	CreatesTable bool
	// AllowAsynchronousStandbys accepts a primary whose commits wait for none of its standbys. Set it
	// only if none of them is ever promoted.
	AllowAsynchronousStandbys bool
}

// Store is a kv.Store over PostgreSQL servers.
type Store struct {
	*adapter.Store
	servers      []*server
	stopMonitors context.CancelFunc
	monitors     sync.WaitGroup
}

// Open connects to the servers. If one is configured to lose acknowledged writes, or refuses the
// role, the error matches kv.ErrMisconfigured. A server that is unreachable, read-only or a standby, as
// during a failover, is checked when it becomes writable.
func Open(ctx context.Context, config Config) (*Store, error) {
	if len(config.Servers) == 0 || config.ShardCount < 1 {
		return nil, fmt.Errorf("open PostgreSQL store: server count %d and ShardCount %d must be positive", len(config.Servers), config.ShardCount)
	}
	config.Table = cmp.Or(config.Table, "jubilee")
	s := &Store{servers: make([]*server, len(config.Servers))}
	var group errgroup.Group
	for index := range config.Servers {
		group.Go(func() (err error) {
			if s.servers[index], err = newServer(&config, index); err != nil {
				return err
			}
			if err = s.servers[index].prepareServer(ctx, &config); config.CreatesTable || errors.Is(err, kv.ErrMisconfigured) {
				return err
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		s.closePools()
		return nil, err
	}
	adapterConfig := adapter.Config{ShardCount: config.ShardCount, ReadConcurrency: readConcurrency, WriteConcurrency: writeConcurrency, Timeout: callTimeout}
	ctx, s.stopMonitors = context.WithCancel(context.Background())
	for _, current := range s.servers {
		adapterConfig.Servers = append(adapterConfig.Servers, current)
		s.monitors.Go(func() { current.monitorSettings(ctx) })
	}
	s.Store = adapter.New(adapterConfig)
	return s, nil
}

// Scan implements kv.Store. A linearizable Get in the same generation confirms the page. Scans run one at a time, but
// concurrent Gets share a commit, so no scan waits while the standbys acknowledge another.
func (s *Store) Scan(shard int, request kv.ScanRequest, done func(kv.ScanResult, error)) {
	target := s.servers[max(shard, 0)%len(s.servers)]
	initialGeneration := target.generation.Load()
	s.Store.Scan(shard, request, func(page kv.ScanResult, err error) {
		if err != nil || request.IsRelaxed {
			done(page, err)
			return
		}
		s.Submit(shard, kv.Batch{Operations: []kv.Operation{{Kind: kv.Get, Key: "\x00"}}}, func(_ []kv.Result, err error) {
			switch {
			case err != nil:
				done(kv.ScanResult{}, err)
			case target.generation.Load() != initialGeneration:
				s.Scan(shard, request, done)
			default:
				done(page, nil)
			}
		})
	})
}

// IsAtomic implements kv.AtomicityReporter. A batch is part of one transaction.
func (s *Store) IsAtomic(kv.Batch) bool { return true }

// Close fails the requests in progress and closes the connections.
func (s *Store) Close() {
	s.stopMonitors()
	s.Store.Close()
	s.monitors.Wait()
	s.closePools()
}

func (s *Store) closePools() {
	for _, current := range s.servers {
		if current != nil {
			current.pool.Close()
		}
	}
}
