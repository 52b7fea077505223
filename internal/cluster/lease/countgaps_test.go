package lease

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/internal/verify/testtier"
	"jubilee.example/jubilee/kv"
)

// restartWriterWithoutFile lets processCount processes of node 1, each without a state file, write more batches than were lost.
func restartWriterWithoutFile(t *testing.T, nodes []*testNode, processCount int) {
	for process := range processCount {
		nodes[0].stop()
		time.Sleep(time.Second)
		nodes[0].stateDirectory = t.TempDir()
		nodes[0].store.Store(nodes[1].store.Load())
		nodes[0].isCutOff.Store(false)
		nodes[0].startProcess(nodes, 0)
		time.Sleep(3 * time.Second)
		for index := range 3 {
			createKeys(t, nodes[0].candidate.config.Guard, fmt.Sprint("d", process, "/", index), 1)
		}
	}
	synctest.Wait()
}

func TestWritesOfAProcessWithoutAStateFileHideNoLoss(t *testing.T) {
	for _, test := range []struct {
		processCount           int
		isPartitioned, crashes bool
	}{{1, true, true}, {1, false, false}, {1, false, true}, {maxCountGaps, false, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runWithAndWithoutLoss(t, func(t *testing.T, nodes []*testNode, isLost bool) *testNode {
				writeLastBatch(t, nodes, isLost)
				setCutOff(nodes, true)
				nodes[0].isPartitioned.Store(test.isPartitioned)
				restartWriterWithoutFile(t, nodes, test.processCount)
				if test.crashes {
					crashReceivers(t, nodes)
				}
				nodes[0].isCutOff.Store(true)
				nodes[1].isCutOff.Store(false)
				return nodes[1]
			})
		})
	}
}

func TestLossBeforeTheOldestRecordedGapIsNotServed(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		writeLastBatch(t, nodes, true)
		setCutOff(nodes, true)
		restartWriterWithoutFile(t, nodes, maxCountGaps+1)
		nodes[0].isCutOff.Store(true)
		nodes[1].isCutOff.Store(false)
		isServed := isServedWithin(nodes[1], 10*time.Second)
		knownbug.ExpectFailure(t, "outside-store-rollback-undetected", func(t require.TestingT) { require.False(t, isServed) })
	})
}

func TestRestartsLeaveCountersAndPeerCountsBounded(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		restartNodes(nodes, nodes[0].store.Load(), t.TempDir())
		for process := range 3 * maxCountGaps {
			restartNode(nodes, 0)
			requireHolders(t, nodes, 15*time.Second, 1)
			createKeys(t, nodes[0].candidate.config.Guard, fmt.Sprint("d", process, "/"), 1)
		}
		synctest.Wait()
		result, err := executeOperation(t.Context(), nodes[0], 0, kv.Operation{Kind: kv.Get, Key: newCounterID(1, 0).getKey()})
		require.NoError(t, err)
		_, gaps := decodeCounter(result.Value)
		require.Len(t, gaps, maxCountGaps)
		for _, n := range nodes[1:] {
			history := &n.candidate.config.Guard.histories[0]
			require.LessOrEqual(t, len(history.peerCounts), 2)
			require.LessOrEqual(t, len(history.coveredCounts), 2)
		}
	})
}

// The values are fixtures, and never change.
func TestCountersOfEveryFormatAreRead(t *testing.T) {
	for value, expected := range map[string][]countGap{"41": nil, "41 2 9 11 30": {{2, 9}, {11, 30}}} {
		count, gaps := decodeCounter([]byte(value))
		require.EqualValues(t, 41, count)
		require.Equal(t, expected, gaps)
	}
}
