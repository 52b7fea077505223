package lease

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

// testNode is a candidate with its own connection to the store. The tests run in simulated time.
type testNode struct {
	stateDirectory string
	store          atomic.Pointer[memory.Store]
	cluster        *topology.Config
	peers          atomic.Pointer[Peers]
	candidate      *Candidate
	stop           context.CancelFunc
	reporter       sync.WaitGroup
	// isCutOff separates the node from the store, and isPartitioned from the other nodes.
	isCutOff, isPartitioned, hasLoss atomic.Bool
	isReadOnly, hasAtomicBatches     atomic.Bool
	hasNoSpaceForCounters            atomic.Bool
	readDelay, writeDelay            atomic.Int64
	sendDelay                        atomic.Int64
	isLossAccepted                   atomic.Bool
	changeCount                      atomic.Int32
}

func (n *testNode) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	delay := time.Duration(n.writeDelay.Load())
	if batch.Operations[0].Kind == kv.Get {
		delay = time.Duration(n.readDelay.Load())
	}
	switch {
	case n.isCutOff.Load() || n.isReadOnly.Load() && batch.Operations[0].Kind == kv.CompareAndSwap:
		done(nil, kv.ErrUnavailable)
	case n.hasNoSpaceForCounters.Load() && strings.HasPrefix(batch.Operations[0].Key, kv.ControlKeyPrefix):
		done(nil, errors.Join(kv.ErrUnavailable, kv.ErrNoSpace))
	case delay == 0: // In simulated time, concurrent timers of 0 s crash the race detector.
		n.store.Load().Submit(shard, batch, done)
	default:
		time.AfterFunc(delay, func() { n.store.Load().Submit(shard, batch, done) })
	}
}

func (n *testNode) Scan(shard int, request kv.ScanRequest, done func(kv.ScanResult, error)) {
	n.store.Load().Scan(shard, request, done)
}

func (n *testNode) IsAtomic(kv.Batch) bool { return n.hasAtomicBatches.Load() }

func (n *testNode) GetLoss() error {
	if n.hasLoss.Load() {
		return errors.New("a write is missing")
	}
	return nil
}

// startProcess starts a candidate with no memory of earlier ones. n is nodes[rank].
func (n *testNode) startProcess(nodes []*testNode, rank int) {
	self, logger := topology.NodeID(rank+1), slog.New(slog.DiscardHandler)
	guard := NewGuardedStore(n, n.cluster, logger)
	peers := NewPeers(guard, self, func(to topology.NodeID, report []byte) {
		if receiver := nodes[to-1].peers.Load(); receiver != nil && !n.isPartitioned.Load() && !nodes[to-1].isPartitioned.Load() {
			deliverReport := func() {
				if err := receiver.ReceiveReport(self, report); err != nil {
					panic(err)
				}
			}
			if delay := time.Duration(n.sendDelay.Load()); delay > 0 {
				time.AfterFunc(delay, deliverReport)
			} else {
				deliverReport()
			}
		}
	})
	n.isLossAccepted.Store(false)
	n.candidate = NewCandidate(Config{
		Guard: guard, Peers: peers, NodeID: self, Incarnation: rand.Uint64(), Rank: rank,
		OnChange: func(topology.NodeID, bool) { n.changeCount.Add(1) }, Logger: logger,
		OnLossAccepted: func() { n.isLossAccepted.Store(true) },
	})
	var ctx context.Context
	ctx, n.stop = context.WithCancel(context.Background())
	if n.stateDirectory != "" {
		file, err := LoadStateFile(ctx, guard, n.stateDirectory, self)
		if err := errors.Join(err, file.SaveState()); err != nil {
			panic(err)
		}
		go file.Run(ctx)
	} else {
		guard.restoreState(ctx, savedState{})
	}
	n.peers.Store(peers)
	go n.candidate.Run(ctx)
	n.reporter.Go(func() { peers.Run(ctx) })
}

func newCluster() *topology.Config {
	return topology.NewConfig(1, time.Minute, []string{"a:1", "b:1", "c:1"}, nil)
}

// runWithNodes calls test once the preferred of three nodes holds the lease.
func runWithNodes(t *testing.T, test func(t *testing.T, nodes []*testNode)) {
	synctest.Test(t, func(t *testing.T) {
		store, cluster := memory.NewStore(1), newCluster()
		require.NoError(t, initializeStore(t.Context(), store, t.TempDir(), cluster))
		nodes := make([]*testNode, 3)
		for rank := range nodes {
			nodes[rank] = &testNode{cluster: cluster}
			nodes[rank].store.Store(store)
		}
		for rank, n := range nodes {
			n.startProcess(nodes, rank)
		}
		defer func() {
			for _, n := range nodes {
				n.stop()
			}
			time.Sleep(time.Minute)
		}()
		requireHolders(t, nodes, time.Second, 1)
		test(t, nodes)
	})
}

// requireHolders waits for delay, and then checks which nodes run an agent.
func requireHolders(t *testing.T, nodes []*testNode, delay time.Duration, expected ...int) {
	t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	var actual []int
	for index, n := range nodes {
		if n.candidate.GetStatus().IsHolder {
			actual = append(actual, index+1)
		}
	}
	require.Equal(t, expected, actual)
}

