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
