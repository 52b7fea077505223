package localcluster

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPauseReturnsOnceTheProcessHasStopped(t *testing.T) {
	node := newShellNode(t.TempDir(), "exec sleep 300")
	require.NoError(t, node.Start())
	t.Cleanup(func() { require.NoError(t, node.Kill()) })
	for range 100 {
		require.NoError(t, node.Pause())
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.GetPID()))
		require.NoError(t, err)
		require.Contains(t, string(status), "State:\tT")
		require.NoError(t, node.Resume())
	}
}
