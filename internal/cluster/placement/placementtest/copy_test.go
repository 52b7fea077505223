package placementtest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/knownbug"
	"jubilee.example/jubilee/internal/verify/testbinary"
)

// copyFiles stops the storage nodes, and copies the cluster's directory with new addresses for movedNodes.
func (c *testCluster) copyFiles(movedNodes ...topology.NodeID) *testCluster {
	for _, node := range c.StorageNodes {
		require.NoError(c.t, node.Kill())
	}
	copied := &localcluster.Cluster{Directory: c.t.TempDir(), Config: new(*c.Config)}
	require.NoError(c.t, os.CopyFS(copied.Directory, os.DirFS(c.Directory)))
	copied.Config.StorageNodes = slices.Clone(c.Config.StorageNodes)
	for _, id := range movedNodes {
		copied.Config.StorageNodes[id-1].Address = transporttest.ReserveAddress(c.t)
	}
	copied.ConfigPath = c.writeConfig(copied.Config)
	return &testCluster{Cluster: copied, t: c.t, ctx: c.ctx, markerCount: c.markerCount}
}

func (c *testCluster) writeConfig(config *topology.Config) (path string) {
	content, err := config.Encode()
	require.NoError(c.t, err)
	path = filepath.Join(c.t.TempDir(), topology.FileName)
	require.NoError(c.t, os.WriteFile(path, content, 0o600))
	return path
}

func (c *testCluster) newStorageCommand(id topology.NodeID, arguments ...string) *exec.Cmd {
	return exec.CommandContext(c.ctx, testbinary.GetPath(c.t), append([]string{
		"storage", "--config", c.ConfigPath, "--node-id", fmt.Sprint(id), "--data-dir", filepath.Join(c.Directory, fmt.Sprint("storage-", id)),
	}, arguments...)...)
}

// startCopiedNode runs a node until the test ends.
func (c *testCluster) startCopiedNode(id topology.NodeID, arguments ...string) {
	command := c.newStorageCommand(id, arguments...)
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills the process.
}

// startIsolatedNode runs a node of a copy with its own sync records, as on another machine. Its record directory is that of c.ConfigPath.
func (c *testCluster) startIsolatedNode(id topology.NodeID, arguments ...string) {
	c.startCopiedNode(id, append(arguments, "--runtime-dir", filepath.Join(c.Directory, "runtime"))...)
}

func (c *testCluster) startNodes(ids ...topology.NodeID) {
	for _, id := range ids {
		require.NoError(c.t, c.getNode(id).Start())
	}
}

// overwriteMarkers returns the errors of one commit per marker.
func (c *testCluster) overwriteMarkers(client *jubilee.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	var commits sync.WaitGroup
	errs := make([]error, c.markerCount)
	for index := range errs {
		commits.Go(func() {
			key, _ := getMarker(index)
			_, errs[index] = client.NewSession().Commit(ctx, jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue(key, []byte("copy"))}})
		})
	}
	commits.Wait()
	return errors.Join(errs...)
}

func TestCopyOfAClusterNeverWritesToTheOriginal(t *testing.T) {
	c := startCluster(t, 4, "", "", "")
	for range 3 {
		c.addNode("", 0)
	}
	c.waitUntilFinal()
	copied := c.copyFiles(1, 2, 3)
	for id := topology.NodeID(1); id <= 3; id++ {
		c.startNodes(id, id+3)
		copied.startIsolatedNode(id)
		copied.startIsolatedNode(id+3, "--listen-address", transporttest.ReserveAddress(t))
	}
	require.NoError(t, c.WaitUntilReady(c.ctx))
	err := copied.overwriteMarkers(c.openClient(copied.ConfigPath), 5*time.Second)
	c.checkMarkers(c.client)
	require.ErrorContains(t, err, "another copy of the cluster")
}

// startAfterCopy restarts three nodes after a copy has committed with their runtime directory.
func (c *testCluster) startAfterCopy(copied *testCluster) {
	for id := topology.NodeID(1); id <= 3; id++ {
		copied.startCopiedNode(id)
	}
	key, _ := getMarker(0)
	request := jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue(key, []byte("copy"))}}
	_, err := c.openClient(copied.ConfigPath).NewSession().Commit(c.ctx, request)
	require.NoError(c.t, err)
	c.startNodes(1, 2, 3)
}

