package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// unlistedIDLookahead bounds how far the IDs in a backup of format 1, which lists none, are ahead of its
// time: by the largest tolerance of an agent, and by the lookahead of the pin.
const unlistedIDLookahead = 10*time.Minute + maxLookahead + maxLookahead/16

// scanIDs passes the decided IDs of shard that are not in the past to consume (S9).
func (r *snapshotReader) scanIDs(ctx context.Context, shard int, consume func(*record.ItemBlock) error) error {
	return r.scanPages(ctx, message.SnapshotRequest_SCAN_IDS, shard, "", func(page *message.SnapshotReply) error {
		return consume(&record.ItemBlock{DecidedIds: page.DecidedIds, IdHorizonMs: page.IdHorizonMs})
	})
}

// restoreIDs stores the outcome of each ID on its shard of this cluster. It is idempotent.
func (c *Cluster) restoreIDs(ctx context.Context, decidedIDs []*record.DecidedId, sourceShardCount int, options Options) error {
	byShard := map[int][]*record.DecidedId{}
	for _, decided := range decidedIDs {
		decided.Digest = record.AddDigestShardCount(decided.Digest, sourceShardCount)
		shard := decided.Attempt.Decode().ID.GetShard(c.shardCount)
		byShard[shard] = append(byShard[shard], decided)
	}
	return visitShards(ctx, slices.Collect(maps.Keys(byShard)), options.Concurrency, func(ctx context.Context, shard int) error {
		_, err := c.callShard(ctx, options.Timeout, shard, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_RESTORE_IDS, DecidedIds: byShard[shard]})
		return err
	})
}

// findIDHorizon returns a time above that of every ID that is decided in the snapshot (S10).
func (r *snapshotReader) findIDHorizon(ctx context.Context) (time.Time, error) {
	timesMs := make([]int64, r.shardCount)
	err := visitShards(ctx, listShards(0, r.shardCount), r.options.Concurrency, func(ctx context.Context, shard int) error {
		return r.scanIDs(ctx, shard, func(block *record.ItemBlock) error {
			timesMs[shard] = max(timesMs[shard], block.IdHorizonMs)
			for _, decided := range block.DecidedIds {
				timesMs[shard] = max(timesMs[shard], decided.Attempt.Decode().ID.GetTimeMs())
			}
			return nil
		})
	})
	return time.UnixMilli(slices.Max(timesMs) + 1).UTC(), err
}

// expireIDs raises the importHorizon of every shard to idHorizonMs, or to the present if that is 0. The shards wait until that time (S10).
// A recent exportTime, by the local clock, replaces idHorizonMs with a bound on the IDs of such an export.
func (c *Cluster) expireIDs(ctx context.Context, idHorizonMs int64, exportTime time.Time, options Options) error {
	highest, err := c.callAllShards(ctx, options.Timeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_EXPIRE_IDS})
	if err != nil {
		return err
	}
	if remaining := unlistedIDLookahead - max(time.Since(exportTime), 0); remaining >= time.Millisecond {
		idHorizonMs = highest.ClusterTimeMs + remaining.Milliseconds()
		options.Logger.Warn("the file has the key order or the quoted counters of an export but no id_horizon, so it may hold transactions whose IDs are still in the future; "+
			`to shorten the wait, add "id_horizon" with an RFC 3339 time above every ID of the source to one line, and import again`, "delay", remaining.Round(time.Second))
	}
	idHorizonMs = cmp.Or(idHorizonMs, highest.ClusterTimeMs+1) // The file may be an export of an earlier release, or lack its first line.
	delay := max(time.UnixMilli(idHorizonMs).Sub(time.UnixMilli(highest.ClusterTimeMs)), 0)
	if delay > unlistedIDLookahead {
		return fmt.Errorf("%w: id_horizon is %s ahead of the cluster time, limit %s; correct the clocks, or delete that member if no commit will be retried", ErrInvalidInput, delay, unlistedIDLookahead)
	}
	if delay > time.Second {
		options.Logger.Warn("waiting until the cluster time has passed the transaction IDs of the export, so that none can commit again", "delay", delay)
	}
	_, err = c.callAllShards(ctx, delay+options.Timeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_EXPIRE_IDS, IdHorizonMs: idHorizonMs})
	return err
}
