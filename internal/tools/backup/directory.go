package backup

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

// The manifest of a full backup has the second name until every shard file is complete.
const (
	manifestName           = "backup.json"
	incompleteManifestName = "incomplete.json"
	// resumptionMarkerName is an empty object beside an incomplete manifest that a second process has adopted.
	resumptionMarkerName = "incomplete.resumed"
)

// Directory is one state that a backup has: that of a full backup, or a restore point of a continuous one.
type Directory struct {
	Snapshot
	// AsOf is the time that selects this state. OldestAsOf and LatestAsOf are those of the backup's first and last state.
	AsOf, OldestAsOf, LatestAsOf time.Time
	base                         shardFiles
	// changes is nil for a full backup.
	changes *changeSet
}

// OpenDirectory selects the last state at or before asOf, or the latest if that is nil, of the backup at location.
// It verifies no shard file.
func OpenDirectory(ctx context.Context, location string, asOf *time.Time) (*Directory, error) {
	store, err := openStore(ctx, location)
	if err != nil {
		return nil, err
	}
	names, err := store.ListDirectory(ctx, "")
	switch {
	case err != nil:
		return nil, markInvalidInput(err)
	case isContinuousBackup(names):
		return openRestorePoint(ctx, store, asOf)
	case slices.Contains(names, incompleteManifestName) && !slices.Contains(names, manifestName):
		return nil, fmt.Errorf("%w: the backup in %s is incomplete", ErrInvalidInput, location)
	}
	return openFullBackup(ctx, store, asOf)
}

func openFullBackup(ctx context.Context, store objectstore.Store, asOf *time.Time) (*Directory, error) {
	var s Snapshot
	if err := readJSONObject(ctx, store, manifestName, &s); err != nil {
		return nil, err
	}
	if err := s.validateFields(); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalidInput, store.GetLocation(manifestName), err)
	}
	if asOf != nil && asOf.Before(s.Time) {
		return nil, newTooEarlyError(*asOf, s.Time)
	}
	if asOf != nil && asOf.Sub(s.Time) > MaxPointAge {
		return nil, fmt.Errorf("%w: the backup does not have the state at %s; it is a full backup as of %s", ErrInvalidInput, FormatTime(*asOf), FormatTime(s.Time))
	}
	return &Directory{Snapshot: s, AsOf: s.Time, OldestAsOf: s.Time, LatestAsOf: s.Time, base: shardFiles{store: store, snapshot: s}}, nil
}

// IsContinuous reports whether d is a restore point of a continuous backup.
func (d *Directory) IsContinuous() bool { return d.changes != nil }

// FormatTime returns the RFC 3339 form of a restore point's time, which selects that point again.
func FormatTime(pointTime time.Time) string {
	return pointTime.UTC().Format("2006-01-02T15:04:05.000Z")
}

func newTooEarlyError(asOf, oldestAsOf time.Time) error {
	return fmt.Errorf("%w: the backup has no restore point at or before %s; its oldest is %s",
		ErrInvalidInput, FormatTime(asOf), FormatTime(oldestAsOf))
}

// VisitShard passes the items of shard to visit, in key order.
func (d *Directory) VisitShard(ctx context.Context, shard int, visit func(*record.Item) error) error {
	return d.visitBlocks(ctx, shard, visit, func(*record.ItemBlock, int64) error { return nil })
}

// visitBlocks is VisitShard, and also passes the blocks with the shard's IDs, and those of its file, to finishBlock.
func (d *Directory) visitBlocks(ctx context.Context, shard int, visit func(*record.Item) error, finishBlock blockVisitor) error {
	visitBase := func(visit func(*record.Item) error) error {
		return d.base.visitBlocks(ctx, shard, func(block *record.ItemBlock, sizeBytes int64) error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			for _, item := range block.Items {
				if err := visit(item); err != nil {
					return err
				}
			}
			return finishBlock(block, sizeBytes)
		})
	}
	if d.changes == nil {
		return visitBase(visit)
	}
	if err := d.changes.applyChanges(ctx, shard, visitBase, visit); err != nil {
		return err
	}
	//mutation:B4.restoreIDs replace d.changes.visitIDs(shard, finishBlock) => nil
	return d.changes.visitIDs(shard, finishBlock)
}

// getUnlistedIDHorizonMs bounds the IDs of a backup of format 1, which lists none. It is 0 for later formats.
func (s Snapshot) getUnlistedIDHorizonMs() int64 {
	if s.FormatVersion > 1 {
		return 0
	}
	return s.Time.Add(unlistedIDLookahead).UnixMilli()
}

// Verify reads the whole backup, and returns an error unless every byte is as it was written.
func (d *Directory) Verify(ctx context.Context, concurrency int, logger *slog.Logger) (Result, error) {
	result, _, err := d.readShards(ctx, startMeter("verify", Options{Logger: logger}), concurrency, func(*record.Item) error { return nil })
	return result, err
}

// NewExport returns the export of the items with prefixes. It reads and verifies the whole backup once.
func (d *Directory) NewExport(ctx context.Context, prefixes []string, concurrency int, logger *slog.Logger) ItemExport {
	return ItemExport{Prefixes: prefixes, VisitItems: func(consume func(*record.Item) error) (time.Time, error) {
		holder, err := d.holdPoint(ctx, "", logger)
		if err != nil {
			return time.Time{}, err
		}
		defer holder.releaseRun(ctx)
		_, timeMs, err := d.readShards(ctx, startMeter("export", Options{Logger: logger}), concurrency, consume)
		return time.UnixMilli(timeMs + 1).UTC(), err
	}}
}

// readShards passes all items to visit, concurrently, and bounds the times of the backup's IDs.
func (d *Directory) readShards(
	ctx context.Context, meter *meter, concurrency int, visit func(*record.Item) error,
) (_ Result, highestIDTimeMs int64, _ error) {
	timesMs := make([]int64, d.ShardCount)
	meter.totalSteps.Store(int64(d.ShardCount))
	err := visitShards(ctx, listShards(0, d.ShardCount), concurrency, func(ctx context.Context, shard int) error {
		defer meter.completedSteps.Add(1)
		return d.visitBlocks(ctx, shard, func(item *record.Item) error {
			meter.countItems(1, item.SizeVT())
			return visit(item)
		}, func(block *record.ItemBlock, _ int64) error {
			//mutation:export.listedIDs replace getHighestIDTimeMs(block) => block.IdHorizonMs
			timesMs[shard] = max(timesMs[shard], getHighestIDTimeMs(block))
			return nil
		})
	})
	return meter.finishRun(), max(slices.Max(timesMs), d.getUnlistedIDHorizonMs()), err
}
