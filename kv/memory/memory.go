// Package memory is a kv.Store that keeps its data in the memory of the process. It is meant for
// tests: nothing survives the process.
package memory

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/tidwall/btree"

	"jubilee.example/jubilee/kv"
)

// Store is an in-memory kv.Store. Its methods call done before they return.
type Store struct {
	shards []shard
}

var _ kv.Store = (*Store)(nil)

type shard struct {
	mutex       sync.Mutex
	entries     btree.Map[string, kv.Entry]
	lastVersion kv.Version
}

// NewStore returns an empty store whose shards are numbered from 0 to shardCount-1.
func NewStore(shardCount int) *Store {
	return &Store{shards: make([]shard, shardCount)}
}

// Submit implements kv.Store.
func (s *Store) Submit(shardIndex int, batch kv.Batch, done func([]kv.Result, error)) {
	if err := cmp.Or(s.validateShard(shardIndex), batch.Validate()); err != nil {
		done(nil, err)
		return
	}
	results := make([]kv.Result, len(batch.Operations))
	for index, operation := range batch.Operations {
		results[index] = s.shards[shardIndex].executeOperation(operation)
	}
	done(results, nil)
}

// Scan implements kv.Store.
func (s *Store) Scan(shardIndex int, request kv.ScanRequest, done func(kv.ScanResult, error)) {
	if err := cmp.Or(s.validateShard(shardIndex), request.Validate()); err != nil {
		done(kv.ScanResult{}, err)
		return
	}
	done(s.shards[shardIndex].readPage(request), nil)
}

func (s *Store) validateShard(shardIndex int) error {
	if shardIndex < 0 || shardIndex >= len(s.shards) {
		return fmt.Errorf("%w: shard %d is outside 0 to %d", kv.ErrInvalidRequest, shardIndex, len(s.shards)-1)
	}
	return nil
}

// executeOperation locks the shard for one operation only. Concurrent batches therefore interleave,
// which exposes a caller that wrongly relies on a batch being atomic.
func (s *shard) executeOperation(operation kv.Operation) kv.Result {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, _ := s.entries.Get(operation.Key)
	switch {
	case operation.Kind == kv.Get || operation.Kind == kv.GetRelaxed:
		return kv.Result{Value: current.Value, Version: current.Version}
	case current.Version != operation.ExpectedVersion:
		return kv.Result{Mismatch: true}
	case operation.Kind == kv.CompareAndDelete:
		s.entries.Delete(operation.Key)
		return kv.Result{}
	}
	s.lastVersion++
	s.entries.Set(operation.Key, kv.Entry{Key: operation.Key, Value: operation.Value, Version: s.lastVersion})
	return kv.Result{Version: s.lastVersion}
}

func (s *shard) readPage(request kv.ScanRequest) kv.ScanResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var page kv.ScanResult
	s.entries.Ascend(request.Start, func(key string, entry kv.Entry) bool {
		if request.End != "" && key >= request.End {
			return false
		}
		if page.HasMore = len(page.Entries) == request.Limit; page.HasMore {
			return false
		}
		page.Entries = append(page.Entries, entry)
		return true
	})
	return page
}
