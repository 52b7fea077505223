package lease

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/continuity"
	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
	"jubilee.example/jubilee/kv/memory"
)

// haltOnOlderCopy starts all nodes on an older copy, so that they halt at their first read and report no position.
func haltOnOlderCopy(t *testing.T, nodes []*testNode) {
	older, stateDirectory := copyStore(t, nodes[0]), t.TempDir()
	restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
	requireHolders(t, nodes, 12*time.Second, 1)
	restartNodes(nodes, older, stateDirectory)
	requireHalt(t, nodes...)
}

func restartNode(nodes []*testNode, rank int) {
	nodes[rank].stop()
	time.Sleep(time.Second)
	nodes[rank].startProcess(nodes, rank)
}

func setCutOff(nodes []*testNode, isCutOff bool) {
	for _, n := range nodes {
		n.isCutOff.Store(isCutOff)
	}
}

func TestRollingRestartDuringAnOutageOfTheStoreAcceptsNoLoss(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		haltOnOlderCopy(t, nodes)
		setCutOff(nodes, true)
		for rank := range nodes {
			restartNode(nodes, rank)
			time.Sleep(time.Second)
		}
		setCutOff(nodes, false)
		requireHalt(t, nodes...)
		acceptLoss(t, nodes)
		requireHolders(t, nodes, 12*time.Second, 1)
	})
}

// The delay stands for the reconnection of the halted nodes, and exceeds the expiry of the lease.
func TestAgentThatStartsBesideHaltedOnesWithoutAStoreNeverServes(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for _, delay := range []time.Duration{0, 2 * time.Second} {
		t.Run(fmt.Sprint("delay ", delay), func(t *testing.T) {
			runWithNodes(t, func(t *testing.T, nodes []*testNode) {
				haltOnOlderCopy(t, nodes)
				setCutOff(nodes[1:], true)
				nodes[0].isPartitioned.Store(true)
				restartNode(nodes, 0)
				require.False(t, isServedWithin(nodes[0], delay))
				nodes[0].isPartitioned.Store(false)
				require.False(t, isServedWithin(nodes[0], 10*time.Second))
				requireHalt(t, nodes...)
			})
		})
	}
}

func TestOneAgentAloneResumesAfterAnAcceptance(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		haltOnOlderCopy(t, nodes)
		nodes[0].stop()
		nodes[1].stop()
		restartNode(nodes, 2)
		writeAcceptance(t, nodes[2].getGuard())
		restartAcceptedNodes(nodes)
		requireHolders(t, nodes, (silencePolls+2)*pollInterval, 3)
	})
}

func TestAgentThatStartsBesideHaltedOnesNeverServesAnUnmarkedCopy(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		unmarked := copyStore(t, nodes[0])
		haltOnOlderCopy(t, nodes)
		setCutOff(nodes[1:], true)
		nodes[0].stop()
		time.Sleep(time.Second)
		nodes[0].store.Store(unmarked)
		nodes[0].isPartitioned.Store(true)
		nodes[0].startProcess(nodes, 0)
		require.False(t, isServedWithin(nodes[0], 2*time.Second))
		nodes[0].isPartitioned.Store(false)
		require.False(t, isServedWithin(nodes[0], 10*time.Second))
		requireHalt(t, nodes...)
	})
}

// restartWithoutDelay begins an outage of the store, and restarts one node at a time. With isKilled, a stopped process sends nothing.
func restartWithoutDelay(nodes []*testNode, isKilled bool) {
	setCutOff(nodes, true)
	for rank, n := range nodes {
		n.isPartitioned.Store(isKilled)
		n.stop()
		if !isKilled {
			n.reporter.Wait()
		}
		synctest.Wait()
		n.startProcess(nodes, rank)
	}
	time.Sleep(time.Second)
	for _, n := range nodes {
		n.isPartitioned.Store(false)
	}
}

func TestRollingRestartWithoutDelayAcceptsNoLoss(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for _, hasStateFiles := range []bool{true, false} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			haltOnOlderCopy(t, nodes)
			for _, n := range nodes {
				if !hasStateFiles {
					n.stateDirectory = ""
				}
			}
			restartWithoutDelay(nodes, false)
			setCutOff(nodes, false)
			requireHalt(t, nodes...)
			acceptLoss(t, nodes)
			requireHolders(t, nodes, 12*time.Second, 1)
		})
	}
}

