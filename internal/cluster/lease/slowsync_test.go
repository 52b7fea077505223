package lease

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
)

func TestShardKeepsAHolderIfAllStateFilesAreSlow(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		restartNodes(nodes, nodes[0].store.Load(), t.TempDir())
		requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
		for _, node := range nodes {
			node.candidate.config.Guard.stateFile.markDiskSlow()
		}
		var unavailableDuration time.Duration
		for range slowDiskDuration / pollInterval {
			time.Sleep(pollInterval)
			synctest.Wait()
			if !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.candidate.GetStatus().IsHolder }) {
				unavailableDuration += pollInterval
			}
		}
		require.Zero(t, unavailableDuration, "duration without a lease holder")
	})
}

func TestSlowHolderKeepsItsLeaseIfOtherCandidatesAreSlowLaterOrUnreachable(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		restartNodes(nodes, nodes[0].store.Load(), t.TempDir())
		requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
		nodes[2].stop()
		time.Sleep(time.Second)
		expectedChangeCount := nodes[0].changeCount.Load()
		for _, node := range nodes[:2] {
			node.candidate.config.Guard.stateFile.markDiskSlow()
			time.Sleep(2 * time.Second)
		}
		requireHolders(t, nodes, 2*slowDiskDuration, 1)
		require.Equal(t, expectedChangeCount, nodes[0].changeCount.Load())
	})
}

// The renewal waits for a write of 2.8 s that is in progress, and then for its own.
func TestSuddenSlowdownOfTheStoreRestartsNoAgent(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		expectedChangeCount := nodes[0].changeCount.Load()
		for _, node := range nodes {
			node.writeDelay.Store(int64(2 * 2800 * time.Millisecond))
		}
		time.Sleep(time.Minute)
		require.Equal(t, expectedChangeCount, nodes[0].changeCount.Load())
	})
}

func TestHolderWithoutRepliesFromTheStoreWaitsLongerOnlyIfItHasNoSuccessor(t *testing.T) {
	for _, test := range []struct {
		silentNodeCount int
		isPartitioned   bool
		expectedTimeout time.Duration
	}{{1, true, requestTimeout}, {3, false, 2 * requestTimeout}} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			for _, node := range nodes[:test.silentNodeCount] {
				node.writeDelay.Store(int64(time.Minute))
			}
			nodes[0].isPartitioned.Store(test.isPartitioned)
			time.Sleep(test.expectedTimeout - pollInterval)
			require.True(t, nodes[0].candidate.GetStatus().IsHolder, "%+v", test)
			time.Sleep(3 * pollInterval)
			require.False(t, nodes[0].candidate.GetStatus().IsHolder, "%+v", test)
		})
	}
}

func TestSlowHolderKeepsItsLeaseIfTheFastCandidateCannotReachTheStore(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		restartNodes(nodes, nodes[0].store.Load(), t.TempDir())
		requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
		expectedChangeCount := nodes[0].changeCount.Load()
		markDisksSlow := func() {
			nodes[0].candidate.config.Guard.stateFile.markDiskSlow()
			nodes[1].candidate.config.Guard.stateFile.markDiskSlow()
		}
		nodes[2].isCutOff.Store(true)
		markDisksSlow()
		requireHolders(t, nodes, slowDiskDuration-time.Second, 1)
		require.Equal(t, expectedChangeCount, nodes[0].changeCount.Load())
		nodes[2].isCutOff.Store(false)
		markDisksSlow()
		requireHolders(t, nodes, slowDiskReleaseDelay+time.Second, 3)
	})
}

// The other candidates stand for holders of other shards, whose renewals are as slow.
func TestCandidateWithSlowRenewalsWaitsLongerOnlyForARunningHolder(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		shareSlowRenewal := func() {
			source := nodes[0].candidate.config.Guard.getSlowRenewalTime(0)
			source.Store(nil)
			for deadline := time.Now().Add(2 * slowRenewalLatency); source.Load() == nil; time.Sleep(pollInterval / 10) {
				require.Less(t, time.Now(), deadline)
			}
			slowAt := source.Load()
			nodes[1].candidate.config.Guard.getSlowRenewalTime(0).Store(slowAt)
			nodes[2].candidate.config.Guard.getSlowRenewalTime(0).Store(slowAt)
		}
		nodes[0].writeDelay.Store(int64(2800 * time.Millisecond))
		shareSlowRenewal()
		requireHolders(t, nodes, 30*time.Second, 1)
		nodes[0].writeDelay.Store(0)
		time.Sleep(10 * time.Second)
		nodes[0].writeDelay.Store(int64(time.Minute))
		nodes[0].isPartitioned.Store(true)
		shareSlowRenewal()
		requireHolders(t, nodes, expiryPolls*pollInterval, 1, 2)
	})
}

func TestSlowRenewalDelaysOnlyTheTakeoversOnItsServer(t *testing.T) {
	cluster := newCluster()
	cluster.ShardCount, cluster.Store = 4, &topology.Store{Servers: []string{"first", "second"}}
	guard := NewGuardedStore(nil, cluster, slog.New(slog.DiscardHandler))
	peers := NewPeers(guard, 2, nil)
	guard.getSlowRenewalTime(1).Store(new(time.Now().Add(time.Hour))) // It stays recent however slowly the test runs.
	for shard, isExpected := range []bool{true, false, true, false} {
		candidate := NewCandidate(Config{Guard: guard, Peers: peers, Shard: shard, NodeID: 2, Rank: 1})
		candidate.record.Holder, candidate.unchangedPolls = 1, expiryPolls
		require.Equal(t, isExpected, candidate.isLeaseAvailable(), "shard %d", shard)
	}
}

func TestHolderWithoutAStoreStopsItsAgentWhenItHearsOfItsSuccessor(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			nodes[0].writeDelay.Store(int64(time.Minute))
			nodes[0].isCutOff.Store(isRefused)
			requireHolders(t, nodes, (expiryPolls-1)*pollInterval, 1)
			requireHolders(t, nodes, 5*pollInterval, 2)
		})
	}
}
