package kvtest

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

const testShardCount = 2

// brokenStore is a memory store with optional hooks that break the contract.
type brokenStore struct {
	inner *memory.Store
	// submit replaces Submit. execute replaces the execution of one operation of a valid batch.
	submit  func(s *brokenStore, shard int, batch kv.Batch, done func([]kv.Result, error))
	execute func(s *brokenStore, shard int, operation kv.Operation) kv.Result
	scan    func(s *brokenStore, shard int, request kv.ScanRequest) kv.ScanResult
	// savedResults holds a kv.Result for each shardKey, for hooks that return old states.
	savedResults sync.Map
	counter      atomic.Int64
}

func (s *brokenStore) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	switch {
	case s.submit != nil:
		s.submit(s, shard, batch, done)
	case s.execute != nil:
		var results []kv.Result
		for _, operation := range batch.Operations {
			results = append(results, s.execute(s, shard, operation))
		}
		done(results, nil)
	default:
		s.inner.Submit(shard, batch, done)
	}
}

func (s *brokenStore) Scan(shard int, request kv.ScanRequest, done func(kv.ScanResult, error)) {
	if s.scan == nil {
		s.inner.Scan(shard, request, done)
		return
	}
	done(s.scan(s, shard, request), nil)
}

func (s *brokenStore) executeCorrectly(shard int, operation kv.Operation) (result kv.Result) {
	s.inner.Submit(shard, kv.Batch{Operations: []kv.Operation{operation}}, func(results []kv.Result, _ error) { result = results[0] })
	return result
}

func (s *brokenStore) scanCorrectly(shard int, request kv.ScanRequest) (page kv.ScanResult) {
	s.inner.Scan(shard, request, func(result kv.ScanResult, _ error) { page = result })
	return page
}

// ignoreVersion returns a hook that executes operations of one kind unconditionally.
func ignoreVersion(kind kv.OperationKind) func(*brokenStore, int, kv.Operation) kv.Result {
	return func(s *brokenStore, shard int, operation kv.Operation) kv.Result {
		if operation.Kind == kind {
			operation.ExpectedVersion = s.executeCorrectly(shard, newGet(operation.Key)).Version
		}
		return s.executeCorrectly(shard, operation)
	}
}

// repeatOldReads returns a hook that answers every period-th read of one kind with the previous answer.
func repeatOldReads(kind kv.OperationKind, period int64) func(*brokenStore, int, kv.Operation) kv.Result {
	return func(s *brokenStore, shard int, operation kv.Operation) kv.Result {
		result := s.executeCorrectly(shard, operation)
		if operation.Kind == kind {
			if previous, exists := s.savedResults.Swap(shardKey{shard, operation.Key}, result); exists && s.counter.Add(1)%period == 0 {
				return previous.(kv.Result)
			}
		}
		return result
	}
}

// executeReadFirst evaluates the final Get before the other operations.
func executeReadFirst(s *brokenStore, shard int, batch kv.Batch, done func([]kv.Result, error)) {
	if !batch.HasFinalGet {
		s.inner.Submit(shard, batch, done)
		return
	}
	read := s.executeCorrectly(shard, batch.Operations[1])
	time.Sleep(time.Millisecond)
	done([]kv.Result{s.executeCorrectly(shard, batch.Operations[0]), read}, nil)
}

// rewriteOperations returns a hook that changes each operation before it is executed.
func rewriteOperations(rewrite func(*kv.Operation)) func(*brokenStore, int, kv.Operation) kv.Result {
	return func(s *brokenStore, shard int, operation kv.Operation) kv.Result {
		rewrite(&operation)
		return s.executeCorrectly(shard, operation)
	}
}

