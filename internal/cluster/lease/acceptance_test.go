package lease

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

func (n *testNode) getGuard() *GuardedStore { return n.candidate.config.Guard }

// writeAcceptance sends both requests of an administrator to guard.
func writeAcceptance(t *testing.T, guard *GuardedStore) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	require.NoError(t, guard.PrepareAcceptance(ctx, guard.acceptanceNumber.Load()))
	time.Sleep(2 * pollInterval)
	require.NoError(t, guard.CommitAcceptance(ctx, guard.acceptanceNumber.Load()))
}

// restartAcceptedNodes acts on Config.OnLossAccepted, as `jubilee agent` does.
func restartAcceptedNodes(nodes []*testNode) {
	time.Sleep(2 * pollInterval)
	for rank, n := range nodes {
		if n.isLossAccepted.Load() {
			restartNode(nodes, rank)
		}
	}
}

func acceptLoss(t *testing.T, nodes []*testNode) {
	t.Helper()
	writeAcceptance(t, nodes[0].getGuard())
	restartAcceptedNodes(nodes)
}

func setStore(nodes []*testNode, store *memory.Store) {
	for _, n := range nodes {
		n.store.Store(store)
	}
}

func requireNoHalt(t *testing.T, nodes []*testNode) {
	t.Helper()
	requireHolders(t, nodes, time.Minute, 1)
	for _, n := range nodes {
		require.NoError(t, checkOwnership(t, n.getGuard()))
	}
}

// Either the mark or the state files suffice. The complete store contradicts no saved position.
func TestRestartOfAllAgentsAcceptsNoLoss(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for _, test := range []struct{ hasMark, hasStateFiles bool }{{true, true}, {true, false}, {false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runWithNodes(t, func(t *testing.T, nodes []*testNode) {
				store, stateDirectory := nodes[0].store.Load(), t.TempDir()
				haltOnOlderCopy(t, nodes)
				if test.hasMark {
					store = nodes[0].store.Load()
				}
				if test.hasStateFiles {
					stateDirectory = nodes[0].stateDirectory
				}
				for range 2 {
					restartNodes(nodes, store, stateDirectory)
					require.False(t, isServedWithin(nodes[0], 20*time.Second))
					requireHalt(t, nodes...)
				}
				acceptLoss(t, nodes)
				requireNoHalt(t, nodes)
			})
		})
	}
}

// Only the adapter has the evidence, the store refuses the mark, and the crash precedes the periodic save.
func TestHaltIsSavedAtOnce(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		restartNodes(nodes, nodes[0].store.Load(), t.TempDir())
		requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
		nodes[0].isCutOff.Store(true)
		nodes[0].hasLoss.Store(true)
		require.ErrorIs(t, checkOwnership(t, nodes[0].getGuard()), errDiverged)
		synctest.Wait()
		crashDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(crashDirectory, os.DirFS(nodes[0].stateDirectory)))
		nodes[0].hasLoss.Store(false)
		restartNodes(nodes, nodes[0].store.Load(), crashDirectory)
		nodes[0].isCutOff.Store(false)
		requireHalt(t, nodes...)
	})
}

// Node 3 keeps running without a store, and reports its halt, its positions and its counts.
func TestHaltedAgentThatMissesTheAcceptanceStopsNoOther(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		setStore(nodes, writeLastBatch(t, nodes, true))
		requireHalt(t, nodes[1:]...)
		nodes[0].isCutOff.Store(false)
		nodes[0].isPartitioned.Store(false)
		requireHalt(t, nodes...)
		nodes[2].isCutOff.Store(true)
		acceptLoss(t, nodes)
		requireNoHalt(t, nodes[:2])
		nodes[2].isCutOff.Store(false)
		restartAcceptedNodes(nodes)
		requireNoHalt(t, nodes)
	})
}

func TestEndedNodeDoesNotOverwriteItsResetStateFile(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		haltOnOlderCopy(t, nodes)
		endedFile := nodes[0].getGuard().stateFile
		acceptLoss(t, nodes)
		require.ErrorIs(t, endedFile.SaveState(), errLossAccepted)
	})
}

func TestAgentWithoutAStateFileServesAfterAnAcceptance(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		haltOnOlderCopy(t, nodes)
		acceptLoss(t, nodes)
		restartNodes(nodes, nodes[0].store.Load(), t.TempDir())
		requireNoHalt(t, nodes)
	})
}

func TestAcceptanceCoversNoLaterLoss(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for _, copyName := range []string{"complete", "halted", "accepted", "serving"} {
		for _, isRunning := range []bool{false, true} {
			t.Run(fmt.Sprint(copyName, " isRunning ", isRunning), func(t *testing.T) {
				runWithNodes(t, func(t *testing.T, nodes []*testNode) {
					copies := map[string]*memory.Store{"complete": nodes[0].store.Load()}
					haltOnOlderCopy(t, nodes)
					copies["halted"] = copyStore(t, nodes[0])
					writeAcceptance(t, nodes[0].getGuard())
					copies["accepted"] = copyStore(t, nodes[0])
					restartAcceptedNodes(nodes)
					requireHolders(t, nodes, 15*time.Second+pollInterval/4, 1)
					copies["serving"] = copyStore(t, nodes[0])
					createKeys(t, nodes[0].getGuard(), "da", 1)
					time.Sleep(time.Second)
					if isRunning {
						setStore(nodes, copies[copyName])
					} else {
						restartNodes(nodes, copies[copyName], nodes[0].stateDirectory)
					}
					require.ErrorIs(t, checkOwnership(t, nodes[0].getGuard()), errDiverged)
					requireHalt(t, nodes...)
					acceptLoss(t, nodes)
					requireNoHalt(t, nodes)
				})
			})
		}
	}
}

