package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestItemsSurviveImportBackupRestoreAndExport(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	const line = `{"key":"acl/1","value":"board","fields":{"ann":"admin"},"counters":{"cards":"2"}}` + "\n"
	source, target, directory := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0"), startUp(t, t.TempDir(), "--shards=5", "--coordinators=0"), t.TempDir()
	inputPath, backupPath := filepath.Join(directory, "items.jsonl"), filepath.Join(directory, "backup")
	require.NoError(t, os.WriteFile(inputPath, []byte(line+"{\n"), 0o600))
	require.Contains(t, source.runClient(t, exitUsage, "", "import", inputPath).stderr, "line 2")
	require.NoError(t, os.WriteFile(inputPath, []byte(line), 0o600))
	require.Contains(t, source.runClient(t, exitUsage, "", "import", inputPath).stderr, "add --source=other")
	require.Contains(t, source.runClient(t, exitUsage, "", "import", "--source=mine", inputPath).stderr, "old-export")
	require.Contains(t, source.runClient(t, exitUsage, "", "import", "--batch-size=1000", inputPath).stderr, "--batch-size 1000 is outside 1 to 999")
	require.EqualValues(t, 1, decodeObject(t, source.runClient(t, exitSuccess, "", "import", "--source=other", "--json", inputPath).stdout)["item_count"])

	source.runClient(t, exitUsage, "", "backup", "--shard-range=0-3", backupPath)
	require.Contains(t, source.runClient(t, exitSuccess, "", "backup", "--shard-range=0-0", backupPath).stdout, "lacks 2 shards")
	require.Contains(t, runBinary(t, exitUsage, "", "verify-backup", backupPath).stderr, "incomplete")
	source.runClient(t, exitSuccess, "", "put", "acl/1", "changed after the snapshot")
	require.Contains(t, source.runClient(t, exitSuccess, "", "backup", "--resume", backupPath).stdout, "is complete")
	require.Contains(t, source.runClient(t, exitFailure, "", "import", "--source=other", inputPath).stderr, `line 1: key "acl/1"`)

	runBinary(t, exitSuccess, "", "verify-backup", backupPath)
	require.Contains(t, source.runClient(t, exitUsage, "", "restore", backupPath).stderr, "not empty")
	target.runClient(t, exitSuccess, "", "restore", backupPath)
	export := target.runClient(t, exitSuccess, "", "export", "-").stdout
	require.Equal(t, line, strings.Replace(export, fmt.Sprintf(`,"id_horizon":%q`, decodeObject(t, export)["id_horizon"]), "", 1))
	require.NoError(t, os.WriteFile(inputPath, []byte(export), 0o600))
	require.NoError(t, os.Rename(filepath.Join(filepath.Dir(source.Config), "credentials", "admin.key"), filepath.Join(directory, "admin.key")))
	source.runClient(t, exitSuccess, "", "import", "--on-conflict=skip", inputPath)
	require.Contains(t, target.runClient(t, exitSuccess, export, "import", "-").stdout, "1 existed unchanged")
	require.Contains(t, target.runClient(t, exitUsage, "", "export", inputPath).stderr, "already exists")
}

func TestStatusCheckFailsUntilRestoreCompletes(t *testing.T) {
	t.Parallel()
	up, backupPath := startUp(t, t.TempDir(), "--shards=1", "--coordinators=0"), filepath.Join(t.TempDir(), "backup")
	up.runClient(t, exitSuccess, "", "put", "card", strings.Repeat("v", 100_000))
	up.runClient(t, exitSuccess, "", "backup", backupPath)
	up.runClient(t, exitSuccess, "", "delete", "card")
	restore := exec.CommandContext(t.Context(), testbinary.GetPath(t), "restore", backupPath, "--config", up.Config, "--rate-per-shard=1", "--batch-size=1")
	require.NoError(t, restore.Start())
	for deadline := time.Now().Add(processTimeout); !strings.Contains(up.runClient(t, exitSuccess, "", "status").stdout, "restore --resume"); {
		require.True(t, time.Now().Before(deadline), "status does not report the restore")
	}
	require.NoError(t, restore.Process.Kill())
	require.Error(t, restore.Wait())
	require.Contains(t, up.runClient(t, exitFailure, "", "status", "--check").stderr, "1 of 1 shards are closed")
	up.runClient(t, exitSuccess, "", "restore", backupPath, "--resume")
	up.runClient(t, exitSuccess, "", "status", "--check")
}
