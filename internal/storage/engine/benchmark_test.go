package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// openBenchmarkShard returns a shard whose records are scattered over far more memory than a processor caches.
func openBenchmarkShard(b *testing.B) (*Shard, []string) {
	engine, err := openEngine(vfs.Default, func(options *Options) {
		options.Directory, options.IndexCacheBytes, options.MaxOpenFiles, options.fileBytes = b.TempDir(), 1<<30, 500, 0
	})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, engine.Close()) })
	shard := engine.OpenShard(1, 1<<30)
	keys := make([]string, 600_000)
	for _, index := range rand.Perm(len(keys)) {
		key, value := fmt.Sprintf("dbench/0123456789ab/card/%d", index), make([]byte, 200+rand.IntN(900))
		keys[index] = key
		shard.Apply([]Record{append(NewRecord(key, 1, len(value)), value...)}, []byte("state"))
	}
	require.NoError(b, shard.Flush())
	return shard, keys
}

var benchmarkBases, benchmarkRecords RecordBuffer

// rewriteRandomKeys does what a follower does for an entry of deltas.
func rewriteRandomKeys(b *testing.B, shard *Shard, keys []string) {
	var lookups [16]Lookup
	var records [len(lookups)]Record
	set := LookupSet{Lookups: lookups[:0]}
	for range lookups {
		set.AddKey(keys[rand.IntN(len(keys))])
	}
	require.True(b, shard.BorrowCached(&set, &benchmarkBases))
	for index, lookup := range set.Lookups {
		value := lookup.Record.GetResult().Value
		records[index] = append(benchmarkRecords.AllocateRecord(lookup.Key, 2, len(value)), value...)
	}
	shard.Apply(records[:], []byte("state"))
	benchmarkRecords.ReleaseRecords()
}

func BenchmarkRewrite16Keys(b *testing.B) {
	shard, keys := openBenchmarkShard(b)
	for b.Loop() {
		rewriteRandomKeys(b, shard, keys)
	}
}

func BenchmarkFlush16000Keys(b *testing.B) {
	shard, keys := openBenchmarkShard(b)
	for b.Loop() {
		b.StopTimer()
		for range 1000 {
			rewriteRandomKeys(b, shard, keys)
		}
		for range 20_000 { // It displaces the new records from the processor's cache.
			shard.FindCached(newLookupSet(keys[rand.IntN(len(keys))]))
		}
		b.StartTimer()
		require.NoError(b, shard.Flush())
	}
}

// BenchmarkLoadUncachedKey reads from the page cache, below 30 newer runs.
func BenchmarkLoadUncachedKey(b *testing.B) {
	shard, keys := openBenchmarkShard(b)
	for range 30 {
		for range 300 {
			rewriteRandomKeys(b, shard, keys)
		}
		require.NoError(b, shard.Flush())
	}
	dropTable(shard)
	shard.SetLimits(TableLimits{}, 0)
	for b.Loop() {
		require.NoError(b, shard.Load(newLookupSet(keys[rand.IntN(len(keys))])))
	}
}

func BenchmarkMerge600000Keys(b *testing.B) {
	shard, keys := openBenchmarkShard(b)
	for b.Loop() {
		for range 1000 {
			rewriteRandomKeys(b, shard, keys)
		}
		require.NoError(b, shard.Purge(b.Context()))
	}
}
