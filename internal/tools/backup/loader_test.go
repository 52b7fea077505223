package backup

import (
	"fmt"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
)

// This test is not parallel, because the agents derive their load budget from the memory limit of the process.
func TestImportSplitsABatchWhoseExistingItemsExceedTheLoadBudget(t *testing.T) {
	memoryLimit := debug.SetMemoryLimit(18 << 20)
	c := startCluster(t, 1)
	debug.SetMemoryLimit(memoryLimit)
	var writes []jubilee.Write
	var lines string
	for index := 0; len(writes) < 5; index++ {
		if key := fmt.Sprint(index); newPartitioning(1).getPartition(key) == 0 {
			c.commitWrites(jubilee.PutValue(key, make([]byte, 900<<10)))
			writes, lines = append(writes, jubilee.PutValue(key, []byte("refused"))), lines+fmt.Sprintf(`{"key":%q,"value":"new"}`+"\n", key)
		}
	}
	c.restartAgents()
	_, err := c.client.NewSession().Commit(t.Context(), jubilee.CommitRequest{Writes: writes})
	require.ErrorIs(t, err, jubilee.ErrOverloaded)

	c.restartAgents()
	_, err = c.Import(t.Context(), c.client, writeTemporaryFile(t, lines), ConflictOverwrite, newOptions().Options)
	require.NoError(t, err)
	require.Equal(t, sortLines(lines), c.exportLines())
}
