package engine

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

func openEngine(fs vfs.FS) (*Engine, error) {
	return Open(Options{
		FS: fs, Directory: "/engine", StagingDirectory: "/staging", MemtableBytes: 256 << 10, BlockCacheBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {},
	})
}

// describeShard returns the state of a shard followed by its keys.
func describeShard(t *testing.T, engine *Engine, number uint32) string {
	shard := engine.OpenShard(number, 0)
	reader, err := shard.NewSnapshotReader()
	require.NoError(t, err)
	page, err := reader.ReadPage(1 << 20)
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	require.NoError(t, shard.Close())
	description := string(reader.State)
	for _, entry := range page.Entries {
		description += " " + entry.Key
	}
	return description
}

func TestShardMatchesModelAtEveryCacheSize(t *testing.T) {
	for _, cacheBytes := range []int{0, 1 << 10, 1 << 20} {
		engine, err := openEngine(vfs.NewMem())
		require.NoError(t, err)
		shard := engine.OpenShard(1, cacheBytes)
		random := rand.New(rand.NewPCG(1, 2))
		model := map[string]kv.Result{}
		for step := range kv.Version(5000) {
			key := fmt.Sprint(random.IntN(30))
			written := kv.Result{Version: step + 1, Value: fmt.Append(nil, step)}
			switch choice := random.IntN(100); {
			case choice < 40:
				if choice < 10 {
					written = kv.Result{}
				}
				expectedVersion := model[key].Version + kv.Version(random.IntN(2))
				isSwapped, err := shard.CompareAndSwap(key, expectedVersion, written.Version, written.Value, choice%2 == 0)
				require.NoError(t, err)
				require.Equal(t, expectedVersion == model[key].Version, isSwapped)
				if isSwapped {
					model[key] = written
				}
			case choice < 90:
				if actual, isCached := shard.GetCached(key); isCached {
					require.Equal(t, model[key], actual)
				}
				actual, err := shard.Get(key)
				require.NoError(t, err)
				require.Equal(t, model[key], actual)
			default:
				require.NoError(t, shard.Commit([]byte("state")))
				if choice == 99 {
					require.NoError(t, engine.Flush())
				}
			}
			require.LessOrEqual(t, shard.cache.youngBytes, cacheBytes/2)
		}
		require.NoError(t, shard.Commit([]byte("state")))
		maps.DeleteFunc(model, func(_ string, result kv.Result) bool { return result.Version == 0 })
		expected := "state"
		for _, key := range slices.Sorted(maps.Keys(model)) {
			expected += " " + key
		}
		require.Equal(t, expected, describeShard(t, engine, 1))
		require.Empty(t, describeShard(t, engine, 0)+describeShard(t, engine, 2))
		require.NoError(t, shard.Close())
		require.NoError(t, engine.Close())
	}
}

// writeAndInstall writes two shards and then replaces one by a snapshot. It returns the number of
// these two steps that were reported as durable.
func writeAndInstall(t *testing.T, fs vfs.FS) (durableStepCount int) {
	engine, err := openEngine(fs)
	if err != nil {
		require.NotErrorIs(t, err, ErrCorrupt)
		return 0
	}
	shards := []*Shard{engine.OpenShard(0, 1<<10), engine.OpenShard(1, 1<<10)}
	defer func() {
		require.NotErrorIs(t, engine.getFailure(), ErrCorrupt)
		_, _, _ = shards[0].Close(), shards[1].Close(), engine.Close()
	}()
	for _, shard := range shards {
		if _, err := shard.CompareAndSwap("old-key", 0, 1, nil, true); err != nil || shard.Commit([]byte("old")) != nil {
			return 0
		}
	}
	if engine.Flush() != nil {
		return 0
	}
	writer, err := shards[1].NewSnapshotWriter([]byte("new"))
	if err != nil {
		return 1
	}
	defer writer.Discard()
	if writer.AddEntry([]byte("a"), 2, nil) != nil || writer.finishFile() != nil || writer.AddEntry([]byte("b"), 3, nil) != nil {
		return 1
	}
	require.Error(t, writer.AddEntry([]byte("b"), 4, nil))
	if shards[1].InstallSnapshot(writer) != nil {
		return 1
	}
	_, isCached := shards[1].GetCached("old-key")
	require.False(t, isCached)
	return 2
}

func TestFailureOfAnyOperationLeavesARecoverableState(t *testing.T) {
	states := []string{"", "old old-key", "new a b"}
	for failingIndex := int64(1); ; failingIndex++ {
		disk := vfs.NewCrashableMem()
		var operationCount atomic.Int64
		durableStepCount := writeAndInstall(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount.Add(1) == failingIndex {
				return errorfs.ErrInjected
			}
			return nil
		})))
		for _, fs := range []vfs.FS{disk.CrashClone(vfs.CrashCloneCfg{}), disk} {
			engine, err := openEngine(fs)
			require.NoError(t, err, "failing operation %d", failingIndex)
			require.Contains(t, states[durableStepCount:], describeShard(t, engine, 1), "failing operation %d", failingIndex)
			require.Contains(t, states[min(durableStepCount, 1):2], describeShard(t, engine, 0), "failing operation %d", failingIndex)
			require.NoError(t, engine.Close())
		}
		if operationCount.Load() < failingIndex {
			require.Equal(t, 2, durableStepCount)
			return
		}
	}
}
