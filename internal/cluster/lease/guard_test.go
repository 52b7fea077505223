package lease

import (
	"encoding/hex"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

// copyStore returns a store with the current records of n's store.
func copyStore(t *testing.T, n *testNode) *memory.Store {
	copied := memory.NewStore(1)
	page, err := wait.ForCallback(t.Context(), func(done func(kv.ScanResult, error)) { n.Scan(0, kv.ScanRequest{Limit: 1000}, done) })
	require.NoError(t, err)
	for _, entry := range page.Entries {
		_, err = executeOperation(t.Context(), copied, 0, kv.Operation{Kind: kv.CompareAndSwap, Key: entry.Key, Value: entry.Value})
		require.NoError(t, err)
	}
	return copied
}

func checkOwnership(t *testing.T, guard *GuardedStore) error {
	_, err := executeOperation(t.Context(), guard, 0, kv.Operation{Kind: kv.Get, Key: record.ShardKey})
	return err
}

func requireHalt(t *testing.T, nodes ...*testNode) {
	t.Helper()
	requireHolders(t, nodes, time.Minute)
	for _, n := range nodes {
		require.ErrorIs(t, n.candidate.GetStatus().Err, errDiverged)
	}
}

func TestRollbackStopsTheAgentsUntilTheLossIsAccepted(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		older := copyStore(t, nodes[0])
		requireHolders(t, nodes, time.Second+pollInterval/2, 1)
		for _, n := range nodes {
			n.store.Store(older)
		}
		require.ErrorIs(t, checkOwnership(t, nodes[0].candidate.config.Guard), errDiverged, "before the next poll")
		requireHalt(t, nodes...)
		for rank, n := range nodes {
			n.stop()
			time.Sleep(time.Second)
			n.startProcess(nodes, rank)
			requireHalt(t, nodes...)
		}
		acceptLoss(t, nodes)
		requireHolders(t, nodes, time.Minute, 1)
		require.NoError(t, checkOwnership(t, nodes[0].candidate.config.Guard))
	})
}

func scanDataKeys(t *testing.T, store kv.Store) (kv.ScanResult, error) {
	return wait.ForCallback(t.Context(), func(done func(kv.ScanResult, error)) {
		store.Scan(0, kv.ScanRequest{Start: record.DataKeyPrefix, End: record.DataKeyEnd, Limit: 10}, done)
	})
}

// The shard is empty between two polls, so only the load or the scan sees it.
func TestVanishedShardIsNeitherLoadedNorScannedAsEmpty(t *testing.T) {
	for _, isScan := range []bool{false, true} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			readKeys := func() (any, error) {
				if guard := nodes[0].candidate.config.Guard; !isScan {
					return executeOperation(t.Context(), guard, 0, kv.Operation{Kind: kv.GetRelaxed, Key: record.GetDataKey("key")})
				}
				return scanDataKeys(t, nodes[0].candidate.config.Guard)
			}
			time.Sleep(pollInterval / 2)
			synctest.Wait()
			result, err := readKeys()
			require.NoError(t, err)
			require.Zero(t, result)
			complete := nodes[0].store.Swap(memory.NewStore(1))
			_, err = readKeys()
			nodes[0].store.Store(complete)
			require.ErrorIs(t, err, kv.ErrUnavailable)
			requireHalt(t, nodes...)
		})
	}
}

func TestBatchThatKeepsFailingIsReported(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		guard := nodes[0].candidate.config.Guard
		for startTime := time.Now(); time.Since(startTime) < 2*requestTimeout; time.Sleep(pollInterval) {
			_, err := executeOperation(t.Context(), guard, 0, kv.Operation{Kind: kv.CompareAndSwap})
			require.Error(t, err)
			require.NoError(t, checkOwnership(t, guard))
			require.Equal(t, time.Since(startTime) >= requestTimeout, guard.GetFailure(0) != nil)
		}
		time.Sleep(time.Second)
		require.NoError(t, guard.GetFailure(0))
	})
}

func TestLossThatOneAdapterDetectsStopsAllAgents(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		nodes[2].isPartitioned.Store(true)
		nodes[2].hasLoss.Store(true)
		requireHalt(t, nodes...)
	})
}

