package atomicfile

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCreateDirectorySyncsEveryAncestor(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	t.Chdir(root)
	var actual []string
	require.NoError(t, createDirectory("a/b/c/", func(path string) error {
		if path == filepath.Dir(root) {
			return fs.ErrPermission
		}
		actual = append(actual, path)
		return SyncDirectory(path)
	}))
	require.Equal(t, []string{filepath.Join(root, "a/b"), filepath.Join(root, "a"), root}, actual)
	require.ErrorIs(t, createDirectory("d", func(string) error { return syscall.EIO }), syscall.EIO)
}
