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
		knownbug.ExpectFailure(t, "slow-syncs-release-all-leases", func(t require.TestingT) {
			require.Zero(t, unavailableDuration, "duration without a lease holder")
		})
	})
}
