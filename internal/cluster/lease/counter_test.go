package lease

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

// createKeys writes each key in a batch of its own, concurrently.
func createKeys(t *testing.T, guard *GuardedStore, prefix string, keyCount int) {
	var writes sync.WaitGroup
	for index := range keyCount {
		writes.Go(func() {
			result, err := executeOperation(t.Context(), guard, 0, kv.Operation{Kind: kv.CompareAndSwap, Key: prefix + strconv.Itoa(index)})
			assert.NoError(t, err)
			assert.NotZero(t, result.Version)
		})
	}
	writes.Wait()
}

func TestLossOfTheLastWriteBeforeAllAgentsCrashIsDetected(t *testing.T) {
	for _, test := range []struct{ isAtomic, isLost bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runWithNodes(t, func(t *testing.T, nodes []*testNode) {
				store, stateDirectory, crashDirectory := nodes[0].store.Load(), t.TempDir(), t.TempDir()
				restartNodes(nodes, store, stateDirectory)
				requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
				guard := nodes[0].candidate.config.Guard
				nodes[0].hasAtomicBatches.Store(test.isAtomic)
				nodes[0].writeDelay.Store(int64(time.Millisecond))
				createKeys(t, guard, "da", 3*batchCounterCount)
				createKeys(t, guard, "db", 3*batchCounterCount)
				if test.isLost {
					store = copyStore(t, nodes[0])
				}
				createKeys(t, guard, "dc", 1)
				nodes[0].writeDelay.Store(0)
				synctest.Wait()
				require.NoError(t, os.CopyFS(crashDirectory, os.DirFS(stateDirectory)))
				if test.isLost {
					restartNodes(nodes, store, crashDirectory)
					requireHolders(t, nodes, 3*time.Second)
					require.ErrorContains(t, nodes[0].candidate.GetStatus().Err, "batches of writes")
					acceptLoss(t, nodes)
				}
				for round := range 2 {
					restartNodes(nodes, store, crashDirectory)
					requireHolders(t, nodes, 12*time.Second, 1)
					createKeys(t, nodes[0].candidate.config.Guard, "d"+strconv.Itoa(round), 2)
				}
			})
		})
	}
}

func TestDelayedIncrementOfABatchCounterRaisesNoAlarm(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		restartNodes(nodes, nodes[0].store.Load(), t.TempDir())
		requireHolders(t, nodes, 12*time.Second, 1)
		guard := nodes[0].candidate.config.Guard
		createKeys(t, guard, "da", 1)
		for _, isAtomic := range []bool{false, true} {
			nodes[0].hasAtomicBatches.Store(isAtomic)
			synctest.Wait()
			result, err := executeOperation(t.Context(), nodes[0], 0, guard.histories[0].counters[0].newIncrement())
			require.True(t, err == nil && !result.Mismatch)
			createKeys(t, guard, fmt.Sprint("d", isAtomic), 1)
		}
		requireHolders(t, nodes, time.Second, 1)
	})
}

func requireWriteRefused(t *testing.T, guard *GuardedStore, key string) {
	_, err := executeOperation(t.Context(), guard, 0, kv.Operation{Kind: kv.CompareAndSwap, Key: key})
	require.ErrorIs(t, err, errStateFile)
	require.ErrorIs(t, err, kv.ErrUnavailable)
}

func TestAgentWithAFailedStateFileLosesItsLeaseUntilTheDiskRecovers(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		stateDirectory := t.TempDir()
		restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
		requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
		guard, path := nodes[0].candidate.config.Guard, filepath.Join(stateDirectory, "agent-1.leases")
		require.NoError(t, os.Remove(path))
		createKeys(t, guard, "da", 1) // Recreates the file.
		require.NoError(t, os.Remove(path))
		require.NoError(t, os.Mkdir(path, 0o700))
		requireWriteRefused(t, guard, "db")
		requireHolders(t, nodes, 3*time.Second, 2)
		createKeys(t, nodes[1].candidate.config.Guard, "dc", 1)
		require.NoError(t, os.Remove(path))
		requireHolders(t, nodes, 30*time.Second, 1)
		createKeys(t, guard, "dd", 1)
	})
}

func TestAgentWithASlowStateFileServesOnlyIfNoOtherDoes(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		restartNodes(nodes, nodes[0].store.Load(), t.TempDir())
		requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
		recordSlowWrites := func(writeCount int, slowNodes ...*testNode) {
			for _, node := range slowNodes {
				file := node.candidate.config.Guard.stateFile
				file.fileMutex.Lock()
				for range writeCount {
					file.recordSyncLatency(800 * time.Millisecond)
				}
				file.fileMutex.Unlock()
			}
		}
		recordSlowWrites(minSlowWrites-1, nodes[0])
		requireHolders(t, nodes, 2*time.Second, 1)
		for range 4 { // Exceeds minFailbackPolls.
			recordSlowWrites(minSlowWrites, nodes[0], nodes[2])
			requireHolders(t, nodes, 5*time.Second, 2)
		}
		requireHolders(t, nodes, 30*time.Second, 1)
		expectedTerm := nodes[0].candidate.GetStatus().Term
		for _, key := range []string{"da", "db", "dc", "dd"} {
			recordSlowWrites(minSlowWrites, nodes...)
			time.Sleep(5 * time.Second)
			status := nodes[0].candidate.GetStatus()
			require.Equal(t, expectedTerm, status.Term)
			requireHolders(t, nodes, 0, int(status.Holder))
			createKeys(t, nodes[status.Holder-1].candidate.config.Guard, key, 1)
		}
	})
}

func TestHungStateFileFailsWrites(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	store, cluster, directory := memory.NewStore(1), newCluster(), t.TempDir()
	require.NoError(t, initializeStore(t.Context(), store, t.TempDir(), cluster))
	guard, pipePath := NewGuardedStore(store, cluster, slog.New(slog.DiscardHandler)), filepath.Join(directory, "agent-1.leases.tmp")
	_, err := LoadStateFile(t.Context(), guard, directory, 1)
	require.NoError(t, err)
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600)) // Opening it blocks until it has a reader.
	requireWriteRefused(t, guard, "da")
	requireWriteRefused(t, guard, "db")
	_, err = os.ReadFile(pipePath)
	require.NoError(t, err)
}

func TestRefusedIncrementDoesNotDenyAnExecutedBatch(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		restartNodes(nodes, nodes[0].store.Load(), t.TempDir())
		requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
		guard := nodes[0].getGuard()
		nodes[0].hasNoSpaceForCounters.Store(true)
		_, err := executeOperation(t.Context(), guard, 0, kv.Operation{Kind: kv.CompareAndSwap, Key: "data"})
		require.ErrorContains(t, err, kv.ErrNoSpace.Error())
		require.ErrorIs(t, err, kv.ErrUnavailable)
		require.NotErrorIs(t, err, kv.ErrNoSpace)
	})
}
