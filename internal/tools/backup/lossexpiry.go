package backup

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
)

// ExpireOutcomes expires every transaction ID from before the call, and then opens the shards that an accepted loss of
// writes has closed (S14). A shard that fails does not stop the others.
func (c *Cluster) ExpireOutcomes(ctx context.Context, timeout time.Duration, logger *slog.Logger) error {
	const action, maxSilentDelay = message.SnapshotRequest_EXPIRE_OUTCOMES, 2 * time.Second
	errs, states := make([]error, c.shardCount), make([]*message.SnapshotReply, c.shardCount)
	visitRemainingShards := func(visit func(shard int) error) {
		var group sync.WaitGroup
		for shard := range c.shardCount {
			if errs[shard] == nil {
				group.Go(func() { errs[shard] = visit(shard) })
			}
		}
		group.Wait()
	}
	// The times are read first, so that a late duplicate of a request expires no further ID.
	visitRemainingShards(func(shard int) (err error) {
		states[shard], err = c.callShard(ctx, timeout, shard, &message.SnapshotRequest{Action: action})
		return err
	})
	var horizonMs, clusterTimeMs int64
	for _, state := range states {
		horizonMs, clusterTimeMs = max(horizonMs, state.GetUsedIdBoundMs()), max(clusterTimeMs, state.GetClusterTimeMs())
	}
	delay := time.Duration(horizonMs-clusterTimeMs) * time.Millisecond
	if delay > maxSilentDelay {
		logger.Warn("waiting until the cluster time has passed the transaction IDs that were ahead of it", "delay", delay)
	}
	visitRemainingShards(func(shard int) error {
		_, err := c.callShard(ctx, delay+timeout, shard, &message.SnapshotRequest{Action: action, IdHorizonMs: horizonMs, SnapshotTs: states[shard].ClockTs})
		return err
	})
	visitRemainingShards(func(shard int) (err error) {
		if lossID := states[shard].LossId; lossID != 0 {
			_, err = c.callShard(ctx, timeout, shard, &message.SnapshotRequest{Action: message.SnapshotRequest_OPEN_AFTER_LOSS, LossId: lossID})
		}
		return err
	})
	failedShards := slices.DeleteFunc(listShards(0, c.shardCount), func(shard int) bool { return errs[shard] == nil })
	if len(failedShards) > 0 {
		return fmt.Errorf("%d of %d shards have not confirmed it, first shard %d: %w", len(failedShards), c.shardCount, failedShards[0], errs[failedShards[0]])
	}
	return nil
}
