package lease

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
)

// The copy has the last renewal of the lease, so only the count of batches shows the loss.
func TestLossOfTheLastWriteOfAStoppedAgentIsDetected(t *testing.T) {
	for _, test := range []struct{ isAtomic, isLost bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		for _, successorRank := range []int{1, 2} {
			t.Run(fmt.Sprintf("%+v rank %d", test, successorRank), func(t *testing.T) {
				runWithNodes(t, func(t *testing.T, nodes []*testNode) {
					store, successor := nodes[0].store.Load(), nodes[successorRank]
					restartNodes(nodes, store, t.TempDir())
					requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
					nodes[0].hasAtomicBatches.Store(test.isAtomic)
					createKeys(t, nodes[0].candidate.config.Guard, "da", 1)
					if test.isLost {
						store = copyStore(t, nodes[0])
					}
					createKeys(t, nodes[0].candidate.config.Guard, "db", 1)
					for _, n := range nodes {
						n.isCutOff.Store(n != successor)
						n.isPartitioned.Store(true)
					}
					successor.store.Store(store)
					if !test.isLost {
						requireHolders(t, nodes, 5*time.Second, successorRank+1)
						return
					}
					for range 50 {
						time.Sleep(pollInterval / 2)
						require.False(t, successor.candidate.GetStatus().IsHolder)
					}
					require.ErrorContains(t, successor.candidate.GetStatus().Err, "batches of writes")
				})
			})
		}
	}
}

func TestUnreachableCandidateDelaysOnlyOneBatch(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		restartNodes(nodes, nodes[0].store.Load(), t.TempDir())
		requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
		for index, step := range []struct {
			isPartitioned   bool
			expectedLatency time.Duration
		}{{false, 0}, {true, countReplyTimeout}, {true, 0}, {false, 0}, {true, countReplyTimeout}} {
			nodes[2].isPartitioned.Store(step.isPartitioned)
			startTime := time.Now()
			createKeys(t, nodes[0].candidate.config.Guard, fmt.Sprint("d", index), 1)
			require.Equal(t, step.expectedLatency, time.Since(startTime), "step %d", index)
			synctest.Wait() // A reply that is not awaited follows the receiver's sync.
		}
	})
}

// Node 3 answers each count just within countReplyTimeout, as a process that is paused repeatedly does.
func TestOneSlowCandidateDoesNotDelayEveryBatch(t *testing.T) {
	runWithNodes(t, func(t *testing.T, nodes []*testNode) {
		restartNodes(nodes, nodes[0].store.Load(), t.TempDir())
		requireHolders(t, nodes, 12*time.Second+pollInterval/4, 1)
		const delay, batchCount = 150 * time.Millisecond, 20
		nodes[2].sendDelay.Store(int64(delay))
		startTime := time.Now()
		for index := range batchCount {
			createKeys(t, nodes[0].candidate.config.Guard, fmt.Sprint("d", index), 1)
		}
		knownbug.ExpectFailure(t, "slow-candidate-delays-commits", func(t require.TestingT) {
			require.Less(t, time.Since(startTime), batchCount*delay/2)
		})
	})
}
