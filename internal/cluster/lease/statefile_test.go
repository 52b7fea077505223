package lease

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv/memory"
)

func stopNodes(nodes []*testNode) {
	for _, n := range nodes {
		n.stop()
	}
	time.Sleep(time.Second)
}

// restartNodes stops all nodes, and then starts them on store.
func restartNodes(nodes []*testNode, store *memory.Store, stateDirectory string) {
	stopNodes(nodes)
	for rank, n := range nodes {
		n.store.Store(store)
		n.stateDirectory = stateDirectory
		n.startProcess(nodes, rank)
	}
}

func TestRollbackWhileNoAgentRunsIsReportedOnce(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		older, stateDirectory := copyStore(t, nodes[0]), t.TempDir()
		for range 2 {
			restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
			requireHolders(t, nodes, 12*time.Second, 1)
		}
		setWriteDelay := func(delay time.Duration) {
			for _, n := range nodes {
				n.writeDelay.Store(int64(delay))
			}
		}
		setWriteDelay(time.Microsecond) // A node whose first read follows the mark of another halts only at its next poll.
		restartNodes(nodes, older, stateDirectory)
		for _, n := range nodes {
			require.ErrorIs(t, checkOwnership(t, n.candidate.config.Guard), errDiverged)
		}
		setWriteDelay(0)
		requireHolders(t, nodes, 3*time.Second)
		acceptLoss(t, nodes)
		requireHolders(t, nodes, 12*time.Second, 1)
	})
}

func TestAgentThatMissedAnAcceptedLossRaisesNoAlarm(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		older, stateDirectory := copyStore(t, nodes[0]), t.TempDir()
		restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
		requireHolders(t, nodes, 30*time.Second, 1)
		nodes[2].isCutOff.Store(true)
		nodes[2].isPartitioned.Store(true)
		restartNodes(nodes, older, stateDirectory)
		time.Sleep(3 * time.Second)
		acceptLoss(t, nodes)
		nodes[2].isCutOff.Store(false)
		nodes[2].isPartitioned.Store(false)
		restartAcceptedNodes(nodes)
		requireHolders(t, nodes, 15*time.Second, 1)
		requireNoHalt(t, nodes)
	})
}

func TestAgentThatMissedALossMayStartFirst(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		older, stateDirectory := copyStore(t, nodes[0]), t.TempDir()
		restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
		requireHolders(t, nodes, 12*time.Second, 1)
		for _, isFirstRestart := range []bool{true, false} {
			for rank, n := range nodes {
				n.stop()
				time.Sleep(time.Second)
				n.isCutOff.Store((rank == 2) == isFirstRestart)
			}
			restartNodes(nodes, older, stateDirectory)
			time.Sleep(3 * time.Second)
			if isFirstRestart {
				writeAcceptance(t, nodes[0].getGuard())
			}
		}
		requireHolders(t, nodes, time.Second, 3)
	})
}

// restartOneNodeEarly returns the store to an older state while no agent runs. The node of earlyRank, which has no state file,
// then acquires termCount terms and exceeds the saved write counts, before the other nodes start.
func restartOneNodeEarly(t *testing.T, nodes []*testNode, earlyRank, termCount int, loss lossKind) {
	store, stateDirectory := copyStore(t, nodes[0]), t.TempDir()
	restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
	requireHolders(t, nodes, 15*time.Second, 1)
	if loss == lostRenewals {
		store = copyStore(t, nodes[0])
	}
	requireHolders(t, nodes, 3*time.Second, 1)
	for _, n := range nodes {
		n.stop()
	}
	time.Sleep(time.Second)
	if loss != noLoss {
		for _, n := range nodes {
			n.store.Store(store)
		}
	}
	early := nodes[earlyRank]
	early.stateDirectory = ""
	for range termCount {
		early.stop()
		time.Sleep(time.Second)
		early.startProcess(nodes, earlyRank)
		requireHolders(t, nodes, 30*time.Second, earlyRank+1)
	}
	// The first processes get the early node's reports, but cannot read the store. Their files must keep the evidence.
	for _, isCutOff := range []bool{true, false} {
		for rank, n := range nodes {
			if n != early {
				n.stop()
				time.Sleep(time.Second)
				n.isCutOff.Store(isCutOff)
				n.startProcess(nodes, rank)
			}
		}
		time.Sleep(3 * time.Second)
	}
}

type lossKind int

const (
	noLoss lossKind = iota
	lostRenewals
	lostTerm
)

