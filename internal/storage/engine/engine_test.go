package engine

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func openEngine(fs vfs.FS, adjustments ...func(*Options)) (*Engine, error) {
	options := Options{
		FS: fs, Directory: "/engine", IndexCacheBytes: 1 << 20, MaxOpenFiles: 4, PurgeInterval: 1000 * time.Hour,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {}, fileBytes: 4 * targetBlockBytes,
	}
	for _, adjust := range adjustments {
		adjust(&options)
	}
	engine, err := Open(options)
	if err != nil {
		return nil, err
	}
	if err := engine.StartWriting(); err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	return engine, nil
}

// dropTable empties the memory of a shard that has been flushed.
func dropTable(shard *Shard) {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.generation++
	shard.resetMemory()
}

// describeShard returns the state of a shard followed by its keys.
func describeShard(t *testing.T, engine *Engine, number uint32) string {
	shard := engine.OpenShard(number, 0)
	reader, err := shard.NewSnapshotReader()
	require.NoError(t, err)
	page, err := reader.ReadPage(1 << 20)
	require.NoError(t, err)
	reader.Close()
	description := string(reader.State)
	for _, entry := range page.Entries {
		description += " " + entry.Key
	}
	return description
}

// writeAndInstall writes two shards and then replaces one by a snapshot. It returns the number of
// these two steps that were reported as durable.
func writeAndInstall(t *testing.T, fs vfs.FS) (durableStepCount int) {
	engine, err := openEngine(fs)
	if err != nil {
		require.NotErrorIs(t, err, ErrCorrupt)
		return 0
	}
	defer func() {
		require.NotErrorIs(t, engine.getFailure(), ErrCorrupt)
		_ = engine.Close()
	}()
	shards := make([]*Shard, 2)
	for number := range shards {
		shards[number] = engine.OpenShard(uint32(number), 1<<10)
		shards[number].Apply([]Record{NewRecord("old-key", 1, 0), NewRecord("second", 1, 0)}, []byte("old"))
		if shards[number].Flush() != nil {
			return 0
		}
	}
	writer := shards[1].NewSnapshotWriter([]byte("new"))
	defer writer.Discard()
	if writer.AddEntry([]byte("a"), 2, nil) != nil || writer.AddEntry([]byte("b"), 3, nil) != nil {
		return 1
	}
	require.Error(t, writer.AddEntry([]byte("b"), 4, nil))
	if shards[1].InstallSnapshot(writer) != nil {
		return 1
	}
	keys := newLookupSet("old-key")
	require.True(t, shards[1].FindCached(keys))
	require.Zero(t, keys.Lookups[0].Record.GetVersion())
	return 2
}

func TestFailureOfAnyOperationLeavesARecoverableState(t *testing.T) {
	states := []string{"", "old old-key second", "new a b"}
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
