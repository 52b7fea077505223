package jubilee_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/client/router"
	"jubilee.example/jubilee/internal/client/writerhost"
	"jubilee.example/jubilee/internal/protocol/token"
	"jubilee.example/jubilee/internal/server/agenthost"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

// slowStore executes each batch after latency.
type slowStore struct {
	kv.Store
	latency time.Duration
}

func (s slowStore) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	time.AfterFunc(s.latency, func() { s.Store.Submit(shard, batch, done) })
}

// openClientOfSlowStore returns a client of four shards, whose store has latency.
func openClientOfSlowStore(t *testing.T, latency time.Duration) *jubilee.Client {
	const shardCount = 4
	agents := agenthost.NewInProcess(agenthost.Config{
		Store: slowStore{memory.NewStore(shardCount), latency}, ShardCount: shardCount, IDRetention: 10 * time.Minute,
	})
	t.Cleanup(agents.Close)
	host, err := writerhost.NewHandle(writerhost.Cluster{
		ShardCount: shardCount,
		Tokens:     token.NewCodec([]byte("token key"), "burst"),
		Connect:    func(receiver router.Receiver) (router.Router, error) { return agents.Connect(receiver), nil },
	}, writerhost.Options{DefaultTimeout: time.Minute})
	require.NoError(t, err)
	client := (*jubilee.Client)(host)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

// Computation takes no virtual time, so only the store's latency makes the calls wait. At 300 ms the burst lasts
// about 7 s, so the late calls arrive behind Prepares that have waited for longer than the orphan timeout.
func TestBurstIsNotRefused(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{0, 20 * time.Millisecond, 300 * time.Millisecond} {
		t.Run(fmt.Sprint("latency=", latency), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkBurstCommits(t, openClientOfSlowStore(t, latency)) })
		})
	}
}

// In real time, the burst is also a backlog of work for the processors.
func TestBurstIsNotRefusedInRealTime(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	const callCount = 5000
	client := startCluster(t).Client
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var group errgroup.Group
	for range callCount {
		group.Go(func() error {
			_, err := client.NewSession().Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.AddCounter("hot", "count", 1)}})
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, callCount, readItem(t, client.NewSession(), "hot").Counters["count"])
}

func checkBurstCommits(t *testing.T, client *jubilee.Client) {
	const burstCallCount, callCount, lateCallInterval = 5000, 5100, 50 * time.Millisecond
	require.False(t, readItem(t, client.NewSession(), "hot").Exists) // The burst begins after the agent has started.
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	request := jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.AddCounter("hot", "count", 1)}}
	var group errgroup.Group
	for index := range callCount {
		if index >= burstCallCount {
			time.Sleep(lateCallInterval)
		}
		group.Go(func() error {
			_, err := client.NewSession().Commit(ctx, request)
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, callCount, readItem(t, client.NewSession(), "hot").Counters["count"])
}