// No agent has a position in the accepted history yet.
func TestRollbackOfTheAcceptanceItselfIsNotServed(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		unmarked := copyStore(t, nodes[0])
		haltOnOlderCopy(t, nodes)
		writeAcceptance(t, nodes[0].getGuard())
		time.Sleep(2 * pollInterval)
		restartNodes(nodes, unmarked, nodes[0].stateDirectory)
		require.False(t, isServedWithin(nodes[0], 20*time.Second))
		requireHalt(t, nodes...)
	})
}

// Node 1 has lost its state file. The others cannot reach the store, and so have neither a position nor a halt to report.
func TestReportOfALaterAcceptanceStopsAnAgentOnAnOlderCopy(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		unmarked := copyStore(t, nodes[0])
		haltOnOlderCopy(t, nodes)
		acceptLoss(t, nodes)
		setCutOff(nodes, true)
		restartNodes(nodes, unmarked, nodes[0].stateDirectory)
		stopNodes(nodes[:1])
		nodes[0].stateDirectory = t.TempDir()
		nodes[0].isCutOff.Store(false)
		nodes[0].startProcess(nodes, 0)
		require.False(t, isServedWithin(nodes[0], 20*time.Second))
	})
}

func TestDelayedRequestsAcceptNoLaterLoss(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		require.ErrorContains(t, nodes[0].getGuard().PrepareAcceptance(t.Context(), 0), "reports no loss")
		require.ErrorContains(t, nodes[0].getGuard().CommitAcceptance(t.Context(), 0), "reports no loss")
		requireNoHalt(t, nodes)
		haltOnOlderCopy(t, nodes)
		acceptLoss(t, nodes)
		nodes[0].hasLoss.Store(true)
		require.ErrorContains(t, nodes[0].getGuard().PrepareAcceptance(t.Context(), 0), "has acceptance number 2, expected 0")
		require.ErrorContains(t, nodes[0].getGuard().CommitAcceptance(t.Context(), 1), "has acceptance number 2, expected 1")
		requireHalt(t, nodes...)
	})
}

func TestPreparedAcceptanceAppliesOnlyToItsCopy(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		haltOnOlderCopy(t, nodes)
		nodes[2].store.Store(copyStore(t, nodes[0]))
		require.NoError(t, nodes[0].getGuard().PrepareAcceptance(t.Context(), 0))
		requireHalt(t, nodes...)
		for rank, expectedNumber := range []uint64{1, 1, 0} {
			require.Equal(t, expectedNumber, nodes[rank].getGuard().acceptanceNumber.Load())
		}
	})
}

// Each halted node keeps rewriting the lease.
func TestAcceptanceSucceedsOnASlowStore(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for _, delay := range []time.Duration{50 * time.Millisecond, pollInterval, time.Second, requestTimeout - time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runWithNodes(t, func(t *testing.T, nodes []*testNode) {
				haltOnOlderCopy(t, nodes)
				for _, n := range nodes {
					n.readDelay.Store(int64(delay))
					n.writeDelay.Store(int64(delay))
				}
				time.Sleep(time.Second + pollInterval/3)
				writeAcceptance(t, nodes[0].getGuard())
				time.Sleep(30 * time.Second)
				for _, n := range nodes {
					require.True(t, n.isLossAccepted.Load())
				}
			})
		})
	}
}

func TestPartialAcceptanceEndsNoHalt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, cluster := memory.NewStore(2), newCluster()
		cluster.ShardCount = 2
		require.NoError(t, initializeStore(t.Context(), store, t.TempDir(), cluster))
		current, version, err := readRecord(t.Context(), store, cluster, 0)
		require.NoError(t, err)
		_, err = executeOperation(t.Context(), store, 0, current.newRelease(2, false).newSwap(version))
		require.NoError(t, err)
		guard := NewGuardedStore(store, cluster, slog.New(slog.DiscardHandler))
		guard.haltService(errors.New("a write is missing"))
		require.NoError(t, guard.adoptAcceptance(t.Context()))
		require.ErrorIs(t, guard.getHaltCause(), errDiverged)
		restarted := NewGuardedStore(store, cluster, guard.logger)
		restarted.restoreState(t.Context(), savedState{IsHalted: true})
		require.ErrorIs(t, restarted.getHaltCause(), errDiverged)
		writeAcceptance(t, guard)
		require.NoError(t, guard.adoptAcceptance(t.Context()))
		require.ErrorIs(t, guard.getHaltCause(), errLossAccepted)
	})
}

