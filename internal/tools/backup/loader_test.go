package backup

import (
	"context"
	"fmt"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/verify/testtier"
)

// This test is not parallel, because the agents derive their load budget from the memory limit of the process.
func TestImportOverwritesItemsThatExceedTheLoadBudget(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	memoryLimit := debug.SetMemoryLimit(18 << 20)
	c := startCluster(t, 1)
	debug.SetMemoryLimit(memoryLimit)
	var lines string
	for index := 0; strings.Count(lines, "\n") < 5; index++ {
		if key := fmt.Sprint(index); newPartitioning(1).getPartition(key) == 0 {
			c.commitWrites(jubilee.PutValue(key, make([]byte, 900<<10)))
			lines += fmt.Sprintf(`{"key":%q,"value":"new"}`+"\n", key)
		}
	}
	c.restartAgents()
	_, err := c.Import(t.Context(), c.client, writeTemporaryFile(t, lines), SourceOther, ConflictOverwrite, newOptions().Options)
	require.NoError(t, err)
	require.Equal(t, sortLines(lines), c.exportLines())
}

// The client splits a read that exceeds the load budget, so the test above does not return ErrOverloaded to readItems.
func TestLoaderSplitsAnOverloadedRead(t *testing.T) {
	t.Parallel()
	c, keys := startCluster(t, 1), []string{"a", "b", "c", "d", "e"}
	for _, key := range keys {
		c.commitWrites(jubilee.PutValue(key, []byte(key)))
	}
	l := newLoader(c.client, "import", make([]byte, 32), ConflictFail, newOptions().Options)
	defer l.meter.finishRun()
	var keyCounts []int
	l.sendRead = func(session *jubilee.Session, ctx context.Context, request jubilee.ReadRequest) (jubilee.ReadResult, error) {
		if keyCounts = append(keyCounts, len(request.Keys)); len(request.Keys) > 2 {
			return jubilee.ReadResult{}, jubilee.ErrOverloaded
		}
		return session.Read(ctx, request)
	}
	items, err := l.readItems(t.Context(), jubilee.SelectKeys(keys...))
	require.NoError(t, err)
	require.Equal(t, []int{5, 2, 3, 1, 2}, keyCounts)
	require.Len(t, items, len(keys))
	for index, key := range keys {
		require.Equal(t, key, string(items[index].Value))
	}
}

func TestLoaderSplitsAnOverloadedCommit(t *testing.T) {
	t.Parallel()
	c, keys := startCluster(t, 1), []string{"a", "b", "c", "d", "e"}
	l := newLoader(c.client, "import", make([]byte, 32), ConflictFail, newOptions().Options)
	defer l.meter.finishRun()
	require.NoError(t, l.startLoad(t.Context(), func() error { return nil }))
	var itemCounts []int
	l.sendCommit = func(session *jubilee.Session, ctx context.Context, request jubilee.CommitRequest) (jubilee.CommitResult, error) {
		itemCount := len(request.Writes) - 1 // One write is the progress.
		if itemCounts = append(itemCounts, itemCount); itemCount > 2 {
			return jubilee.CommitResult{}, jubilee.ErrOverloaded
		}
		return session.Commit(ctx, request)
	}
	p := l.newPartition(0, "line")
	for index, key := range keys {
		require.NoError(t, p.addItem(t.Context(), &loadItem{Write: jubilee.PutValue(key, []byte(key)), position: int64(index + 1)}))
	}
	require.NoError(t, p.commitBatch(t.Context()))
	require.Equal(t, []int{5, 2, 2, 1}, itemCounts)
	items, err := l.readItems(t.Context(), jubilee.SelectKeys(keys...))
	require.NoError(t, err)
	for index, key := range keys {
		require.Equal(t, key, string(items[index].Value))
	}
}
