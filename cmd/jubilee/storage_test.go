package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordDirectoryIsOutsideTheDataDirectory(t *testing.T) {
	root := t.TempDir()
	resolveDirectory := func(configDirectory, recordDirectory string) (string, error) {
		command := storageCommand{DataDirectory: filepath.Join(root, "data"), RecordDirectory: recordDirectory}
		command.Config = filepath.Join(root, configDirectory, "cluster.yaml")
		return command.resolveRecordDirectory()
	}
	for configDirectory, expected := range map[string]string{".": root, "data": "", "data-2": filepath.Join(root, "data-2")} {
		path, err := resolveDirectory(configDirectory, "")
		require.NoError(t, err)
		require.Equal(t, expected, path)
	}
	path, err := resolveDirectory("data", root)
	require.NoError(t, err)
	require.Equal(t, root, path)
	_, err = resolveDirectory(".", filepath.Join(root, "data", "records"))
	require.ErrorContains(t, err, "is inside --data-dir")
	_, err = resolveDirectory(".", filepath.Join(root, "missing"))
	require.ErrorContains(t, err, "is not a directory")
}
