package placementtest

import (
	"os/exec"
	"slices"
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

func (c *testCluster) listLeaderZones() (zones []string) {
	status := c.admin.GetClusterStatus(c.ctx, nil)
	for _, shard := range status.Shards {
		if shard.Leader != 0 {
			zones = append(zones, status.Nodes[shard.Leader-1].Zone)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}

func TestZoneMaintenanceFailsNoTransaction(t *testing.T) {
	c := startCluster(t, 12, "a", "b", "c", "a", "b", "c")
	require.Empty(t, c.runUnderLoad(serviceTransactionTimeout, func() {
		c.runNodeCommand("move-leaders", "--from-zone=a", "--wait=90s")
		require.NotContains(t, c.listLeaderZones(), "a")
		c.requireCommandResult(0, `outside zone "a"`, "status")

		c.runNodeCommand("move-leaders", "--to-zone=a", "--wait=90s")
		require.Equal(t, []string{"a"}, c.listLeaderZones())
		require.NoError(t, c.getNode(1).Stop())
		c.checkMarkers(c.client)
		c.requireCommandResult(1, "have not moved", "node", "move-leaders", "--to-zone=a", "--wait=5s")
		require.NoError(t, c.getNode(1).Start())
		c.runNodeCommand("move-leaders", "--to-zone=a", "--wait=90s")

		c.runNodeCommand("move-leaders", "--reset", "--wait=90s")
		require.Equal(t, []string{"a", "b", "c"}, c.listLeaderZones())
	}))
	c.waitUntilFinal()
	c.requireCommandResult(2, `no active node is in zone "d"`, "node", "move-leaders", "--from-zone=d")
	c.requireCommandResult(2, "--reset", "node", "move-leaders")
	c.requireCommandResult(2, "--reset", "node", "move-leaders", "--reset", "--to-zone=a")
}
