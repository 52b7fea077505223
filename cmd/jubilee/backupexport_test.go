package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestKeysOfBackupAreRecoveredIntoLiveCluster(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	up := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0")
	backupPath, path := t.TempDir(), filepath.Join(t.TempDir(), "board.jsonl")
	for _, key := range []string{"card/7/a,b", "card/8/a"} {
		up.runClient(t, exitSuccess, "", "put", key, "old")
	}
	up.runClient(t, exitSuccess, "", "backup", backupPath)
	up.runClient(t, exitSuccess, "", "delete", "card/7/a,b")
	up.runClient(t, exitSuccess, "", "put", "card/8/a", "new")

	output := runBinary(t, exitSuccess, "", "export", path, "--from-backup", backupPath, "--prefix", "card/7/a,")
	require.Contains(t, output.stdout, "exported 1 items")
	up.runClient(t, exitSuccess, "", "import", path, "--on-conflict=overwrite")
	require.Contains(t, up.runClient(t, exitSuccess, "", "get", "card/7/a,b").stdout, "old")
	require.Contains(t, up.runClient(t, exitSuccess, "", "get", "card/8/a").stdout, "new")

	for expected, arguments := range map[string][]string{
		"--prefix needs":     {"--prefix=card/"},
		"--prefix is empty":  {"--from-backup", backupPath, "--prefix="},
		"cannot be resumed":  {"--from-backup", backupPath, "--resume"},
		"exclude each other": {"--from-backup", backupPath, "--from-data-dir", backupPath},
		"name is empty":      {"--from-backup="},
	} {
		require.Contains(t, up.runClient(t, exitUsage, "", "export", append(arguments, "-")...).stderr, expected)
	}
}
