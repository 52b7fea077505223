package backup

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/protocol/message"
	"jubilee.example/jubilee/internal/tools/objectstore"
)

// runWithItems provides a cluster with three shards, whose copy by startSlowRun takes about 15 s.
func runWithItems(t *testing.T, run func(t *testing.T, c *testCluster, path string)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3)
		c.importLines(generateLines(300))
		run(t, c, filepath.Join(t.TempDir(), "output"))
	})
}

// startSlowRun returns when run has copied the first shard, and is copying the second.
func startSlowRun(run func(SnapshotOptions) error) <-chan error {
	options, result := newSlowOptions(), make(chan error, 1)
	options.Concurrency, options.BatchSize, options.Lease = 1, 40, 4*time.Second // A renewal falls between two pages.
	go func() { result <- run(options) }()
	time.Sleep(5500 * time.Millisecond)
	return result
}

func (c *testCluster) startSlowBackup(path string) <-chan error {
	result := startSlowRun(func(options SnapshotOptions) error {
		_, err := c.WriteBackup(c.t.Context(), path, c.getAllShards(), options)
		return err
	})
	require.FileExists(c.t, getShardPath(path, 0))
	require.NoFileExists(c.t, getShardPath(path, 1))
	return result
}

func (c *testCluster) releaseIncompleteBackup(path string) {
	var snapshot Snapshot
	require.NoError(c.t, readJSONFile(filepath.Join(path, incompleteManifestName), &snapshot))
	_, err := c.ReleaseSnapshot(c.t.Context(), snapshot.Timestamp, testTimeout)
	require.NoError(c.t, err)
}

func (c *testCluster) requireBackupItems(path string) {
	source, err := OpenDirectory(c.t.Context(), path, nil)
	require.NoError(c.t, err)
	result, err := source.Verify(c.t.Context(), 1, newOptions().Logger)
	require.NoError(c.t, err)
	require.EqualValues(c.t, 300, result.ItemCount)
}

func (c *testCluster) requireNoPin() {
	highest, err := c.callAllShards(c.t.Context(), testTimeout, 0, &message.SnapshotRequest{})
	require.NoError(c.t, err)
	require.Empty(c.t, highest.Pins)
}

func TestSlowBackupKeepsTheFilesOfItsResumption(t *testing.T) {
	runWithItems(t, func(t *testing.T, c *testCluster, path string) {
		first := c.startSlowBackup(path)
		require.NoError(t, os.Remove(getShardPath(path, 1)+objectstore.PartialSuffix)) // A bucket has no such lock.
		result, err := c.WriteBackup(t.Context(), path, c.getAllShards(), newResumeOptions())
		require.NoError(t, err)
		require.Zero(t, result.MissingShardCount)
		require.NoError(t, <-first)
		c.requireBackupItems(path)
		require.Len(t, listFiles(t, path), c.shardCount+1)
	})
}

func TestSlowBackupLeavesALaterBackupInItsDirectoryAlone(t *testing.T) {
	for name, isReleased := range map[string]bool{"with its snapshot": false, "without its snapshot": true} {
		t.Run(name, func(t *testing.T) {
			runWithItems(t, func(t *testing.T, c *testCluster, path string) {
				first := c.startSlowBackup(path)
				if isReleased {
					c.releaseIncompleteBackup(path)
				}
				require.NoError(t, os.RemoveAll(path))
				_, err := c.WriteBackup(t.Context(), path, ShardRange{0, 0}, newOptions())
				require.NoError(t, err)
				paths := listFiles(t, path)
				require.ErrorIs(t, <-first, objectstore.ErrReplaced)
				require.Equal(t, paths, listFiles(t, path))
				_, err = c.WriteBackup(t.Context(), path, c.getAllShards(), newResumeOptions())
				require.NoError(t, err)
				c.requireBackupItems(path)
				c.requireNoPin()
			})
		})
	}
}

// The other process may have read its last page before the loss, and then completes the backup with these files.
func TestBackupThatAnotherRunHasJoinedIsNotDiscarded(t *testing.T) {
	runWithItems(t, func(t *testing.T, c *testCluster, path string) {
		first := c.startSlowBackup(path)
		_, err := c.WriteBackup(t.Context(), path, ShardRange{0, 0}, newResumeOptions())
		require.NoError(t, err)
		c.releaseIncompleteBackup(path)
		require.ErrorIs(t, <-first, ErrSnapshotLost)
		require.FileExists(t, getShardPath(path, 0))
		require.FileExists(t, filepath.Join(path, incompleteManifestName))
	})
}

func TestBackupFailsIfItsOwnFileIsGone(t *testing.T) {
	for name, damageFile := range map[string]func(string) error{
		"deleted": os.Remove, "truncated": func(path string) error { return os.Truncate(path, 100) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithItems(t, func(t *testing.T, c *testCluster, path string) {
				first := c.startSlowBackup(path)
				require.NoError(t, damageFile(getShardPath(path, 0)))
				require.ErrorContains(t, <-first, "shard-0000.items")
				require.NoFileExists(t, filepath.Join(path, manifestName))
			})
		})
	}
}

func TestExportLeavesTheFilesOfALaterExportAlone(t *testing.T) {
	runWithItems(t, func(t *testing.T, c *testCluster, path string) {
		exportItems := func(options SnapshotOptions) error {
			_, err := c.ExportToFile(t.Context(), path, options)
			return err
		}
		first := startSlowRun(exportItems)
		require.NoError(t, os.Remove(path+checkpointSuffix))
		require.NoError(t, os.Remove(path+objectstore.PartialSuffix))
		second := startSlowRun(exportItems)
		require.ErrorIs(t, <-first, objectstore.ErrReplaced)
		require.NoFileExists(t, path)
		require.NoError(t, <-second)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, generateLines(300), sortLines(string(content)))
		c.requireNoPin()
	})
}

func TestObjectIsNotPublishedFromAnotherWritersFile(t *testing.T) {
	t.Parallel()
	for _, writeErr := range []error{nil, io.ErrClosedPipe} {
		path := filepath.Join(t.TempDir(), "object")
		store, err := openStore(t.Context(), filepath.Dir(path))
		require.NoError(t, err)
		err = store.CreateObject(t.Context(), "object", func(io.Writer) error {
			require.NoError(t, os.Remove(path+objectstore.PartialSuffix))
			require.NoError(t, os.WriteFile(path+objectstore.PartialSuffix, []byte("other"), 0o600))
			return writeErr
		})
		require.Error(t, err)
		require.Equal(t, []string{path + objectstore.PartialSuffix}, listFiles(t, filepath.Dir(path)))
	}
}
