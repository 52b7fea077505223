package main

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/api/jubileev1"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/apiclient"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func readThroughCoordinator(t *testing.T, options apiclient.ClientOptions, key string) string {
	t.Helper()
	client := apiclient.NewClient(options)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	defer cancel()
	response, err := client.Read(ctx, connect.NewRequest(&jubileev1.ReadRequest{Keys: []*jubileev1.KeySelector{{Key: key}}}))
	require.NoError(t, err)
	return string(response.Msg.GetItems()[0].GetValue())
}

func TestDataSurvivesSIGKILLOfEveryProcess(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "new directory")
	first := startUp(t, directory)
	object := decodeObject(t, first.line)
	getFieldNames := func(list any) []string { return slices.Collect(maps.Keys(list.([]any)[0].(map[string]any))) }
	require.Equal(t, filepath.Join(directory, "cluster.yaml"), object["config"])
	require.NotEmpty(t, object["api_token"])
	require.Subset(t, getFieldNames(object["coordinators"]), []string{"url", "pid", "command"})
	require.Subset(t, getFieldNames(object["storage_nodes"]), []string{"id", "pid", "data_dir", "command"})
	require.Len(t, first.StorageNodes, 3)
	require.Len(t, first.Coordinators, 2)

	const keyCount = 20
	for index := range keyCount {
		first.runClient(t, exitSuccess, "", "put", fmt.Sprint("card/", index), fmt.Sprint("value ", index))
	}
	first.killCluster(t)

	second := startUp(t, directory, "--shards=15")
	require.Equal(t, first.APIToken, second.APIToken)
	for index := range keyCount {
		options := apiclient.ClientOptions{URL: second.Coordinators[index%2].URL, APIToken: second.APIToken, UseJSON: index%4 < 2}
		require.Equal(t, fmt.Sprint("value ", index), readThroughCoordinator(t, options, fmt.Sprint("card/", index)))
	}

	require.NoError(t, syscall.Kill(second.StorageNodes[0].PID, syscall.SIGSTOP))
	require.NoError(t, second.process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, second.process.Wait())
	for _, node := range slices.Concat(second.StorageNodes, second.Coordinators) {
		require.False(t, isProcessRunning(node.PID), node.Command)
	}
}

func TestNodeCommandRebuildsADeletedDataDirectory(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	up := startUp(t, t.TempDir(), "--shards=3", "--coordinators=0")
	up.runClient(t, exitSuccess, "", "put", "card", "before")
	wiped := up.StorageNodes[0]
	killUpNode(t, wiped)
	require.NoError(t, os.RemoveAll(wiped.DataDir))
	up.runClient(t, exitSuccess, "", "put", "card", "after")
	require.NoDirExists(t, wiped.DataDir, "up must not restart a dead node")

	startProcessGroup(t, exec.Command(wiped.Command[0], wiped.Command[1:]...))
	require.Eventually(t, func() bool {
		output, _ := exec.Command(wiped.Command[0], "status", "--json", "--config", up.Config).Output()
		return strings.Count(string(output), `"voting_replica_count":3`) == 3
	}, processTimeout, 100*time.Millisecond)
	killUpNode(t, up.StorageNodes[1])
	require.Equal(t, "after", up.runClient(t, exitSuccess, "", "get", "card", "--raw").stdout)

	killUpNode(t, up.StorageNodes[2])
	failure := up.runClient(t, exitOutcomeUnknown, "", "put", "card", "x", "--timeout=500ms", "--json", "--transaction-id", newUUIDv7())
	require.Equal(t, "outcome_unknown", decodeObject(t, failure.stderr)["code"])
	require.Contains(t, up.runClient(t, exitFailure, "", "get", "card", "--timeout=500ms").stderr, "shard")
}

