package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"jubilee.example/jubilee/internal/base/wait"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

// ShardRange is the shards from First to Last, both included.
type ShardRange struct{ First, Last int }

func (r ShardRange) checkBounds(shardCount int) error {
	if r.First < 0 || r.First > r.Last || r.Last >= shardCount {
		return fmt.Errorf("%w: shard range %d-%d is not within 0-%d", ErrInvalidInput, r.First, r.Last, shardCount-1)
	}
	return nil
}

func (r ShardRange) listShards() []int { return listShards(r.First, r.Last+1) }

// WriteResult describes one run of WriteBackup.
type WriteResult struct {
	Result
	Snapshot Snapshot `json:"snapshot"`
	// MissingShardCount is 0 if the backup is complete. Otherwise other runs must copy the rest.
	MissingShardCount int `json:"missing_shard_count"`
}

type backupWriter struct {
	snapshotReader
	store objectstore.Store
	// isWritten is true for each shard whose file this run has written.
	isWritten []bool
}

// WriteBackup copies shards of one snapshot to location, a directory or URL that must be absent or empty. With
// options.Resume it joins or continues the backup there instead.
func (c *Cluster) WriteBackup(ctx context.Context, location string, shards ShardRange, options SnapshotOptions) (WriteResult, error) {
	if err := shards.checkBounds(c.shardCount); err != nil {
		return WriteResult{}, err
	}
	store, err := openStore(ctx, location)
	if err != nil {
		return WriteResult{}, err
	}
	w := &backupWriter{c.newSnapshotReader("backup", options), store, make([]bool, c.shardCount)}
	selected, hasShardFile := shards.listShards(), func(shard int) bool { return w.getFiles().hasShardFile(ctx, shard) }
	switch {
	case options.Resume:
		w.isCopied = hasShardFile
		err = w.resumeBackup(ctx, selected)
	case len(selected) < c.shardCount: // Other processes may use the snapshot, so it cannot be replaced.
		w.isCopied = hasShardFile
		err = w.startBackup(ctx, selected)
	default:
		err = w.repeatAfterLoss(func() error {
			err := w.startBackup(ctx, selected)
			if errors.Is(err, ErrSnapshotLost) {
				w.removeFiles(ctx)
			}
			return err
		})
	}
	result := WriteResult{Result: w.meter.finishRun(), Snapshot: w.snapshot}
	if err != nil {
		return result, classifyOutputError(err)
	}
	missingShards, err := w.getFiles().listMissingShards(ctx, listShards(0, c.shardCount))
	if result.MissingShardCount = len(missingShards); err == nil && len(missingShards) == 0 {
		err = w.completeBackup(ctx)
	}
	return result, markInterrupted(err)
}

func (w *backupWriter) getFiles() shardFiles { return shardFiles{store: w.store, snapshot: w.snapshot} }

// completeBackup verifies the shard files of other runs, which may have been copied between hosts, and publishes the manifest.
func (w *backupWriter) completeBackup(ctx context.Context) error {
	otherShards := slices.DeleteFunc(listShards(0, w.shardCount), func(shard int) bool { return w.isWritten[shard] })
	err := visitShards(ctx, otherShards, w.options.Concurrency, func(ctx context.Context, shard int) error {
		return w.getFiles().visitBlocks(ctx, shard, func(*record.ItemBlock, int64) error { return nil })
	})
	if err != nil {
		return fmt.Errorf("verify the shard files of other runs: %w", err)
	}
	for deadline := time.Now().Add(w.options.Timeout); ; {
		err = ignoreExisting(createJSONObject(ctx, w.store, manifestName, w.snapshot))
		if !errors.Is(err, objectstore.ErrLocked) || time.Now().After(deadline) || wait.ForDuration(ctx, retryDelay) != nil {
			break
		}
	}
	if err != nil {
		return err
	}
	return w.store.DeleteObjects(ctx, incompleteManifestName)
}

// startBackup creates the manifest first, which only one process can do.
func (w *backupWriter) startBackup(ctx context.Context, shards []int) error {
	if err := w.checkEmptyDirectory(ctx); err != nil {
		return err
	}
	isPinned := false
	err := w.store.CreateObject(ctx, incompleteManifestName, func(output io.Writer) error {
		if err := w.pinSnapshot(ctx); err != nil {
			return err
		}
		isPinned = true
		if err := w.checkEmptyDirectory(ctx); err != nil { // Another backup may have been completed meanwhile.
			return err
		}
		return json.NewEncoder(output).Encode(w.snapshot)
	})
	switch _, isPathError := errors.AsType[*fs.PathError](err); {
	case err != nil && isPinned:
		w.releaseSnapshot(ctx)
		return err
	case isPathError:
		return markInvalidInput(err)
	case err != nil:
		return err
	}
	return markInterrupted(w.copyShards(ctx, shards, w.writeShardFile))
}

func (w *backupWriter) checkEmptyDirectory(ctx context.Context) error {
	names, err := listForeignNames(ctx, w.store, incompleteManifestName)
	switch location := w.store.GetLocation(""); {
	case err != nil:
		return err
	case slices.Contains(names, incompleteManifestName) && !slices.Contains(names, manifestName):
		return fmt.Errorf("%w: %s holds an incomplete backup; continue it with --resume, or delete it", ErrInvalidInput, location)
	case len(names) > 0:
		return fmt.Errorf("%w: directory %s is not empty", ErrInvalidInput, location)
	}
	return nil
}

// listForeignNames returns the names at the root of store, except those that a new backup with the manifest ownName accepts.
func listForeignNames(ctx context.Context, store objectstore.Store, ownName string) ([]string, error) {
	names, err := store.ListDirectory(ctx, "")
	return slices.DeleteFunc(names, func(name string) bool {
		return name == ownName+objectstore.PartialSuffix || name == "lost+found/" // The root of a new ext4 file system has that.
	}), markInvalidInput(err)
}

func (w *backupWriter) resumeBackup(ctx context.Context, shards []int) error {
	if _, err := w.store.GetSize(ctx, manifestName); err == nil {
		return fmt.Errorf("%w: %s holds a complete backup, so there is no run to resume; a new backup needs a new directory",
			ErrInvalidInput, w.store.GetLocation(""))
	}
	var snapshot Snapshot
	if err := readJSONObject(ctx, w.store, incompleteManifestName, &snapshot); err != nil {
		return fmt.Errorf("find the backup to resume: %w", err)
	}
	if err := w.adoptSnapshot(snapshot, w.store.GetLocation(incompleteManifestName)); err != nil {
		return err
	}
	missingShards, err := w.getFiles().listMissingShards(ctx, shards)
	if err == nil {
		err = w.copyShards(ctx, missingShards, w.writeShardFile)
	}
	return markInterrupted(err)
}

func (w *backupWriter) writeShardFile(ctx context.Context, shard int) (err error) {
	w.isWritten[shard], err = w.getFiles().writeShardFile(ctx, &w.snapshotReader, shard)
	return err
}

// removeFiles deletes what this run has written. The next start reports a file that remains.
func (w *backupWriter) removeFiles(ctx context.Context) {
	_ = visitShards(ctx, listShards(0, w.shardCount), w.options.Concurrency, func(ctx context.Context, shard int) error {
		return w.store.DeleteObjects(ctx, w.getFiles().getName(shard))
	})
	_ = w.store.DeleteObjects(ctx, incompleteManifestName)
}
