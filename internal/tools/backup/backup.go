package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"jubilee.example/jubilee/internal/base/atomicfile"
	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/protocol/record"
)

// ShardRange is the shards from First to Last, both included.
type ShardRange struct{ First, Last int }

func (r ShardRange) checkBounds(shardCount int) error {
	if r.First < 0 || r.First > r.Last || r.Last >= shardCount {
		return fmt.Errorf("%w: shard range %d-%d is not within 0-%d", ErrInvalidInput, r.First, r.Last, shardCount-1)
	}
	return nil
}

// WriteResult describes one run of WriteBackup.
type WriteResult struct {
	Result
	Snapshot Snapshot `json:"snapshot"`
	// MissingShardCount is 0 if the backup is complete. Otherwise other runs must copy the rest.
	MissingShardCount int `json:"missing_shard_count"`
}

type backupWriter struct {
	snapshotReader
	directory string
	// isWritten is true for each shard whose file this run has written.
	isWritten []bool
}

// WriteBackup copies shards of one snapshot to directory, which must be absent or empty. With
// options.Resume it joins or continues the backup in directory instead.
func (c *Cluster) WriteBackup(ctx context.Context, directory string, shards ShardRange, options SnapshotOptions) (WriteResult, error) {
	if err := shards.checkBounds(c.shardCount); err != nil {
		return WriteResult{}, err
	}
	w := &backupWriter{c.newSnapshotReader("backup", options), directory, make([]bool, c.shardCount)}
	selected := listShards(shards.First, shards.Last+1)
	var err error
	switch {
	case options.Resume:
		w.isCopied = w.hasShardFile
		err = w.resumeBackup(ctx, selected)
	case len(selected) < c.shardCount: // Other processes may use the snapshot, so it cannot be replaced.
		w.isCopied = w.hasShardFile
		err = w.startBackup(ctx, selected)
	default:
		err = w.repeatAfterLoss(func() error {
			err := w.startBackup(ctx, selected)
			if errors.Is(err, ErrSnapshotLost) {
				w.removeFiles()
			}
			return err
		})
	}
	result := WriteResult{Result: w.meter.finishRun(), Snapshot: w.snapshot}
	if err != nil {
		return result, err
	}
	if result.MissingShardCount = len(w.listMissingShards(listShards(0, c.shardCount))); result.MissingShardCount == 0 {
		err = w.completeBackup(ctx)
	}
	return result, err
}

// completeBackup verifies the shard files of other runs, which may have been copied between hosts, and publishes the manifest.
func (w *backupWriter) completeBackup(ctx context.Context) error {
	d := &Directory{Snapshot: w.snapshot, path: w.directory}
	otherShards := slices.DeleteFunc(listShards(0, w.shardCount), func(shard int) bool { return w.isWritten[shard] })
	err := visitShards(ctx, otherShards, w.options.Concurrency, func(ctx context.Context, shard int) error {
		return d.VisitShard(ctx, shard, func(*record.Item) error { return nil })
	})
	if err != nil {
		return markInterrupted(fmt.Errorf("verify the shard files of other runs: %w", err))
	}
	manifestPath := filepath.Join(w.directory, manifestName)
	if err = atomicfile.Rename(w.getIncompletePath(), manifestPath); errors.Is(err, os.ErrNotExist) && mayExist(manifestPath) {
		return nil // Another process has completed the backup.
	}
	return err
}

func (w *backupWriter) getIncompletePath() string {
	return filepath.Join(w.directory, incompleteManifestName)
}

func (w *backupWriter) startBackup(ctx context.Context, shards []int) error {
	if err := atomicfile.CreateDirectory(w.directory); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidInput, err)
	}
	// The lock on the partial manifest keeps a second process from starting in the same directory.
	manifest, err := openPartialFile(w.getIncompletePath(), 0)
	if err != nil {
		return err
	}
	defer manifest.closeFile()
	if err = w.checkEmptyDirectory(filepath.Base(manifest.Name())); err == nil {
		err = w.pinSnapshot(ctx)
	}
	if err != nil {
		return errors.Join(err, os.Remove(manifest.Name()))
	}
	if err := manifest.publishJSON(w.snapshot); err != nil {
		w.releaseSnapshot(ctx)
		return err
	}
	return markInterrupted(w.copyShards(ctx, shards, w.writeShardFile))
}

func (w *backupWriter) checkEmptyDirectory(ownName string) error {
	entries, err := os.ReadDir(w.directory)
	// The root of a new ext4 file system has this directory.
	entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == "lost+found" && entry.IsDir() })
	switch {
	case err != nil:
		return err
	case mayExist(w.getIncompletePath()):
		return fmt.Errorf("%w: %s holds an incomplete backup; continue it with --resume, or delete it", ErrInvalidInput, w.directory)
	case slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() != ownName }):
		return fmt.Errorf("%w: directory %s is not empty", ErrInvalidInput, w.directory)
	}
	return nil
}

func (w *backupWriter) resumeBackup(ctx context.Context, shards []int) error {
	path := w.getIncompletePath()
	if mayExist(filepath.Join(w.directory, manifestName)) {
		return fmt.Errorf("%w: %s holds a complete backup, so there is no run to resume; a new backup needs a new directory", ErrInvalidInput, w.directory)
	}
	var snapshot Snapshot
	if err := readJSONFile(path, &snapshot); err != nil {
		return fmt.Errorf("find the backup to resume: %w", err)
	}
	if err := w.adoptSnapshot(snapshot, path); err != nil {
		return err
	}
	return markInterrupted(w.copyShards(ctx, w.listMissingShards(shards), w.writeShardFile))
}

func (w *backupWriter) listMissingShards(shards []int) []int {
	return slices.DeleteFunc(shards, w.hasShardFile)
}

func (w *backupWriter) hasShardFile(shard int) bool {
	_, err := os.Stat(getShardPath(w.directory, shard))
	return err == nil
}

func (w *backupWriter) writeShardFile(ctx context.Context, shard int) error {
	file, err := openPartialFile(getShardPath(w.directory, shard), 0)
	if err != nil {
		return err
	}
	defer file.closeFile()
	if w.hasShardFile(shard) { // Another process has copied it meanwhile.
		return os.Remove(file.Name())
	}
	chain := w.snapshot.getFirstChecksum(shard)
	appendBlock := func(block *record.ItemBlock) error {
		if block.SizeVT() == 0 {
			return nil
		}
		return writeBlock(file, &chain, block)
	}
	err = w.scanShard(ctx, shard, "", func(page *message.SnapshotReply) error { return appendBlock(&record.ItemBlock{Items: page.Items}) })
	if err == nil { // The later the scan, the fewer IDs it has to list.
		err = w.scanIDs(ctx, shard, appendBlock)
	}
	if err == nil {
		err = writeBlock(file, &chain, nil)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	w.isWritten[shard] = true
	return file.publishFile()
}

// removeFiles deletes what this run has written. The next start reports a file that remains.
func (w *backupWriter) removeFiles() {
	for shard := range w.shardCount {
		_ = os.Remove(getShardPath(w.directory, shard))
	}
	_ = os.Remove(w.getIncompletePath())
}
