package localcluster

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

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
