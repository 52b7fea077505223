package placementtest

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/verify/testbinary"
)

// requireCommandResult runs `jubilee` with arguments, and checks its exit code and a part of its output.
func (c *testCluster) requireCommandResult(expectedCode int, expectedText string, arguments ...string) {
	c.t.Helper()
	command := exec.CommandContext(c.ctx, testbinary.GetPath(c.t), append(arguments, "--config", c.ConfigPath)...)
	output, err := command.CombinedOutput()
	require.Equal(c.t, expectedCode, command.ProcessState.ExitCode(), "%v: %s", err, output)
	require.Contains(c.t, string(output), expectedText)
}

func TestClusterWithUnevenZonesRepairsItself(t *testing.T) {
	c := startCluster(t, 4, "a", "b", "c", "a")
	c.waitUntilFinal()
	c.requireCommandResult(0, "no shard depends on one zone", "status", "--check")
	require.NoError(t, c.getNode(1).Kill())
	require.NoError(t, c.getNode(4).Kill())
	c.checkMarkers(c.client)
}

func TestZoneThatIsTooSmallIsReported(t *testing.T) {
	c := startCluster(t, 9, "a", "a", "a", "a", "b", "b", "b", "b", "c")
	c.requireCommandResult(1, "add nodes or disk space to the smallest zone", "node", "wait-balanced")
	c.requireCommandResult(1, "a majority of their replicas in one zone", "status", "--check")
}