func TestCopyWithItsOwnCredentialsDoesNotStopTheOriginal(t *testing.T) {
	c := startCluster(t, 1, "", "", "")
	copied := c.copyFiles(1, 2, 3)
	copied.Config.CredentialsDirectory = filepath.Join(copied.Directory, "credentials")
	copied.ConfigPath = c.writeConfig(copied.Config)
	c.startAfterCopy(copied)
	require.NoError(t, c.WaitUntilReady(c.ctx))
	c.checkMarkers(c.client)
}

func TestCopyWithSharedCredentialsDoesNotStopTheOriginal(t *testing.T) {
	c := startCluster(t, 1, "", "", "")
	c.startAfterCopy(c.copyFiles(1, 2, 3))
	var logs string
	require.Eventually(t, func() bool {
		logs = ""
		for _, node := range c.StorageNodes {
			content, _ := os.ReadFile(node.LogPath)
			logs += string(content)
		}
		return strings.Count(logs, "storage node started") == 2*len(c.StorageNodes)
	}, testTimeout, 50*time.Millisecond)
	knownbug.ExpectFailure(t, "copy-with-shared-credentials-stops-original", func(t require.TestingT) {
		require.Zero(t, strings.Count(logs, "the disk lacks entries that this node has synced"))
	})
}

// The nodes have the same sockets throughout, so their host names do not make a separate cluster.
func TestRevertedMoveToHostNamesDoesNotServeOldData(t *testing.T) {
	c := startCluster(t, 1, "", "", "")
	moved := c.copyFiles()
	for index := range moved.Config.StorageNodes {
		node := &moved.Config.StorageNodes[index]
		require.Contains(t, node.Address, "127.0.0.1:")
		node.Address = strings.Replace(node.Address, "127.0.0.1", "localhost", 1)
	}
	moved.ConfigPath = c.writeConfig(moved.Config)
	var commands []*exec.Cmd
	for id := topology.NodeID(1); id <= 3; id++ {
		command := moved.newStorageCommand(id)
		require.NoError(t, command.Start())
		commands = append(commands, command)
	}
	key, _ := getMarker(0)
	request := jubilee.CommitRequest{Writes: []jubilee.Write{jubilee.PutValue(key, []byte("moved"))}}
	_, err := c.openClient(moved.ConfigPath).NewSession().Commit(c.ctx, request)
	for _, command := range commands {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	require.NoError(t, err)

	c.startNodes(1, 2, 3)
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	_, err = c.openClient(c.ConfigPath).NewSession().Read(ctx, jubilee.ReadRequest{Keys: []jubilee.KeyRead{{Key: key}}})
	require.Error(t, err, "no running node has the last write")
}

func TestNodeThatRunsTwiceExits(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	copied := c.copyFiles()
	c.startNodes(1, 2, 3)
	require.NoError(t, c.WaitUntilReady(c.ctx))
	require.Empty(t, c.runUnderLoad(serviceTransactionTimeout, func() {
		command := copied.newStorageCommand(1, "--listen-address", transporttest.ReserveAddress(t))
		output, _ := command.CombinedOutput()
		require.Contains(t, string(output), "a storage node is running twice")
		require.Equal(t, 2, command.ProcessState.ExitCode())
	}))
}

func TestCopiedSeedDoesNotLeadToTheOriginal(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	c.runNodeCommand("configure", "--max-moves=8") // Stores a table with the original addresses.
	c.waitUntilFinal()
	copied := c.copyFiles(1, 2, 3)
	c.startNodes(1, 2, 3)
	copied.startIsolatedNode(1)
	require.NoError(t, c.WaitUntilReady(c.ctx))
	seedConfig := *copied.Config
	seedConfig.Seeds, seedConfig.StorageNodes = []string{seedConfig.StorageNodes[0].Address}, nil
	err := c.overwriteMarkers(c.openClient(c.writeConfig(&seedConfig)), 3*time.Second)
	c.checkMarkers(c.client)
	require.ErrorContains(t, err, "running twice")
}
