package lease

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/kv/memory"
)

// writeLastBatch lets node 1 write a batch whose count the partitionedNodes miss, and then isolates it from the store and the other nodes.
// It returns the store, which has the last renewal of the lease and, unless isLost, that batch.
func writeLastBatch(t *testing.T, nodes []*testNode, isLost bool, partitionedNodes ...*testNode) *memory.Store {
	store := nodes[0].store.Load()
	restartNodes(nodes, store, cmp.Or(nodes[0].stateDirectory, t.TempDir()))
	requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
	for _, n := range partitionedNodes {
		n.isPartitioned.Store(true)
	}
	createKeys(t, nodes[0].candidate.config.Guard, "da", 1)
	if isLost {
		store = copyStore(t, nodes[0])
	}
	createKeys(t, nodes[0].candidate.config.Guard, "db", 1)
	nodes[0].isCutOff.Store(true)
	nodes[0].isPartitioned.Store(true)
	nodes[1].store.Store(store)
	nodes[2].store.Store(store)
	return store
}

// isServedWithin reports whether n runs an agent at any time within duration.
func isServedWithin(n *testNode, duration time.Duration) (isServed bool) {
	for range duration / (pollInterval / 4) {
		time.Sleep(pollInterval / 4)
		isServed = isServed || n.candidate.GetStatus().IsHolder
	}
	return isServed
}

// runWithAndWithoutLoss requires that the successor, which prepareTakeover returns, serves if and only if the store is complete.
func runWithAndWithoutLoss(t *testing.T, prepareTakeover func(t *testing.T, nodes []*testNode, isLost bool) *testNode) {
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint("isLost ", isLost), func(t *testing.T) {
			runWithNodes(t, func(t *testing.T, nodes []*testNode) {
				successor := prepareTakeover(t, nodes, isLost)
				require.Equal(t, !isLost, isServedWithin(successor, 10*time.Second))
				if isLost {
					require.ErrorIs(t, successor.candidate.GetStatus().Err, errDiverged)
				} else {
					require.NoError(t, successor.candidate.GetStatus().Err)
				}
			})
		})
	}
}

func TestSuccessorThatMissedTheCountsDoesNotServeALoss(t *testing.T) {
	for _, test := range []struct{ isPartitioned, isThirdCutOff bool }{{false, false}, {false, true}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runWithAndWithoutLoss(t, func(t *testing.T, nodes []*testNode, isLost bool) *testNode {
				writeLastBatch(t, nodes, isLost, nodes[1])
				nodes[1].isPartitioned.Store(test.isPartitioned)
				nodes[2].isCutOff.Store(test.isThirdCutOff)
				return nodes[1]
			})
		})
	}
}

func TestWriterThatCannotReachTheStoreRelaysItsCounts(t *testing.T) {
	runWithAndWithoutLoss(t, func(t *testing.T, nodes []*testNode, isLost bool) *testNode {
		writeLastBatch(t, nodes, isLost, nodes[1], nodes[2])
		nodes[0].isPartitioned.Store(false)
		nodes[1].isPartitioned.Store(false)
		return nodes[1]
	})
}

func TestCountsThatArriveJustBeforeAnAcquisitionAreVerified(t *testing.T) {
	runWithAndWithoutLoss(t, func(t *testing.T, nodes []*testNode, isLost bool) *testNode {
		writeLastBatch(t, nodes, isLost, nodes[1])
		nodes[2].isCutOff.Store(true)
		time.Sleep((overduePolls+1)*pollInterval + pollInterval/2) // After the comparison in readLease, and more than one report before the expiry.
		nodes[1].isPartitioned.Store(false)
		return nodes[1]
	})
}

func TestCandidateThatReturnsAfterATakeoverReportsTheLoss(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		writeLastBatch(t, nodes, true, nodes[1])
		nodes[2].isCutOff.Store(true)
		requireHolders(t, nodes, 5*time.Second, 2)
		nodes[2].isCutOff.Store(false)
		requireHalt(t, nodes[1], nodes[2])
	})
}

