package backup

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"jubilee.example/jubilee/internal/protocol/hlc"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// ReleaseSnapshot removes the pin of snapshotTs from every shard, and returns the number of shards that had it.
func (c *Cluster) ReleaseSnapshot(ctx context.Context, snapshotTs hlc.Timestamp, timeout time.Duration) (int, error) {
	var releasedCount atomic.Int64
	err := visitShards(ctx, listShards(0, c.shardCount), c.shardCount, func(ctx context.Context, shard int) error {
		reply, err := c.callShard(ctx, timeout, shard, &message.SnapshotRequest{Action: message.SnapshotRequest_PROBE})
		if slices.ContainsFunc(reply.GetPins(), func(pin *record.SnapshotPin) bool { return pin.SnapshotTs == snapshotTs }) {
			releasedCount.Add(1)
			_, err = c.callShard(ctx, timeout, shard, &message.SnapshotRequest{Action: message.SnapshotRequest_RELEASE, SnapshotTs: snapshotTs})
		}
		return err
	})
	if err == nil && releasedCount.Load() == 0 {
		err = fmt.Errorf("%w: no shard pins the snapshot %d; `jubilee status` lists the pinned snapshots", ErrInvalidInput, snapshotTs)
	}
	return int(releasedCount.Load()), err
}
