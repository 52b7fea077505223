package kvtest

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/adapter"
	"jubilee.example/jubilee/kv/memory"
)

// slowScanServer delays each scan by more than twice the default Timeout of the adapter.
type slowScanServer struct{ store kv.Store }

func (s slowScanServer) Execute(ctx context.Context, operations, finalGets []adapter.Operation) ([]kv.Result, error) {
	var batch kv.Batch
	for _, operation := range slices.Concat(operations, finalGets) {
		batch.Operations = append(batch.Operations, operation.Operation)
	}
	return wait.ForCallback(ctx, func(done func([]kv.Result, error)) { s.store.Submit(0, batch, done) })
}

func (s slowScanServer) Scan(ctx context.Context, shard int, request kv.ScanRequest) (kv.ScanResult, error) {
	if err := wait.ForDuration(ctx, 12*time.Second); err != nil {
		return kv.ScanResult{}, err
	}
	return wait.ForCallback(ctx, func(done func(kv.ScanResult, error)) { s.store.Scan(shard, request, done) })
}

func TestLargestRequestsPassWithSlowScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := adapter.New(adapter.Config{Servers: []adapter.Server{slowScanServer{memory.NewStore(1)}}, ShardCount: 1})
		defer store.Close()
		clause{"LargestRequests", checkLargestRequests}.run(t, Config{Store: store, ShardCount: 1})
	})
}
