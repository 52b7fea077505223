package backup

import (
	"context"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"jubilee.example/jubilee"
	"jubilee.example/jubilee/internal/protocol/record"
	"jubilee.example/jubilee/internal/verify/testtier"
)

func (c *testCluster) restoreShards(ctx context.Context, path string, shards ShardRange, options SnapshotOptions) (RestoreResult, error) {
	source, err := OpenDirectory(ctx, path, nil)
	if err != nil {
		return RestoreResult{}, err
	}
	cluster, client := c.connectTraffic(&Traffic{IsRestore: true})
	return cluster.Restore(ctx, client, source, shards, options.Options)
}

func TestClusterOpensAfterTheLastShardRange(t *testing.T) {
	t.Parallel()
	source, target, lines := startCluster(t, 4), startCluster(t, 3), generateLines(200)
	source.importLines(lines)
	path, itemCount := source.writeBackup(), int64(0)
	for index, shards := range []ShardRange{{3, 3}, {0, 0}, {0, 1}, {2, 2}} {
		result, err := target.restoreShards(t.Context(), path, shards, newOptions())
		require.NoError(t, err)
		require.Equal(t, 3-index, result.MissingShardCount)
		if itemCount += result.ItemCount; index == 2 {
			target.requireClosed()
		}
	}
	require.EqualValues(t, 200, itemCount)
	require.Equal(t, lines, target.exportLines())
	_, err := target.restoreShards(t.Context(), path, ShardRange{0, 0}, newOptions())
	require.ErrorContains(t, err, "not empty")
}

func TestManyRunsStartOneRestoreTogether(t *testing.T) {
	testtier.SkipUnlessIntegration(t)
	t.Parallel()
	const shardCount = 12
	source, target, lines := startCluster(t, shardCount), startCluster(t, 5), generateLines(600)
	source.importLines(lines)
	path := source.writeBackup()
	var runs errgroup.Group
	for shard := range shardCount {
		runs.Go(func() error {
			_, err := target.restoreShards(t.Context(), path, ShardRange{shard, shard}, newOptions())
			return err
		})
	}
	require.NoError(t, runs.Wait())
	require.Equal(t, lines, target.exportLines())
}

func TestDamageInsideFileLeavesClusterClosedUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 2), startCluster(t, 3)
	for index := range 100 {
		source.commitWrites(jubilee.PutValue(fmt.Sprint("large/", index), make([]byte, 10_000)))
	}
	lines, path := source.exportLines(), source.writeBackup()
	content, err := os.ReadFile(getShardPath(path, 1))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(getShardPath(path, 1), int64(len(content)-1)))
	require.ErrorContains(t, target.restoreBackup(t.Context(), path, newOptions()), "truncated")
	require.Empty(t, target.listStoreKeys(record.DataKeyPrefix))

	flipBit := func() {
		content[len(content)/2] ^= 1
		require.NoError(t, os.WriteFile(getShardPath(path, 1), content, 0o600))
	}
	flipBit()
	err = target.restoreBackup(t.Context(), path, newOptions())
	require.ErrorIs(t, err, ErrInvalidInput)
	require.ErrorContains(t, err, "stays closed")
	target.requireClosed()
	flipBit()
	require.NoError(t, target.restoreBackup(t.Context(), path, newResumeOptions()))
	require.Equal(t, lines, target.exportLines())
}
