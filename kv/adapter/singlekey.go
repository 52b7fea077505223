package adapter

import (
	"context"

	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/kv"
)

// maxConcurrentOperations bounds the concurrent calls of a SingleKeyStore for one call of Execute.
const maxConcurrentOperations = 32

// SingleKeyStore is a store with one blocking call per operation. Each shard has its own keys. Its
// methods are called concurrently, with valid requests, and must return soon after ctx ends.
//
// Every method is linearizable, and a write is durable before any method reveals it. An absent key
// has version 0. Other versions of a key never repeat, even after a deletion. An error means that the
// outcome is unknown; it must not contain stored values or credentials.
type SingleKeyStore interface {
	// Get returns the value and the version of key. The caller may retain the value, so neither side may
	// modify it, or reuse its memory.
	Get(ctx context.Context, shard int, key string) ([]byte, kv.Version, error)
	// CompareAndSwap stores value, and returns its version, if key has the version expected.
	CompareAndSwap(ctx context.Context, shard int, key string, expected kv.Version, value []byte) (version kv.Version, isSwapped bool, err error)
	// CompareAndDelete makes key absent if it has the version expected, which may be 0.
	CompareAndDelete(ctx context.Context, shard int, key string, expected kv.Version) (isDeleted bool, err error)
	// Scan is the blocking form of kv.Store.Scan.
	Scan(ctx context.Context, shard int, request kv.ScanRequest) (kv.ScanResult, error)
}

// NewSingleKey returns a Store over the shards 0 to shardCount-1 of store. Each shard has its own
// queues, so one that does not answer delays no other.
func NewSingleKey(store SingleKeyStore, shardCount int) *Store {
	var servers []Server
	for store != nil && len(servers) < shardCount {
		servers = append(servers, singleKeyServer{store})
	}
	return New(Config{Servers: servers, ShardCount: shardCount, MaxOperations: 4 * maxConcurrentOperations})
}

type singleKeyServer struct{ SingleKeyStore }

func (s singleKeyServer) Execute(ctx context.Context, operations, finalGets []Operation) ([]kv.Result, error) {
	results := make([]kv.Result, len(operations)+len(finalGets))
	if err := s.executeConcurrently(ctx, operations, results); err != nil {
		return nil, err
	}
	return results, s.executeConcurrently(ctx, finalGets, results[len(operations):])
}

func (s singleKeyServer) executeConcurrently(ctx context.Context, operations []Operation, results []kv.Result) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentOperations)
	for index, operation := range operations {
		group.Go(func() (err error) {
			result, isApplied := &results[index], true
			switch operation.Kind {
			case kv.CompareAndSwap:
				result.Version, isApplied, err = s.CompareAndSwap(ctx, operation.Shard, operation.Key, operation.ExpectedVersion, operation.Value)
			case kv.CompareAndDelete:
				isApplied, err = s.CompareAndDelete(ctx, operation.Shard, operation.Key, operation.ExpectedVersion)
			default:
				result.Value, result.Version, err = s.Get(ctx, operation.Shard, operation.Key)
			}
			if !isApplied {
				*result = kv.Result{Mismatch: true}
			}
			return err
		})
	}
	return group.Wait()
}