func TestDirectoriesInUseOrOfAnotherClusterAreRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	up := startUp(t, directory, "--shards=3", "--coordinators=0")
	up.runClient(t, exitSuccess, "", "put", "card", "kept")
	require.Contains(t, runBinary(t, exitFailure, "", "up", "--data-dir", directory).stderr, "is in use")
	for _, flag := range []string{"--shards=4", "--storage-nodes=4", "--coordinators=2", "--id-retention=5s", "--base-port=1"} {
		require.Contains(t, runBinary(t, exitUsage, "", "up", "--data-dir", directory, flag).stderr, strings.Replace(flag, "=", " ", 1)+" differs")
	}

	runStorage := func(configPath, nodeID string, dataOwner upNode) string {
		return runBinary(t, exitFailure, "", "storage", "--config", configPath, "--node-id", nodeID, "--data-dir", dataOwner.DataDir).stderr
	}
	config, err := topology.Load(up.Config)
	require.NoError(t, err)
	writeConfig := func() string {
		content, err := config.Encode()
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), topology.FileName)
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	stopped, running := up.StorageNodes[0], up.StorageNodes[1]
	killUpNode(t, stopped)
	require.Contains(t, runStorage(up.Config, "1", running), "belongs to node 2")

	// On the stopped node's port, only the directory lock can refuse a second process of node 2.
	config.StorageNodes[1].ListenAddress = config.StorageNodes[0].Address
	require.Regexp(t, "directory.* in use", runStorage(writeConfig(), "2", running))
	config.ShardCount++
	require.Contains(t, runStorage(writeConfig(), "1", stopped), "open data directory")

	otherDirectory := t.TempDir()
	runBinary(t, exitSuccess, "", "init", "--output-dir", otherDirectory, "--shards=3", "--storage-hosts",
		config.StorageNodes[0].Address+","+config.StorageNodes[1].Address+","+config.StorageNodes[2].Address)
	require.Contains(t, runStorage(filepath.Join(otherDirectory, topology.FileName), "1", stopped), config.ClusterID)
	require.Equal(t, "kept", up.runClient(t, exitSuccess, "", "get", "card", "--raw").stdout)
}

func TestUpWithAPortInUseCreatesNoCluster(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	directory := t.TempDir()
	output := runBinary(t, exitFailure, "", "up", "--data-dir", directory, fmt.Sprint("--base-port=", listener.Addr().(*net.TCPAddr).Port))
	require.Contains(t, output.stderr, listener.Addr().String())
	require.NoFileExists(t, filepath.Join(directory, topology.FileName))
}

func TestTemporaryClusterKeepsDataThroughNodeFaults(t *testing.T) {
	t.Parallel()
	binaryPath := testbinary.GetPath(t)
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Options{BinaryPath: binaryPath, StorageNodeCount: 4, ShardCount: 4, CoordinatorCount: 1})
	require.NoError(t, err)
	defer cluster.Close()
	runBinary(t, exitSuccess, "", "put", "--config", cluster.ConfigPath, "--timeout=1m", "card", "kept")
	options, err := apiclient.LoadClientOptions(cluster.Config, cluster.Config.Coordinators[0])
	require.NoError(t, err)

	node := cluster.StorageNodes[0]
	for _, step := range []func() error{node.Pause, node.Resume, node.Restart, node.Wipe, node.Start, cluster.Coordinators[0].Restart} {
		require.NoError(t, step())
		require.NoError(t, cluster.WaitUntilReady(ctx))
		require.Equal(t, "kept", readThroughCoordinator(t, options, "card"))
	}
	require.NoError(t, cluster.Close())
	require.NoDirExists(t, cluster.Directory)
	for _, node := range cluster.GetNodes() {
		require.False(t, node.IsRunning(), node.Name)
	}
}

func TestUpReopensConfigurationWithOnlySeeds(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	first := startUp(t, directory, "--shards=3", "--coordinators=0")
	first.runClient(t, exitSuccess, "", "put", "card", "before")
	printed := runBinary(t, exitSuccess, "", "node", "print-config", "--config", first.Config).stdout
	first.killCluster(t)
	require.NoError(t, os.WriteFile(first.Config, []byte(printed), 0o600))
	second := startUp(t, directory)
	require.Contains(t, second.runClient(t, exitSuccess, "", "get", "card").stdout, "before")

	require.NoError(t, second.process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, second.process.Wait())
	for _, node := range second.StorageNodes {
		require.NoError(t, os.RemoveAll(node.DataDir))
	}
	require.Contains(t, runBinary(t, exitUsage, "", "up", "--data-dir", directory).stderr, "lists no storage node")
}
