package writerhost

import (
	"context"

	"jubilee.example/jubilee/internal/base/bulk"
	"jubilee.example/jubilee/internal/protocol/writer"
)

const (
	// maxLargeCommitBytes bounds the large commits in progress. Further ones would hold versions while their Prepares wait.
	maxLargeCommitBytes = 32 << 20
	// bypassBytes bounds those that pass the commits of a slow node. A second such pool is needed if the commits of the first
	// all use several nodes, since any of them may be the slow one.
	bypassBytes = 8 << 20
)

func newLargeCommitBudget() *bulk.Budget {
	return bulk.NewBudget(maxLargeCommitBytes, bypassBytes, bypassBytes)
}

// acquireLargeShare sets w.largeShare, which must be nil or released.
func (c *Call) acquireLargeShare(ctx context.Context, w *waiter, operation writer.Operation) error {
	writeBytes := writer.GetWriteBytes(operation)
	if writeBytes < bulk.MinBytes {
		return nil
	}
	h := c.stripe.host
	var resources []int // Node IDs, and the complements of the indexes of store servers.
	for _, shard := range append(writer.ListPreparedShards(operation), w.shards...) {
		nodeID, _ := h.router.GetLeader(shard)
		resources = append(resources, int(nodeID), ^(shard % max(h.cluster.StoreServerCount, 1)))
	}
	if w.largeShare = h.largeCommits.Acquire(ctx, int64(writeBytes), resources, c.deadline-c.readyAt); w.largeShare == nil {
		return getWaitError(ctx)
	}
	w.expectsLockWait.Store(true)
	return nil
}

// releaseSharesForLockWait follows the upload of a large commit that then waits for a lock. The commit of the lock's holder may need its shares.
func releaseSharesForLockWait(ctx context.Context, w *waiter) {
	w.largeShare.ReleaseWithoutSample()
	if observer := getParkObserver(ctx); observer != nil {
		observer.HandleLockWait()
	}
}
