package externalstore_test

import (
	"bytes"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/tools/localcluster"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func TestPurgeThroughAgentsReachesTheFilesOfTheBundledStore(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	store := startCluster(t, localcluster.Options{StorageArguments: []string{"--external-agents"}})
	agents := startCluster(t, localcluster.Options{}, store.ConfigPath)
	runCommand(t, 0, "put", "--config", agents.ConfigPath, "card", "secret street")
	runCommand(t, 0, "delete", "--config", agents.ConfigPath, "card")
	require.Contains(t, runCommand(t, exitUsage, "node", "purge", "--config", store.ConfigPath), "the cluster.yaml of the agents")
	runCommand(t, 0, "node", "purge", "--config", agents.ConfigPath)
	for _, node := range store.StorageNodes {
		require.NoError(t, node.Kill())
		files := os.DirFS(node.DataDirectory)
		require.NoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := fs.ReadFile(files, path)
			require.False(t, bytes.Contains(content, []byte("secret street")), path)
			return err
		}))
	}
}