// The processes of the second round have never reached the store or a halted process.
func TestRollingKillWithoutDelayAcceptsNoLoss(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	for _, test := range []struct {
		roundCount int
		isUnmarked bool
	}{{1, false}, {2, false}, {1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runWithNodes(t, func(t *testing.T, nodes []*testNode) {
				unmarked := copyStore(t, nodes[0])
				haltOnOlderCopy(t, nodes)
				setCutOff(nodes, true)
				synctest.Wait()
				for _, n := range nodes {
					if test.isUnmarked {
						n.store.Store(unmarked)
					}
				}
				for range test.roundCount {
					restartWithoutDelay(nodes, true)
				}
				setCutOff(nodes, false)
				require.False(t, isServedWithin(nodes[0], 20*time.Second))
				requireHalt(t, nodes...)
				acceptLoss(t, nodes)
				requireHolders(t, nodes, 15*time.Second, 1)
			})
		})
	}
}

// A process that is cut off at its stop leaves the state file of a killed one.
func TestRestartOfAllAgentsAcceptsNoLossIfTheStoreIsUnreachableAtTheStopOrTheStart(t *testing.T) {
	for _, isCutOffAtStop := range []bool{false, true} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			haltOnOlderCopy(t, nodes)
			setCutOff(nodes, isCutOffAtStop)
			stopNodes(nodes)
			setCutOff(nodes, !isCutOffAtStop)
			restartNodes(nodes, nodes[0].store.Load(), nodes[0].stateDirectory)
			time.Sleep(5 * time.Second)
			setCutOff(nodes, false)
			requireHalt(t, nodes...)
			acceptLoss(t, nodes)
			requireHolders(t, nodes, 15*time.Second, 1)
		})
	}
}

// With isOtherCopy, the last mark of node 3 is later than those of the other nodes, which resume on the complete store.
func TestSavedHaltDoesNotStopAClusterThatHasResumed(t *testing.T) {
	for _, isOtherCopy := range []bool{false, true} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			store := nodes[0].store.Load()
			haltOnOlderCopy(t, nodes)
			if isOtherCopy {
				setCutOff(nodes[:2], true)
				restartNode(nodes, 2)
				requireHalt(t, nodes...)
			} else {
				store = nodes[0].store.Load()
			}
			nodes[2].isCutOff.Store(true)
			stopNodes(nodes)
			setCutOff(nodes[:2], false)
			restartNodes(nodes, store, nodes[0].stateDirectory)
			acceptLoss(t, nodes)
			requireHolders(t, nodes, 15*time.Second, 1)
			nodes[2].isCutOff.Store(false)
			restartAcceptedNodes(nodes)
			requireHolders(t, nodes, 5*time.Second, 1)
			setCutOff(nodes[:2], true)
			requireHolders(t, nodes, 5*time.Second, 3)
		})
	}
}

// All processes are replaced between two polls, so no new one gets a report or sees a new mark.
func TestRollingKillWithinOnePollOnAReachableStoreAcceptsNoLoss(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		haltOnOlderCopy(t, nodes)
		for rank, n := range nodes {
			synctest.Wait()
			n.isPartitioned.Store(true)
			n.isCutOff.Store(true)
			n.stop()
			synctest.Wait()
			n.isCutOff.Store(false)
			n.startProcess(nodes, rank)
		}
		require.False(t, isServedWithin(nodes[0], 20*time.Second))
		requireHalt(t, nodes...)
	})
}

// The copy has a released lease. Node 1 has no state file, or one that is as old as the copy.
func TestAgentWithoutASavedMarkNeverServesAnUnmarkedCopyBesideHaltedOnes(t *testing.T) {
	for _, hasStateFile := range []bool{false, true} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			stateDirectory := t.TempDir()
			if hasStateFile {
				restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
				requireHolders(t, nodes, 12*time.Second, 1)
			}
			stopNodes(nodes)
			unmarked := copyStore(t, nodes[0])
			haltOnOlderCopy(t, nodes)
			setCutOff(nodes[1:], true)
			stopNodes(nodes[:1])
			nodes[0].store.Store(unmarked)
			nodes[0].stateDirectory = stateDirectory
			nodes[0].isPartitioned.Store(true)
			nodes[0].startProcess(nodes, 0)
			require.False(t, isServedWithin(nodes[0], 2*time.Second))
			nodes[0].isPartitioned.Store(false)
			require.False(t, isServedWithin(nodes[0], 10*time.Second))
			requireHalt(t, nodes...)
		})
	}
}

