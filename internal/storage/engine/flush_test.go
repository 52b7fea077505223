package engine

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// The records of a failed flush never become clean. Eviction would search for them forever if they counted as such.
func TestRecordsOfAFailedFlushStayUnevictable(t *testing.T) {
	var isFailing atomic.Bool
	engine, err := openEngine(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		if isFailing.Load() {
			return syscall.EIO
		}
		return nil
	})))
	require.NoError(t, err)
	defer engine.Close()
	shard := engine.OpenShard(0, 1<<20)
	isFailing.Store(true)
	for _, key := range []string{"first", "second"} {
		shard.Apply([]Record{NewRecord(key, 1, 0)}, []byte(key))
		require.ErrorIs(t, shard.Flush(), syscall.EIO)
	}
	require.Equal(t, shard.GetTableBytes(), shard.table.dirtyBytes+shard.table.flushingBytes)
	shard.SetLimits(TableLimits{}, 1<<20)
	require.True(t, shard.FindCached(newLookupSet("first", "second")))
}