var brokenStores = []struct {
	defect, expectedClause string
	store                  *brokenStore
}{
	{"swap ignores the version", "CompareAndSwap", &brokenStore{execute: ignoreVersion(kv.CompareAndSwap)}},
	{"swap ignores an absent key", "AbsentKey", &brokenStore{execute: ignoreVersion(kv.CompareAndSwap)}},
	{"all swaps of a batch apply", "CompetingSwapsInOneBatch", &brokenStore{execute: ignoreVersion(kv.CompareAndSwap)}},
	{"deletion ignores the version", "CompareAndDelete", &brokenStore{execute: ignoreVersion(kv.CompareAndDelete)}},
	{"relaxed read is old", "GetRelaxed", &brokenStore{execute: repeatOldReads(kv.GetRelaxed, 1)}},
	{"relaxed read is sometimes old", "Linearizability", &brokenStore{execute: repeatOldReads(kv.GetRelaxed, 2)}},
	{"read is sometimes old", "Linearizability", &brokenStore{execute: repeatOldReads(kv.Get, 3)}},
	{"final Get is first", "FinalGet", &brokenStore{submit: executeReadFirst}},
	{"final Get of another key is first", "ConcurrentFinalGets", &brokenStore{submit: executeReadFirst}},
	{"keys are case-insensitive", "BinaryKeys", &brokenStore{execute: rewriteOperations(func(o *kv.Operation) { o.Key = strings.ToLower(o.Key) })}},
	{"empty value deletes", "EmptyValue", &brokenStore{execute: rewriteOperations(func(o *kv.Operation) {
		if o.Kind == kv.CompareAndSwap && len(o.Value) == 0 {
			o.Kind = kv.CompareAndDelete
		}
	})}},
	{"large value is cut", "LargestRequests", &brokenStore{execute: rewriteOperations(func(o *kv.Operation) {
		o.Value = o.Value[:min(len(o.Value), kv.MaxValueBytes-1)]
	})}},
	{"swap is not atomic", "Linearizability", &brokenStore{execute: func(s *brokenStore, shard int, operation kv.Operation) kv.Result {
		if operation.Kind == kv.CompareAndSwap && s.executeCorrectly(shard, newGet(operation.Key)).Version == operation.ExpectedVersion {
			time.Sleep(time.Millisecond)
			return ignoreVersion(kv.CompareAndSwap)(s, shard, operation)
		}
		return s.executeCorrectly(shard, operation)
	}}},
	{"versions restart after a deletion", "VersionsNeverRepeat", &brokenStore{execute: func(s *brokenStore, shard int, operation kv.Operation) kv.Result {
		if operation.Kind == kv.CompareAndDelete {
			s.inner = memory.NewStore(testShardCount)
			return kv.Result{}
		}
		return s.executeCorrectly(shard, operation)
	}}},
	{"shards share keys", "ShardsAreIndependent", &brokenStore{execute: func(s *brokenStore, _ int, operation kv.Operation) kv.Result {
		return s.executeCorrectly(0, operation)
	}}},
	{"value buffer is reused", "ResultsAreStable", &brokenStore{execute: func(s *brokenStore, shard int, operation kv.Operation) kv.Result {
		copy(s.executeCorrectly(shard, newGet(operation.Key)).Value, operation.Value)
		return s.executeCorrectly(shard, operation)
	}}},
	{"results are reversed", "BatchResultOrder", &brokenStore{submit: func(s *brokenStore, shard int, batch kv.Batch, done func([]kv.Result, error)) {
		s.inner.Submit(shard, batch, func(results []kv.Result, err error) { slices.Reverse(results); done(results, err) })
	}}},
	{"done is called twice", "AbsentKey", &brokenStore{submit: func(s *brokenStore, shard int, batch kv.Batch, done func([]kv.Result, error)) {
		s.inner.Submit(shard, batch, func(results []kv.Result, err error) { done(results, err); done(results, err) })
	}}},
	{"error has no class", "InvalidRequests", &brokenStore{submit: func(s *brokenStore, shard int, batch kv.Batch, done func([]kv.Result, error)) {
		if batch.Validate() != nil {
			done(nil, errors.New("refused"))
			return
		}
		s.inner.Submit(shard, batch, done)
	}}},
	{"invalid batch is partly executed", "InvalidRequests", &brokenStore{submit: func(s *brokenStore, shard int, batch kv.Batch, done func([]kv.Result, error)) {
		if batch.Validate() != nil && len(batch.Operations) > 0 {
			s.executeCorrectly(shard, batch.Operations[0])
		}
		s.inner.Submit(shard, batch, done)
	}}},
	{"scan includes End", "ScanRange", &brokenStore{scan: func(s *brokenStore, shard int, request kv.ScanRequest) kv.ScanResult {
		request.End += "\x00"
		return s.scanCorrectly(shard, request)
	}}},
	{"scan never has more", "ScanPages", &brokenStore{scan: func(s *brokenStore, shard int, request kv.ScanRequest) kv.ScanResult {
		return kv.ScanResult{Entries: s.scanCorrectly(shard, request).Entries}
	}}},
	{"scan ignores Limit", "ScanPages", &brokenStore{scan: func(s *brokenStore, shard int, request kv.ScanRequest) kv.ScanResult {
		request.Limit++
		return s.scanCorrectly(shard, request)
	}}},
	{"scan is cached", "ScanDuringWrites", &brokenStore{scan: func(s *brokenStore, shard int, request kv.ScanRequest) kv.ScanResult {
		page, _ := s.savedResults.LoadOrStore(request, s.scanCorrectly(shard, request))
		return page.(kv.ScanResult)
	}}},
}

