package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/testbinary"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// runConcurrently requires the exit code 0 of each command.
func runConcurrently(t *testing.T, commands [][]string) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*processTimeout)
	defer cancel()
	var group errgroup.Group
	for _, arguments := range commands {
		command := exec.CommandContext(ctx, testbinary.GetPath(t), append(arguments, fmt.Sprint("--timeout=", processTimeout))...)
		group.Go(func() error {
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("%v: %w: %s", arguments, err, output)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestConcurrentCommandsIssueUsableCertificates(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	up := startUp(t, t.TempDir(), "--shards=1", "--coordinators=0")
	up.runClient(t, exitSuccess, "", "rotate", "certificates", "begin")
	const count = 6
	var commands [][]string
	for index := range count {
		commands = append(commands, []string{"node", "add", transporttest.ReserveAddress(t), "--config", up.Config},
			[]string{"credential", "add", fmt.Sprint("s", index), "--read=card/", "--config", up.Config})
		if index == count/2 { // --force skips the added nodes, which do not run.
			commands = append(commands, []string{"rotate", "certificates", "switch", "--force", "--config", up.Config})
		}
	}
	runConcurrently(t, commands)
	up.runClient(t, exitSuccess, "", "rotate", "certificates", "finish", "--force")

	cluster, err := topology.Load(up.Config)
	require.NoError(t, err)
	for index := range count {
		_, err := credentials.Load(cluster, credentials.Identity{Role: credentials.RoleStorage, NodeID: topology.NodeID(4 + index)})
		require.NoError(t, err)
		up.runClient(t, exitSuccess, "", "get", "card/1", fmt.Sprint("--credential=s", index))
	}
}

func TestConcurrentAddsFromSeparateDirectoriesAllSucceed(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	directory := t.TempDir()
	up := startUp(t, directory, "--shards=1", "--coordinators=0")
	var commands [][]string
	for range 8 {
		configPath := filepath.Join(t.TempDir(), topology.FileName)
		require.NoError(t, os.WriteFile(configPath, []byte(readTextFile(t, up.Config)), 0o600))
		require.NoError(t, os.CopyFS(filepath.Join(filepath.Dir(configPath), "credentials"), os.DirFS(filepath.Join(directory, "credentials"))))
		commands = append(commands, []string{"node", "add", transporttest.ReserveAddress(t), "--config", configPath})
	}
	runConcurrently(t, commands)
	next := runBinary(t, exitSuccess, "", "node", "add", transporttest.ReserveAddress(t), "--config", up.Config)
	require.Contains(t, next.stdout, "storage-12.key")
}

func TestSwitchIssuesTheCertificateOfEachCredential(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	directory := t.TempDir()
	up := startUp(t, directory, "--shards=1", "--coordinators=0")
	up.runCredential(t, exitSuccess, "add", "moved", "--read=card/")
	for _, name := range []string{"service-moved.crt", "service-moved.key"} {
		require.NoError(t, os.Remove(filepath.Join(directory, "credentials", name)))
	}
	up.runCredential(t, exitSuccess, "add", "replaced", "--read=card/")
	up.runCredential(t, exitSuccess, "revoke", "replaced")
	up.runCredential(t, exitSuccess, "add", "replaced", "--read=card/", "--token-only") // The files still have the revoked ID.
	for _, step := range []string{"begin", "switch", "finish"} {
		runBinary(t, exitSuccess, "", "rotate", "--config", up.Config, "--timeout", processTimeout.String(), "certificates", step)
	}
	for _, name := range []string{"moved", "replaced"} {
		up.runClient(t, exitSuccess, "", "get", "card/1", "--credential", name)
		up.runClient(t, exitFailure, "", "get", "acl/1", "--credential", name)
	}
}
