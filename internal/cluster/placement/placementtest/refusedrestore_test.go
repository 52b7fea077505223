package placementtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testbinary"
)

func TestRefusedRestoreStartsNoShard(t *testing.T) {
	c, directory := startCluster(t, 3, "", "", ""), filepath.Join(t.TempDir(), "backup")
	c.runCommand("backup", directory)
	c.restartEmpty(c.StorageNodes)
	requireRefusal := func(expected string, flags ...string) {
		arguments := append([]string{"restore", directory, "--discard-writes", "--config", c.ConfigPath, "--timeout=90s"}, flags...)
		output, err := exec.CommandContext(c.ctx, testbinary.GetPath(t), arguments...).CombinedOutput()
		require.EqualError(t, err, "exit status 2", "%s", output)
		require.Contains(t, string(output), expected)
	}
	requireRefusal("concurrency", "--concurrency=0")
	paths, err := filepath.Glob(filepath.Join(directory, "shard-*.items"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	requireRefusal("no such file")
	require.Contains(t, c.runNodeCommand("bootstrap", "--discard-writes"), "3 shards were started empty")
}
