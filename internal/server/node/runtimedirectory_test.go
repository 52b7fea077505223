package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRuntimeDirectoryMustBePrivate(t *testing.T) {
	parent := t.TempDir()
	private, shared, link := filepath.Join(parent, "private"), filepath.Join(parent, "shared"), filepath.Join(parent, "link")
	require.NoError(t, os.Mkdir(shared, 0o700))
	require.NoError(t, os.Chmod(shared, 0o777))
	require.NoError(t, os.Symlink(parent, link))
	for path, expected := range map[string]string{private: private, shared: "", link: ""} {
		require.Equal(t, expected, prepareRuntimeDirectory(Config{RuntimeDirectory: path, Logger: slog.New(slog.DiscardHandler)}))
	}
}