func TestAgentThatStartsFirstDoesNotHideARollback(t *testing.T) {
	for _, test := range []struct{ earlyRank, termCount int }{{2, 1}, {2, 2 * endedTermCount}, {0, 1}, {0, 3}, {0, endedTermCount}, {0, endedTermCount + 1}, {0, 3 * endedTermCount}} {
		for _, loss := range []lossKind{noLoss, lostRenewals, lostTerm} {
			t.Run(fmt.Sprintf("%+v loss %d", test, loss), func(t *testing.T) {
				runWithNodes(t, func(t *testing.T, nodes []*testNode) {
					restartOneNodeEarly(t, nodes, test.earlyRank, test.termCount, loss)
					for _, n := range nodes {
						if err := checkOwnership(t, n.candidate.config.Guard); loss == noLoss {
							require.NoError(t, err)
						} else {
							require.ErrorIs(t, err, errDiverged)
						}
					}
				})
			})
		}
	}
}

// The copy has the marks of an earlier loss. The cluster has since run on that store, or on a complete one.
func TestCopyOfAHaltedStoreDoesNotHideARollback(t *testing.T) {
	for _, isLossAccepted := range []bool{true, false} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			older, current, stateDirectory := copyStore(t, nodes[0]), nodes[0].store.Load(), t.TempDir()
			restartNodes(nodes, current, stateDirectory)
			requireHolders(t, nodes, 12*time.Second, 1)
			restartNodes(nodes, older, stateDirectory)
			requireHolders(t, nodes, 3*time.Second)
			halted := copyStore(t, nodes[0])
			if isLossAccepted {
				current = older
			}
			restartNodes(nodes, current, stateDirectory)
			acceptLoss(t, nodes)
			requireHolders(t, nodes, 12*time.Second, 1)
			for _, n := range nodes {
				n.stop()
			}
			time.Sleep(time.Second)
			nodes[2].stateDirectory = ""
			for _, rank := range []int{2, 1, 0} {
				nodes[rank].store.Store(halted)
				nodes[rank].startProcess(nodes, rank)
				time.Sleep(20 * time.Second)
			}
			requireHalt(t, nodes...)
		})
	}
}

// Only node 3 marks the older copy, and the other nodes then serve the complete store.
func TestEarlierMarkAcceptsNoLossOfLaterWrites(t *testing.T) {
	for _, isMarkingNodeFirst := range []bool{false, true} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			older, current, stateDirectory := copyStore(t, nodes[0]), nodes[0].store.Load(), t.TempDir()
			restartWithCutOffRanks := func(store *memory.Store, cutOffRanks ...int) {
				for rank, n := range nodes {
					n.stop()
					time.Sleep(time.Second)
					n.isCutOff.Store(slices.Contains(cutOffRanks, rank))
				}
				restartNodes(nodes, store, stateDirectory)
			}
			restartWithCutOffRanks(current)
			requireHolders(t, nodes, 12*time.Second, 1)
			nodes[2].isPartitioned.Store(true)
			restartWithCutOffRanks(older, 0, 1)
			requireHolders(t, nodes, 3*time.Second)
			restartWithCutOffRanks(current, 2)
			requireHolders(t, nodes, 12*time.Second, 1)
			if isMarkingNodeFirst {
				restartWithCutOffRanks(older, 0, 1)
				nodes[2].isPartitioned.Store(false)
				requireHolders(t, nodes, 60*time.Second)
			}
			nodes[2].isPartitioned.Store(false)
			restartWithCutOffRanks(older)
			time.Sleep(3 * time.Second)
			requireHalt(t, nodes...)
			acceptLoss(t, nodes)
			requireHolders(t, nodes, 12*time.Second, 1)
		})
	}
}

func TestRollingRestartOnAnUnwritableStoreAcceptsNoLoss(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		older, stateDirectory := copyStore(t, nodes[0]), t.TempDir()
		restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
		requireHolders(t, nodes, 12*time.Second, 1)
		for _, n := range nodes {
			n.isReadOnly.Store(true)
		}
		restartNodes(nodes, older, stateDirectory)
		for rank, n := range nodes {
			time.Sleep(3 * time.Second)
			n.stop()
			time.Sleep(time.Second)
			n.startProcess(nodes, rank)
		}
		for _, n := range nodes {
			n.isReadOnly.Store(false)
		}
		requireHolders(t, nodes, 5*time.Second)
		acceptLoss(t, nodes)
		requireHolders(t, nodes, 12*time.Second, 1)
	})
}

