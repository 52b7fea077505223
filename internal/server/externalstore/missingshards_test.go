package externalstore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/storeserver"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestShardsThatWereLostWhileNoAgentRanCanBeAccepted(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	server := storeserver.StartPostgres(t)
	c := startCluster(t, localcluster.Options{}, server.URL+"&password="+server.Password)
	runOnCluster := func(expectedExitCode int, arguments ...string) string {
		return runCommand(t, expectedExitCode, append(arguments, "--config", c.ConfigPath, "--timeout=1m")...)
	}
	runOnCluster(0, "put", "card/1", "lost")
	for _, node := range c.StorageNodes {
		require.NoError(t, node.Stop())
	}
	server.ExecuteSQL("DROP TABLE jubilee")
	require.Contains(t, runOnCluster(exitUsage, "node", "accept-loss", "--store", "--discard-writes"), "restart the agents, and repeat this command")
	for _, node := range c.StorageNodes {
		require.NoError(t, node.Start())
	}
	c.waitForHalt()
	require.Contains(t, runOnCluster(0, "node", "accept-loss", "--store", "--discard-writes"), "all shards serve")
	require.Contains(t, runOnCluster(exitUsage, "put", "card/1", "refused"), "has lost a part of the session's history")
	runOnCluster(0, "put", "card/1", "later")
}
