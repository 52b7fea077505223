package adapter

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/kv"
)

// slowServer answers each operation with its key, after a second. The key "hang" gets no answer.
type slowServer struct {
	Server
	callSizes chan [2]int
}

func (s slowServer) Execute(ctx context.Context, operations, finalGets []Operation) (results []kv.Result, err error) {
	s.callSizes <- [2]int{len(operations), len(finalGets)}
	if operations[0].Key == "hang" {
		<-ctx.Done()
		return nil, fmt.Errorf("%w: %w", kv.ErrInvalidRequest, ctx.Err())
	}
	time.Sleep(time.Second)
	for _, operation := range append(operations, finalGets...) {
		results = append(results, kv.Result{Value: fmt.Append(nil, operation.Shard, "/", operation.Key)})
	}
	return results, nil
}

func newWrite(key string) kv.Batch {
	return kv.Batch{Operations: []kv.Operation{{Kind: kv.CompareAndSwap, Key: key}, {Kind: kv.Get, Key: "final"}}, HasFinalGet: true}
}

func TestWaitingBatchesShareOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := slowServer{callSizes: make(chan [2]int, 10)}
		store := New(Config{Servers: []Server{server}, ShardCount: 2, WriteConcurrency: 1})
		defer store.Close()
		actual := make([][]kv.Result, 5)
		for index := range actual {
			store.Submit(index%2, newWrite(fmt.Sprint(index)), func(results []kv.Result, _ error) { actual[index] = results })
			synctest.Wait()
		}
		time.Sleep(3 * time.Second)
		synctest.Wait()
		require.Equal(t, [2]int{1, 1}, <-server.callSizes)
		require.Equal(t, [2]int{4, 2}, <-server.callSizes)
		for index, results := range actual {
			require.Equal(t, []kv.Result{{Value: fmt.Append(nil, index%2, "/", index)}, {Value: fmt.Append(nil, index%2, "/final")}}, results)
		}
	})
}

func TestHungServerFailsEveryRequestInBoundedTimeAndDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := slowServer{callSizes: make(chan [2]int, maxQueuedRequests)}
		store := New(Config{Servers: []Server{server, server}, ShardCount: 2, WriteConcurrency: 1})
		defer store.Close()
		const requestCount = maxQueuedRequests + 1000
		failures := make(chan error, requestCount)
		for range requestCount {
			store.Submit(0, newWrite("hang"), func(_ []kv.Result, err error) { failures <- err })
		}
		require.NotEmpty(t, failures, "refusals of a full queue")
		start, completion := time.Now(), make(chan error)
		store.Submit(1, newWrite("key"), func(_ []kv.Result, err error) { completion <- err })
		require.NoError(t, <-completion)
		require.Equal(t, time.Second, time.Since(start))
		for range requestCount {
			err := <-failures
			require.ErrorIs(t, err, kv.ErrUnavailable)
			require.NotErrorIs(t, err, kv.ErrInvalidRequest)
		}
		require.Less(t, time.Since(start), 11*time.Second)
	})
}

// slowLinkServer needs transferTime for each key that begins with "large", and for each entry of a scan.
type slowLinkServer struct{ transferTime time.Duration }

func (s slowLinkServer) Execute(ctx context.Context, operations, finalGets []Operation) (results []kv.Result, err error) {
	for _, operation := range append(operations, finalGets...) {
		if strings.HasPrefix(operation.Key, "large") {
			err = wait.ForDuration(ctx, s.transferTime)
		}
		results = append(results, kv.Result{Value: []byte(operation.Key)})
	}
	return results, err
}

func (s slowLinkServer) Scan(ctx context.Context, _ int, request kv.ScanRequest) (kv.ScanResult, error) {
	return kv.ScanResult{Entries: make([]kv.Entry, request.Limit), HasMore: true}, wait.ForDuration(ctx, time.Duration(request.Limit)*s.transferTime)
}

func readKeys(t *testing.T, store *Store, kind kv.OperationKind, prefix string, keyCount int) error {
	var batch kv.Batch
	var expected []kv.Result
	for index := range keyCount {
		key := fmt.Sprint(prefix, index)
		batch.Operations, expected = append(batch.Operations, kv.Operation{Kind: kind, Key: key}), append(expected, kv.Result{Value: []byte(key)})
	}
	batch.HasFinalGet = kind == kv.Get
	actual, err := wait.ForCallback(t.Context(), func(done func([]kv.Result, error)) { store.Submit(0, batch, done) })
	if err == nil {
		assert.Equal(t, expected, actual)
	}
	return err
}

