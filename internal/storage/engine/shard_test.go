package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

func newLookupSet(keys ...string) *LookupSet {
	set := &LookupSet{}
	for _, key := range keys {
		set.AddKey(key)
	}
	return set
}

func openTestShard(t *testing.T, capacityBytes int) *Shard {
	engine, err := openEngine(vfs.NewMem())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, engine.Close()) })
	shard := engine.OpenShard(1, capacityBytes)
	return shard
}

// scanModel returns the page that a scan of model must return.
func scanModel(model map[string]kv.Result, request kv.ScanRequest) (page kv.ScanResult) {
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if model[key].Version == 0 || key < request.Start || (request.End != "" && key >= request.End) {
			continue
		}
		if page.HasMore = len(page.Entries) == request.Limit; page.HasMore {
			break
		}
		page.Entries = append(page.Entries, kv.Entry{Key: key, Value: model[key].Value, Version: model[key].Version})
	}
	return page
}

func TestShardMatchesModelAtEveryCapacity(t *testing.T) {
	for _, capacityBytes := range []int{0, 4 << 10, 1 << 20} {
		shard, random, model := openTestShard(t, capacityBytes), rand.New(rand.NewPCG(1, 2)), map[string]kv.Result{}
		shard.engine.mergePermit <- struct{}{} // The test performs the merges itself.
		drawKey := func() string { return fmt.Sprint(random.IntN(100)) }
		retained := newLookupSet(drawKey(), drawKey(), drawKey())
		for step := range kv.Version(8000) {
			switch key, choice := drawKey(), random.IntN(100); {
			case choice < 40:
				written := kv.Result{Version: step + 1, Value: fmt.Append(nil, step)}
				if choice < 15 {
					written = kv.Result{}
				}
				record := append(NewRecord(key, written.Version, len(written.Value)), written.Value...)
				if previous := model[key]; choice >= 25 && previous.Version != 0 && !shard.FindCached(&LookupSet{Lookups: newLookupSet(key).Lookups, AcceptsPatches: true}) {
					written.Value = slices.Concat(previous.Value, []byte("12345678"), written.Value)
					record = newTestPatch(key, previous, written)
				}
				shard.Apply([]Record{record}, []byte("state"))
				model[key] = written
				require.LessOrEqual(t, shard.table.totalBytes, capacityBytes+shard.table.dirtyBytes)
				shard.SetLimits(shard.table.TableLimits, 0)
				require.Equal(t, shard.table.recordCount, countUsedCells(shard))
			case choice < 90:
				for _, set := range []*LookupSet{newLookupSet(key, drawKey()), retained} {
					if !shard.FindCached(set) {
						require.NoError(t, shard.Load(set))
						require.True(t, shard.FindCached(set))
					}
					for _, lookup := range set.Lookups {
						require.Equal(t, model[lookup.Key], lookup.Record.GetResult())
					}
				}
			case choice < 97:
				request := kv.ScanRequest{Start: key, End: []string{"", drawKey()}[choice%2], Limit: 1 + random.IntN(20)}
				page, err := shard.Scan(request)
				require.NoError(t, err)
				require.Equal(t, scanModel(model, request), page)
			case choice < 99:
				require.NoError(t, shard.Flush())
			default:
				require.NoError(t, shard.mergeAllRuns(shard.engine.startMergeJob(t.Context())))
				dropTable(shard)
			}
		}
		require.Empty(t, describeShard(t, shard.engine, 0)+describeShard(t, shard.engine, 2))
	}
}

func TestScanAndFlushHandleLongRunsOfCreationsAndDeletions(t *testing.T) {
	const keyCount = 4 * newKeyBatchCount
	shard, model := openTestShard(t, 1<<20), map[string]kv.Result{}
	for round := range 3 {
		for index := range keyCount {
			created, deleted := fmt.Sprintf("t%05d", (round+1)*keyCount+index), fmt.Sprintf("t%05d", round*keyCount+index)
			require.True(t, shard.FindCached(newLookupSet(created)), "an ascending key needs no I/O")
			shard.Apply([]Record{NewRecord(created, 1, 0), NewRecord(deleted, 0, 0)}, []byte("state"))
			model[created], model[deleted] = kv.Result{Version: 1, Value: []byte{}}, kv.Result{}
		}
		for range 2 {
			page, err := shard.Scan(kv.ScanRequest{Limit: 2 * keyCount})
			require.NoError(t, err)
			require.Equal(t, scanModel(model, kv.ScanRequest{Limit: 2 * keyCount}), page)
			require.NoError(t, shard.Flush())
		}
	}
}

func TestReadsNeverGoBackDuringFlushesAndEvictions(t *testing.T) {
	const keyCount = 40
	shard := openTestShard(t, 2<<10)
	var versions [keyCount]atomic.Uint64
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isStopped.Store(true)
	repeat := func(step func(index int, key string, minVersion kv.Version)) {
		workers.Go(func() {
			for index := 0; !isStopped.Load(); index = (index + 7) % keyCount {
				step(index, fmt.Sprint(index), kv.Version(versions[index].Load()))
			}
		})
	}
	repeat(func(index int, key string, version kv.Version) {
		shard.Apply([]Record{NewRecord(key, version+1, 0)}, []byte("state"))
		versions[index].Add(1)
	})
	repeat(func(_ int, key string, minVersion kv.Version) {
		set := newLookupSet(key)
		assert.NoError(t, shard.Load(set))
		assert.GreaterOrEqual(t, set.Lookups[0].Record.GetVersion(), minVersion)
	})
	repeat(func(_ int, key string, minVersion kv.Version) {
		page, err := shard.Scan(kv.ScanRequest{Start: key, End: key + "\x00", Limit: 1})
		if assert.NoError(t, err) && minVersion > 0 && assert.Len(t, page.Entries, 1) {
			assert.GreaterOrEqual(t, page.Entries[0].Version, minVersion)
		}
	})
	for range 300 {
		shard.Apply(nil, []byte("state"))
		require.NoError(t, shard.Flush())
	}
}