// failureRecorder is a require.TestingT that records a failure instead of failing the test.
type failureRecorder struct{ message string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.message = fmt.Sprintf(format, arguments...)
}

func (r *failureRecorder) FailNow() { runtime.Goexit() }

// getFailure runs the named clause and returns its failure message, or "" if it passes.
func getFailure(name string, config Config) string {
	var recorder failureRecorder
	var group sync.WaitGroup
	group.Go(func() {
		clauses[slices.IndexFunc(clauses, func(c clause) bool { return c.name == name })].run(&recorder, config)
	})
	group.Wait()
	return recorder.message
}

func TestSuiteFailsOnBrokenStores(t *testing.T) {
	testedClauses := make(map[string]bool)
	for _, test := range brokenStores {
		testedClauses[test.expectedClause] = true
		t.Run(test.defect, func(t *testing.T) {
			store := &brokenStore{inner: memory.NewStore(testShardCount)}
			require.Empty(t, getFailure(test.expectedClause, Config{Store: store, ShardCount: testShardCount}), "without the defect")
			store = &brokenStore{inner: memory.NewStore(testShardCount), submit: test.store.submit, execute: test.store.execute, scan: test.store.scan}
			require.NotEmpty(t, getFailure(test.expectedClause, Config{Store: store, ShardCount: testShardCount}), "with the defect")
		})
	}
	require.Len(t, testedClauses, len(clauses), "each clause needs a store that fails it")
}

func TestMismatchOfTheLargestBatchNeedsAReportedResend(t *testing.T) {
	for _, isReported := range []bool{false, true} {
		store := &brokenStore{inner: memory.NewStore(1), submit: func(s *brokenStore, shard int, batch kv.Batch, done func([]kv.Result, error)) {
			if len(batch.Operations[0].Value) == kv.MaxValueBytes {
				s.counter.Add(1)
				s.inner.Submit(shard, batch, func([]kv.Result, error) {})
			}
			s.inner.Submit(shard, batch, done)
		}}
		config := Config{Store: store, ShardCount: 1}
		if isReported {
			config.GetResendCount = func() uint64 { return uint64(store.counter.Load()) }
		}
		require.Equal(t, isReported, getFailure("LargestRequests", config) == "")
	}
}

func TestSuiteFailsOnAResentSwapWithoutEffect(t *testing.T) {
	store := &brokenStore{inner: memory.NewStore(1), execute: func(s *brokenStore, shard int, operation kv.Operation) kv.Result {
		if s.counter.Add(1); operation.Kind == kv.CompareAndSwap {
			return kv.Result{Mismatch: true}
		}
		return s.executeCorrectly(shard, operation)
	}}
	config := Config{Store: store, ShardCount: 1, GetResendCount: func() uint64 { return uint64(store.counter.Load()) }}
	require.Contains(t, getFailure("ResultsAreStable", config), "effect of a resent CAS")
}

func TestSuiteFailsOnMissingCompletion(t *testing.T) {
	store := &brokenStore{submit: func(*brokenStore, int, kv.Batch, func([]kv.Result, error)) {}}
	require.Contains(t, getFailure("AbsentKey", Config{Store: store, ShardCount: 1, Timeout: time.Millisecond}), "done was not called")
}

func TestLoadAcceptsLateAndDuplicatedRequests(t *testing.T) {
	for _, mayDuplicate := range []bool{false, true} {
		store := &brokenStore{inner: memory.NewStore(1), submit: func(s *brokenStore, shard int, batch kv.Batch, done func([]kv.Result, error)) {
			executeSilently := func() { s.inner.Submit(shard, batch, func([]kv.Result, error) {}) }
			switch count := s.counter.Add(1); {
			case count%5 == 0:
				time.AfterFunc(time.Duration(count%3)*time.Millisecond, executeSilently)
				done(nil, kv.ErrUnavailable)
				return
			case count%5 == 1 && mayDuplicate:
				executeSilently()
			}
			s.inner.Submit(shard, batch, done)
		}}
		load := StartLoad(LoadConfig{Stores: []kv.Store{store}, ShardCount: 1, MayDuplicateRequests: mayDuplicate, ValueBytes: 100})
		require.NoError(t, load.WaitForWrites(1000))
		summary, err := load.StopAndCheck()
		require.NoError(t, err)
		require.Positive(t, summary.FailedRequestCount)
	}
}
