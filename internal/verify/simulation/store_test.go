package simulation

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/kvtest"
)

// blockingStore runs the scheduler until each request has completed.
type blockingStore struct {
	mutex   sync.Mutex
	clients []*storeClient
}

func (b *blockingStore) runRequest(shard int, start func(*storeClient), fail func(error)) {
	if shard < 0 || shard >= len(b.clients) {
		fail(fmt.Errorf("%w: shard %d does not exist", kv.ErrInvalidRequest, shard))
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	client := b.clients[shard]
	for start(client); len(client.events) > 0; {
		client.runNextEvent()
	}
}

func (b *blockingStore) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	b.runRequest(shard, func(c *storeClient) { c.Submit(batch, done) }, func(err error) { done(nil, err) })
}

func (b *blockingStore) Scan(shard int, request kv.ScanRequest, done func(kv.ScanResult, error)) {
	b.runRequest(shard, func(c *storeClient) { c.Scan(request, done) }, func(err error) { done(kv.ScanResult{}, err) })
}

func TestStoreConformsToContract(t *testing.T) {
	t.Parallel()
	const shardCount = 3
	// These use the freedom of the contract, but make no request fail.
	faults := &storeFaults{splitBatchRate: 0.5, slowStoreRate: 0.1, staleReadRate: 1, maxDelay: 20 * time.Millisecond}
	simulated := newStore(newScheduler(1, map[string]uint64{}), shardCount, faults)
	simulated.areFaultsEnabled = true
	adapter := &blockingStore{}
	for shard := range shardCount {
		adapter.clients = append(adapter.clients, &storeClient{store: simulated, shard: shard, deliver: func(callback func()) { callback() }})
	}
	kvtest.Run(t, kvtest.Config{Store: adapter, ShardCount: shardCount})
}
