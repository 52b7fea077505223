package backup

import (
	"context"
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