// The lines are fixtures of release 0.4.0, and never change.
func TestHaltsInStateFilesOfTheEarlierReleaseAreKept(t *testing.T) {
	for _, fields := range []string{`"Positions":{},"IsHalted":true`, `"Positions":{"0":{"HistoryID":1799000000000,"ObservedAtMs":1798999999000,"IsMarked":true}}`} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			directory, line := t.TempDir(), fmt.Appendf(nil, "{\"ClusterID\":%q,%s}\n", nodes[0].cluster.ClusterID, fields)
			require.NoError(t, os.WriteFile(filepath.Join(directory, "agent-1.leases"), line, 0o600))
			restartNodes(nodes, nodes[0].store.Load(), directory)
			requireHalt(t, nodes...)
			acceptLoss(t, nodes)
			requireNoHalt(t, nodes)
		})
	}
}

// countingStore answers after a millisecond, so that the polls of all shards overlap.
type countingStore struct {
	kv.Store
	batchCount atomic.Int64
}

func (s *countingStore) Submit(shard int, batch kv.Batch, done func([]kv.Result, error)) {
	s.batchCount.Add(1)
	time.AfterFunc(time.Millisecond, func() { s.Store.Submit(shard, batch, done) })
}

func TestAcceptanceNeedsAConstantNumberOfRequestsPerShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 100
		store, cluster, logger := &countingStore{Store: memory.NewStore(shardCount)}, newCluster(), slog.New(slog.DiscardHandler)
		cluster.ShardCount = shardCount
		require.NoError(t, initializeStore(t.Context(), store, t.TempDir(), cluster))
		executor, guard := NewGuardedStore(store, cluster, logger), NewGuardedStore(store, cluster, logger)
		executor.haltService(errors.New("a write is missing"))
		guard.haltService(errors.New("a write is missing"))
		writeAcceptance(t, executor)

		store.batchCount.Store(0)
		var polls sync.WaitGroup
		for shard := range shardCount {
			candidate := NewCandidate(Config{Guard: guard, Shard: shard, Logger: logger, OnLossAccepted: func() {}})
			polls.Go(func() { candidate.runHaltedPoll(t.Context()) })
		}
		polls.Wait()
		require.ErrorIs(t, guard.getHaltCause(), errLossAccepted)
		require.Less(t, store.batchCount.Load(), int64(5*shardCount))
	})
}

func TestLossOfAWholeShardCanBeAccepted(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		guard := nodes[0].getGuard()
		require.ErrorContains(t, guard.RecreateMissingShards(t.Context(), 0), "reports no loss")
		setStore(nodes, memory.NewStore(1))
		requireHalt(t, nodes...)
		require.ErrorContains(t, guard.PrepareAcceptance(t.Context(), 0), "--discard-writes")
		require.NoError(t, guard.RecreateMissingShards(t.Context(), 0))
		recreated, _, err := readRecord(t.Context(), guard.store, guard.cluster, 0)
		require.NoError(t, err)
		require.True(t, recreated.IsHalted)
		acceptLoss(t, nodes)
		requireNoHalt(t, nodes)
	})
}

func TestAgentsHaltOnTheShardThatAnAdministratorRecreates(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		store, logger := memory.NewStore(1), slog.New(slog.DiscardHandler)
		restartNodes(nodes, store, t.TempDir())
		_, err := RecreateUnservedShards(t.Context(), store, nodes[0].cluster, logger, func(int) bool { return true })
		require.ErrorContains(t, err, "an agent serves shard 0")
		for _, isMissing := range []bool{true, false} {
			hasMissingShard, err := RecreateUnservedShards(t.Context(), store, nodes[0].cluster, logger, func(int) bool { return false })
			require.NoError(t, err)
			require.Equal(t, isMissing, hasMissingShard)
		}
		requireHalt(t, nodes...)
		acceptLoss(t, nodes)
		requireNoHalt(t, nodes)
	})
}

// Only the agents can reach a custom store.
func TestShardThatWasLostWhileNoAgentRanCanBeAccepted(t *testing.T) {
	var err error
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		restartNodes(nodes, memory.NewStore(1), t.TempDir())
		time.Sleep(time.Minute)
		err = nodes[0].getGuard().RecreateMissingShards(t.Context(), 0)
	})
	knownbug.ExpectError(t, "missing-shard-cannot-be-accepted", err, "reports no loss")
}

func TestNoShardIsRecreatedBesideOneOfAnotherCluster(t *testing.T) {
	store, cluster := memory.NewStore(2), newCluster()
	cluster.ShardCount = 2
	_, err := executeOperation(t.Context(), store, 1, leaseRecord{FormatVersion: formatVersion, Shard: 1, ShardCount: 2}.newSwap(0))
	require.NoError(t, err)
	guard := NewGuardedStore(store, cluster, slog.New(slog.DiscardHandler))
	guard.haltService(errors.New("a write is missing"))
	require.ErrorContains(t, guard.RecreateMissingShards(t.Context(), 0), "shard 1 belongs to cluster")
	_, _, err = readRecord(t.Context(), store, cluster, 0)
	require.ErrorIs(t, err, ErrMissingShard)
}