func TestReadsThatExceedTheTimeoutFinishAndLetSmallReadsPass(t *testing.T) {
	for keyCount, transferTime := range map[int]time.Duration{1000: 30 * time.Millisecond, 20: 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			store := New(Config{Servers: []Server{slowLinkServer{transferTime}}, ShardCount: 1, ReadConcurrency: 2})
			defer store.Close()
			var pendingCount atomic.Int32
			deadline := time.Now().Add(20 * time.Duration(keyCount) * transferTime)
			repeatCall := func(call func() error) {
				pendingCount.Add(1)
				go func() {
					defer pendingCount.Add(-1)
					for call() != nil && assert.True(t, time.Now().Before(deadline), "a read of %d keys still fails", keyCount) {
						time.Sleep(10 * time.Millisecond)
					}
				}()
			}
			for _, kind := range []kv.OperationKind{kv.Get, kv.GetRelaxed, kv.GetRelaxed} {
				repeatCall(func() error { return readKeys(t, store, kind, "large", keyCount) })
			}
			repeatCall(func() error {
				_, err := wait.ForCallback(t.Context(), func(done func(kv.ScanResult, error)) { store.Scan(0, kv.ScanRequest{Limit: keyCount}, done) })
				return err
			})
			failureCount := 0
			for pendingCount.Load() > 0 {
				startTime := time.Now()
				assert.NoError(t, readKeys(t, store, kv.Get, "shard", 2))
				assert.Zero(t, time.Since(startTime), "the wait of an ownership check")
				if readKeys(t, store, kv.GetRelaxed, "small", 100) != nil {
					failureCount++
				}
				time.Sleep(200 * time.Millisecond)
			}
			require.LessOrEqual(t, failureCount, 2, "small reads fail only during the first timeouts")
		})
	}
}

func TestInvalidConfigFailsEveryRequest(t *testing.T) {
	for _, config := range []Config{{}, {Servers: []Server{nil}}, {Servers: []Server{slowLinkServer{}}, ReadConcurrency: -1}} {
		config.ShardCount = 1
		require.ErrorIs(t, readKeys(t, New(config), kv.GetRelaxed, "key", 1), kv.ErrInvalidRequest)
	}
	require.ErrorIs(t, readKeys(t, NewSingleKey(nil, -1), kv.Get, "key", 1), kv.ErrInvalidRequest)
}

func TestWriteBatchAboveMaxOperationsGetsMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := New(Config{Servers: []Server{slowLinkServer{10 * time.Millisecond}}, ShardCount: 1, MaxOperations: 128})
		defer store.Close()
		batch := kv.Batch{Operations: slices.Repeat([]kv.Operation{{Kind: kv.CompareAndSwap, Key: "large"}}, 1024)}
		_, err := wait.ForCallback(t.Context(), func(done func([]kv.Result, error)) { store.Submit(0, batch, done) })
		require.NoError(t, err)
	})
}

type sharedConnectionServer struct {
	slowLinkServer
	isTransferring bool
}

func (s sharedConnectionServer) IsTransferring() bool { return s.isTransferring }

func TestReadOfOneKeyGetsMoreTimeWhileItsConnectionTransfers(t *testing.T) {
	for _, isTransferring := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			store := New(Config{Servers: []Server{sharedConnectionServer{slowLinkServer{12 * time.Second}, isTransferring}}, ShardCount: 1})
			defer store.Close()
			_, scanErr := wait.ForCallback(t.Context(), func(done func(kv.ScanResult, error)) { store.Scan(0, kv.ScanRequest{Limit: 1}, done) })
			for _, err := range []error{scanErr, readKeys(t, store, kv.GetRelaxed, "large", 1)} {
				require.Equal(t, isTransferring, err == nil, "error: %v", err)
			}
		})
	}
}

// linearServer takes 100 ms for a call with a write, 10 ms for another, and 1 ms more per operation.
type linearServer struct{ Server }

func (linearServer) Execute(_ context.Context, operations, finalGets []Operation) ([]kv.Result, error) {
	duration := 10 * time.Millisecond
	if operations[0].IsWrite() {
		duration = 100 * time.Millisecond
	}
	time.Sleep(duration + time.Duration(len(operations))*time.Millisecond)
	return make([]kv.Result, len(operations)+len(finalGets)), nil
}

func TestCallDurationsDoNotGrowWithTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := New(Config{Servers: []Server{linearServer{}, linearServer{}}, ShardCount: 2, WriteConcurrency: 1})
		defer store.Close()
		store.Submit(0, kv.Batch{Operations: []kv.Operation{{Kind: kv.Get, Key: "key"}}}, func([]kv.Result, error) {})
		for range 1500 {
			store.Submit(0, newWrite("key"), func([]kv.Result, error) {})
			synctest.Wait()
		}
		time.Sleep(3 * time.Second)
		read, write := store.GetCallDurations(0)
		require.Equal(t, []time.Duration{11 * time.Millisecond, 101 * time.Millisecond}, []time.Duration{read, write})
		read, write = store.GetCallDurations(1)
		require.Zero(t, read+write, "another server")
	})
}
