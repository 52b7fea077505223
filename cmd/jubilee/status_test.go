package main

import (
	"path/filepath"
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
	killUpNode(t, up.StorageNodes[1])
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
		"storage_nodes has no node with id 4":       {"--node-id=4"},
		"lost nodes: the cluster has no node":       {"--node-id=1", "--lost-nodes=2,9"},
		"lost nodes [1] include this node's id 1\n": {"--node-id=1", "--lost-nodes=1"},
	} {
		arguments := append([]string{"storage", "--config", configPath, "--data-dir", dataDirectory}, flags...)
		require.Contains(t, runInProcess(t, exitUsage, arguments...).stderr, expected)
	}
	require.NoDirExists(t, dataDirectory)
}
