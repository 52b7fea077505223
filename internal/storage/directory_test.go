package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A symbolic link changes the directory of a path as a mount does, and needs no privilege.
func TestDetachedVolumeIsNotReplacedByItsMountPoint(t *testing.T) {
	volume, mountPoint := t.TempDir(), t.TempDir()
	config := &Config{FS: vfs.Default, DataDirectory: filepath.Join(t.TempDir(), "data"), ClusterID: "cluster", NodeID: 1}
	setTarget := func(target string) {
		require.NoError(t, os.RemoveAll(config.DataDirectory))
		require.NoError(t, os.Symlink(target, config.DataDirectory))
	}
	setTarget(volume)
	directory, err := openDataDirectory(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.closeDirectory()) }()

	setTarget(mountPoint)
	require.Error(t, directory.restoreOwnership(config))
	entries, err := os.ReadDir(mountPoint)
	require.NoError(t, err)
	require.Empty(t, entries)
	require.Nil(t, directory.handle, "an open file prevents the repair of the volume")
	require.Nil(t, directory.lock)

	require.NoError(t, os.CopyFS(mountPoint, os.DirFS(volume)))
	require.Error(t, directory.restoreOwnership(config), "an earlier start without the volume has initialized the mount point")

	require.NoError(t, os.Remove(config.DataDirectory))
	require.Error(t, directory.restoreOwnership(config), "the data directory is below the mount point")
	require.NoDirExists(t, config.DataDirectory)

	setTarget(volume)
	require.NoError(t, directory.restoreOwnership(config))
}

func TestDeletedDirectoryIsCreatedAgain(t *testing.T) {
	config := &Config{FS: vfs.Default, DataDirectory: filepath.Join(t.TempDir(), "data"), ClusterID: "cluster", NodeID: 1}
	directory, err := openDataDirectory(config)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(config.DataDirectory))
	require.NoError(t, directory.restoreOwnership(config))
	require.NoError(t, directory.checkMount())
	require.NoError(t, directory.closeDirectory())
}

// The other volume has the same file names, as the original does after a start without it.
func TestNodeModifiesNoFileOfAnotherVolume(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	n, err := newNode(Config{DataDirectory: path, ClusterID: "cluster", NodeID: 1, Replicas: [][]NodeID{{1}}})
	require.NoError(t, err)
	defer func() { require.NoError(t, n.directory.closeDirectory()) }()
	require.NoError(t, n.CheckDirectory())
	require.NoError(t, os.Rename(path, path+".detached"))
	require.NoError(t, os.CopyFS(path, os.DirFS(path+".detached")))

	fileSystem, oldName, newName := n.config.FS, filepath.Join(path, lockName), filepath.Join(path, "new")
	getError := func(_ vfs.File, err error) error { return err }
	for index, err := range []error{
		n.CheckDirectory(), fileSystem.Link(oldName, newName), fileSystem.Rename(oldName, newName),
		fileSystem.Remove(oldName), fileSystem.RemoveAll(oldName), fileSystem.MkdirAll(newName, 0o700),
		getError(fileSystem.Create(oldName, vfs.WriteCategoryUnspecified)),
		getError(fileSystem.OpenReadWrite(oldName, vfs.WriteCategoryUnspecified)),
		getError(fileSystem.ReuseForWrite(oldName, newName, vfs.WriteCategoryUnspecified)),
	} {
		require.ErrorContains(t, err, "no longer leads to the directory", "operation %d", index)
	}
}

// detachingFS detaches the volume only while Open or List runs, so that no check of the path before or after them detects it.
type detachingFS struct {
	vfs.FS
	swapVolumes func()
}

func (f detachingFS) Unwrap() vfs.FS { return f.FS }

func (f detachingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f.swapVolumes()
	defer f.swapVolumes()
	return f.FS.Open(name, options...)
}

func (f detachingFS) List(name string) ([]string, error) {
	f.swapVolumes()
	defer f.swapVolumes()
	return f.FS.List(name)
}

func TestBriefDetachmentIsNotReportedAsAMissingFile(t *testing.T) {
	path, otherPath := filepath.Join(t.TempDir(), "data"), t.TempDir()
	n, err := newNode(Config{DataDirectory: path, ClusterID: "cluster", NodeID: 1, Replicas: [][]NodeID{{1}}})
	require.NoError(t, err)
	defer func() { require.NoError(t, n.directory.closeDirectory()) }()
	tablePath, statePath := filepath.Join(path, "table"), filepath.Join(path, stateName)
	require.NoError(t, os.WriteFile(tablePath, nil, 0o600))
	require.NoError(t, os.MkdirAll(statePath, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(otherPath, lockName), nil, 0o600))
	fileSystem := pinnedFS{detachingFS{vfs.Default, func() {
		require.NoError(t, os.Rename(path, path+".detached"))
		require.NoError(t, os.Rename(otherPath, path))
		require.NoError(t, os.Rename(path+".detached", otherPath))
	}}, n.directory}

	_, missingErr := fileSystem.Open(tablePath)
	_, foreignErr := fileSystem.Open(filepath.Join(path, lockName))
	_, listErr := fileSystem.List(statePath)
	for index, err := range []error{missingErr, foreignErr, listErr} {
		require.ErrorContains(t, err, "no longer leads to the directory", "operation %d", index)
		require.NotErrorIs(t, err, os.ErrNotExist, "operation %d", index)
	}
	require.NoError(t, os.Remove(tablePath))
	_, err = fileSystem.Open(tablePath)
	require.ErrorIs(t, err, os.ErrNotExist)
}
