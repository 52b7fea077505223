package backup

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// ExpireOutcomes expires every transaction ID from before the call, after an accepted loss of writes (S14).
// A shard that fails does not stop the others.
func (c *Cluster) ExpireOutcomes(ctx context.Context, timeout time.Duration) error {
	errs := make([]error, c.shardCount)
	var group sync.WaitGroup
	for shard := range c.shardCount {
		group.Go(func() { errs[shard] = c.expireShardOutcomes(ctx, timeout, shard) })
	}
	group.Wait()
	failedShards := slices.DeleteFunc(listShards(0, c.shardCount), func(shard int) bool { return errs[shard] == nil })
	if len(failedShards) > 0 {
		return fmt.Errorf("%d of %d shards have not confirmed it, first shard %d: %w", len(failedShards), c.shardCount, failedShards[0], errs[failedShards[0]])
	}
	return nil
}

// expireShardOutcomes reads the times first, so that a late duplicate of its request expires no further ID.
func (c *Cluster) expireShardOutcomes(ctx context.Context, timeout time.Duration, shard int) error {
	const action = message.SnapshotRequest_EXPIRE_OUTCOMES
	times, err := c.callShard(ctx, timeout, shard, 0, &message.SnapshotRequest{Action: action})
	if err == nil {
		_, err = c.callShard(ctx, timeout, shard, 0, &message.SnapshotRequest{Action: action, IdHorizonMs: times.ClusterTimeMs + 1, SnapshotTs: times.ClockTs})
	}
	return err
}