// The compare-and-swap of an ended process reaches the store after the acceptance, and before any acquisition.
func TestDelayedMarkDoesNotHaltRestartedAgents(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		haltOnOlderCopy(t, nodes)
		stopNodes(nodes)
		store := nodes[0].store.Load()
		mark, version, err := readRecord(t.Context(), store, nodes[0].cluster, 0)
		require.NoError(t, err)
		mark.WriteCount++
		restartNodes(nodes, store, nodes[0].stateDirectory)
		writeAcceptance(t, nodes[0].getGuard())
		_, err = executeOperation(t.Context(), store, 0, mark.newSwap(version))
		require.NoError(t, err)
		restartAcceptedNodes(nodes)
		requireNoHalt(t, nodes)
	})
}

func TestHaltRecordsTheWriteCountBeforeItsMarks(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		getPosition := func() continuity.Position {
			held := nodes[0].getGuard().GetHeldTerm(0)
			return continuity.Position{Term: held.Term, CommitIndex: held.WriteCount}
		}
		intact := getPosition()
		time.Sleep(2 * pollInterval)
		duringRenewal := getPosition()
		for getPosition() == duringRenewal {
			time.Sleep(time.Millisecond)
		}
		older := copyStore(t, nodes[0])
		time.Sleep(time.Second)
		setStore(nodes, older)
		requireHalt(t, nodes...)
		time.Sleep(10 * time.Second)

		result, err := executeOperation(t.Context(), older, 0, kv.Operation{Kind: kv.Get, Key: GetHaltKey(getFirstHistoryID(1))})
		require.NoError(t, err)
		halt, err := continuity.DecodeValue[continuity.Leader](result.Value)
		require.NoError(t, err)
		require.False(t, halt.Contradicts(intact))
		require.True(t, halt.Contradicts(duringRenewal))
	})
}

func TestHaltContradictsThePositionsOfAShorterCopy(t *testing.T) {
	for _, isOriginalMarked := range []bool{false, true} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			getPosition := func() continuity.Position {
				held := nodes[0].getGuard().GetHeldTerm(0)
				return continuity.Position{Term: held.HistoryID + held.Term, CommitIndex: held.WriteCount}
			}
			older, intact := copyStore(t, nodes[0]), getPosition()
			time.Sleep(5 * time.Minute)
			original := copyStore(t, nodes[0])
			setStore(nodes, older)
			requireHalt(t, nodes...)
			if isOriginalMarked {
				setStore(nodes, original)
				time.Sleep(time.Second)
				setStore(nodes, older)
			}
			acceptLoss(t, nodes)
			requireHolders(t, nodes, 15*time.Second+pollInterval/4, 1)
			discarded := getPosition()
			setStore(nodes, original)
			requireHalt(t, nodes...)
			time.Sleep(10 * time.Second)

			result, err := executeOperation(t.Context(), original, 0, kv.Operation{Kind: kv.Get, Key: GetHaltKey(getFirstHistoryID(getAcceptanceNumber(discarded.Term) + 1))})
			require.NoError(t, err)
			halt, err := continuity.DecodeValue[continuity.Leader](result.Value)
			require.NoError(t, err)
			require.Less(t, discarded.CommitIndex, halt.StartIndex)
			require.True(t, halt.Contradicts(discarded))
			require.False(t, halt.Contradicts(intact))
		})
	}
}

// The request precedes the first poll after the halt, so no lease has a mark.
func TestAcceptanceRecordsTheHaltOfAnUnmarkedLease(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		older := copyStore(t, nodes[0])
		stored, _, err := readRecord(t.Context(), older, nodes[0].cluster, 0)
		require.NoError(t, err)
		guard := NewGuardedStore(older, nodes[0].cluster, slog.New(slog.DiscardHandler))
		guard.haltService(errors.New("a write is missing"))
		require.NoError(t, guard.PrepareAcceptance(t.Context(), 0))
		require.NoError(t, guard.CommitAcceptance(t.Context(), 1))

		request := kv.ScanRequest{Start: GetHaltKey(stored.Term), End: GetHaltKey(getFirstHistoryID(3)), Limit: 2}
		page, err := wait.ForCallback(t.Context(), func(done func(kv.ScanResult, error)) { older.Scan(0, request, done) })
		require.NoError(t, err)
		require.Len(t, page.Entries, 1)
		halt, err := continuity.DecodeValue[continuity.Leader](page.Entries[0].Value)
		require.NoError(t, err)
		require.False(t, halt.Contradicts(continuity.Position{Term: stored.Term, CommitIndex: stored.WriteCount - 2}))
		require.True(t, halt.Contradicts(continuity.Position{Term: stored.Term, CommitIndex: stored.WriteCount - 1}))
	})
}

