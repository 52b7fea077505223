package placementtest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testbinary"
)

// requireDiscardRefusal runs a node command, which must ask for --discard-writes despite the variable of that name.
func (c *testCluster) requireDiscardRefusal(expectedEvidence string, arguments ...string) {
	command := exec.CommandContext(c.ctx, testbinary.GetPath(c.t), append([]string{"node"}, arguments...)...)
	command.Env = append(os.Environ(), "JUBILEE_CONFIG="+c.ConfigPath, "JUBILEE_TIMEOUT=90s", "JUBILEE_DISCARD_WRITES=true")
	output, err := command.CombinedOutput()
	require.EqualError(c.t, err, "exit status 2", "%s", output)
	for _, expected := range []string{expectedEvidence, "first stop every host", "--discard-writes"} {
		require.Contains(c.t, string(output), expected)
	}
}

func TestBootstrapOnUnmountedVolumesIsRefusedAndLosesNothing(t *testing.T) {
	c := startCluster(t, 3, "", "", "")
	for _, node := range c.StorageNodes {
		require.NoError(t, node.Kill())
		require.NoError(t, os.Rename(node.DataDirectory, node.DataDirectory+".volume"))
	}
	c.startNodes(1, 2, 3)
	c.requireDiscardRefusal("have sync records", "bootstrap")
	for _, node := range c.StorageNodes {
		require.NoError(t, node.Kill())
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Rename(node.DataDirectory+".volume", node.DataDirectory))
	}
	c.startNodes(1, 2, 3)
	c.checkMarkers(c.client)
}
