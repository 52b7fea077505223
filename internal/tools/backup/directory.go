package backup

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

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
	file, err := os.Open(getShardPath(d.path, shard))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	defer file.Close()
	return readBlocks(file, file.Name(), d.getFirstChecksum(shard), func(item *record.Item) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return visit(item)
	})
}

// Verify reads the whole backup, and returns an error unless every byte is as it was written.
func (d *Directory) Verify(ctx context.Context, concurrency int, logger *slog.Logger) (Result, error) {
	meter := startMeter("verify", Options{Logger: logger})
	meter.totalSteps.Store(int64(d.ShardCount))
	err := visitShards(ctx, listShards(0, d.ShardCount), concurrency, func(ctx context.Context, shard int) error {
		defer meter.completedSteps.Add(1)
		return d.VisitShard(ctx, shard, func(item *record.Item) error {
			meter.countItems(1, item.SizeVT())
			return nil
		})
	})
	return meter.finishRun(), err
}
