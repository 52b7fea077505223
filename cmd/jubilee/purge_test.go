package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
)

func listFilesWithText(t *testing.T, directory, text string) (paths []string) {
	t.Helper()
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), text) { // A running node deletes files.
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

func TestNodePurgeRemovesDeletedDataFromEveryFile(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	directory := t.TempDir()
	up := startUp(t, directory, "--coordinators=0", "--shards=3")
	up.runClient(t, exitSuccess, "", "put", "user/secret@example.com", "secret street 1")
	up.runClient(t, exitSuccess, "", "put", "card", "secret street 2")
	up.runClient(t, exitSuccess, "", "delete", "user/secret@example.com")
	up.runClient(t, exitSuccess, "", "put", "card", "public")
	require.NotEmpty(t, listFilesWithText(t, directory, "secret street"))
	require.JSONEq(t, `{"node_count": 3}`, runBinary(t, exitSuccess, "", "node", "purge", "--json", "--config", up.Config).stdout)
	require.Empty(t, listFilesWithText(t, directory, "secret street"))
	require.Empty(t, listFilesWithText(t, directory, "secret@example.com"))
	require.Contains(t, up.runClient(t, exitSuccess, "", "get", "card").stdout, "public")
}
