package main

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

const pointMessage = "a restore point is complete"

// startContinuousBackup returns once the backup has a restore point. stop requires the exit code 0 after SIGTERM.
func startContinuousBackup(t *testing.T, configPath, path string) (process upNode, stop func()) {
	process.Log = filepath.Join(t.TempDir(), "backup.log")
	log, err := os.Create(process.Log)
	require.NoError(t, err)
	defer log.Close()
	command := exec.CommandContext(t.Context(), testbinary.GetPath(t), "backup", path, "--continuous", "--point-interval=1s",
		"--config", configPath, "--metrics-address=:0", "--log-format=json")
	command.Stderr = log
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	transporttest.WaitUntil(t, pointMessage, func() bool { return countInFile(t, process.Log, pointMessage) > 0 })
	return process, func() {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
	}
}

func TestKeysAreRecoveredFromBeforeAMistake(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	up, path := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0"), filepath.Join(t.TempDir(), "backup")
	process, stop := startContinuousBackup(t, up.Config, path)
	getLatest := func() map[string]any {
		return decodeObject(t, runBinary(t, exitSuccess, "", "verify-backup", "--json", path).stdout)
	}
	up.runClient(t, exitSuccess, "", "put", "card/1", "plan")
	transporttest.WaitUntil(t, "a point has the card", func() bool { return getLatest()["item_count"] == 1.0 })
	mistakeTime := time.Now().Add(100 * time.Millisecond) // The cluster time may differ slightly.
	time.Sleep(200 * time.Millisecond)
	up.runClient(t, exitSuccess, "", "delete", "card/1")
	transporttest.WaitUntil(t, "a point lacks the card", func() bool { return getLatest()["item_count"] == 0.0 })
	stop()
	require.Zero(t, countInFile(t, process.Log, `"ERROR"`))

	for _, asOf := range []string{mistakeTime.Format(time.RFC3339Nano), mistakeTime.UTC().Format("2006-01-02 15:04:05.000z")} {
		export := runBinary(t, exitSuccess, "", "export", "-", "--from-backup", path, "--as-of", asOf)
		require.Contains(t, export.stdout, `"key":"card/1","value":"plan"`)
		require.Contains(t, export.stderr, ", as of 2")
	}
	require.Contains(t, runBinary(t, exitUsage, "", "verify-backup", path, "--as-of=2001-01-01T00:00:00Z").stderr,
		"its oldest is "+getLatest()["oldest_as_of"].(string))
	require.Contains(t, up.runClient(t, exitUsage, "", "restore", path).stderr, "jubilee feed delete")
	runBinary(t, exitSuccess, "", "feed", "delete", "backup", "--config", up.Config)
	require.Contains(t, up.runClient(t, exitUsage, "", "backup", path, "--continuous").stderr, "needs a new directory")
	up.runClient(t, exitSuccess, "", "restore", path, "--as-of", mistakeTime.Format(time.RFC3339Nano))
	require.Contains(t, up.runClient(t, exitSuccess, "", "get", "card/1").stdout, "plan")
}

func TestContinuousBackupEndsWhenItsConfigurationNamesAnotherCluster(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	up, path := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0"), filepath.Join(t.TempDir(), "backup")
	config, err := topology.Load(up.Config)
	require.NoError(t, err)
	configPath, content := filepath.Join(filepath.Dir(up.Config), "backup.yaml"), readTextFile(t, up.Config)
	require.NoError(t, os.WriteFile(configPath, []byte(content), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	defer cancel()
	var log bytes.Buffer
	command := exec.CommandContext(ctx, testbinary.GetPath(t), "backup", path, "--continuous", "--point-interval=1s", "--config", configPath)
	command.Stderr = &log
	require.NoError(t, command.Start())
	transporttest.WaitUntil(t, pointMessage, func() bool {
		paths, _ := filepath.Glob(filepath.Join(path, "points", "*Z"))
		return len(paths) > 0
	})
	otherID := uuid.NewString()
	require.NoError(t, os.WriteFile(configPath, []byte(strings.ReplaceAll(content, config.ClusterID, otherID)), 0o600))
	require.Error(t, command.Wait())
	require.Equal(t, exitUsage, command.ProcessState.ExitCode(), log.String())
	require.Contains(t, log.String(), "now names the cluster "+otherID)
	runBinary(t, exitSuccess, "", "verify-backup", path)
}

func TestContinuousBackupWaitsForCredentialsThatArriveAfterItsConfiguration(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	up := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0")
	directory, content := filepath.Dir(up.Config), readTextFile(t, up.Config)
	configPath := filepath.Join(directory, "backup.yaml")
	require.NoError(t, os.WriteFile(configPath, []byte(content), 0o600))
	process, stop := startContinuousBackup(t, configPath, filepath.Join(t.TempDir(), "backup"))
	content = strings.Replace(content, "credentials_directory: credentials", "credentials_directory: later", 1)
	require.NoError(t, os.WriteFile(configPath, []byte(content), 0o600))
	transporttest.WaitUntil(t, "the backup names the missing files", func() bool { return countInFile(t, process.Log, filepath.Join(directory, "later")) > 0 })
	pointCount := countInFile(t, process.Log, pointMessage)
	require.NoError(t, os.Symlink("credentials", filepath.Join(directory, "later")))
	transporttest.WaitUntil(t, "the backup has another point", func() bool { return countInFile(t, process.Log, pointMessage) > pointCount })
	stop()
}

func TestContinuousBackupWatchesEverySettingOfItsConnections(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runInProcess(t, exitSuccess, "init", "--output-dir", directory, "--storage-hosts=127.0.0.1:1,127.0.0.1:2,127.0.0.1:3")
	command := &backupCommand{}
	command.Config = filepath.Join(directory, "cluster.yaml")
	applied, err := command.loadConfig()
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		ctx, stop, err := command.watchConfig(t.Context(), &environment{Logger: slog.New(slog.DiscardHandler)}, applied)
		require.NoError(t, err)
		defer stop()
		content := readTextFile(t, command.Config)
		for _, change := range []struct {
			content       string
			expectedCause error
		}{{content + "# A comment.\n", nil}, {strings.ReplaceAll(content, "127.0.0.1:2", "127.0.0.1:4"), errConnectionsChanged}} {
			require.NoError(t, os.WriteFile(command.Config, []byte(change.content), 0o600))
			time.Sleep(time.Minute)
			require.Equal(t, change.expectedCause, context.Cause(ctx))
		}
	})
}

func TestFlagsOfRestorePointsAreChecked(t *testing.T) {
	path := t.TempDir()
	for expected, arguments := range map[string][]string{
		"--retention needs --continuous":  {"backup", path, "--config=cluster.yaml", "--retention=1h"},
		"--as-of needs --from-backup":     {"export", "-", "--config=cluster.yaml", "--as-of=2027-01-09T14:30:00Z"},
		`"2027-01-09T14:30:00" is not an`: {"verify-backup", path, "--as-of=2027-01-09T14:30:00"},
		`--as-of "" is not an RFC 3339`:   {"verify-backup", path, "--as-of="},
		"the form s3://BUCKET/PREFIX":     {"verify-backup", "gs://bucket/prefix"},
	} {
		require.Contains(t, runInProcess(t, exitUsage, arguments...).stderr, expected)
	}
}
