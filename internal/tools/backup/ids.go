package backup

import (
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

// Source is the origin of an import's file, as the operator states it.
type Source string

// The sources. A file with id_horizon needs none.
const (
	SourceUnspecified Source = ""
	// SourceOther is a file that holds the effect of no Jubilee transaction.
	SourceOther Source = "other"
	// SourceOldExport is an export that lacks its id_horizon.
	SourceOldExport Source = "old-export"
)

var errSourceRequired = fmt.Errorf("%w: add --source=other to import your own file or another store's dump at once; "+
	"if `jubilee export` wrote these lines, which have no id_horizon, add --source=old-export, which waits %s so that no retried commit applies twice",
	ErrInvalidInput, unlistedIDLookahead.Round(time.Second))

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
		_, err := c.callShard(ctx, options.Timeout, shard, &message.SnapshotRequest{Action: message.SnapshotRequest_RESTORE_IDS, DecidedIds: byShard[shard]})
		return err
	})
}

// getHighestIDTimeMs bounds the times of the IDs that block lists, and of those that it omits as past.
func getHighestIDTimeMs(block *record.ItemBlock) int64 {
	timeMs := block.IdHorizonMs
	for _, decided := range block.DecidedIds {
		timeMs = max(timeMs, decided.Attempt.Decode().ID.GetTimeMs())
	}
	return timeMs
}

// collectIDs returns the blocks of scanIDs of all shards, except the empty ones. The caller renews the leases.
func (r *snapshotReader) collectIDs(ctx context.Context) ([]*record.ItemBlock, error) {
	blocks := make([][]*record.ItemBlock, r.shardCount)
	err := r.visitAllShards(ctx, func(ctx context.Context, round *Cluster, shard int) error {
		return r.useCluster(round).scanIDs(ctx, shard, func(block *record.ItemBlock) error {
			if block.SizeVT() > 0 {
				blocks[shard] = append(blocks[shard], block)
			}
			return nil
		})
	})
	return slices.Concat(blocks...), err
}

// findIDHorizon returns a time above that of every ID that is decided in the snapshot (S10).
func (r *snapshotReader) findIDHorizon(ctx context.Context) (time.Time, error) {
	defer r.startRenewals(ctx)()
	blocks, err := r.collectIDs(ctx)
	var timeMs int64
	for _, block := range blocks {
		timeMs = max(timeMs, getHighestIDTimeMs(block))
	}
	return time.UnixMilli(timeMs + 1).UTC(), err
}

// expireIDs raises the importHorizon of every shard above the IDs in a file from source, whose id_horizon is
// idHorizonMs, or 0 if it has none. The shards wait until that time (S10).
func (c *Cluster) expireIDs(ctx context.Context, idHorizonMs int64, source Source, options Options) error {
	if idHorizonMs == 0 && source == SourceOther {
		return nil
	}
	if idHorizonMs == 0 && source != SourceOldExport {
		//mutation:import.requireSource replace errSourceRequired => nil
		return errSourceRequired
	}
	highest, err := c.callAllShards(ctx, options.Timeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_EXPIRE_IDS})
	if err != nil {
		return fmt.Errorf("expire the transaction IDs of the export, which needs client.key: %w", err)
	}
	if source == SourceOldExport {
		//mutation:import.waitForOldExport replace unlistedIDLookahead.Milliseconds() => 1
		idHorizonMs = max(idHorizonMs, highest.ClusterTimeMs+unlistedIDLookahead.Milliseconds())
	}
	delay := max(time.UnixMilli(idHorizonMs).Sub(time.UnixMilli(highest.ClusterTimeMs)), 0)
	if delay > unlistedIDLookahead {
		return fmt.Errorf("%w: id_horizon is %s ahead of the cluster time, limit %s; correct the clocks, or delete that member and add --source=other if no commit will be retried", ErrInvalidInput, delay, unlistedIDLookahead)
	}
	if delay > time.Second {
		options.Logger.Warn("waiting until the cluster time has passed the transaction IDs of the export, so that none can commit again", "delay", delay)
	}
	_, err = c.callAllShards(ctx, delay+options.Timeout, 0, &message.SnapshotRequest{Action: message.SnapshotRequest_EXPIRE_IDS, IdHorizonMs: idHorizonMs})
	return err
}
