package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/config/topology"
	"jubilee.example/jubilee/internal/network/transport/transporttest"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestAPITokenOpensOnlyItsOwnCluster(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	source, target := startUp(t, t.TempDir(), "--shards=1", "--coordinators=0"), startUp(t, t.TempDir(), "--shards=1", "--coordinators=0")
	source.runClient(t, exitSuccess, "", "put", "origin", "source")
	target.runClient(t, exitSuccess, "", "put", "origin", "target")
	link, tokenPath := filepath.Join(t.TempDir(), "current"), filepath.Join(filepath.Dir(target.Config), "credentials", "api-token")
	require.NoError(t, os.Symlink(filepath.Dir(source.Config), link))
	log, err := os.Create(filepath.Join(t.TempDir(), "coordinator.log"))
	require.NoError(t, err)
	defer log.Close()
	_, url := startCoordinator(t, filepath.Join(link, topology.FileName), log)
	waitUntilCoordinatorReads(t, url, source.APIToken, "origin", "source")

	require.NoError(t, os.Rename(tokenPath, tokenPath+".absent"))
	require.NoError(t, os.Remove(link))
	require.NoError(t, os.Symlink(filepath.Dir(target.Config), link))
	transporttest.WaitUntil(t, "the coordinator and its client have read the change", func() bool {
		return countInFile(t, log.Name(), "configuration reloaded") > 0 && countInFile(t, log.Name(), "keeps its previous cluster") > 0
	})
	for range 20 {
		waitUntilCoordinatorReads(t, url, source.APIToken, "origin", "source")
	}
	require.NoError(t, os.Rename(tokenPath+".absent", tokenPath))
	waitUntilCoordinatorReads(t, url, target.APIToken, "origin", "target")
}
