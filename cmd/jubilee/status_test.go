package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
)

func TestStatusAndProfileCommands(t *testing.T) {
	up := startUp(t, filepath.Join(t.TempDir(), "cluster"), "--shards=3")
	up.runClient(t, exitSuccess, "", "put", "card", "text")
	up.runClient(t, exitSuccess, "", "delete", "card")
	var status map[string]any
	transporttest.WaitUntil(t, "the deletion is folded", func() bool {
		status = decodeObject(t, up.runClient(t, exitSuccess, "", "status", "--json").stdout)
		return status["are_counts_complete"] == true && status["tentative_versions"] == 0.0
	})
	require.Equal(t, 2.0, status["status_records"])
	require.Contains(t, []any{0.0, 1.0}, status["tombstones"])
	require.Nil(t, decodeObject(t, up.runClient(t, exitSuccess, "", "status", "--json", "--no-status-records").stdout)["status_records"])

	profilePath := filepath.Join(t.TempDir(), "heap.pprof")
	runBinary(t, exitSuccess, "", "profile", "--config", up.Config, "--node-id=1", "--kind=heap", "--output", profilePath)
	require.FileExists(t, profilePath)

	killUpNode(t, up.StorageNodes[0])
	text := up.runClient(t, exitSuccess, "", "status").stdout
	require.Contains(t, text, "2 of 3 reachable")
	require.Contains(t, text, "connection refused")
	transporttest.WaitUntil(t, "every shard serves", func() bool {
		return exec.Command(up.StorageNodes[0].Command[0], "status", "--check", "--config", up.Config).Run() == nil
	})
	killUpNode(t, up.StorageNodes[1])
	transporttest.WaitUntil(t, "no shard has a leader", func() bool {
		return strings.Contains(up.runClient(t, exitSuccess, "", "status").stdout, "Shards [0 1 2] wait: nodes [1 2] are down.")
	})
	output := up.runClient(t, exitFailure, "", "status", "--check")
	require.Contains(t, output.stdout, "1 of 3 reachable")
	require.Contains(t, output.stderr, "0 of 3 shards are serving")
	killUpNode(t, up.StorageNodes[2])
	require.Contains(t, up.runClient(t, exitFailure, "", "status").stderr, "none of the 3 storage nodes answered")
}

func TestSetFaultsReportsEachNodeThatRefuses(t *testing.T) {
	up := startUp(t, filepath.Join(t.TempDir(), "cluster"), "--shards=3")
	require.Contains(t, up.runClient(t, exitUsage, "", "set-faults", "--node-ids=1", `{"cut_shards": [1]}`).stderr, `unknown field "cut_shards"`)
	text := up.runClient(t, exitFailure, "", "set-faults", "--node-ids=1,3", `{"cut_off_shards": [1]}`).stderr
	require.Contains(t, text, "storage node 1: fault hooks are disabled")
	require.Contains(t, text, "storage node 3: fault hooks are disabled")
}

func TestStorageRefusesInvalidNodeIDs(t *testing.T) {
	configPath, dataDirectory := transporttest.NewCluster(t, 3, 3).ConfigPath, filepath.Join(t.TempDir(), "data")
	for expected, flags := range map[string][]string{
		"storage_nodes has no node with id 4": {"--node-id=4"},
		"run `jubilee node accept-loss ID`":   {"--node-id=1", "--lost-nodes=2"},
	} {
		arguments := append([]string{"storage", "--config", configPath, "--data-dir", dataDirectory}, flags...)
		require.Contains(t, runInProcess(t, exitUsage, arguments...).stderr, expected)
	}
	require.NoDirExists(t, dataDirectory)
}
