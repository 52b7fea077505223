//go:build unix

package storage

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
)

// Each workload fills most of Raft's window with entries that are not fragmented.
func TestQueuedEntriesOnASlowLinkCauseNoElection(t *testing.T) {
	const totalBytes = maxInflightBytes - 64<<10
	for _, entryCount := range []int{1, 8} {
		t.Run(fmt.Sprint(entryCount, " entries"), func(t *testing.T) {
			runWithSlowCluster(t, 0, func(t *testing.T, c *slowCluster) {
				for range 5 {
					var group sync.WaitGroup
					for range entryCount {
						group.Go(func() { _, _ = executeOperations(c.getNode(1), 0, newCreation(totalBytes/entryCount)) })
					}
					group.Wait()
					time.Sleep(time.Second)
				}
				knownbug.ExpectFailure(t, "queued-entries-cause-election", func(t require.TestingT) {
					require.Equal(t, c.initialTerm, c.getStatus(2).Shards[0].Term)
				})
			})
		})
	}
}