// Release 0.4.0 has marked the older copy, with a time that follows the later service on the complete store.
func TestMarkFromAClockThatIsAheadAcceptsNoLossOfLaterWrites(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		older := copyStore(t, nodes[0])
		mark, version, err := readRecord(t.Context(), older, nodes[0].cluster, 0)
		require.NoError(t, err)
		mark.Holder, mark.IsHalted, mark.HistoryID = 0, true, uint64(time.Now().Add(time.Hour).UnixMilli())
		_, err = executeOperation(t.Context(), older, 0, mark.newSwap(version))
		require.NoError(t, err)
		stateDirectory := t.TempDir()
		restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
		requireHolders(t, nodes, 12*time.Second, 1)
		restartNodes(nodes, older, stateDirectory)
		require.False(t, isServedWithin(nodes[0], 30*time.Second))
	})
}

// The store is replaced by an unmarked copy while no agent runs.
func TestMarkAcceptsNoLossInAnUnmarkedCopy(t *testing.T) {
	for _, test := range []struct{ isComplete, hasRollingRestart bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runWithNodes(t, func(t *testing.T, nodes []*testNode) {
				older, replacement, stateDirectory := copyStore(t, nodes[0]), nodes[0].store.Load(), t.TempDir()
				restartNodes(nodes, replacement, stateDirectory)
				requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
				if !test.isComplete {
					replacement = copyStore(t, nodes[0])
				}
				createKeys(t, nodes[0].candidate.config.Guard, "da", 1)
				for _, n := range nodes {
					n.store.Store(older)
				}
				for rank := range nodes {
					requireHolders(t, nodes, 5*time.Second)
					if test.hasRollingRestart {
						restartNode(nodes, rank)
					}
				}
				requireHolders(t, nodes, 5*time.Second)
				restartNodes(nodes, replacement, stateDirectory)
				require.False(t, isServedWithin(nodes[0], 15*time.Second))
				acceptLoss(t, nodes)
				requireHolders(t, nodes, 15*time.Second, 1)
			})
		})
	}
}

func TestOnlyAMissingFileOrATornLastLineIsTolerated(t *testing.T) {
	store, cluster, directory := memory.NewStore(1), newCluster(), t.TempDir()
	path := filepath.Join(directory, "agent-1.leases")
	loadFile := func() (*StateFile, error) {
		return LoadStateFile(t.Context(), NewGuardedStore(store, cluster, slog.New(slog.DiscardHandler)), directory, 1)
	}
	_, err := loadFile()
	require.NoError(t, err)
	formatLine := func(clusterID string, shard int) string {
		return fmt.Sprintf(`{"ClusterID":%q,"Positions":{"%d":{"Term":9}}}`+"\n", clusterID, shard)
	}
	valid := formatLine(cluster.ClusterID, 0)
	for content, expectedError := range map[string]string{
		valid: "", valid + valid[:20]: "", valid + "\x00\x00\n": "",
		"": "line 1", "corrupt": "line 1", valid + "corrupt\n" + valid: "line 2",
		formatLine("other", 0): `belongs to cluster "other"`, formatLine(cluster.ClusterID, 1): "invalid shard 1",
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if file, err := loadFile(); expectedError != "" {
			require.ErrorContains(t, err, expectedError)
		} else {
			require.NoError(t, err)
			require.EqualValues(t, 9, file.guard.histories[0].saved.Term)
		}
	}
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	_, err = loadFile()
	require.ErrorContains(t, err, "is a directory")
}

func TestAgentThatHasNeverWrittenItsStateFileServesNothing(t *testing.T) {
	store, cluster, directory := memory.NewStore(1), newCluster(), t.TempDir()
	require.NoError(t, initializeStore(t.Context(), store, t.TempDir(), cluster))
	require.NoError(t, os.Mkdir(filepath.Join(directory, "agent-1.leases.tmp"), 0o700))
	guard := NewGuardedStore(store, cluster, slog.New(slog.DiscardHandler))
	file, err := LoadStateFile(t.Context(), guard, directory, 1)
	require.NoError(t, err)
	require.ErrorIs(t, file.SaveState(), errStateFile)
	require.ErrorIs(t, checkOwnership(t, guard), errStateFile)
	requireWriteRefused(t, guard, "da")
}

func FuzzDecodeState(f *testing.F) {
	cluster := newCluster()
	cluster.ClusterID = "id"
	f.Add([]byte(`{"ClusterID":"id","Positions":{"0":{"Term":9,"BatchCounts":[1],"PeerCounts":{"64":2}}},"IsHalted":true}` + "\n{"))
	f.Fuzz(func(t *testing.T, content []byte) {
		saved, err := decodeState(content, cluster)
		if err != nil {
			return
		}
		saved.ClusterID = cluster.ClusterID
		decoded, err := decodeState(saved.encodeLine(), cluster)
		require.NoError(t, err)
		decoded.ClusterID = cluster.ClusterID
		require.Equal(t, saved.encodeLine(), decoded.encodeLine())
	})
}
