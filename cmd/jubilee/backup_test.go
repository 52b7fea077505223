package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestItemsSurviveImportBackupRestoreAndExport(t *testing.T) {
	const line = `{"key":"acl/1","value":"board","fields":{"ann":"admin"},"counters":{"cards":"2"}}` + "\n"
	source, target, directory := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0"), startUp(t, t.TempDir(), "--shards=5", "--coordinators=0"), t.TempDir()
	inputPath, backupPath := filepath.Join(directory, "items.jsonl"), filepath.Join(directory, "backup")
	require.NoError(t, os.WriteFile(inputPath, []byte(line+"{\n"), 0o600))
	require.Contains(t, source.runClient(t, exitUsage, "", "import", inputPath).stderr, "line 2")
	require.NoError(t, os.WriteFile(inputPath, []byte(line), 0o600))
	require.Contains(t, source.runClient(t, exitUsage, "", "import", "--batch-size=1000", inputPath).stderr, "--batch-size 1000 is outside 1 to 999")
	require.EqualValues(t, 1, decodeObject(t, source.runClient(t, exitSuccess, "", "import", "--json", inputPath).stdout)["item_count"])

	source.runClient(t, exitUsage, "", "backup", "--shard-range=0-3", backupPath)
	require.Contains(t, source.runClient(t, exitSuccess, "", "backup", "--shard-range=0-0", backupPath).stdout, "lacks 2 shards")
	require.Contains(t, runBinary(t, exitUsage, "", "verify-backup", backupPath).stderr, "incomplete")
	source.runClient(t, exitSuccess, "", "put", "acl/1", "changed after the snapshot")
	require.Contains(t, source.runClient(t, exitSuccess, "", "backup", "--resume", backupPath).stdout, "is complete")
	require.Contains(t, source.runClient(t, exitFailure, "", "import", inputPath).stderr, `line 1: key "acl/1"`)

	runBinary(t, exitSuccess, "", "verify-backup", backupPath)
	require.Contains(t, source.runClient(t, exitUsage, "", "restore", backupPath).stderr, "not empty")
	target.runClient(t, exitSuccess, "", "restore", backupPath)
	export := target.runClient(t, exitSuccess, "", "export", "-").stdout
	require.Equal(t, line, strings.Replace(export, fmt.Sprintf(`,"id_horizon":%q`, decodeObject(t, export)["id_horizon"]), "", 1))
	require.NoError(t, os.WriteFile(inputPath, []byte(export), 0o600))
	require.NoError(t, os.Rename(filepath.Join(filepath.Dir(source.Config), "credentials", "admin.key"), filepath.Join(directory, "admin.key")))
	source.runClient(t, exitSuccess, "", "import", "--on-conflict=skip", inputPath)
	require.Contains(t, target.runClient(t, exitUsage, "", "export", inputPath).stderr, "already exists")
}
