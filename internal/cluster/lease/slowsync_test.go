package lease

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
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
		knownbug.ExpectFailure(t, "store-slowdown-restarts-agents", func(t require.TestingT) {
			require.Equal(t, expectedChangeCount, nodes[0].changeCount.Load())
		})
	})
}
