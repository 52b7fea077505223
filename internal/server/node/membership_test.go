package node

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlacementIsNotCachedOnAnotherVolume(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, false)
	node, path := c.nodes[1], c.getDataDirectory(1)
	require.NoError(t, os.Rename(path, path+".detached"))
	saveTable := func() {
		for range 3 { // The channel holds one table, so the third send follows the first write.
			node.membership.unsaved <- node.GetPlacement()
		}
	}
	saveTable() // Ends a write that has begun before the rename.
	require.NoError(t, os.Mkdir(path, 0o700))
	saveTable()
	c.stopNode(1)
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	require.Empty(t, entries)
}
