package localcluster

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/cluster/lease"
	"jubilee.example/jubilee/internal/config/credentials"
	"jubilee.example/jubilee/internal/config/topology"
)

func TestOnlyAnInterruptedCreationIsReplaced(t *testing.T) {
	c := &Cluster{Directory: t.TempDir()}
	defer c.Close()
	c.options.Initialize = func(_ context.Context, directory string, config *topology.Config) error {
		require.NoError(t, os.Mkdir(filepath.Join(directory, config.CredentialsDirectory), 0o700))
		panic("killed")
	}
	require.Panics(t, func() { _ = c.loadConfig(t.Context()) })
	c.options.Initialize = nil
	require.NoError(t, c.loadConfig(t.Context()))

	require.NoError(t, os.Remove(c.ConfigPath))
	for range 2 {
		require.ErrorIs(t, c.loadConfig(t.Context()), os.ErrExist, "the credentials of a cluster that has run must remain")
	}
}

func TestCreationIsRepeatedUntilItsFilesAreComplete(t *testing.T) {
	for _, emptyFileName := range []string{topology.FileName, lease.PendingIDFileName} {
		c, callCount := &Cluster{Directory: t.TempDir()}, 0
		c.options.Initialize = func(_ context.Context, directory string, config *topology.Config) error {
			_, err := credentials.InitializeCluster(directory, config)
			if callCount++; callCount == 1 {
				require.NoError(t, os.WriteFile(filepath.Join(directory, emptyFileName), nil, 0o600))
				return context.Canceled
			}
			return err
		}
		require.ErrorIs(t, c.loadConfig(t.Context()), context.Canceled)
		for range 2 {
			require.NoError(t, c.loadConfig(t.Context()))
			require.Equal(t, 2, callCount)
		}
		require.NoError(t, c.Close())
	}
}
