package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// These tests follow procedures of docs/runbook.md. journal/tests-of-the-manual.md lists the tests of the others.

func startLocalCluster(t *testing.T, options localcluster.Options) (_ *localcluster.Cluster, runCommand func(arguments ...string) string) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	defer cancel()
	options.BinaryPath = testbinary.GetPath(t)
	cluster, err := localcluster.Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, cluster.Close()) })
	return cluster, func(arguments ...string) string {
		t.Helper()
		return runBinary(t, exitSuccess, "", append(arguments, "--config", cluster.ConfigPath, "--timeout", processTimeout.String())...).stdout
	}
}

func TestLostConfigurationAndCredentialsAreRecreated(t *testing.T) {
	cluster, runCommand := startLocalCluster(t, localcluster.Options{ShardCount: 4, CoordinatorCount: 1})
	_, err := cluster.AddStorageNode(t.Context(), "", 0)
	require.NoError(t, err)
	runCommand("node", "wait-balanced")
	runCommand("put", "card/1", "plan")
	serviceToken := decodeObject(t, runCommand("credential", "add", "search", "--read=card/", "--json"))["api_token"].(string)
	service, err := jubilee.Open(cluster.ConfigPath, jubilee.Options{CredentialName: "search", DefaultTimeout: processTimeout})
	require.NoError(t, err)
	defer service.Close()
	credentialsDirectory := cluster.Config.CredentialsDirectory
	require.NoError(t, os.RemoveAll(credentialsDirectory))
	require.NoError(t, os.Remove(cluster.ConfigPath))

	var hosts []string
	for _, node := range cluster.StorageNodes {
		require.NoError(t, node.Stop())
		hosts = append(hosts, node.Address)
	}
	paths, err := filepath.Glob(filepath.Join(cluster.StorageNodes[0].DataDirectory, "jubilee-storage-*-node-*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	clusterID := regexp.MustCompile(`cluster-([-0-9a-f]{36})`).FindStringSubmatch(filepath.Base(paths[0]))[1]
	runBinary(t, exitSuccess, "", "init", "--output-dir", cluster.Directory, "--cluster-id", clusterID, "--shards=4",
		"--storage-hosts", strings.Join(hosts[:3], ","), "--coordinator-hosts", cluster.Coordinators[0].Address)
	require.NoError(t, os.WriteFile(filepath.Join(credentialsDirectory, "storage-4.crt"), nil, 0o600))
	steps := []string{"begin", "switch", "finish"}
	for _, step := range steps {
		runCommand("rotate", "certificates", step, "--force")
	}
	for _, node := range cluster.StorageNodes {
		require.NoError(t, node.Start())
	}
	runCommand("node", "wait-balanced")
	for _, step := range steps {
		runCommand("rotate", "certificates", step)
	}

	// The service and the coordinator have kept running.
	result, err := service.NewSession().Read(t.Context(), jubilee.ReadRequest{Keys: jubilee.SelectKeys("card/1")})
	require.NoError(t, err)
	require.Equal(t, "plan", string(result.Items[0].Value))
	apiToken := strings.TrimSpace(readTextFile(t, filepath.Join(credentialsDirectory, "api-token")))
	for _, token := range []string{serviceToken, apiToken} {
		waitUntilCoordinatorReads(t, cluster.Coordinators[0].URL, token, "card/1", "plan")
	}
	require.Contains(t, runCommand("status"), "4 of 4 reachable")
}

func TestRestorePointsResumeOnceTheCauseInTheLogIsRepaired(t *testing.T) {
	cluster, runCommand := startLocalCluster(t, localcluster.Options{ShardCount: 2})
	backupPath, logPath := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "backup.log")
	startBackup := func(shard int, logPath string) {
		log, err := os.Create(logPath)
		require.NoError(t, err)
		defer log.Close()
		process := exec.Command(testbinary.GetPath(t), "backup", backupPath, "--continuous", "--point-interval=1s", "--timeout=2s",
			fmt.Sprintf("--shard-range=%d-%[1]d", shard), "--config", cluster.ConfigPath)
		process.Stderr = log
		startProcessGroup(t, process)
	}
	waitForMessage := func(message string) {
		earlierCount := countInFile(t, logPath, message)
		transporttest.WaitUntil(t, message, func() bool { return countInFile(t, logPath, message) > earlierCount })
	}
	startBackup(0, logPath)
	waitForMessage("waits for the changes of a shard")
	startBackup(1, logPath+"1")
	waitForMessage(pointMessage)

	for _, node := range cluster.StorageNodes {
		require.NoError(t, node.Kill())
	}
	waitForMessage("a step of the backup failed")
	for _, node := range cluster.StorageNodes {
		require.NoError(t, node.Start())
	}
	runCommand("put", "card/1", "plan")
	transporttest.WaitUntil(t, "a point has the card", func() bool {
		return decodeObject(t, runBinary(t, exitSuccess, "", "verify-backup", "--json", backupPath).stdout)["item_count"] == 1.0
	})
}
