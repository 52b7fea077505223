package backup

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
)

func TestOnlyKeysGroupedByShardHaveShardOrder(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for shardCount, keyCount := range map[int]int{2: 45, 12: 40, 256: 150, 4093: sampledKeyCount} {
		var keys []string
		for index := range keyCount {
			keys = append(keys, fmt.Sprintf("key%04d", index))
		}
		require.False(t, hasShardOrder(keys))
		slices.SortStableFunc(keys, func(a, b string) int { return record.GetKeyShard(a, shardCount) - record.GetKeyShard(b, shardCount) })
		require.True(t, hasShardOrder(keys), "shardCount %d", shardCount)
		random.Shuffle(keyCount, func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
		require.False(t, hasShardOrder(keys))
	}
	require.False(t, hasShardOrder(slices.Repeat([]string{"key"}, 50)))
}

func TestImportOfRecognizedExportWithoutIDHorizonWaitsForFutureIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target, increment := startCluster(t, 3), startCluster(t, 1), newIncrement(time.Now().Add(9*time.Minute), 0)
		startTime := time.Now()
		source.importLines(generateLines(200))
		require.Less(t, time.Since(startTime), time.Minute, "a file that is no export must not wait")
		require.NoError(t, source.commitRequest(increment))
		options, path := newOptions(), t.TempDir()+"/export.jsonl"
		options.BatchSize = 500
		_, err := source.ExportToFile(t.Context(), path, options)
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		path = writeTemporaryFile(t, idHorizonPattern.ReplaceAllString(string(content), "$1"))
		require.NoError(t, os.Chtimes(path, time.Now(), time.Now()))

		_, err = target.Import(t.Context(), target.client, path, ConflictFail, options.Options)
		require.NoError(t, err)
		require.ErrorIs(t, target.commitRequest(increment), jubilee.ErrIDOutOfRange)
		target.requireCounter(1)
		require.NoError(t, target.commitRequest(newIncrement(time.Now(), 1)))

		startTime = time.Now()
		_, err = target.Import(t.Context(), target.client, path, ConflictSkip, options.Options)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), time.Minute, "an old export must not wait")
	})
}