// One node runs without a state file, so it serves the copy until the adapter reports the loss.
func TestEndedTermsContradictPositionsThatAServedCopyHasOvertaken(t *testing.T) {
	for _, termCount := range []int{1, endedTermCount + 1} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			getPosition := func() continuity.Position {
				requireHolders(t, nodes, 15*time.Second+pollInterval/4, 1)
				held := nodes[0].getGuard().GetHeldTerm(0)
				return continuity.Position{Term: held.HistoryID + held.Term, LeaderID: uint32(held.Incarnation), CommitIndex: held.WriteCount}
			}
			stopNodes(nodes[1:])
			intact := getPosition()
			lostInSameTerm := getPosition()
			older := copyStore(t, nodes[0])
			restartNode(nodes, 0)
			lostInNextTerm := getPosition()
			var served continuity.Position
			for range termCount {
				stopNodes(nodes[:1])
				nodes[0].store.Store(older)
				nodes[0].startProcess(nodes, 0)
				time.Sleep(5 * time.Second)
				served = getPosition()
			}
			time.Sleep(time.Second)
			nodes[0].hasLoss.Store(true)
			time.Sleep(time.Second)
			nodes[0].hasLoss.Store(false)
			acceptLoss(t, nodes)
			current := getPosition()

			result, err := executeOperation(t.Context(), older, 0, kv.Operation{Kind: kv.Get, Key: GetHaltKey(getFirstHistoryID(1))})
			require.NoError(t, err)
			halt, err := continuity.DecodeValue[continuity.Leader](result.Value)
			require.NoError(t, err)
			for position, isLost := range map[continuity.Position]bool{intact: false, lostInSameTerm: true, lostInNextTerm: true, served: false} {
				require.False(t, halt.Contradicts(position))
				leaders := nodes[0].getGuard().AddEndedTerm(0, position.Term, [2]continuity.Leader{halt, {Term: current.Term, StartIndex: current.CommitIndex}})
				require.Equal(t, isLost, slices.ContainsFunc(leaders[:], func(leader continuity.Leader) bool { return leader.Contradicts(position) }), "%+v", position)
			}
		})
	}
}

// getHeldPosition waits until the first node holds the lease.
func getHeldPosition(t *testing.T, nodes []*testNode) continuity.Position {
	t.Helper()
	requireHolders(t, nodes, 15*time.Second+pollInterval/4, 1)
	held := nodes[0].getGuard().GetHeldTerm(0)
	return continuity.Position{Term: held.HistoryID + held.Term, LeaderID: uint32(held.Incarnation), StartIndex: held.FirstWriteCount, CommitIndex: held.WriteCount}
}

// isContradicted compares known with the answer of the first node to a leader query.
func isContradicted(t *testing.T, nodes []*testNode, known continuity.Position) bool {
	t.Helper()
	current := getHeldPosition(t, nodes).GetLeader()
	request := kv.ScanRequest{Start: GetHaltKey(known.Term), End: GetHaltKey(current.Term), Limit: 2}
	page, err := wait.ForCallback(t.Context(), func(done func(kv.ScanResult, error)) { nodes[0].Scan(0, request, done) })
	require.NoError(t, err)
	var leaders [3]continuity.Leader
	leaders[len(page.Entries)] = current
	for index, entry := range page.Entries {
		leaders[index], err = continuity.DecodeValue[continuity.Leader](entry.Value)
		require.NoError(t, err)
	}
	answer := nodes[0].getGuard().AddEndedTerm(0, known.Term, [2]continuity.Leader(leaders[:2]))
	return current.Contradicts(known) || answer[0].Contradicts(known) || answer[1].Contradicts(known)
}

// restartOnRecreatedStore leaves the nodes halted for a minute, in which their marks raise the write count. They have no state files.
func restartOnRecreatedStore(t *testing.T, nodes []*testNode) {
	t.Helper()
	store := memory.NewStore(1)
	_, err := RecreateUnservedShards(t.Context(), store, nodes[0].cluster, slog.New(slog.DiscardHandler), func(int) bool { return false })
	require.NoError(t, err)
	restartNodes(nodes, store, "")
	requireHalt(t, nodes...)
}

