package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestNodeCommandsChangeAClusterThatUpReopens(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	directory := t.TempDir()
	up := startUp(t, directory, "--coordinators=0", "--shards=3")
	runNode := func(expectedExitCode int, arguments ...string) processOutput {
		t.Helper()
		return runBinary(t, expectedExitCode, "", append(append([]string{"node"}, arguments...), "--config", up.Config)...)
	}
	up.runClient(t, exitSuccess, "", "put", "card", "hello")
	for expected, arguments := range map[string][]string{
		"2 active nodes, below the minimum 3":       {"remove", "1"},
		"has no node with id 9":                     {"drain", "9"},
		"has no node with id 0":                     {"replace", "0", "127.0.0.1:1"},
		"is not host:port":                          {"add", "127.0.0.1:0"},
		"only one may stop at a time":               {"wait-stoppable", "1", "2"},
		"--dead-node-timeout 1ms is below the mini": {"configure", "--dead-node-timeout=1ms"},
	} {
		require.Contains(t, runNode(exitUsage, arguments...).stderr, expected)
	}
	require.NoFileExists(t, filepath.Join(directory, "credentials", "storage-4.key"))

	address := transporttest.ReserveAddress(t)
	keyPath := filepath.Join(directory, "credentials", "ca.key")
	require.NoError(t, os.Rename(keyPath, keyPath+".offline"))
	require.Contains(t, runNode(exitUsage, "replace", "1", address).stderr, "load CA key")
	require.NoError(t, os.Rename(keyPath+".offline", keyPath))
	for range 2 {
		require.JSONEq(t, fmt.Sprintf(`{"nodes": [{"id": 4, "address": %q, "zone": "b"}]}`, address), runNode(exitSuccess, "replace", "1", address+"@b", "--json").stdout)
	}
	require.Contains(t, runNode(exitUsage, "activate", "1", "9").stderr, "has no node with id 9") // Node 1 must stay leaving.
	require.Contains(t, runNode(exitFailure, "wait-balanced", "--timeout=1ms").stderr, "deadline exceeded")
	require.Contains(t, up.runClient(t, exitSuccess, "", "status").stdout, "leaving")

	require.NoError(t, up.process.Process.Signal(syscall.SIGTERM))
	require.NoError(t, up.process.Wait())
	require.NoError(t, os.Mkdir(filepath.Join(directory, "storage-4"), 0o700))
	up = startUp(t, directory)
	require.Len(t, up.StorageNodes, 4)
	runNode(exitSuccess, "wait-balanced")
	require.Contains(t, runNode(exitUsage, "activate", "1").stderr, "node 1 was removed")

	// Nodes 4 and 3 move to other addresses with their data. cluster.yaml keeps the former address of node 3.
	for _, node := range []upNode{up.StorageNodes[3], up.StorageNodes[2]} {
		killUpNode(t, node)
		address = transporttest.ReserveAddress(t)
		runNode(exitSuccess, "set-address", fmt.Sprint(node.ID), address)
		startProcessGroup(t, exec.Command(node.Command[0], append(node.Command[1:], "--listen-address", address)...))
		runNode(exitSuccess, "wait-stoppable", "2")
		require.Contains(t, up.runClient(t, exitSuccess, "", "status").stdout, "3 of 3 reachable")
		require.Contains(t, up.runClient(t, exitSuccess, "", "get", "card").stdout, "hello")
	}
}

func TestNodeUndoNamesItsReplacement(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{nil, {"--shards", "0,3", "--placement", "1=lost", "1", "2"}} {
		output := runBinary(t, exitUsage, "", append([]string{"node", "undo"}, arguments...)...)
		require.Contains(t, output.stderr, "jubilee export FILE --from-data-dir DIR")
	}
}
