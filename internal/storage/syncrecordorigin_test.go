package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"jubilee.example/jubilee/internal/storage/faultfs"
	"jubilee.example/jubilee/internal/storage/recovery"
	"jubilee.example/jubilee/internal/storage/rollback"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// createDirectoryOn skips the test unless a usual temporary directory is on the requested kind of file system.
func createDirectoryOn(t *testing.T, isTmpfs bool) string {
	for _, parent := range []string{"/dev/shm", os.TempDir(), "/var/tmp"} {
		var status unix.Statfs_t
		if unix.Statfs(parent, &status) != nil || (status.Type == unix.TMPFS_MAGIC) != isTmpfs {
			continue
		}
		if path, err := os.MkdirTemp(parent, "jubilee-test"); err == nil {
			t.Cleanup(func() { _ = os.RemoveAll(path) })
			return path
		}
	}
	testtier.SkipUnsupported(t, fmt.Sprint("no writable temporary directory has isTmpfs=", isTmpfs))
	return ""
}

func useRuntimeDirectory(path string) func(*Config) {
	return func(config *Config) { config.RuntimeDirectory, config.RuntimeFS = path, vfs.Default }
}

// restoreFile puts content, which the file had at modificationTime, at path.
type restoreFile func(t *testing.T, path string, content []byte, modificationTime time.Time)

// overwriteFile acts like `cp` on an existing file, which leaves no trace.
func overwriteFile(t *testing.T, path string, content []byte, _ time.Time) {
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

// overwriteFileAndTime acts like `cp -a` on an existing file.
func overwriteFileAndTime(t *testing.T, path string, content []byte, modificationTime time.Time) {
	overwriteFile(t, path, content, modificationTime)
	require.NoError(t, os.Chtimes(path, time.Time{}, modificationTime.Add(-fileTimeGranularity)))
}

// recreateFile acts like `cp` into an empty directory.
func recreateFile(t *testing.T, path string, content []byte, modificationTime time.Time) {
	require.NoError(t, os.Rename(path, path+".former"))
	overwriteFile(t, path, content, modificationTime)
}

// copySyncRecords requires useRuntimeDirectory, and returns a function that restores the copy.
func (c *cluster) copySyncRecords(t *testing.T, id NodeID, restore restoreFile) (restoreRecords func()) {
	path := newSyncRecordFile(&c.getNode(id).config).path
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	info, err := os.Stat(path)
	require.NoError(t, err)
	return func() { restore(t, path, content, info.ModTime()) }
}

func runWithRestoredRecords(t *testing.T, test func(*testing.T, func(*Config), restoreFile)) {
	for name, scenario := range map[string]struct {
		isTmpfs bool
		restore restoreFile
	}{
		"on a disk":             {false, overwriteFile},
		"recreated in memory":   {true, recreateFile},
		"overwritten in memory": {true, overwriteFileAndTime},
	} {
		t.Run(name, func(t *testing.T) {
			adjustConfig := useRuntimeDirectory(createDirectoryOn(t, scenario.isTmpfs))
			runWithSimulatedClock(t, func(t *testing.T) { test(t, adjustConfig, scenario.restore) })
		})
	}
}

func TestRestoredSyncRecordDoesNotConfirmACopy(t *testing.T) {
	runWithRestoredRecords(t, func(t *testing.T, adjustConfig func(*Config), restore restoreFile) {
		c := startClusterWithOldValue(t, adjustConfig)
		oldCopy, restoreRecords := c.copyFiles(nodeB), c.copySyncRecords(t, nodeB, restore)
		c.isolateNode(nodeC)
		c.writeValue("new", nodeA)
		c.deleteSyncRecords(nodeA)
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		restoreRecords()
		c.startNode(nodeA, newDisk())
		c.startNode(nodeB, oldCopy)
		c.reconnectNode(nodeC)
		require.Empty(t, c.listServedValues())
		require.True(t, c.machines[nodeB].getShardStatus(0).IsUnconfirmedCopy)
	})
}

func TestRestoredSyncRecordsDoNotProveTwoImagesCurrent(t *testing.T) {
	runWithRestoredRecords(t, func(t *testing.T, adjustConfig func(*Config), restore restoreFile) {
		c := startClusterWithOldValue(t, enableDemotion, adjustConfig)
		c.demoteNodeC()
		imageA, restoreRecordsA := c.copyDisk(nodeA), c.copySyncRecords(t, nodeA, restore)
		imageB, restoreRecordsB := c.copyDisk(nodeB), c.copySyncRecords(t, nodeB, restore)
		c.writeValue("new", nodeA, nodeB)
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		c.network.forgetLeaders()
		restoreRecordsA()
		restoreRecordsB()
		c.startNode(nodeA, imageA)
		c.startNode(nodeB, imageB)
		require.Empty(t, c.listServedValues())
		c.restartNode(nodeA, nodeB)
		require.Empty(t, c.listServedValues(), "the first start has rewritten the records")
	})
}

func TestOriginalSyncRecordsInMemoryProveTwoDisksCurrent(t *testing.T) {
	adjustConfig := useRuntimeDirectory(createDirectoryOn(t, true))
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, enableDemotion, adjustConfig)
		c.demoteNodeC()
		for range 2 {
			c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
			c.startNodes(nodeA, nodeB)
			c.requireValue("old", nodeA, nodeB)
		}
	})
}

func TestSyncRecordOnADiskStillProvesAnImageOld(t *testing.T) {
	adjustConfig := useRuntimeDirectory(createDirectoryOn(t, false))
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, adjustConfig)
		image := c.copyDisk(nodeB)
		c.isolateNode(nodeC)
		c.writeValue("new", nodeA)
		c.deleteSyncRecords(nodeA)
		c.crashNodes(faultfs.DropUnsynced, nodeA, nodeB)
		c.startNode(nodeA, newDisk())
		c.startNode(nodeB, image)
		c.reconnectNode(nodeC)
		require.Empty(t, c.listServedValues())
	})
}

// Both directories are overwritten in place, so only the data directory has a trace.
func TestSyncRecordOnTheFileSystemOfACopiedDataDirectoryDoesNotVouch(t *testing.T) {
	volume := createDirectoryOn(t, true)
	directory := &dataDirectory{fs: vfs.Default, path: filepath.Join(volume, "data")}
	require.NoError(t, os.Mkdir(directory.path, 0o700))
	f := newSyncRecordFile(&Config{RuntimeDirectory: volume, RuntimeFS: vfs.Default})
	defer f.closeFile()
	f.setRecord(0, recovery.SyncRecord{Term: 1})
	require.NoError(t, f.saveRecords())
	require.NoError(t, f.checkOrigin(directory))
	require.NoError(t, directory.getBirthTimeFile().RecordCopy())
	require.ErrorContains(t, f.checkOrigin(directory), "same file system")
}

// The records of a paused process are in its own memory.
func TestTwoVotersResumeAfterAPauseWithSyncRecordsOnADisk(t *testing.T) {
	adjustConfig := useRuntimeDirectory(createDirectoryOn(t, false))
	runWithSimulatedClock(t, func(t *testing.T) {
		c := startClusterWithOldValue(t, enableDemotion, adjustConfig)
		c.demoteNodeC()
		c.getNode(nodeA).current.Load().stop(rollback.ErrLongPause)
		c.getNode(nodeB).current.Load().stop(rollback.ErrLongPause)
		advanceClock(t, 20*electionTimeout)
		c.writeValue("new", nodeA, nodeB)
	})
}
