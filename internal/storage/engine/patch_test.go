package engine

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/internal/storage/delta"
	"jubilee.example/jubilee/kv"
)

func newTestPatch(key string, base, target kv.Result) Record {
	return new(RecordBuffer).AllocatePatch(key, target.Version, base.Version, len(target.Value), new(delta.Encoder).AppendDelta(nil, base.Value, target.Value, 0))
}

func TestPatchOfAnotherVersionIsCorruption(t *testing.T) {
	for name, complete := range map[string]func(*Shard) error{
		"flush": (*Shard).Flush,
		"load":  func(shard *Shard) error { return shard.Load(newLookupSet("key")) },
		"scan": func(shard *Shard) error {
			_, err := shard.Scan(kv.ScanRequest{Limit: 1})
			return err
		},
	} {
		shard := openTestShard(t, 0)
		shard.Apply([]Record{NewRecord("key", 1, 0)}, []byte("state"))
		require.NoError(t, shard.Flush())
		dropTable(shard)
		shard.Apply([]Record{newTestPatch("key", kv.Result{Version: 2}, kv.Result{Version: 3})}, []byte("state"))
		require.ErrorIs(t, complete(shard), ErrCorrupt, name)
	}
}

func TestReadsCompletePatchesDuringFlushesAndMerges(t *testing.T) {
	const keyCount, lastVersion = 8, 400
	shard := openTestShard(t, 0)
	getState := func(version kv.Version) kv.Result {
		return kv.Result{Version: version, Value: bytes.Repeat([]byte("12345678"), int(version))}
	}
	var appliedVersions [keyCount]atomic.Uint64
	var isDone atomic.Bool
	var workers sync.WaitGroup
	repeatUntilDone := func(work func()) {
		workers.Go(func() {
			for !isDone.Load() {
				work()
			}
		})
	}
	repeatUntilDone(func() { assert.NoError(t, shard.Flush()) })
	repeatUntilDone(func() {
		for index := range appliedVersions {
			minVersion, set := appliedVersions[index].Load(), newLookupSet(fmt.Sprint(index))
			page, err := shard.Scan(kv.ScanRequest{Start: fmt.Sprint(index), Limit: 1})
			if assert.NoError(t, err) && assert.NoError(t, shard.Load(set)) && minVersion > 0 {
				for _, actual := range []kv.Result{set.Lookups[0].Record.GetResult(), {Version: page.Entries[0].Version, Value: page.Entries[0].Value}} {
					assert.Equal(t, getState(max(actual.Version, kv.Version(minVersion))), actual)
				}
			}
		}
	})
	patchCount := 0
	for version := kv.Version(1); version <= lastVersion; version++ {
		for index := range appliedVersions {
			key := fmt.Sprint(index)
			record := append(NewRecord(key, version, 0), getState(version).Value...)
			if !shard.FindCached(&LookupSet{Lookups: newLookupSet(key).Lookups, AcceptsPatches: true}) && version > 1 {
				record, patchCount = newTestPatch(key, getState(version-1), getState(version)), patchCount+1
			}
			shard.Apply([]Record{record}, []byte("state"))
			appliedVersions[index].Store(uint64(version))
		}
		require.NoError(t, shard.Flush())
	}
	isDone.Store(true)
	workers.Wait()
	require.Greater(t, patchCount, lastVersion)
}
