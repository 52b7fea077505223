package storage

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/base/version"
)

func openVersionedDirectory(t *testing.T, fileSystem vfs.FS) (*dataDirectory, *Config) {
	config := &Config{FS: fileSystem, DataDirectory: "/data", NodeID: 1, ClusterID: "c", VersionGate: &version.Gate{}}
	directory, err := openDataDirectory(config)
	require.NoError(t, err)
	return directory, config
}

// isRefusedByPreviousRelease repeats the check of release 0.4.0.
func isRefusedByPreviousRelease(t *testing.T, directory *dataDirectory) bool {
	names, err := directory.fs.List(directory.path)
	require.NoError(t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		match := identityPattern.FindStringSubmatch(name)
		return match != nil && match[1] > "5"
	})
}

func TestDirectoryExcludesThePreviousReleaseOnlyFromTheFinalization(t *testing.T) {
	directory, _ := openVersionedDirectory(t, vfs.NewMem())
	require.NoError(t, directory.saveVersionState(version.Unfinalized))
	require.False(t, isRefusedByPreviousRelease(t, directory))
	for _, state := range []version.State{version.Fenced, version.Finalized} {
		require.NoError(t, directory.saveVersionState(state))
		require.True(t, isRefusedByPreviousRelease(t, directory))
		require.NoError(t, directory.closeDirectory())
		var config *Config
		directory, config = openVersionedDirectory(t, directory.fs)
		require.Equal(t, state, config.VersionGate.GetState())
	}
}

func TestEmptiedDirectoryExcludesThePreviousReleaseAgain(t *testing.T) {
	directory, config := openVersionedDirectory(t, vfs.NewMem())
	config.VersionGate.RaiseState(version.Finalized)
	require.NoError(t, directory.fs.RemoveAll(directory.path))
	require.NoError(t, directory.restoreOwnership(config))
	require.True(t, isRefusedByPreviousRelease(t, directory))
}

func TestDirectoryOfALaterReleaseIsRefused(t *testing.T) {
	directory, config := openVersionedDirectory(t, vfs.NewMem())
	require.NoError(t, directory.saveVersionState(version.State{MinNodeVersion: version.Current + 1, ClusterVersion: version.Current}))
	require.NoError(t, directory.closeDirectory())
	_, err := openDataDirectory(config)
	require.ErrorContains(t, err, "requires release 0.6.0, but this is release "+version.Release)
}

func TestOnlyDirectoriesOfEarlierFormatsRequireConversion(t *testing.T) {
	for formatVersion, expected := range map[int]bool{FormatVersion - 1: true, FormatVersion: false} {
		path := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(path, formatIdentity(formatVersion, &Config{})), nil, 0o600))
		require.Equal(t, expected, RequiresConversion(path))
	}
}