// crashReceivers restarts nodes 2 and 3 on the present content of their state files.
func crashReceivers(t *testing.T, nodes []*testNode) {
	synctest.Wait()
	crashDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(crashDirectory, os.DirFS(nodes[1].stateDirectory)))
	for _, n := range nodes[1:] {
		n.isCutOff.Store(true)
		n.stop()
	}
	time.Sleep(time.Second)
	for rank := 1; rank < len(nodes); rank++ {
		nodes[rank].stateDirectory = crashDirectory
		nodes[rank].startProcess(nodes, rank)
	}
}

// The second crash follows a process that could not compare the saved counts with the store.
func TestCountsOutliveCrashesOfTheirReceivers(t *testing.T) {
	for _, successorRank := range []int{1, 2} {
		runWithAndWithoutLoss(t, func(t *testing.T, nodes []*testNode, isLost bool) *testNode {
			writeLastBatch(t, nodes, isLost)
			crashReceivers(t, nodes)
			time.Sleep(3 * time.Second)
			crashReceivers(t, nodes)
			nodes[successorRank].isCutOff.Store(false)
			return nodes[successorRank]
		})
	}
}

// Node 3 is down while the loss is reported and accepted, and then reaches the store before or after the other nodes.
func TestSavedCountsOfAnAcceptedLossRaiseNoAlarm(t *testing.T) {
	for _, isStoreFirst := range []bool{false, true} {
		runWithNodes(t, func(t *testing.T, nodes []*testNode) {
			store := writeLastBatch(t, nodes, true)
			nodes[2].isCutOff.Store(true)
			nodes[2].isPartitioned.Store(true)
			nodes[0].isCutOff.Store(false)
			nodes[0].isPartitioned.Store(false)
			restartNodes(nodes, store, nodes[0].stateDirectory)
			requireHolders(t, nodes, 15*time.Second)
			acceptLoss(t, nodes)
			requireHolders(t, nodes, 15*time.Second, 1)
			if isStoreFirst {
				nodes[2].isCutOff.Store(false)
				restartAcceptedNodes(nodes)
				requireHolders(t, nodes, 5*time.Second, 1)
				nodes[2].isCutOff.Store(true)
			}
			nodes[2].isPartitioned.Store(false)
			nodes[0].isCutOff.Store(true)
			requireHolders(t, nodes, 5*time.Second, 2)
			crashReceivers(t, nodes)
			nodes[2].isCutOff.Store(false)
			restartAcceptedNodes(nodes)
			requireHolders(t, nodes, 5*time.Second, 3)
		})
	}
}

func TestLossThatOnlyItsStoppedWriterKnewOfIsNotServed(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		writeLastBatch(t, nodes, true, nodes[1], nodes[2])
		nodes[1].isPartitioned.Store(false)
		nodes[2].isPartitioned.Store(false)
		isServed := isServedWithin(nodes[1], 10*time.Second)
		knownbug.ExpectFailure(t, "outside-store-rollback-undetected", func(t require.TestingT) { require.False(t, isServed) })
	})
}

func TestInvalidRelayedCountsAreRefused(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		buildMessage := func(id counterID) []byte {
			return nodes[1].peers.Load().buildRelayMessage(1, map[int]countsByID{0: {id: 0}})
		}
		peers, valid := nodes[0].peers.Load(), buildMessage(newCounterID(3, 0))
		require.NoError(t, peers.ReceiveReport(2, valid))
		require.Error(t, peers.ReceiveReport(4, valid))
		require.Error(t, peers.ReceiveReport(2, valid[:len(valid)-1]))
		require.Error(t, peers.ReceiveReport(2, buildMessage(newCounterID(4, 0))))
		valid[len(relayPrefix)] = 1
		require.Error(t, peers.ReceiveReport(2, valid))
	})
}

func TestCountsOfAWriterWithoutAStateFileOutliveCrashesOfTheirReceivers(t *testing.T) {
	runWithAndWithoutLoss(t, func(t *testing.T, nodes []*testNode, isLost bool) *testNode {
		writeLastBatch(t, nodes, isLost)
		synctest.Wait()
		require.NoError(t, os.Remove(filepath.Join(nodes[0].stateDirectory, "agent-1.leases")))
		crashReceivers(t, nodes)
		nodes[1].isCutOff.Store(false)
		return nodes[1]
	})
}
