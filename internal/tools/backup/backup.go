package backup

import (
	"cmp"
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
	w.isCopied = func(shard int) bool { return w.getFiles().hasShardFile(ctx, shard) }
	selected := shards.listShards()
	switch {
	case options.Resume:
		err = w.resumeBackup(ctx, selected)
	case len(selected) < c.shardCount: // Other processes will use the snapshot, so it cannot be replaced.
		err = w.startBackup(ctx, selected)
	default:
		err = w.repeatAfterLoss(func() error { return w.writeAllShards(ctx) }, func() bool { return w.discardBackup(ctx) })
	}
	result := WriteResult{Result: w.meter.finishRun(), Snapshot: w.snapshot}
	if err != nil {
		return result, classifyOutputError(err)
	}
	missingShards, err := w.getFiles().listMissingShards(ctx, listShards(0, c.shardCount))
	result.MissingShardCount = len(missingShards)
	switch index := slices.IndexFunc(missingShards, func(shard int) bool { return shards.First <= shard && shard <= shards.Last }); {
	case err != nil:
	case index >= 0:
		return result, fmt.Errorf("%s was stored, but its directory no longer lists it", store.GetLocation(w.getFiles().getName(missingShards[index])))
	case len(missingShards) > 0:
		err = w.checkManifest(ctx)
	default:
		err = w.completeBackup(ctx)
	}
	return result, markInterrupted(err)
}

func (w *backupWriter) getFiles() shardFiles {
	return shardFiles{store: guardedStore{w.store, w.checkManifest}, snapshot: w.snapshot}
}

// checkManifest requires that the location holds the backup of w.snapshot, complete or not. The complete manifest is
// created before the incomplete one is deleted, so it is read second.
func (w *backupWriter) checkManifest(ctx context.Context) error {
	err := w.checkManifestObject(ctx, incompleteManifestName)
	if errors.Is(err, objectstore.ErrReplaced) {
		return w.checkManifestObject(ctx, manifestName)
	}
	return err
}

func (w *backupWriter) checkManifestObject(ctx context.Context, name string) error {
	var stored Snapshot
	err := readJSONObject(ctx, w.store, name, &stored)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !stored.isEqual(w.snapshot) {
		return fmt.Errorf("%w the backup in %s", objectstore.ErrReplaced, w.store.GetLocation(""))
	}
	return err
}

// completeBackup publishes the manifest. It first verifies the ends of this run's files, and all of those of other runs,
// which may have been copied between hosts.
func (w *backupWriter) completeBackup(ctx context.Context) error {
	files := w.getFiles()
	err := visitShards(ctx, listShards(0, w.shardCount), w.options.Concurrency, func(ctx context.Context, shard int) error {
		if w.isWritten[shard] {
			return files.checkShardEnds(ctx, shard)
		}
		return files.visitBlocks(ctx, shard, func(*record.ItemBlock, int64) error { return nil })
	})
	if err != nil {
		return cmp.Or(w.checkManifest(ctx), fmt.Errorf("verify the shard files: %w", err))
	}
	err = w.repeatWhileLocked(ctx, func() error { return ignoreExisting(createJSONObject(ctx, files.store, manifestName, w.snapshot)) })
	if err == nil {
		err = w.checkManifestObject(ctx, manifestName)
	}
	if err != nil {
		return err
	}
	return errors.Join(w.store.DeleteObjects(ctx, incompleteManifestName), w.store.DeleteObjects(ctx, resumptionMarkerName))
}

func (w *backupWriter) repeatWhileLocked(ctx context.Context, create func() error) error {
	for deadline := time.Now().Add(w.options.Timeout); ; {
		err := create()
		if !errors.Is(err, objectstore.ErrLocked) || time.Now().After(deadline) || wait.ForDuration(ctx, retryDelay) != nil {
			return err
		}
	}
}

func (w *backupWriter) writeAllShards(ctx context.Context) error {
	clear(w.isWritten)
	err := w.startBackup(ctx, listShards(0, w.shardCount))
	if !errors.Is(err, ErrInterrupted) && !errors.Is(err, objectstore.ErrReplaced) || ctx.Err() != nil {
		return err
	}
	if manifestErr := w.checkManifest(ctx); errors.Is(manifestErr, objectstore.ErrReplaced) { // No run can resume this one.
		w.releaseSnapshot(ctx)
		return manifestErr
	}
	return err
}

// startBackup creates the manifest first, which only one process can do.
func (w *backupWriter) startBackup(ctx context.Context, shards []int) error {
	if err := w.checkEmptyDirectory(ctx); err != nil {
		return err
	}
	if err := objectstore.CheckListing(ctx, w.store); err != nil {
		return markInvalidInput(err)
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
	err := w.repeatWhileLocked(ctx, func() error { return createEmptyObject(ctx, w.getFiles().store, resumptionMarkerName) })
	if err == nil {
		err = w.checkManifest(ctx) // See discardBackup.
	}
	if err != nil {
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

// discardBackup deletes what this run has written, and releases its snapshot, unless another process has resumed the
// backup, and so may complete it. That process creates its marker before it reads the manifest, and this one deletes
// the manifest before it looks for the marker, so at most one of them continues.
func (w *backupWriter) discardBackup(ctx context.Context) (isDiscarded bool) {
	isAbsent := func(name string) bool {
		_, err := w.store.GetSize(ctx, name)
		return errors.Is(err, fs.ErrNotExist)
	}
	isExclusive := func() bool { return isAbsent(resumptionMarkerName) && isAbsent(manifestName) }
	if !isExclusive() || w.checkManifestObject(ctx, incompleteManifestName) != nil ||
		w.store.DeleteObjects(ctx, incompleteManifestName) != nil || !isExclusive() {
		return false
	}
	w.releaseSnapshot(ctx)
	files := w.getFiles()
	return visitShards(ctx, listShards(0, w.shardCount), w.options.Concurrency, func(ctx context.Context, shard int) error {
		if isAbsent(files.getName(shard)) {
			return nil
		}
		if err := files.checkShardEnds(ctx, shard); err != nil { // The location may have a later backup by now.
			return err
		}
		return w.store.DeleteObjects(ctx, files.getName(shard))
	}) == nil
}
