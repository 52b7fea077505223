package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/base/atomicfile"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestClientAndCoordinatorRefuseOldDisksAfterAConfigReload(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	directory, copyDirectory := t.TempDir(), t.TempDir()
	up := startUp(t, directory, "--shards=1", "--coordinators=0")
	stopCluster := func() {
		require.NoError(t, up.process.Process.Signal(syscall.SIGTERM))
		require.NoError(t, up.process.Wait())
	}
	stopCluster()
	for index, node := range up.StorageNodes {
		require.NoError(t, os.CopyFS(filepath.Join(copyDirectory, fmt.Sprint(index)), os.DirFS(node.DataDir)))
	}

	up = startUp(t, directory)
	logFile, err := os.Create(filepath.Join(t.TempDir(), "clients.log"))
	require.NoError(t, err)
	defer logFile.Close()
	client, err := jubilee.Open(up.Config, jubilee.Options{DefaultTimeout: processTimeout, Logger: slog.New(slog.NewTextHandler(logFile, nil))})
	require.NoError(t, err)
	defer client.Close()
	for range 20 {
		_, err = client.NewSession().Commit(t.Context(), jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("key", []byte("new"))}})
		require.NoError(t, err)
	}
	_, url := startCoordinator(t, up.Config, logFile)
	waitUntilCoordinatorReads(t, url, up.APIToken, "key", "new")

	stopCluster()
	for index, node := range up.StorageNodes {
		syncRecordPath, err := os.ReadFile(filepath.Join(node.DataDir, "sync-record-path"))
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(string(syncRecordPath))) // Otherwise the nodes detect the copies themselves.
		require.NoError(t, os.RemoveAll(node.DataDir))
		require.NoError(t, os.Rename(filepath.Join(copyDirectory, fmt.Sprint(index)), node.DataDir))
	}
	config, err := topology.Load(up.Config)
	require.NoError(t, err)
	// Another credentials directory makes the library replace its router, and the coordinator its whole client.
	require.NoError(t, os.Rename(config.CredentialsDirectory, filepath.Join(directory, "moved")))
	content, err := os.ReadFile(up.Config)
	require.NoError(t, err)
	require.NoError(t, atomicfile.Write(up.Config, regexp.MustCompile(`(?m)^(credentials\w*): .*`).ReplaceAll(content, []byte("$1: moved"))))
	for _, pattern := range []string{"client reconnected", "(?s)coordinator started.*coordinator started"} {
		require.Eventually(t, func() bool {
			logged, _ := os.ReadFile(logFile.Name())
			return regexp.MustCompile(pattern).Match(logged)
		}, processTimeout, 50*time.Millisecond, pattern)
	}

	startUp(t, directory)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = client.NewSession().Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue("other", nil)}})
	require.Error(t, err)
	apiClient := apiclient.NewClient(apiclient.ClientOptions{URL: url, APIToken: up.APIToken, UseJSON: true})
	defer apiClient.Close()
	ctx, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = apiClient.Read(ctx, connect.NewRequest(&jubileev1.ReadRequest{Keys: []*jubileev1.KeySelector{{Key: "key"}}}))
	require.Error(t, err)
	up.runClient(t, exitSuccess, "", "put", "other", "a new process accepts the copies")
}
