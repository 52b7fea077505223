package engine

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"jubilee.example/jubilee/kv"
)

func formatValue(key string, version kv.Version) []byte {
	return fmt.Appendf(nil, "%s:%020d", key, version)
}

func applyPrivateValue(shard *Shard, key string, version kv.Version) {
	value := formatValue(key, version)
	record := append(new(RecordBuffer).AllocateRecord(key, version, len(value)), value...)
	shard.Apply([]Record{record}, []byte("state"))
	clear(record) // The owner of a RecordBuffer reuses it.
}

func countUsedCells(shard *Shard) (count int) {
	for _, class := range shard.table.arena.classes {
		count += len(class.isFree) - class.freeCount
	}
	return count
}

func getArenaBytes(shard *Shard) (sizeBytes int) {
	for _, class := range shard.table.arena.classes {
		for _, chunk := range class.chunks {
			sizeBytes += len(chunk)
		}
	}
	return sizeBytes
}

func TestValuesThatReadersReceivedSurviveTheReuseOfTheirCell(t *testing.T) {
	shard, set := openTestShard(t, 1<<20), newLookupSet("a")
	applyPrivateValue(shard, "a", 1)
	require.True(t, shard.FindCached(set))
	page, err := shard.Scan(kv.ScanRequest{Limit: 1})
	require.NoError(t, err)
	loaded := shard.table.putClean(NewRecord("a", 0, 0), hashKey("a"))
	applyPrivateValue(shard, "a", 2)
	listFlushing := shard.table.startFlush()
	for version := range kv.Version(1000) {
		applyPrivateValue(shard, "a", 3+version)
	}
	for _, actual := range [][]byte{set.Lookups[0].Record.GetResult().Value, page.Entries[0].Value, loaded.GetResult().Value} {
		require.Equal(t, formatValue("a", 1), actual)
	}
	require.Equal(t, formatValue("a", 2), listFlushing()[0].GetResult().Value)
	require.LessOrEqual(t, getArenaBytes(shard), 1024)
}

func TestArenaShrinksWithTheTableAndKeepsItsRecords(t *testing.T) {
	const keyCount, shareBytes = 3000, 32 << 20
	m := newModelShard(t, openTestShard(t, shareBytes), 1)
	for round, maxValueBytes := range []int{2 * maxCellBytes, 300} {
		for index := range keyCount {
			if key := fmt.Sprint(index); round == 0 || index%10 != 0 {
				m.model[key] = kv.Result{Version: 1, Value: bytes.Repeat([]byte{byte(index)}, 1+m.random.IntN(maxValueBytes))}
				m.Apply([]Record{append(NewRecord(key, 1, 0), m.model[key].Value...)}, []byte("state"))
			}
		}
	}
	require.Greater(t, getArenaBytes(m.Shard), 2*m.GetTableBytes())
	for range keyCount / maxMoveCount {
		m.SetLimits(m.table.TableLimits, 0)
	}
	for _, class := range m.table.arena.classes {
		require.LessOrEqual(t, class.freeCount, int(class.cellsPerChunk)+len(class.isFree)/16)
		require.Less(t, (len(class.chunks)-1)*int(class.cellsPerChunk), max(len(class.isFree), 1))
	}
	m.requireContents(m.Shard)
	require.NoError(t, m.Flush())
	dropTable(m.Shard)
	m.requireContents(m.Shard)
}

func TestReadsAndFlushesSeeIntactValuesWhileRecordsAreReused(t *testing.T) {
	const keyCount = 8
	shard := openTestShard(t, 1<<20)
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isStopped.Store(true)
	applyPrivateValue(shard, "0", 1)
	workers.Go(func() {
		for version := kv.Version(2); !isStopped.Load(); version++ {
			applyPrivateValue(shard, fmt.Sprint(version%keyCount), version)
		}
	})
	for range 100 {
		cached, err := shard.Scan(kv.ScanRequest{Limit: 2})
		require.NoError(t, err)
		reader, err := shard.NewSnapshotReader()
		require.NoError(t, err)
		flushed, err := reader.ReadPage(1 << 20)
		require.NoError(t, err)
		reader.Close()
		for _, entry := range append(cached.Entries, flushed.Entries...) {
			assert.Equal(t, formatValue(entry.Key, entry.Version), entry.Value)
		}
	}
}
