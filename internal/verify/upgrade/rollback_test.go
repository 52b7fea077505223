package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/knownbug"
)

func (c *cluster) getNodePath(prefix string, node *process) string {
	return filepath.Join(c.directory, fmt.Sprint(prefix, "-", node.id))
}

// copyDuringRollingUpgrade commits the key after the restart of each zone.
func (c *cluster) copyDuringRollingUpgrade(key string) {
	for zone := range slices.Chunk(c.nodes, nodeCount/zoneCount) {
		for _, node := range zone {
			node.stopProcess(c.t, syscall.SIGTERM)
		}
		for _, node := range zone {
			copyPath := c.getNodePath("copy", node)
			require.NoError(c.t, os.CopyFS(copyPath, os.DirFS(c.getNodePath("data", node))))
			// The gossip exposes only some differences, at random.
			require.NoError(c.t, os.RemoveAll(filepath.Join(copyPath, "state", "known-commits")))
			node.startProcess(c.t, c.newExecutable)
		}
		c.waitUntilHealthy()
		c.requireCommand(c.newExecutable, "put", key, "value", "--config", c.configPath)
		c.waitUntilHealthy()
	}
}

// startOnCopies returns the output of `status` once the key can be read, or a shard waits for an operator.
func (c *cluster) startOnCopies(executable, runtimeDirectory, key string) (status string) {
	for _, node := range c.nodes {
		node.stopProcess(c.t, syscall.SIGKILL)
	}
	require.NoError(c.t, errors.Join(os.RemoveAll(runtimeDirectory), os.RemoveAll(os.Getenv("XDG_CACHE_HOME"))))
	for _, node := range c.nodes {
		dataPath := c.getNodePath("data", node)
		require.NoError(c.t, errors.Join(os.RemoveAll(dataPath), os.CopyFS(dataPath, os.DirFS(c.getNodePath("copy", node)))))
		node.startProcess(c.t, executable)
	}
	c.waitForSuccess(func(context.Context) error {
		_, err := c.runCommand(executable, "get", key, "--timeout", "1s", "--config", c.configPath)
		if status, _ = c.runCommand(executable, "status", "--config", c.configPath); strings.Contains(status, copyHaltMessage) {
			return nil
		}
		return err
	})
	return status
}

const copyHaltMessage = "run on copied files"

func TestCopiesOfARollingUpgradeDoNotServe(t *testing.T) {
	getPreviousReleaseDirectory(t)
	runtimeDirectory := t.TempDir()
	t.Setenv("JUBILEE_RUNTIME_DIR", runtimeDirectory)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	c := startCluster(t, "")
	c.copyDuringRollingUpgrade("key")
	require.Contains(t, c.startOnCopies(c.newExecutable, runtimeDirectory, "key"), copyHaltMessage)
	status := c.startOnCopies(c.oldExecutable, runtimeDirectory, "key")
	knownbug.ExpectFailure(t, "rollback-serves-partial-transactions", func(t require.TestingT) { require.Contains(t, status, copyHaltMessage) })
}