func TestHaltedAgentMarksTheLeasesOfOtherCandidates(t *testing.T) {
	store, cluster := memory.NewStore(4), newCluster()
	cluster.ShardCount = 4
	require.NoError(t, initializeStore(t.Context(), store, t.TempDir(), cluster))
	logger := slog.New(slog.DiscardHandler)
	candidate := NewCandidate(Config{Guard: NewGuardedStore(store, cluster, logger), Shard: 1, Logger: logger})
	candidate.config.Guard.haltService(ErrWrongStore)
	for range cluster.ShardCount {
		require.ErrorIs(t, candidate.runPoll(t.Context()), errDiverged)
	}
	for shard := range cluster.ShardCount {
		current, _, err := readRecord(t.Context(), store, cluster, shard)
		require.NoError(t, err)
		require.True(t, current.IsHalted, "shard %d", shard)
	}
}

func TestAgentThatStartsOnAnotherCopyNeverServes(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		nodes[1].stop()
		time.Sleep(time.Second)
		nodes[1].store.Store(copyStore(t, nodes[0]))
		nodes[1].startProcess(nodes, 1)
		for range 100 {
			requireHolders(t, nodes, pollInterval/2, 1)
		}
		requireHalt(t, nodes[1])
	})
}

// splitStore cuts the first node off from the others, which continue on a complete copy of the store.
func splitStore(t *testing.T, nodes []*testNode) {
	nodes[0].isPartitioned.Store(true)
	nodes[0].isCutOff.Store(true)
	time.Sleep(pollInterval * 3 / 2)
	second := copyStore(t, nodes[1])
	nodes[1].store.Store(second)
	nodes[2].store.Store(second)
	nodes[0].isCutOff.Store(false)
}

func TestTwoPrimariesStopTheAgentsWhenThePartitionEnds(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		splitStore(t, nodes)
		requireHolders(t, nodes, 5*time.Second, 1, 2)
		nodes[0].isPartitioned.Store(false)
		requireHalt(t, nodes...)
	})
}

func TestOnlyOneOfTwoPrimariesServesDuringAPartition(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		splitStore(t, nodes)
		time.Sleep(time.Minute)
		knownbug.ExpectFailure(t, "outside-store-rollback-undetected", func(t require.TestingT) {
			require.False(t, nodes[0].candidate.GetStatus().IsHolder && nodes[1].candidate.GetStatus().IsHolder)
		})
	})
}

func TestHolderThatOnlyTheStoreCanReachIsReplaced(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		nodes[2].isPartitioned.Store(true)
		requireHolders(t, nodes, time.Minute, 1)
		nodes[2].isPartitioned.Store(false)
		requireHolders(t, nodes, time.Second, 1)
		nodes[0].isPartitioned.Store(true)
		for _, delay := range []time.Duration{5 * time.Second, 10 * time.Minute} {
			time.Sleep(delay)
			status := nodes[0].candidate.GetStatus()
			require.EqualValues(t, 2, status.Term)
			require.True(t, !status.IsHolder && nodes[status.Holder-1].candidate.GetStatus().IsHolder)
		}
		nodes[0].isPartitioned.Store(false)
		requireHolders(t, nodes, time.Minute, 1)
	})
}

func TestInvalidReportIsRefused(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		peers, valid := nodes[0].peers.Load(), nodes[1].peers.Load().buildReport(1)
		require.NoError(t, peers.ReceiveReport(2, valid))
		require.Error(t, peers.ReceiveReport(4, valid))
		require.Error(t, peers.ReceiveReport(2, valid[1:]))
		valid[0] = 0xff
		require.ErrorContains(t, peers.ReceiveReport(2, valid), "names shard")
	})
}

// The values are fixtures, and never change.
func TestRecordsOfEveryFormatAreRead(t *testing.T) {
	cluster := newCluster()
	cluster.ClusterID = "01234567-89ab-4def-8123-456789abcdef"
	const common = "0123456789ab4def8123456789abcdef 00000000 00000001 00000002 0000000000000007 0000000000000005"
	extension := "0000000000000009 03 01 0000000000000004 0000000000000006 0000000000000002 0000000000000000 00000008 0000000000000006" + strings.Repeat("00", 15*12)
	for encoded, expected := range map[string]leaseExtension{
		"01" + common:             {},
		"02" + common + extension: {9, 3, true, 4, rankWriteCounts{6, 2}, [endedTermCount]endedTerm{{8, 6}}},
	} {
		value, err := hex.DecodeString(strings.ReplaceAll(encoded, " ", ""))
		require.NoError(t, err)
		decoded, err := decodeRecord(cluster, 0, kv.Result{Version: 1, Value: value})
		require.NoError(t, err)
		require.Equal(t, []uint64{2, 7, 5}, []uint64{uint64(decoded.Holder), decoded.Incarnation, decoded.Term})
		require.Equal(t, expected, decoded.leaseExtension)
	}
}