func TestTakeoverAndFailback(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		nodes[0].isCutOff.Store(true)
		requireHolders(t, nodes, 700*time.Millisecond, 1)
		requireHolders(t, nodes, 3*time.Second, 2)
		require.EqualValues(t, 2, nodes[2].candidate.GetStatus().Holder)
		nodes[1].isCutOff.Store(true)
		requireHolders(t, nodes, 4*time.Second, 3)
		nodes[0].isCutOff.Store(false)
		requireHolders(t, nodes, 15*time.Second, 3)
		requireHolders(t, nodes, 10*time.Second, 1)
	})
}

func TestShutdownHandsOverAtOnce(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		nodes[2].isCutOff.Store(true)
		nodes[0].stop()
		requireHolders(t, nodes, pollInterval, 2)
	})
}

func TestOutageOrSlownessOfTheStoreMovesNoLease(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		for _, n := range nodes {
			n.writeDelay.Store(int64(2 * time.Second))
		}
		requireHolders(t, nodes, time.Minute, 1)
		require.EqualValues(t, 1, nodes[0].changeCount.Load())
		for _, n := range nodes {
			n.writeDelay.Store(0)
			n.isCutOff.Store(true)
		}
		requireHolders(t, nodes, time.Minute)
		for _, n := range nodes {
			n.isCutOff.Store(false)
		}
		requireHolders(t, nodes, time.Second, 1)
		require.EqualValues(t, 1, nodes[0].candidate.GetStatus().Term)
	})
}

// Each request waits for a call that is in progress, and then for its own.
func TestSlowestSupportedStoreKeepsOneHolder(t *testing.T) {
	const delay = 2*requestTimeout - time.Millisecond
	for _, readDelay := range []time.Duration{0, delay} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			for _, n := range nodes {
				n.readDelay.Store(int64(readDelay))
				n.writeDelay.Store(int64(delay))
			}
			for range 2 {
				time.Sleep(2 * time.Minute)
				index := slices.IndexFunc(nodes, func(n *testNode) bool { return n.candidate.GetStatus().IsHolder && !n.isCutOff.Load() })
				require.NotEqual(t, -1, index, "no holder with readDelay %s", readDelay)
				changeCount := nodes[index].changeCount.Load()
				requireHolders(t, nodes, 30*time.Second, index+1)
				require.Equal(t, changeCount, nodes[index].changeCount.Load())
				nodes[index].isCutOff.Store(true)
			}
		})
	}
}

// The writes of the other nodes are faster, so a takeover would overtake the renewal.
func TestSlowRenewalsKeepTheLease(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		for _, delay := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond} {
			nodes[0].writeDelay.Store(int64(delay))
			requireHolders(t, nodes, time.Minute, 1)
		}
		require.EqualValues(t, 1, nodes[0].candidate.GetStatus().Term)
	})
}

func TestIntermittentNodeTakesItsLeaseBackEverLessOften(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		for range 100 {
			nodes[0].isCutOff.Store(true)
			time.Sleep(5 * time.Second)
			nodes[0].isCutOff.Store(false)
			time.Sleep(30 * time.Second)
		}
		requireHolders(t, nodes, 0, 2)
		require.EqualValues(t, 4, nodes[1].candidate.GetStatus().Term)
	})
}

func TestWrongStoreIsRefused(t *testing.T) {
	store, cluster := memory.NewStore(2), newCluster()
	readShard := func() error { return checkOwnership(t, NewGuardedStore(store, cluster, slog.New(slog.DiscardHandler))) }
	require.ErrorIs(t, VerifyStore(t.Context(), store, cluster), ErrWrongStore)
	require.ErrorIs(t, readShard(), kv.ErrUnavailable)

	require.NoError(t, initializeStore(t.Context(), store, t.TempDir(), cluster))
	require.NoError(t, VerifyStore(t.Context(), store, cluster))
	require.NoError(t, readShard())
	require.ErrorContains(t, initializeStore(t.Context(), store, t.TempDir(), newCluster()), "belongs to cluster "+cluster.ClusterID)
	cluster.ShardCount = 2
	_, _, err := readRecord(t.Context(), store, cluster, 0)
	require.ErrorContains(t, err, "shard 0 of 2 was initialized as shard 0 of 1")
}

func FuzzDecodeRecord(f *testing.F) {
	cluster := newCluster()
	f.Add(leaseRecord{FormatVersion: formatVersion, ShardCount: 1}.newSwap(0).Value)
	f.Fuzz(func(t *testing.T, value []byte) {
		_, err := decodeRecord(cluster, 0, kv.Result{Version: 1, Value: value})
		require.ErrorIs(t, err, ErrWrongStore, "no input has the random cluster ID")
	})
}

func TestSecondProcessOfTheHolderIsReportedBeforeItTakesTheLease(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		config := nodes[0].candidate.config
		ctx, stop := context.WithCancelCause(t.Context())
		config.Incarnation, config.OnDuplicate = rand.Uint64(), stop
		go NewCandidate(config).Run(ctx)
		requireHolders(t, nodes, 15*time.Second, 1)
		require.ErrorContains(t, context.Cause(ctx), "agent node 1 is running twice")
	})
}
