// Package adapter builds a kv.Store from a blocking client. It validates requests, bounds their
// number and duration, and combines those that wait.
//
// Use NewSingleKey for a store with one call per operation, and New for one that accepts batches.
package adapter

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/base/delay"
	"jubilee.example/jubilee/kv"
)

// Operation is a kv.Operation on one shard.
type Operation struct {
	Shard int
	kv.Operation
}

// IsWrite reports whether the operation is a CompareAndSwap or a CompareAndDelete.
func (o Operation) IsWrite() bool {
	return o.Kind == kv.CompareAndSwap || o.Kind == kv.CompareAndDelete
}

// Server is the blocking client of one server or replicated group. Its methods are called
// concurrently, with valid requests, and must return soon after ctx ends. An error means that the
// outcome is unknown; it must not contain stored values or credentials.
type Server interface {
	// Execute runs operations in any order, and then finalGets. It returns the results of operations,
	// followed by those of finalGets. A key may occur more than once.
	Execute(ctx context.Context, operations, finalGets []Operation) ([]kv.Result, error)
	// Scan is the blocking form of kv.Store.Scan.
	Scan(ctx context.Context, shard int, request kv.ScanRequest) (kv.ScanResult, error)
}

// Config configures New. A zero optional field selects its default.
type Config struct {
	// Servers is required. Shard s is on Servers[s mod len(Servers)].
	Servers []Server
	// ShardCount is required.
	ShardCount int
	// ReadConcurrency and WriteConcurrency bound the calls of Execute on one server. Batches that
	// arrive while all are busy share the next call. The defaults are 4.
	ReadConcurrency, WriteConcurrency int
	// MaxOperations bounds the operations and final Gets of a call that combines batches. The default is 1024.
	MaxOperations int
	// Timeout bounds a call, and the wait before it. A batch of writes gets it once per MaxOperations, plus 1 s per MiB.
	// A read that exceeds it is repeated in smaller calls, and that of one key gets up to 8 times as long. The default is 5 s.
	Timeout time.Duration
}

// ExtraConcurrency is the number of concurrent calls that a Server gets beyond ReadConcurrency and
// WriteConcurrency: one scan, one for writes with no final Get, one for reads that timed out, and those for ownership checks.
const ExtraConcurrency = 3 + checkConcurrency

const (
	checkConcurrency = 3
	// maxCheckOperations is the size of an ownership check: a Get of the lease, and one of the shard record.
	maxCheckOperations = 2
	// largeReadWaitFactor multiplies Timeout for the wait behind other reads that timed out.
	largeReadWaitFactor = 4
)

// Store is a kv.Store over Servers.
type Store struct {
	config    Config
	configErr error
	startTime time.Time
	servers   []*serverQueues
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup
}

var _ kv.Store = (*Store)(nil)

// serverQueues separates the kinds of request, so that a read never waits for a replicated write.
// Agents end every batch of writes with a Get, so plainWrites keeps lease renewals out of their backlog.
// Likewise, checks keeps ownership checks and reads of leases out of the backlog of items.
type serverQueues struct {
	reads, largeReads, checks, writes, plainWrites, scans *queue
	// replyCount counts the successful calls.
	replyCount atomic.Uint64
	// readDuration and writeDuration cover the calls of up to maxTimedOperations.
	readDuration, writeDuration delay.RecentMinimum
}

func (c *Config) validateFields() error {
	if len(c.Servers) == 0 || slices.Contains(c.Servers, nil) {
		return fmt.Errorf("%w: Config.Servers of the adapter is empty or contains nil", kv.ErrInvalidRequest)
	}
	if min(c.ReadConcurrency, c.WriteConcurrency, c.MaxOperations) < 0 || c.Timeout < 0 {
		return fmt.Errorf("%w: ReadConcurrency %d, WriteConcurrency %d, MaxOperations %d or Timeout %s of the adapter is negative",
			kv.ErrInvalidRequest, c.ReadConcurrency, c.WriteConcurrency, c.MaxOperations, c.Timeout)
	}
	return nil
}

// New returns a Store. It starts goroutines only while requests are in progress. If config is
// invalid, every request fails with kv.ErrInvalidRequest, so no cluster is created and no agent starts.
func New(config Config) *Store {
	config.MaxOperations = cmp.Or(config.MaxOperations, 1024)
	config.Timeout = cmp.Or(config.Timeout, 5*time.Second)
	s := &Store{config: config, configErr: config.validateFields(), startTime: time.Now()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for _, server := range config.Servers {
		queues := &serverQueues{}
		newQueue := func(concurrency int) *queue {
			return &queue{store: s, server: server, siblings: queues, maxWait: config.Timeout, maxWorkerCount: concurrency}
		}
		queues.reads, queues.writes = newQueue(cmp.Or(config.ReadConcurrency, 4)), newQueue(cmp.Or(config.WriteConcurrency, 4))
		queues.checks, queues.plainWrites, queues.scans, queues.largeReads = newQueue(checkConcurrency), newQueue(1), newQueue(1), newQueue(1)
		queues.largeReads.maxWait *= largeReadWaitFactor
		s.servers = append(s.servers, queues)
	}
	return s
}

// Close fails the requests in progress and waits for their calls. It must not run concurrently with
// Submit or Scan. It does not close the Servers.
func (s *Store) Close() {
	s.cancel()
	s.workers.Wait()
}

func (s *Store) validateShard(shard int) error {
	if shard < 0 || shard >= s.config.ShardCount {
		return fmt.Errorf("%w: shard %d is outside 0 to %d", kv.ErrInvalidRequest, shard, s.config.ShardCount-1)
	}
	return nil
}

// Submit implements kv.Store.
func (s *Store) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	if err := cmp.Or(s.configErr, s.validateShard(shard), batch.Validate()); err != nil || len(batch.Operations) == 0 {
		done(nil, err)
		return
	}
	queues := s.servers[shard%len(s.servers)]
	pending, target := request{shard: shard, batch: batch, done: done}, queues.reads
	isCheck := len(batch.Operations) <= maxCheckOperations
	for _, operation := range batch.Operations {
		isCheck = isCheck && operation.Kind == kv.Get
		pending.sizeBytes += len(operation.Key) + len(operation.Value)
		if (Operation{Operation: operation}).IsWrite() {
			target = queues.writes
		}
	}
	if target == queues.writes && !batch.HasFinalGet {
		target = queues.plainWrites
	} else if isCheck {
		target = queues.checks
	}
	target.addRequest(pending)
}

// Scan implements kv.Store.
func (s *Store) Scan(shard int, scan kv.ScanRequest, done func(kv.ScanResult, error)) {
	if err := cmp.Or(s.configErr, s.validateShard(shard), scan.Validate()); err != nil || scan.End != "" && scan.Start >= scan.End {
		done(kv.ScanResult{}, err)
		return
	}
	s.servers[shard%len(s.servers)].scans.addRequest(request{shard: shard, scan: scan, scanDone: done})
}

// GetCallDurations returns how long the latest small calls to the server of shard have taken. A saturated server gets larger
// calls, and its requests wait for a free worker. So flow control tells it from one that is slow or distant.
func (s *Store) GetCallDurations(shard int) (read, write time.Duration) {
	if s.configErr != nil || s.validateShard(shard) != nil {
		return 0, 0
	}
	queues := s.servers[shard%len(s.servers)]
	return queues.readDuration.GetMinimum(), queues.writeDuration.GetMinimum()
}
