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