func TestRecreatedStoreWithAReusedNumberContradictsEarlierPositions(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		var positions [2]continuity.Position
		for index := range positions {
			restartOnRecreatedStore(t, nodes)
			acceptLoss(t, nodes)
			positions[index] = getHeldPosition(t, nodes)
		}
		require.Equal(t, positions[0].Term, positions[1].Term)
		restartNode(nodes, 0)
		time.Sleep(time.Minute)
		require.True(t, isContradicted(t, nodes, positions[0]))
		require.False(t, isContradicted(t, nodes, positions[1]))
	})
}

func TestRecreatedLeaseContradictsPositionsThatItsMarksHaveOvertaken(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		stateDirectory := t.TempDir()
		haltOnOlderCopy(t, nodes)
		acceptLoss(t, nodes)
		restartNodes(nodes, nodes[0].store.Load(), stateDirectory)
		lost := getHeldPosition(t, nodes)
		restartOnRecreatedStore(t, nodes)
		time.Sleep(3 * time.Minute)
		stopNodes(nodes[1:2])
		nodes[1].stateDirectory = stateDirectory
		nodes[1].startProcess(nodes, 1)
		requireHalt(t, nodes...)
		acceptLoss(t, nodes)
		require.True(t, isContradicted(t, nodes, lost))
	})
}

// Release 0.5.0 marks a lease without a halt record. A later acceptance stores one, which describes only the next history.
func TestHaltWithoutARecordContradictsEarlierPositions(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		getHeldPosition(t, nodes)
		older := copyStore(t, nodes[0])
		lost := getHeldPosition(t, nodes)
		marked, version, err := readRecord(t.Context(), older, nodes[0].cluster, 0)
		require.NoError(t, err)
		marked.WriteCount += 1000
		_, err = executeOperation(t.Context(), older, 0, marked.newRelease(0, true).newSwap(version))
		require.NoError(t, err)
		restartNodes(nodes, older, "")
		requireHalt(t, nodes...)
		acceptLoss(t, nodes)
		require.True(t, isContradicted(t, nodes, lost))

		intact := getHeldPosition(t, nodes)
		time.Sleep(time.Second)
		nodes[0].hasLoss.Store(true)
		requireHalt(t, nodes...)
		nodes[0].hasLoss.Store(false)
		acceptLoss(t, nodes)
		require.True(t, isContradicted(t, nodes, lost))
		require.False(t, isContradicted(t, nodes, intact))
	})
}

// Release 0.4.0 starts a history at the Unix time in milliseconds, or just above a HistoryID that has an acceptance number.
func TestPositionsAreComparedInAHistoryOfRelease040(t *testing.T) {
	for _, historyID := range []uint64{1_800_000_000_000, getFirstHistoryID(2) + 1} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			earlier := getHeldPosition(t, nodes)
			stopNodes(nodes)
			original := nodes[0].store.Load()
			stored, version, err := readRecord(t.Context(), original, nodes[0].cluster, 0)
			require.NoError(t, err)
			stored.HistoryID, stored.WriteCount = historyID, stored.WriteCount+1000
			_, err = executeOperation(t.Context(), original, 0, stored.newSwap(version))
			require.NoError(t, err)
			startNextTerm := func(store *memory.Store) continuity.Position {
				stopNodes(nodes[:1])
				nodes[0].store.Store(store)
				nodes[0].startProcess(nodes, 0)
				return getHeldPosition(t, nodes)
			}
			intact := startNextTerm(original)
			time.Sleep(time.Second) // An acceptance ends the positions of the last two renewals of a term.
			startNextTerm(original)
			older := copyStore(t, nodes[0])
			lost := startNextTerm(original)
			require.False(t, isContradicted(t, nodes, intact))
			require.True(t, isContradicted(t, nodes, earlier))

			startNextTerm(older)
			startNextTerm(older)
			nodes[0].hasLoss.Store(true)
			time.Sleep(time.Second)
			nodes[0].hasLoss.Store(false)
			acceptLoss(t, nodes)
			require.False(t, isContradicted(t, nodes, intact))
			require.True(t, isContradicted(t, nodes, earlier))
			require.True(t, isContradicted(t, nodes, lost))
		})
	}
}
