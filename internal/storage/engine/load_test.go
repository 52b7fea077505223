package engine

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

// openUncachedShard returns a shard that holds keyCount keys only in its files, each in its own block,
// and their lookups. From then on, each read of a file first calls onRead.
func openUncachedShard(t *testing.T, keyCount int, onRead func() error) (*Shard, *LookupSet) {
	var isArmed atomic.Bool
	engine, err := openEngine(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && isArmed.Load() {
			return onRead()
		}
		return nil
	})))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	shard, err := engine.OpenShard(1, 0)
	require.NoError(t, err)
	set := &LookupSet{}
	for index := range keyCount {
		key, value := fmt.Sprintf("k%03d", index), make([]byte, 5000)
		shard.Apply([]Record{append(NewRecord(key, kv.Version(index+1), len(value)), value...)}, []byte("state"))
		set.AddKey(key)
	}
	require.NoError(t, shard.Flush())
	require.NoError(t, shard.resetMemory())
	require.NoError(t, shard.Load(newLookupSet("k"))) // It caches the index.
	synctest.Wait()
	isArmed.Store(true)
	return shard, set
}

func TestLoadOverlapsSlowReadsWithinTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, readDuration = 2 * maxHelperCount, time.Millisecond
		shard, set := openUncachedShard(t, keyCount, func() error {
			time.Sleep(readDuration)
			return nil
		})
		startTime := time.Now()
		require.NoError(t, shard.Load(set))
		require.Equal(t, 3*readDuration, time.Since(startTime), "one read alone, then two rounds")
		for index, lookup := range set.Lookups {
			require.EqualValues(t, index+1, lookup.Record.GetVersion())
		}
		require.Zero(t, shard.engine.helperCount.Load())
	})
}

func TestLoadReturnsTheErrorOfAConcurrentRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readCount atomic.Int64
		expected := errors.New("injected read error")
		shard, set := openUncachedShard(t, 20, func() error {
			if time.Sleep(time.Millisecond); readCount.Add(1) == 10 {
				return expected
			}
			return nil
		})
		require.ErrorIs(t, shard.Load(set), expected)
	})
}
