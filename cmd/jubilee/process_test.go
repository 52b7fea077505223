package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/base/freeport"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// openBrokenPipe returns the writing end of a pipe whose reader has exited.
func openBrokenPipe(t *testing.T) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	t.Cleanup(func() { writer.Close() })
	return writer
}

// startCoordinator runs a coordinator of configPath that logs to stderr, and returns its URL.
func startCoordinator(t *testing.T, configPath string, stderr io.Writer) (*exec.Cmd, string) {
	port, err := freeport.Reserve(t.Context(), 1)
	require.NoError(t, err)
	address := fmt.Sprint("127.0.0.1:", port)
	process := exec.Command(testbinary.GetPath(t), "coordinator", "--config", configPath, "--listen-address", address)
	process.Stderr, process.Dir = stderr, t.TempDir()
	startProcessGroup(t, process)
	return process, "http://" + address
}

func waitUntilCoordinatorReads(t *testing.T, url, apiToken, key, expected string) {
	t.Helper()
	client := apiclient.NewClient(apiclient.ClientOptions{URL: url, APIToken: apiToken, UseJSON: true})
	defer client.Close()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		response, err := client.Read(t.Context(), connect.NewRequest(&jubileev1.ReadRequest{Keys: []*jubileev1.KeySelector{{Key: key}}}))
		require.NoError(collector, err)
		require.Equal(collector, expected, string(response.Msg.Items[0].Value))
	}, processTimeout, 50*time.Millisecond)
}

func TestBrokenPipesStopNoServerAndLeaveNoSnapshot(t *testing.T) {
	t.Parallel()
	up := startUp(t, t.TempDir(), "--shards=2", "--coordinators=0")
	up.runClient(t, exitSuccess, "", "put", "key", "value")
	coordinator, url := startCoordinator(t, up.Config, openBrokenPipe(t))
	waitUntilCoordinatorReads(t, url, up.APIToken, "key", "value")

	// SIGQUIT takes the runtime's path of a panic.
	require.NoError(t, coordinator.Process.Signal(syscall.SIGQUIT))
	require.Error(t, coordinator.Wait())
	require.Equal(t, syscall.SIGABRT, coordinator.ProcessState.Sys().(syscall.WaitStatus).Signal())

	for range 5 { // One more than the limit of pinned snapshots.
		export := exec.Command(testbinary.GetPath(t), "export", "--config", up.Config, "-")
		export.Stdout, export.Stderr = openBrokenPipe(t), t.Output()
		require.Error(t, export.Run())
		require.Equal(t, exitBrokenPipe, export.ProcessState.ExitCode())
	}
}

func TestStatusListsSnapshotThatCanBeReleased(t *testing.T) {
	t.Parallel()
	up, path := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0"), t.TempDir()
	up.runClient(t, exitSuccess, "", "backup", path, "--shard-range=0-0")
	match := regexp.MustCompile(`pinned snapshot +(\d+) on [23] shards`).FindStringSubmatch(up.runClient(t, exitSuccess, "", "status").stdout)
	require.NotNil(t, match)
	up.runClient(t, exitSuccess, "", "release-snapshot", match[1])
	require.NotContains(t, up.runClient(t, exitSuccess, "", "status").stdout, "pinned snapshot")
	require.Contains(t, up.runClient(t, exitUsage, "", "release-snapshot", match[1]).stderr, "no shard pins")
	require.Contains(t, up.runClient(t, exitFailure, "", "backup", path, "--resume").stderr, "no longer available")
}

func TestClientAndCoordinatorFollowRestoreIntoNewCluster(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	source, target := startUp(t, t.TempDir(), "--shards=2", "--coordinators=0"), startUp(t, t.TempDir(), "--shards=3", "--coordinators=0")
	link, backupPath := filepath.Join(t.TempDir(), "current"), t.TempDir()
	require.NoError(t, os.Symlink(filepath.Dir(source.Config), link))
	configPath := filepath.Join(link, topology.FileName)
	client, err := jubilee.Open(configPath, jubilee.Options{DefaultTimeout: processTimeout})
	require.NoError(t, err)
	defer client.Close()
	session := client.NewSession()
	_, err = session.Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("key", []byte("old"))}})
	require.NoError(t, err)
	_, url := startCoordinator(t, configPath, t.Output())
	waitUntilCoordinatorReads(t, url, source.APIToken, "key", "old")

	source.runClient(t, exitSuccess, "", "backup", backupPath)
	source.killCluster(t)
	target.runClient(t, exitSuccess, "", "restore", backupPath)
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(filepath.Dir(target.Config), link))

	require.Eventually(t, func() bool { return client.GetShardCount() == 3 }, processTimeout, 10*time.Millisecond)
	request := jubilee.CommitRequest{
		Conditions: []jubilee.Condition{jubilee.RequireKeyExists("key")}, Writes: []jubilee.Write{jubilee.PutValue("key", []byte("new"))},
	}
	_, err = session.Commit(t.Context(), request)
	require.ErrorIs(t, err, jubilee.ErrInvalidToken)
	_, err = client.NewSession().Commit(t.Context(), request)
	require.NoError(t, err)
	waitUntilCoordinatorReads(t, url, target.APIToken, "key", "new")
}
