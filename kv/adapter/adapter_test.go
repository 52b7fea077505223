package adapter

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
