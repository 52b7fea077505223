package backup

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/protocol/record"
)

// The manifest has the second name until every shard file is complete.
const (
	manifestName           = "backup.json"
	incompleteManifestName = "incomplete.json"
)

// Directory is a complete backup on disk.
type Directory struct {
	Snapshot
	path string
}

// OpenDirectory reads the manifest of the backup at path. It verifies no shard file.
func OpenDirectory(path string) (*Directory, error) {
	d, manifestPath := &Directory{path: path}, filepath.Join(path, manifestName)
	if _, err := os.Stat(filepath.Join(path, incompleteManifestName)); err == nil && !mayExist(manifestPath) {
		return nil, fmt.Errorf("%w: the backup in %s is incomplete", ErrInvalidInput, path)
	}
	if err := readJSONFile(manifestPath, &d.Snapshot); err != nil {
		return nil, err
	}
	if err := d.validateFields(); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalidInput, manifestPath, err)
	}
	return d, nil
}

func getShardPath(directory string, shard int) string {
	return filepath.Join(directory, fmt.Sprintf("shard-%04d.items", shard))
}

// VisitShard passes the items of shard to visit, in key order.
func (d *Directory) VisitShard(ctx context.Context, shard int, visit func(*record.Item) error) error {
	return d.visitBlocks(ctx, shard, visit, func(*record.ItemBlock) error { return nil })
}

// visitBlocks is VisitShard, and also passes each block to finishBlock after its items.
func (d *Directory) visitBlocks(ctx context.Context, shard int, visit func(*record.Item) error, finishBlock func(*record.ItemBlock) error) error {
	file, err := os.Open(getShardPath(d.path, shard))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	defer file.Close()
	return readBlocks(file, file.Name(), d.getFirstChecksum(shard), func(block *record.ItemBlock) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		for _, item := range block.Items {
			if err := visit(item); err != nil {
				return err
			}
		}
		return finishBlock(block)
	})
}

// checkShardEnds finds a missing, foreign or truncated file quickly.
func (d *Directory) checkShardEnds(_ context.Context, shard int) error {
	file, err := os.Open(getShardPath(d.path, shard))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return checkFileEnds(file, file.Name(), info.Size(), d.getFirstChecksum(shard))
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
		}, func(block *record.ItemBlock) error {
			//mutation:export.listedIDs replace getHighestIDTimeMs(block) => block.IdHorizonMs
			timesMs[shard] = max(timesMs[shard], getHighestIDTimeMs(block))
			return nil
		})
	})
	return meter.finishRun(), max(slices.Max(timesMs), d.getUnlistedIDHorizonMs()), err
}
