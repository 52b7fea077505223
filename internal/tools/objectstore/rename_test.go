package objectstore

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRenameMayChangeTheInodeButNotTheSize(t *testing.T) {
	createFile := func(content string) fs.FileInfo {
		path := filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		info, err := os.Stat(path)
		require.NoError(t, err)
		return info
	}
	require.True(t, mayBeRenamed(createFile("whole"), createFile("whole")))
	require.False(t, mayBeRenamed(createFile("whole"), createFile("part")))
}
